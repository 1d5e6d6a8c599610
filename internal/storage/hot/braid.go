package hot

import (
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/run"
)

const (
	// A look-up costs as much as braiding cachedCost points. One that takes slowLookUp has waited for the disk, and
	// costs slowCost.
	cachedCost, slowCost = 16, 512
	slowLookUp           = 40 * time.Microsecond
	// A braid is made only while the disk has braidRoom times the size of its parts free.
	braidRoom = 8
)

// A braid is one run with the points of several. A meter's window lies in some 25 runs, and where memory cannot cache
// them, each costs a query a read from disk. So once look-ups in a few runs have cost as much as joining them would,
// they get a braid, and queries for listed meters read that instead.
//
// A braid is only a cache. It has no name on disk, no checkpoint knows of it, and it goes with the last of its parts.
type braid struct {
	*runFile
	spoiled atomic.Bool // a read has failed, so the parts are read again
}

// braiding is what a run knows of that.
type braiding struct {
	lookUpCost atomic.Int64 // in points
	braid      atomic.Pointer[braid]
}

func (r *runFile) noteLookUp(took time.Duration) {
	if took < slowLookUp {
		r.lookUpCost.Add(cachedCost)
	} else {
		r.lookUpCost.Add(slowCost)
	}
}

// braided returns the runs with each sound braid in the place of its parts. A braid may have more parts than are
// listed. Those are sealed, or were flushed later and repeat what a memtable has.
func braided(runs []*runFile) []*runFile {
	fewer := make([]*runFile, 0, len(runs))
	for _, r := range runs {
		if b := r.braid.Load(); b == nil || b.spoiled.Load() {
			fewer = append(fewer, r)
		} else if !slices.Contains(fewer, b.runFile) {
			fewer = append(fewer, b.runFile)
		}
	}
	return fewer
}

// spoil gives up a run that could not be read, and reports whether it is the braid of any of the given ones.
func spoil(failed *runFile, runs []*runFile) bool {
	for _, r := range runs {
		if b := r.braid.Load(); b != nil && b.runFile == failed {
			b.spoiled.Store(true)
			return true
		}
	}
	return false
}

// braidWork is the making of one braid.
type braidWork struct {
	*run.Joiner
	out   *disk.SealedWriter
	parts *version
}

func (w *braidWork) close() {
	if w.out != nil {
		w.out.Abandon()
	}
	if w.parts != nil {
		w.parts.release()
	}
	*w = braidWork{}
}

// worthBraiding returns the oldest runs that should get a braid, or nil. A sparse run has a filter that spares it
// most look-ups, and a run whose time is closed is about to be sealed.
func (e *Engine) worthBraiding(runs []*runFile) []*runFile {
	loose := keep(runs, func(r *runFile) bool { return r.braid.Load() == nil && !r.Sparse() && r.Last >= e.Floor() })
	for i, first := range loose {
		parts := keep(loose[i:], func(r *runFile) bool { return r.roster == first.roster })
		if len(parts) < e.limits.braidRuns {
			continue
		}
		parts = parts[:e.limits.braidRuns]
		var unpaid, size int64
		for _, r := range parts {
			unpaid, size = unpaid+r.ScanCost()-r.lookUpCost.Load(), size+r.size
		}
		if unpaid > 0 {
			continue
		}
		if free, _, err := e.cfg.FS.Space(); err == nil && free >= braidRoom*size {
			return parts
		}
	}
	return nil
}

func (e *Engine) makeBraids() (worked bool, err error) {
	w, start := &e.upkeep.braiding, e.cfg.Runtime.Elapsed()
	if w.parts == nil {
		if err = e.beginBraid(w); w.parts == nil {
			return false, nil
		}
	}
	var done bool
	if err == nil {
		done, err = w.Step(e.limits.stepRows)
	}
	if done && err == nil {
		err = e.finishBraid(w)
	}
	if !done && err == nil {
		e.pause(start, 2)
		return true, nil
	}
	for _, r := range w.parts.runs {
		r.lookUpCost.Store(0) // after a failure, the next attempt has to be earned again
	}
	w.close()
	return true, err
}

func (e *Engine) beginBraid(w *braidWork) (err error) {
	v := e.acquire()
	defer v.release()
	parts := e.worthBraiding(v.runs)
	if parts == nil {
		return nil
	}
	w.parts = contents{runs: parts}.hold()
	if w.out, err = disk.CreateSealed(e.cfg.FS, e.cfg.Dir, "braid"); err != nil {
		return err
	}
	runs := make([]*run.Run, len(parts))
	for i, r := range parts {
		runs[i] = r.Run
	}
	w.Joiner = run.NewJoiner(w.out, runs)
	return nil
}

func (e *Engine) finishBraid(w *braidWork) error {
	name, err := w.out.Seal()
	if w.out = nil; name == "" {
		return err
	}
	// A name that a crash leaves behind is removed at the next start, like any that the checkpoint lacks.
	defer func() { _ = e.cfg.FS.Remove(path.Join(e.cfg.Dir, name)) }()
	if err != nil {
		return err
	}
	files := opener{cfg: &e.cfg}
	defer files.release()
	joined, err := files.run(name, w.parts.runs[0].roster)
	if err != nil {
		return err
	}
	e.written.Add(joined.size)
	b := &braid{runFile: joined}
	for _, part := range w.parts.runs {
		b.retain()
		free := part.free
		part.free = func() {
			free()
			b.release()
		}
		part.braid.Store(b)
	}
	return nil
}

// braidBytes returns what the braids of some runs take on disk and in memory.
func braidBytes(runs []*runFile) (size, memory int64) {
	seen := map[*braid]bool{nil: true}
	for _, r := range runs {
		if b := r.braid.Load(); !seen[b] {
			seen[b], size, memory = true, size+b.size, memory+b.memory
		}
	}
	return size, memory
}
