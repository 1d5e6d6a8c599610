package store

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// A replica with no peers has no one from whom to mend a damaged file, so it goes on beside the damage for a while. This file mends it
// from the bucket, or has the group start again without it.

// mendFromBucket replaces damaged blocks by their copies, and has the machine opened again. It waits until all the damaged files
// have one, since the opening might not get past another.
func (m *machine) mendFromBucket() (more bool, err error) {
	var copies []catalog.Copy
	damaged := m.replica.Files.Unmendable()
	overdue := m.mayStartAgain(len(damaged) > 0)
	for _, name := range damaged {
		if copied, ok := m.Catalog().CopyOf(name); ok {
			copies = append(copies, copied)
		} else {
			m.replica.Files.NoCopy(name, overdue && m.inTheWay(name))
		}
	}
	if len(copies) == 0 || len(copies) < len(damaged) {
		return false, nil
	}
	for i := 0; i < len(copies) && err == nil; i++ {
		err = m.replace(copies[i])
	}
	if err == nil {
		m.replica.Reopen()
		m.changed.Await(m.store.rt, sched.Forever, m.closed.Load)
	}
	return false, err
}

// mayStartAgain reports whether a lone replica has had its damage for long enough, and its group could now start again without the
// damaged files. It returns true at most once in damagePatience, unless the damage forces many checkpoints.
func (m *machine) mayStartAgain(damaged bool) bool {
	s, settings := m.store, m.Settings()
	// Salvage of closed time would wait for the cold store.
	if !m.unread.overdue(damaged, settings.ColdURL != "" && s.tier.Unreachable() != nil, s.rt.Elapsed()) || settings.Replicas > 1 {
		return false
	}
	_, err := s.agent.Fresh(commitTimeout) // only control can start it
	return err == nil
}

// inTheWay reports whether a damaged file keeps other points from being sealed, going cold or moving. A file whose points can all still
// be read does not, since it will be sealed or merged. Salvage would do worse, as it would lack the index that is in memory now.
func (m *machine) inTheWay(name string) bool {
	leaving, label := m.store.agent.View().Leaves(m.group(), m.store.host.Name), disk.LabelOf(name)
	if catalog.IsBlock(name) && !leaving && m.Settings().ColdURL == "" {
		return false
	}
	if !catalog.IsBlock(name) && !catalog.IsAnnex(name) && !strings.HasPrefix(label, "run") && label != "roster" {
		return leaving // it has no points
	}
	snap, err := m.snapshot()
	if err != nil {
		return false
	}
	defer snap.Release()
	job := m.store.host.Scheduler.Begin(admit.Upkeep, damagePatience)
	defer job.End()
	from, until := m.engine.SpanOf(name)
	corrupt, found := errors.AsType[*disk.CorruptError](block.Each(snap.Scan(point.Selector{From: from, To: until}), func(*point.Series) error {
		job.Yield()
		return m.stopped()
	}))
	return found && path.Base(corrupt.Path) == name
}

// openEngine opens a replica's engine. A block with a damaged index fails that, so a lone replica replaces such a block from the bucket
// and tries again.
func (m *machine) openEngine(cfg hot.Config, saved []byte) (*hot.Engine, error) {
	for last := ""; ; {
		engine, err := hot.Open(cfg, saved)
		corrupt, damaged := errors.AsType[*disk.CorruptError](err)
		if !damaged || corrupt.Path == last || m.borrower.owes() || !m.replica.Alone() {
			return engine, err
		}
		files, failure := hot.CatalogOf(saved, m.dir)
		if failure != nil {
			return nil, err
		}
		if copied, ok := files.CopyOf(path.Base(corrupt.Path)); !ok || m.replace(copied) != nil {
			return nil, err
		}
		last = corrupt.Path
	}
}

// replace downloads a block over its file.
func (m *machine) replace(copied catalog.Copy) error {
	m.downloading.Acquire(1, sched.Forever)
	defer m.downloading.Release(1)
	err := m.stopped()
	if err == nil {
		bucket := m.store.tier.Source("").Download(copied)
		err = m.store.host.Fetcher(m.dir).Fetch(copied.Name, transfer.Terms{Priority: transfer.Urgent, Stopped: m.stopped}, bucket)
	}
	if err == nil {
		m.store.log.Info("mended a file from the cold store", "group", m.replica.Group, "file", copied.Name)
	}
	return err
}

const (
	// retrialPause is how often points that met damage are tried again, in case it has passed.
	retrialPause = 30 * time.Second
	// Damage is borne for damagePatience, in which it may pass or its file may be replaced, or until it has cost maxForcedRuns.
	damagePatience, maxForcedRuns = time.Minute, 32
)

// unread holds the points that could not be compared with stored ones because of a damaged file. Each entry with such a point costs a
// checkpoint, and so a run. Their repeats are therefore refused before they reach the log.
type unread struct {
	any atomic.Bool

	mu      sync.Mutex
	points  map[identity]bool
	floor   int64
	triedAt time.Duration
	since   time.Duration // when the replica was first seen to have damage, or 0
	forced  int           // the entries since then that have cost a run
}

// overdue reports whether a replica's damage has cost too many runs or, unless patient is set, has lasted for damagePatience. Both counts
// begin again after it has returned true, or once damaged is false.
func (u *unread) overdue(damaged, patient bool, now time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.since = cmp.Or(u.since, now)
	due := damaged && (u.forced >= maxForcedRuns || !patient && now-u.since >= damagePatience)
	if due || !damaged {
		u.since, u.forced = 0, 0
	}
	return due
}

type identity struct {
	meter string
	time  int64
}

// note records the points of an entry that could not be compared, and forgets those that could.
func (u *unread) note(points *sheet.Points, outcomes []point.Outcome, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.points) == 0 {
		u.points, u.triedAt = map[identity]bool{}, now
	}
	if slices.Contains(outcomes, point.Unavailable) {
		u.forced++
	}
	for i, outcome := range outcomes {
		if id := (identity{string(points.Meter(i)), points.Times[i]}); outcome == point.Unavailable {
			u.points[id] = true
		} else {
			delete(u.points, id)
		}
	}
	u.any.Store(len(u.points) > 0)
}

// among returns the places of a call's points to refuse. It forgets the points below the floor, and lets the others through once in
// retrialPause.
func (u *unread) among(points *sheet.Call, floor int64, now time.Duration) (places []int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if floor != u.floor {
		maps.DeleteFunc(u.points, func(id identity, _ bool) bool { return id.time < floor })
		u.floor = floor
		u.any.Store(len(u.points) > 0)
	}
	for i := range points.Len() {
		if u.points[identity{string(points.Meter(i)), points.Times[i]}] {
			places = append(places, i)
		}
	}
	if len(places) > 0 && now-u.triedAt >= retrialPause {
		u.triedAt = now
		return nil
	}
	return places
}
