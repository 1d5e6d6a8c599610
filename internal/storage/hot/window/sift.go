package window

import (
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// vainCost is about how many points can be scanned in the time of one look-up on disk.
const vainCost = 256

// sifting keeps a run from being searched in vain, point after point. That happens whenever old points come in bulk
// and the table cannot vouch for them: after Open, or once it has forgotten their meters. Look-ups would then slow
// the group, which makes its points older still. So a run gets a sieve once such searches have cost as much as a scan
// of it, and keeps it while they go on.
type sifting struct {
	// debt belongs to Apply. It rises by vainCost for a search that finds nothing, or that the sieve spared, and falls by
	// one for each point applied. So a mere trickle of searches never adds up.
	debt   int64
	wanted atomic.Bool
	sieve  atomic.Pointer[run.Sieve]
}

// settleDebts follows the applying of some points.
func (a *applier) settleDebts(runs []*runFile, points int) {
	clear(a.sieved)
	a.sieved = a.sieved[:0]
	for _, r := range runs {
		if r.debt == 0 && r.sieve.Load() == nil {
			continue
		}
		cost := r.SieveCost()
		r.debt = min(max(r.debt-int64(points), 0), 2*cost)
		if r.wanted.Store(r.debt >= cost); r.debt == 0 {
			r.sieve.Store(nil)
		} else if r.sieve.Load() != nil {
			a.sieved = append(a.sieved, r)
		}
	}
}

// cacheSieves brings what some points may ask of the sieves into the processor's cache. These loads do not wait
// for each other.
func (a *applier) cacheSieves(pts *batch.Points, first, count int) {
	if len(a.sieved) == 0 {
		return
	}
	var keys [meters.Group]run.Key
	times, touched := pts.Times[first:first+count], a.touched
	for i, stamp := range times {
		keys[i] = run.KeyOf(pts.Meter(first+i), stamp)
	}
	for _, r := range a.sieved {
		sieve := r.sieve.Load()
		for i, stamp := range times {
			if sieve != nil && r.Overlaps(stamp, stamp+1) {
				touched += sieve.Touch(keys[i])
			}
		}
	}
	a.touched = touched
}

func (r *runFile) needsSieve() bool { return r.wanted.Load() && r.sieve.Load() == nil }

// sieveWork is the making of one run's sieve.
type sieveWork struct {
	*run.SieveMaker
	held *version // of only that run
}

func (w *sieveWork) close() {
	if w.held != nil {
		w.held.Release()
	}
	*w = sieveWork{}
}

// makeSieves never pauses, since Apply is slow until it is done.
func (e *Window) makeSieves() (worked bool, err error) {
	w := &e.upkeep.sieving
	if w.held == nil {
		v := e.acquire()
		defer v.Release()
		i := slices.IndexFunc(v.runs, (*runFile).needsSieve)
		if i < 0 {
			return false, nil
		}
		*w = sieveWork{run.NewSieveMaker(v.runs[i].Run), contents{runs: v.runs[i : i+1]}.hold()}
	}
	sieve, err := w.Step(e.limits.StepRows)
	if r := w.held.runs[0]; sieve != nil || err != nil {
		r.sieve.Store(sieve)
		r.wanted.Store(false)
		w.close()
	}
	return true, err
}
