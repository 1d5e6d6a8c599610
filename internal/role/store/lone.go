package store

import (
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// A replica with no peers has none to mend a damaged file from, and goes on beside it. This file is what it can do about that.

// mendFromBucket replaces damaged blocks by their copies, and has the machine opened again. It waits until all the damaged files
// have one, since the opening might not get past another.
func (m *machine) mendFromBucket() (more bool, err error) {
	var copies []catalog.Copy
	for _, name := range m.replica.Unmendable() {
		copied, ok := copyOf(m.Catalog(), name)
		if !ok {
			m.replica.NoCopy(name)
			return false, nil
		}
		copies = append(copies, copied)
	}
	if len(copies) == 0 {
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

// openEngine gets past the damaged blocks that a lone replica can replace, since one with a damaged index fails the opening.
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
		if copied, ok := copyOf(files, path.Base(corrupt.Path)); !ok || m.replace(copied) != nil {
			return nil, err
		}
		last = corrupt.Path
	}
}

func copyOf(files *catalog.Catalog, block string) (_ catalog.Copy, ok bool) {
	i := slices.IndexFunc(files.Copies, func(c catalog.Copy) bool { return c.Name == block })
	if i < 0 {
		return catalog.Copy{}, false
	}
	return files.Copies[i], true
}

// replace downloads a block over its file.
func (m *machine) replace(copied catalog.Copy) error {
	m.downloading.Acquire(1, sched.Forever)
	defer m.downloading.Release(1)
	err := m.stopped()
	if err == nil {
		err = m.store.tier.Source("").Download(copied, m.borrower.FS, m.dir, m.store.host.Scheduler, m.stopped)
	}
	if err == nil {
		m.store.log.Info("mended a file from the cold store", "group", m.replica.Group, "file", copied.Name)
	}
	return err
}

// retrialPause is how often points that met damage are tried again, in case it has passed.
const retrialPause = 30 * time.Second

// unread is the points that could not be compared with a damaged file. Each entry with one costs a checkpoint, and so a run, so
// their repeats are refused before the log.
type unread struct {
	any atomic.Bool

	mu      sync.Mutex
	points  map[identity]bool
	floor   int64
	triedAt time.Duration
}

type identity struct {
	meter string
	time  int64
}

// note takes the outcomes of an entry.
func (u *unread) note(points *batch.Points, outcomes []point.Outcome, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.points) == 0 {
		u.points, u.triedAt = map[identity]bool{}, now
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

// among returns the places of those to refuse. Once the floor has passed one, the log refuses it for good.
func (u *unread) among(points *batch.Points, floor int64, now time.Duration) (places []int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if floor != u.floor {
		maps.DeleteFunc(u.points, func(id identity, _ bool) bool { return id.time < floor })
		u.floor = floor
		u.any.Store(len(u.points) > 0)
	}
	for i, at := range points.Times[:points.Len()] {
		if u.points[identity{string(points.Meter(i)), at}] {
			places = append(places, i)
		}
	}
	if len(places) > 0 && now-u.triedAt >= retrialPause {
		u.triedAt = now
		return nil
	}
	return places
}
