package store

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// maxColdPages leaves room for hot reads while the cold store hangs.
const maxColdPages = maxPages / 2

var errColdBusy = rpc.Errorf(rpc.Overloaded, "the store has too many reads of cold data in progress")

// pageSource is the query.Source of one page. It takes one of the cold pages' places when it first reads that tier.
type pageSource struct {
	*snapshot
	coldPages *sched.Semaphore
	admitted  bool
}

func (p *pageSource) admit() bool {
	p.admitted = p.admitted || p.coldPages.Acquire(1, 0)
	return p.admitted
}

func (p *pageSource) ColdSummaries(sel point.Selector) point.Cursor[point.Summaries] {
	if !p.admit() {
		return coldBusy[point.Summaries]{}
	}
	return p.tier.Summaries(p.catalog, sel)
}

func (p *pageSource) ColdRaw(sel point.Selector) point.Cursor[point.Series] {
	if !p.admit() {
		return coldBusy[point.Series]{}
	}
	return p.tier.Raw(p.catalog, sel)
}

func (p *pageSource) release() {
	if p.Release(); p.admitted {
		p.coldPages.Release(1)
	}
}

// coldBusy is a cursor that fails.
type coldBusy[T any] struct{}

func (coldBusy[T]) Next() (*T, error) { return nil, errColdBusy }

func (coldBusy[T]) Close() {}
