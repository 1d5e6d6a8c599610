package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

const (
	readTimeout = time.Second
	fetchPoll   = 50 * time.Millisecond
)

var (
	errClosed    = rpc.Errorf(rpc.Unavailable, "the replica is reopening its state")
	errNoColdURL = rpc.Errorf(rpc.Unavailable, "the store has not heard of the cluster's new cold store yet")
)

// snapshot is both tiers of a replica at one position in its log.
type snapshot struct {
	*hot.Snapshot
	catalog  *catalog.Catalog
	tier     *cold.Tier
	settings *cluster.Settings
}

func (m *machine) snapshot() (*snapshot, error) {
	points := m.engine.Snapshot()
	if points.Catalog() == nil {
		return nil, errClosed
	}
	snap := &snapshot{points, points.Catalog(), m.store.tier, m.Settings()}
	if snap.catalog.Below > 0 && snap.settings.ColdURL == "" {
		snap.Release()
		return nil, errNoColdURL
	}
	return snap, nil
}

func (s *snapshot) Settings() *cluster.Settings { return s.settings }

func (s *snapshot) ColdBelow() int64 { return s.catalog.Below }

func (s *snapshot) OlderBelow() int64 { return s.catalog.OlderBelow() }

func (s *snapshot) RetainedFrom() int64 { return s.catalog.RetainedFrom }

func (s *snapshot) Hot(sel point.Selector) point.Cursor[point.Series] { return s.Scan(sel) }

func (s *snapshot) oldest() int64 {
	if oldest, ok := s.Oldest(); ok {
		return oldest
	}
	return math.MaxInt64
}

// current returns a snapshot that holds all that the group had acknowledged when the call began.
func (s *Store) current(r *consensus.Replica, timeout time.Duration) (*machine, *snapshot, error) {
	for deadline := sched.After(s.rt, timeout); ; {
		applied, err := r.Read(deadline.Left())
		if err != nil {
			return nil, nil, err
		}
		// The machine may close in between, as when the replica has been resting.
		if snap, err := applied.(*machine).snapshot(); !errors.Is(err, errClosed) {
			return applied.(*machine), snap, err
		}
	}
}

// fetched is like current, but also waits until the replica has the blocks whose values were never in the log.
func (s *Store) fetched(r *consensus.Replica, timeout time.Duration) (*machine, *snapshot, error) {
	for deadline := sched.After(s.rt, timeout); deadline.Left() > 0; sched.Sleep(s.rt, fetchPoll) {
		m, snap, err := s.current(r, deadline.Left())
		if err != nil || !snap.Lacks(math.MinInt64, math.MaxInt64) {
			return m, snap, err
		}
		snap.Release()
	}
	return nil, nil, rpc.Errorf(rpc.Unavailable, "the replica has yet to fetch a block")
}

func (s *Store) serveQuery(req *rpc.Request) {
	r, request, err := s.leaderFor(req)
	if err != nil {
		req.Reply(nil, err)
		return
	}
	_, lastAck, _, _ := groupcall.Open(req.Body) // leaderFor has checked it.
	if r.Readable() {
		s.admitPage(r, lastAck, request, req.Reply)
		return
	}
	// An admitted page is soon called pending, which renews its router's patience. A group that is stuck must not do that.
	s.rt.Go(func() {
		if _, err := r.Read(readTimeout); err != nil {
			req.Reply(nil, err)
			return
		}
		s.admitPage(r, lastAck, request, req.Reply)
	})
}

func (s *Store) admitPage(r *consensus.Replica, lastAck cluster.LastAck, request []byte, reply func([]byte, error)) {
	if call := s.pages.Admit(request, reply); call != nil {
		s.rt.Go(func() { call.Finish(s.readPage(r, lastAck, call)) })
	}
}

// readPage serves one page of a query. It fails as Unavailable only where another replica could do better.
func (s *Store) readPage(r *consensus.Replica, lastAck cluster.LastAck, call *query.Call) ([]byte, error) {
	if m, ok := r.Machine().(*machine); ok {
		m.awaitCheck()
	}
	var applied consensus.Machine
	var confirm func() error
	err := call.Await(query.ForLog, func() (err error) {
		applied, confirm, err = r.ReadAhead(readTimeout)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := call.AwaitTurn(); err != nil {
		return nil, err
	}
	m := applied.(*machine)
	if err := m.takeErasures(); err != nil {
		return nil, err
	}
	doubts := m.doubts.Load()
	// While the page waited, a doubt may have given way to a known loss that its router has yet to hear of.
	if err := r.Admit(lastAck, true); err != nil {
		return nil, err
	}
	snap, err := m.snapshot()
	if err != nil {
		return nil, err
	}
	source := &pageSource{machine: m, snapshot: snap, doubts: doubts}
	page, err := call.Serve(source)
	source.Release()
	err = m.borrower.blame(err)
	if m.keeper.Suspect(err); r.Group != labels.Group {
		s.suspectLabels(err)
	}
	damaged := r.Files.Damage(err)
	if deposed := call.Await(query.ForMajority, confirm); deposed != nil {
		return nil, deposed
	}
	if _, coded := errors.AsType[*rpc.Error](err); err == nil || coded || damaged || m.closed.Load() {
		return page, err
	}
	return nil, rpc.Errorf(rpc.Failed, "%v", err)
}

// ReplicaScan returns the hot points that this node's replica holds under a partition, whether or not they
// belong there.
func (s *Store) ReplicaScan(id timeline.PartitionID, timeout time.Duration) (point.Cursor[point.Series], error) {
	r, err := s.holder(id, timeout)
	if err != nil {
		return nil, err
	}
	m, snap, err := s.fetched(r, timeout)
	if err != nil {
		return nil, err
	}
	var sel point.Selector
	m.mu.Lock()
	if e := m.extents.get(uint32(id)); e != nil {
		sel = e.selector()
	}
	m.mu.Unlock()
	// Annexes, and the blocks that a rebuilt group has reclaimed, are in no extent.
	if p := s.agent.View().Timeline.Partition(id); p != nil && (p.From < m.RebuiltAt() || len(snap.catalog.AnnexesIn(p.From, p.Until)) > 0) {
		sel = widened(sel, p)
	}
	// The group has no column for an added field until it has a value of it.
	sel.Fields = max(snap.Fields(), len(s.agent.View().Settings.Fields))
	return &partitionCursor{snap.Scan(sel), snap, m, uint32(id)}, nil
}

// holder returns this node's replica of a partition.
func (s *Store) holder(id timeline.PartitionID, timeout time.Duration) (*consensus.Replica, error) {
	view, err := s.agent.View(), error(nil)
	if id >= view.Timeline.NextID() {
		view, err = s.agent.Fresh(timeout)
	}
	group, known := timeline.GroupID(0), id < view.Timeline.NextID()
	if p := view.Timeline.Partition(id); p != nil {
		group = p.Group
	} else if known {
		var folded timeline.Volume
		folded, err = s.agent.History(view.Timeline, 0, timeline.Open)
		if i := slices.IndexFunc(folded.Ended, func(p timeline.Span) bool { return p.ID == id }); i >= 0 {
			group = folded.Ended[i].Group
		}
	}
	if group == 0 {
		return nil, cmp.Or(err, rpc.Errorf(rpc.NotFound, "partition %d does not exist", id))
	}
	if r := s.host.Replica(group); r != nil {
		return r, nil
	}
	if slices.ContainsFunc(view.Groups[group].Members, func(m cluster.Member) bool { return m.Node == s.host.Name }) {
		return nil, rpc.Errorf(rpc.Unavailable, "this store's replica of partition %d is catching up", id)
	}
	return nil, rpc.Errorf(rpc.NotFound, "this store holds no replica of partition %d", id)
}

// partitionCursor keeps the series that were stored under one partition.
type partitionCursor struct {
	all       point.Cursor[point.Series]
	snap      *snapshot
	machine   *machine
	partition uint32
}

func (c *partitionCursor) Next() (*point.Series, error) {
	for {
		series, err := c.all.Next()
		c.machine.damage(err)
		if series == nil || series.Partition == c.partition {
			return series, err
		}
	}
}

func (c *partitionCursor) Close() {
	c.all.Close()
	c.snap.Release()
}

// ExpiredEarly takes the time from the floor too, since a new leader's view may be older than the last one's.
func (p *pageSource) ExpiredEarly() bool {
	s := p.settings
	now := max(p.machine.Aged(), p.machine.engine.Floor()+int64(s.LateWindow+2*s.FloorStep()))
	return p.catalog.RetainedFrom > max(0, now-int64(s.ColdRetention))
}
