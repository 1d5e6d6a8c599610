package recovery

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// Salvage writes again the points that a copy holds and its group lacks. They take the ways of ordinary live and late writes,
// so a repeat stores nothing and the first value stands. A point whose value clashes becomes a dispute. One that is cold stays in
// the copy, and its time stays declared.

const (
	// A batch that ends in closed time is larger, since it is not compared within Apply and becomes a file.
	openBatchPoints, closedBatchPoints = 8 << 10, 32 << 10
	salvageTimeout                     = 10 * time.Second
	// salvageDue is how long salvage makes do with the time that live writes leave.
	salvageDue = 30 * time.Second
	// Points that the group cannot take yet are offered again after a salvageRetries part of the late window.
	salvageRetries = 10
)

// A request of salvage has flags that say where its entry is from, and what is to be disputed.
const (
	fromLog        uint64 = 0 // its points may never have been committed
	fromCheckpoint uint64 = 1
	disputeClashes uint64 = 2
	disputeCold    uint64 = 4
)

// salvageRequest returns the request that offers an entry, whose points have some version.
func salvageRequest(source uint64, version point.Version, entry []byte) (request []byte) {
	first, second := version.Halves()
	for _, n := range []uint64{source, uint64(first), uint64(second)} {
		request = binary.AppendUvarint(request, n)
	}
	return append(request, entry...)
}

// A destination is where the points of one batch go, and their version.
type destination struct {
	group   timeline.GroupID
	version point.Version
}

var errUnsure = rpc.Errorf(rpc.Unsure, "the store is not yet sure of the scheme at a point's timestamp")

// salvager sends the points of one copy.
type salvager struct {
	*Service
	job       *admit.Job
	engine    *hot.Engine
	catalog   *catalog.Catalog // the copy's, as far as its log has been replayed
	proven    *catalog.Catalog // the same, as far as that log is known to be committed
	waiting   map[destination]*batch.Points
	changes   trail.Batcher        // those that wait for their points to be sent
	erasures  catalog.ErasureTable // all that may hide a point of the copy
	leftover  quarantine.Leftover
	group     timeline.GroupID // the copy's
	rebuiltAt int64            // as the copy knew it
	fields    int              // how many of its fields are the cluster's
	floor     int64            // the group's, when the salvage began
	damaged   []string         // the copy's files that the engine lacks
	deferred  bool             // some have to be offered again
	disputing uint64           // the flags for that, of each request
	// disputes are the copy's own that the group may lack.
	disputes *doubt.Record
	// committed is set while the points that wait are the checkpoint's.
	committed bool
}

// Salvage adds the surplus of a copy to the groups that own its points, and returns the times of those that it cannot.
func (s *Service) Salvage(surplus quarantine.Surplus) (quarantine.Leftover, error) {
	var damaged, fetched []string
	for awaited := false; ; {
		leftover, err := s.salvageWithout(damaged, surplus)
		corrupt, found := errors.AsType[*disk.CorruptError](err)
		if err == nil && awaited {
			err = quarantine.NotYet(s.agent.View().Settings.LateWindow / salvageRetries)
		}
		if !found || path.Dir(corrupt.Path) != surplus.Dir || slices.Contains(damaged, path.Base(corrupt.Path)) {
			return leftover, err
		}
		name := path.Base(corrupt.Path)
		if surplus.InCheckpoint && (catalog.IsBlock(name) || catalog.IsAnnex(name)) && !slices.Contains(fetched, name) {
			err := s.mendCopy(surplus, name)
			if fetched = append(fetched, name); err == nil {
				continue
			}
			awaited = awaited || !errors.Is(err, objstore.ErrDamaged)
		}
		damaged = append(damaged, name)
		surplus.LeaveOut(corrupt)
	}
}

// mendCopy replaces a damaged block or annex among a copy's linked files with the one in the cold store. It fails with objstore.ErrDamaged if there is none.
func (s *Service) mendCopy(surplus quarantine.Surplus, name string) error {
	view := s.agent.View()
	own, err := s.store.CatalogOfCopy(surplus)
	if err != nil || view.Settings.ColdURL == "" {
		return objstore.ErrDamaged
	}
	copied, ok := own.CopyOf(name)
	if !ok { // it may have been made after the checkpoint
		theirs, err := s.groupsCatalog(surplus.Group)
		if err != nil {
			return err
		}
		if theirs.SurvivedAt(view.Groups[surplus.Group].RebuiltAt) != nil {
			return errReclaiming
		}
		if copied, ok = theirs.CopyOf(name); !ok {
			return objstore.ErrDamaged
		}
	}
	return s.host.Fetcher(surplus.Dir).Fetch(name, transfer.Terms{}, s.tier.Source("").Download(copied))
}

func (s *Service) groupsCatalog(group timeline.GroupID) (*catalog.Catalog, error) {
	encoded, err := s.agent.CallGroup(group, rpc.KindCatalog, salvageTimeout)
	if err != nil {
		return nil, err
	}
	return catalog.Decode(encoded)
}

func (s *Service) salvageWithout(damaged []string, surplus quarantine.Surplus) (quarantine.Leftover, error) {
	settings := &s.agent.View().Settings
	v := &salvager{
		Service: s, group: surplus.Group, rebuiltAt: surplus.RebuiltAt, floor: surplus.Floor, waiting: map[destination]*batch.Points{},
		fields: s.agent.View().SharedFields(surplus.RebuiltAt),
	}
	if own := s.agent.View().Node(s.agent.Identity.Name); v.fields < point.MaxFields && own != nil && own.MayKnowMore() {
		return v.leftover, quarantine.NotYet(time.Second) // Control may yet take those fields back.
	}
	var err error
	v.changes.Send = v.sendHistory
	v.disputing = disputeFlags(surplus, s.agent.View())
	v.engine, v.disputes, err = s.store.OpenCopy(surplus, damaged)
	if err != nil {
		return v.leftover, err
	}
	defer v.engine.Close()
	v.catalog, v.proven, v.damaged = v.engine.Catalog(), v.engine.Catalog(), damaged
	if v.erasures, err = v.findErasures(); err != nil {
		return v.leftover, err
	}
	v.job = s.host.Scheduler.Begin(admit.CatchUp, salvageDue)
	defer v.job.End()
	if surplus.InCheckpoint {
		err = v.offerCheckpoint(surplus.Parting)
	} else {
		v.disputes = new(doubt.Record)
	}
	if err == nil {
		err = v.replay(surplus)
	}
	if err == nil {
		err = v.sendAll()
	}
	if err == nil {
		err = v.changes.Flush()
	}
	if err == nil {
		err = v.offerDisputes()
	}
	if err == nil {
		err = v.compareCold()
	}
	if err == nil {
		err = v.compareImports(surplus.Parting.Floor)
	}
	if err == nil {
		err = v.compareTables()
	}
	if err == nil && v.deferred {
		err = quarantine.NotYet(settings.LateWindow / salvageRetries)
	}
	return v.leftover, err
}

// offerRemains offers the hot points that the damaged files still hold, and adds to the leftover the time of each file that may have held more.
func (v *salvager) offerRemains(hotFrom int64) error {
	whole, err := v.engine.Remains(v.offerFrom(hotFrom))
	var broken []string
	if err == nil {
		broken, err = v.engine.RemainsOfHistory(v.changes.Add)
	}
	for _, name := range v.damaged {
		if !slices.Contains(whole, name) || slices.Contains(broken, name) {
			from, until := v.engine.SpanOf(name)
			v.leftover.Cover(from, min(until, v.agent.View().Clock.Horizon))
		}
	}
	return err
}

// offerCheckpoint offers the points that the checkpoint has gained since the copy's log diverged from its group's.
// Cold time that may have such points joins the leftover.
func (v *salvager) offerCheckpoint(parting durable.Floors) error {
	snap := v.engine.Snapshot()
	defer snap.Release()
	v.committed = true
	defer func() { v.committed = false }()
	c := snap.Catalog()
	from := c.ChangedFrom(parting.Floor)
	coldFrom := from
	if from < parting.Floor || c.Posted >= parting.Floor { // Cold time does not show which of its points came late.
		coldFrom = min(from, parting.Final)
	}
	for _, segment := range c.Segments {
		if segment.To > coldFrom {
			v.leftover.Cover(max(coldFrom, segment.From), segment.To)
		}
	}
	// Open time goes first, before it closes.
	open := max(from, v.floor)
	err := v.scanOnTime(snap, open, math.MaxInt64)
	if err == nil {
		err = v.scanOnTime(snap, from, open)
	}
	if err == nil {
		err = v.scanPosted(snap, max(from, c.Below), math.MaxInt64, 0)
	}
	if err == nil && c.Below < from {
		// Older points may have come late. Every posting since the parting is dated at or after the floor of that moment.
		err = v.scanPosted(snap, c.Below, from, max(parting.Floor, c.Below))
	}
	if err == nil {
		err = v.offerRemains(c.Below)
	}
	if err == nil {
		err = snap.History(point.Selector{From: c.Below, To: math.MaxInt64}).Each(v.changes.Add)
	}
	if err == nil {
		err = v.sendAll()
	}
	return err
}

// scanOnTime offers and sends the points of some time that came on time.
func (v *salvager) scanOnTime(snap *hot.Snapshot, from, to int64) error {
	offer := v.offerFrom(from)
	if err := block.Each(snap.ScanOnTime(point.Selector{From: from, To: to}), func(series *point.Series) error { return offer(series, point.Version{}) }); err != nil {
		return err
	}
	return v.sendAll()
}

// scanPosted does the same for the other points of some time, if they were posted from postedFrom on.
func (v *salvager) scanPosted(snap *hot.Snapshot, from, to, postedFrom int64) error {
	offer, fields := v.offerFrom(from), snap.Fields()
	rows := snap.ScanPosted(point.Selector{From: from, To: to}, postedFrom)
	if err := block.Each(rows, func(series *point.Series) error { return annex.ByVersion(series, fields, fields, offer) }); err != nil {
		return err
	}
	return v.sendAll()
}

// offerFrom returns a function that offers a meter's points from a time on.
func (v *salvager) offerFrom(from int64) annex.Visit {
	return func(series *point.Series, version point.Version) error {
		defer v.job.Yield()
		values := make([]point.Value, len(series.Values))
		for i, stamp := range series.Times {
			if stamp < from {
				continue
			}
			for field := range values {
				values[field] = series.Values[field][i]
			}
			if err := v.offer(series.Partition, series.Meter, stamp, values, version); err != nil {
				return err
			}
		}
		return nil
	}
}

// findErasures returns those of all the deletes in the view. The shelved ones may have millions of meters, so they count only for the
// ids that the copy's group has ever had, and only if they reach the copy's hot time.
func (v *salvager) findErasures() (catalog.ErasureTable, error) {
	var all catalog.Erasures
	view, lists := v.agent.View(), v.shelf.Lists()
	own := slices.DeleteFunc(view.Timeline.Touching(point.Selector{To: math.MaxInt64}), func(p *timeline.Partition) bool { return p.Group != v.group })
	for deleted := range view.Edits.Deletes(0) {
		meters := deleted.Meters
		if deleted.Shelved != nil && deleted.To > v.catalog.Below {
			listed, err := lists(deleted)
			if err != nil {
				return catalog.ErasureTable{}, err
			}
			meters = timeline.MetersIn(own, listed)
		}
		for _, meter := range meters {
			all = append(all, catalog.Erasure{Meter: meter, Edit: deleted.Number, From: deleted.From, To: deleted.To})
		}
	}
	return all.Table(), nil
}

// offer sends a point, which the copy had under some partition, to the group that owns it. One that has been erased is not lost,
// whatever has become of its time.
func (v *salvager) offer(partition uint32, meter []byte, stamp int64, values []point.Value, version point.Version) error {
	view := v.agent.View()
	switch edit := version.Edit(); {
	case edit > view.Edits.Last && view.OrdersInDoubt():
		return errUnsure // An operator has yet to take or drop that edit.
	case !slices.Contains(view.Record.DroppedEdits, edit):
	case version.Replaces():
		// The copy may have no other trace of the point. With no rank, the value replaces none, and is disputed if the group has another.
		version = point.Version{}
	default:
		return nil
	}
	if v.erasures.Of(meter).Hide(stamp, version.Rank()) {
		return nil
	}
	if len(values) > v.fields && slices.ContainsFunc(values[v.fields:], isPresent) {
		v.leftover.Cover(stamp, stamp+1)
		if values = values[:v.fields]; !slices.ContainsFunc(values, isPresent) {
			return nil
		}
	}
	// The point is placed afresh, since a copy that was cut off may have missed a scheme.
	p := view.Timeline.Place(meter, stamp)
	if p != nil && stamp >= view.Sure(p) {
		return errUnsure
	}
	if p == nil && v.ownsFolded(view, meter, stamp) {
		p = &timeline.Partition{ID: timeline.PartitionID(partition), Group: v.group}
	}
	if p == nil {
		v.leftover.Cover(stamp, stamp+1)
		return nil
	}
	to := destination{p.Group, version}
	if v.waiting[to] == nil {
		v.waiting[to] = new(batch.Points)
	}
	points := v.waiting[to]
	points.Widen(len(values))
	points.Add(uint32(p.ID), meter, stamp, values)
	if points.Len() < openBatchPoints || stamp < v.floor && points.Len() < closedBatchPoints {
		return nil
	}
	return v.send(to)
}

func isPresent(value point.Value) bool { return value != point.Missing }

// ownsFolded reports whether a point of time whose schemes are folded can keep the partition that the copy gave it. Reads must look for
// it in the copy's group. And it must not be from after that group was rebuilt without the copy, which then heard of no more schemes.
func (v *salvager) ownsFolded(view *cluster.View, meter []byte, stamp int64) bool {
	if stamp >= view.Groups[v.group].RebuiltAfter(v.rebuiltAt) {
		return false
	}
	return slices.ContainsFunc(view.Timeline.Past().Coarse, func(s timeline.Span) bool {
		return s.Group == v.group && s.From <= stamp && stamp < s.Until && s.Keys.Contains(meter)
	})
}

func (v *salvager) sendAll() (err error) {
	for _, to := range slices.SortedFunc(maps.Keys(v.waiting), func(a, b destination) int {
		return cmp.Or(cmp.Compare(a.group, b.group), a.version.Compare(b.version))
	}) {
		if err == nil {
			err = v.send(to)
		}
	}
	return err
}

func (v *salvager) send(to destination) (err error) {
	points := v.waiting[to]
	delete(v.waiting, to)
	source := fromLog
	if v.committed {
		source = fromCheckpoint
	}
	encoded, err := entry.EncodePoints(points)
	if err != nil {
		return err
	}
	var outcomes []byte
	v.job.Aside(func() {
		outcomes, err = v.callSalvage(to.group, salvageTimeout, salvageRequest(source|v.disputing, to.version, encoded))
	})
	for i, outcome := range outcomes {
		switch point.Outcome(outcome) {
		case point.Repeat, point.Stored:
		case point.Unavailable, point.Overloaded:
			v.deferred = true
		default:
			v.leftover.Cover(points.Times[i], points.Times[i]+1)
		}
	}
	return err
}

// callSalvage also waits out a leader that is overloaded.
func (s *Service) callSalvage(group timeline.GroupID, timeout time.Duration, request []byte) ([]byte, error) {
	for deadline := sched.After(s.rt, timeout); ; sched.Sleep(s.rt, timeout/100) {
		answer, err := s.agent.CallGroup(group, rpc.KindSalvage, timeout, request)
		if rpc.CodeOf(err) != rpc.Overloaded || deadline.Left() <= 0 {
			return answer, err
		}
	}
}
