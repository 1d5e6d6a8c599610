package store

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

const (
	// maxColdPages leaves room for hot reads while the cold store hangs.
	maxColdPages = query.MaxPages / 2
	// coldHangsAfter is how long every place may stay taken before the cold store counts as hanging.
	coldHangsAfter = time.Second
)

var (
	// A router asks again after errColdBusy. It must not while the cold store hangs, or those queries would take its memory.
	errColdBusy  = rpc.Errorf(rpc.Overloaded, "the store has too many reads of cold data in progress")
	errColdHangs = rpc.Errorf(rpc.Failed, "%v, and the cold store is answering none", errColdBusy)
)

// coldPlaces bounds the pages that read the cold tier.
type coldPlaces struct {
	rt        sched.Runtime
	free      *sched.Semaphore
	lastTaken atomic.Int64 // an Elapsed time
}

func (c *coldPlaces) take() error {
	now := c.rt.Elapsed()
	switch {
	case c.free.Acquire(1, 0):
		c.lastTaken.Store(int64(now))
		return nil
	case now-time.Duration(c.lastTaken.Load()) < coldHangsAfter:
		return errColdBusy
	}
	return errColdHangs
}

// pageSource is the query.Source of one page. It takes one of the cold places when it first reads that tier.
type pageSource struct {
	*snapshot
	machine   *machine
	coldPages *coldPlaces
	admitted  bool
}

func (p *pageSource) Whole(sel point.Selector) error {
	m := p.machine
	if err := m.recovery.Whole(p.Snapshot, sel); err != nil {
		return err
	}
	if err := m.doubt(); err != nil && (!errors.Is(err, errUncompared) || m.awaitsComparison()) {
		return err
	}
	return nil
}

// FinalBelow closes the time that is due, which the leader's chore does only once a second, and never in an empty group.
func (p *pageSource) FinalBelow(wanted int64) (int64, error) {
	if p.Floor() >= wanted {
		return p.Floor(), nil
	}
	if err := p.machine.closeDue(); err != nil {
		return 0, err
	}
	later, err := p.machine.snapshot()
	if err != nil {
		return 0, err
	}
	p.Release()
	p.snapshot = later
	return p.Floor(), nil
}

func (p *pageSource) HasCold(sel point.Selector) bool { return len(cold.Touched(p.catalog, sel)) > 0 }

func (p *pageSource) admit() (err error) {
	if p.tier.Hangs() {
		return rpc.Errorf(rpc.Failed, "%v", cold.ErrHangs)
	}
	if !p.admitted {
		err = p.coldPages.take()
		p.admitted = err == nil
	}
	return err
}

func (p *pageSource) ColdSummaries(sel point.Selector) point.Cursor[point.Summaries] {
	if err := p.admit(); err != nil {
		return coldBusy[point.Summaries]{err}
	}
	return p.tier.Summaries(p.machine.keeper.Readable(p.catalog, sel), sel)
}

func (p *pageSource) ColdRaw(sel point.Selector) point.Cursor[point.Series] {
	if err := p.admit(); err != nil {
		return coldBusy[point.Series]{err}
	}
	return p.tier.Raw(p.machine.keeper.Readable(p.catalog, sel), sel)
}

func (p *pageSource) release() {
	if p.Release(); p.admitted {
		p.coldPages.free.Release(1)
	}
}

// coldBusy is a cursor that fails.
type coldBusy[T any] struct{ err error }

func (c coldBusy[T]) Next() (*T, error) { return nil, c.err }

func (coldBusy[T]) Close() {}
