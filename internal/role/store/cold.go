package store

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/shelving"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/role/store/rollcall"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// coldCacheShare is the part of a store's caches that is for the indexes of the cold tier.
const coldCacheShare = 0.25

// coldSide is what a Store's groups share of the cold tier. It is unused while the cluster has no cold URL.
type coldSide struct {
	tier           *cold.Tier
	sourceTroubles sourceTroubles
	schemeNote     schemeNote
	rollCalls      *rollcall.Store
	shelf          *shelving.Keeper
}

func (s *Store) startColdSide(openBucket func(url string) (bucket.Bucket, error)) {
	current := &currentBucket{url: func() string { return s.agent.View().Settings.ColdURL }, open: openBucket}
	s.tier = cold.NewTier(s.rt, current, 0)
	s.tier.CacheWithin(s.agent.Memory.Caches, coldCacheShare)
	s.tier.Cores = s.host.Scheduler.Cores()
	s.tier.Former = func() string { return s.agent.View().FormerColdURL }
	s.tier.Open, s.sourceTroubles.byGroup = openBucket, map[timeline.GroupID]sourceTrouble{}
	estate := recovery.Estate{Agent: s.agent}
	s.tier.Bequeath, s.tier.GivenUp = estate.Bequeath, estate.GivenUp
	s.tier.Record = func() cluster.Record { return s.agent.View().Record }
	s.tier.SuspectTables = s.agent.SuspectTables
	s.tier.CheckDeletes = func() (bool, error) { return s.tier.FindLackedDelete(s.agent.View, s.agent.Site()) }
	rpc.HandleJSON(s.agent.Endpoint, rpc.KindRecord, s.serveRecord)
	s.rollCalls, s.shelf = rollcall.Start(s.agent, current), shelving.Start(s.agent, s.host.FS, s.tier.Store)
	if s.agent.Identity.Has(cluster.Control) {
		s.schemeNote.agent, s.schemeNote.bucket = s.agent, current
		s.rt.Go(s.schemeNote.run)
	}
	s.agent.Endpoint.Handle(rpc.KindCatalog, s.serveCatalog)
	s.agent.Endpoint.HandleBlocking(rpc.KindReadBack, s.serveReadBacks(&backup.ReadBacks{Store: s.tier.Store, Scheduler: s.host.Scheduler}))
	s.agent.Endpoint.HandleBlocking(rpc.KindColdHistory, s.serveHistories)
	s.agent.Endpoint.HandleBlocking(rpc.KindBackup, s.serveBackup)
	s.rt.Go(func() {
		for ; ; sched.Sleep(s.rt, cold.ProbePeriod) {
			// The settings come before the bucket is made, and the first scheme after.
			view := s.agent.Await(sched.Forever, func(v *cluster.View) bool { return v.Formed() && v.Settings.ColdURL != "" })
			s.tier.Probe(view.Cluster)
		}
	})
}

// The methods below make a machine a sealed.Group, and most of a cold.Group.

func (m *machine) ID() (clusterID, folder string) {
	clusterID = m.store.agent.View().Cluster
	return clusterID, objstore.Folder(clusterID, m.replica.Group)
}

func (m *machine) Bucket() cluster.BucketState { return m.store.agent.View().Bucket }

func (m *machine) BucketNonce() uint64 { return m.store.agent.View().BucketNonce }

func (m *machine) group() *cluster.Group { return &m.store.agent.View().Groups[m.replica.Group] }

func (m *machine) RebuiltAt() int64 { return m.group().RebuiltAt }

func (m *machine) Format() cluster.Format { return m.store.agent.View().Format }

func (m *machine) Settings() *cluster.Settings { return &m.store.agent.View().Settings }

func (m *machine) Time() int64 { return m.store.agent.View().Clock.Time }

func (m *machine) Aged() int64 { return m.store.agent.View().Clock.Aged }

func (m *machine) Leading() bool { return !m.closed.Load() && m.replica.Leads() != 0 }

func (m *machine) Catalog() *catalog.Catalog { return m.engine.Catalog() }

func (m *machine) Receipt() catalog.Receipt {
	return catalog.Receipt{
		Site: m.store.agent.Site(), Clock: m.store.rt.Now(), Ancestry: m.replica.Lineage().Ancestry(),
		LastAck: cluster.LastAck{Stamp: m.replica.Stamp(), LossChangedAt: m.group().LossChangedAt},
	}
}

func (m *machine) Portrait() *cluster.Portrait { return m.store.agent.View().Portrait() }

func (m *machine) SealedSnapshot() (objstore.Snapshot, error) {
	return m.forBucket(m.engine.SealedSnapshot)
}

func (m *machine) wholeSnapshot() (objstore.Snapshot, error) { return m.forBucket(m.engine.Snapshot) }

// forBucket commits the view's deletes, and then takes a snapshot to upload from. It fails if the replica is closed, or lacks some of its
// group's points.
func (m *machine) forBucket(take func() *hot.Snapshot) (objstore.Snapshot, error) {
	if err := m.takeErasures(); err != nil {
		return nil, err
	}
	s := take()
	if s.Catalog() == nil {
		return nil, errClosed
	}
	if s.Lacks(math.MinInt64, math.MaxInt64) {
		s.Release()
		return nil, catalog.ErrOvertaken
	}
	return s, nil
}

func (m *machine) Commit(edit []byte) (answer []byte, err error) {
	return m.replica.Commit(entry.Edit{Encoded: edit}.Encode(), commitTimeout)
}

func (m *machine) HeldByMajority(names []string) bool { return m.replica.Files.HeldByMajority(names) }

// startKeepers starts the tasks that write to the bucket.
func (m *machine) startKeepers() {
	tier, editor, scheduler := m.store.tier, m.engine.Editor(), m.store.host.Scheduler
	group := coldGroup{m, m.recovery}
	m.keeper, m.mirror = tier.NewKeeper(group, editor, scheduler), tier.NewMirror(group, editor, scheduler)
	m.lateMirror = tier.NewLateMirror(group, editor, scheduler)
	for _, keeper := range []*cold.Keeper{m.keeper, m.mirror, m.lateMirror} {
		step := func() (more bool, err error) {
			// A restored group absorbs from its source even if it has no bucket of its own.
			absorbs := keeper == m.mirror && m.Catalog().BorrowsStranded()
			if view := m.store.agent.View(); !m.Leading() || view.Settings.ColdURL == "" && !absorbs || !view.Formed() {
				return false, nil
			}
			return keeper.Step()
		}
		m.store.rt.Go(func() { m.repeat("keep the cold tier", step, keeper.Pause) })
	}
	m.startSchemeKeeper()
}

// coldHealth returns what the Keepers have found of the bucket. It is empty unless the replica leads.
func (m *machine) coldHealth() cold.Health {
	if !m.Leading() {
		return cold.Health{}
	}
	return m.keeper.Health().With(m.mirror.Health()).With(m.lateMirror.Health())
}

// describeReach reports a store that cannot reach the bucket. It does so for one that leads no group too, so that control gives it no
// lead.
func (s *Store) describeReach(report *cluster.Report) {
	if err := s.tier.Failure(); err != nil {
		report.Problems = append(report.Problems, cluster.Problemf("cold_store_failing", "Nothing can go cold through store %s: %v", s.host.Name, err))
	} else if err := s.tier.Unread(); err != nil {
		report.Problems = append(report.Problems, cluster.Problemf("cold_unreadable", "Store %s keeps failing to read a cold object: %v", s.host.Name, err))
	}
}

// describeCold adds what a leader knows of the bucket to its node's report.
func (m *machine) describeCold(report *cluster.Report, replica *cluster.ReplicaReport) {
	health, usage := m.coldHealth(), m.Catalog().Usage()
	switch {
	case health.Marked:
		replica.Bucket = cluster.BucketMarked
	case !m.Catalog().OwnsSegments() && replica.CaughtUp:
		replica.Bucket = cluster.BucketUnused
	}
	problems := health.Problems()
	if err := m.store.tier.Failure(); err != nil && usage.Segments > 0 {
		problems = append(problems, cluster.Problemf("cold_unreadable", "Reads of cold data fail, and nothing more goes cold: %v", err))
	}
	m.recovery.Describe(replica)
	report.Forgetful = report.Forgetful || health.Doubts
	if c := m.Catalog(); len(c.Stranded) > 0 || m.recovery.Searching(c) {
		problems = append(problems, cluster.Problemf("reclaiming", "A group that was rebuilt or restored is taking its data back from a bucket. Until this ends, reads of that time fail or say what they lack."))
	}
	// This is not reported during a restore, which control would end for it although the rest can be restored.
	tables := damagedTables(m.Catalog())
	if formed := m.store.agent.View().Formed(); formed && len(tables) > 0 && usage.Damaged == int64(len(tables)) {
		problems = append(problems, tables...)
	} else if formed && usage.Damaged > 0 {
		problems = append(problems, cluster.Problemf("cold_damaged",
			"The bucket lacks cold segments of group %d, or they are corrupt, so reads of their time fail. It may be an old copy. "+
				"What they were made from is not deleted. `wattshed check-cold --deep` names them.", m.replica.Group))
	}
	if len(problems) == 0 && health.Stuck != nil {
		problems = append(problems, m.stuckProblem("keep the cold tier", health.Stuck))
	}
	for _, p := range problems {
		if !slices.Contains(report.Problems, p) {
			report.Problems = append(report.Problems, p)
		}
	}
}

// serveCatalog answers with the group's current catalog.
func (s *Store) serveCatalog(req *rpc.Request) {
	r, _, err := s.leaderFor(req)
	if err != nil {
		req.Reply(nil, err)
		return
	}
	s.rt.Go(func() {
		applied, err := r.Read(readTimeout)
		if err != nil {
			req.Reply(nil, err)
			return
		}
		req.Reply(applied.(*machine).Catalog().Encode(), nil)
	})
}

// serveReadBacks returns the handler for the questions of a deep check.
func (s *Store) serveReadBacks(work *backup.ReadBacks) func(*rpc.Request) ([]byte, error) {
	return func(req *rpc.Request) ([]byte, error) {
		r, body, err := s.leaderFor(req)
		if err != nil {
			return nil, err
		}
		var question backup.ReadBackQuestion
		if err := json.Unmarshal(body, &question); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "the question is malformed: %v", err)
		}
		applied, err := r.Read(readTimeout)
		if err != nil {
			return nil, err
		}
		answer, err := work.Ask(applied.(*machine).Catalog(), question)
		if err != nil {
			return nil, rpc.Errorf(rpc.Failed, "store %s cannot read the bucket: %v", s.host.Name, err)
		}
		return json.Marshal(answer)
	}
}

// serveHistories takes an operator's choice, which may be empty, and answers with the histories between which the group still waits for one.
func (s *Store) serveHistories(req *rpc.Request) ([]byte, error) {
	r, choice, err := s.leaderFor(req)
	if err != nil {
		return nil, err
	}
	applied, err := r.Read(readTimeout)
	if err != nil {
		return nil, err
	}
	m := applied.(*machine)
	histories := m.keeper.Histories(string(choice))
	if len(histories) == 0 && m.recovery.Searching(m.Catalog()) {
		return nil, rpc.Errorf(rpc.Unavailable, "group %d is still searching the cold store", r.Group)
	}
	return json.Marshal(histories)
}

// ColdStats counts, among the groups that a node leads, those with each kind of trouble in the bucket.
type ColdStats struct{ Rivalled, WrongBucket, VersionsKept int64 }

func (c *ColdStats) add(h cold.Health) {
	if h.Rival != "" {
		c.Rivalled++
	}
	if h.WrongBucket() {
		c.WrongBucket++
	}
	if h.KeepsVersions() {
		c.VersionsKept++
	}
}
