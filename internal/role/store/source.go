package store

import (
	"cmp"
	"errors"
	"iter"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

var errColdHangs = rpc.Errorf(rpc.Failed, "%v", cold.ErrHangs)

// pageSource is the query.Source of one page.
type pageSource struct {
	*snapshot
	machine *machine
	// doubts were taken before the snapshot, so none has ended for points that it lacks.
	doubts *doubt.Record
	// imported is the time in which the group may have forgotten an import, as Whole has found it.
	imported point.Span
	// planned is the catalog by which a cold sum was planned. Its stand-ins may have changed since.
	planned *catalog.Catalog
}

func (p *pageSource) Whole(sel point.Selector) error {
	m := p.machine
	if err := cmp.Or(refuseUnbackdated(sel, p.catalog, m.store.agent.View()), m.recovery.Whole(p.Snapshot, sel)); err != nil {
		return err
	}
	// No router's acknowledgment can cut this doubt short, and it concerns only some cold time.
	if health := m.keeper.Health(); health.OnlyImports && m.Format() >= cluster.FormatDoubts {
		p.imported = health.Imported
		return nil
	}
	return doubtOfReads(m)
}

// doubtOfReads is doubt, but waits only so long for a new leader's first look at the cold store.
func doubtOfReads(m *machine) error {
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

func (p *pageSource) Notices(sel point.Selector, posted point.Span) iter.Seq[catalog.Notice] {
	return p.catalog.NoticesOf(sel, posted)
}

func (p *pageSource) HasCold(sel point.Selector) bool { return len(cold.Touched(p.catalog, sel)) > 0 }

func (p *pageSource) ColdReadAhead(sel point.Selector) int { return cold.ScanBytes(p.catalog, sel) }

func (p *pageSource) ColdFrom(sel point.Selector) int64 { return cold.From(p.catalog, sel) }

func (p *pageSource) ColdFiles(sel point.Selector) string { return cold.Names(p.catalog, sel) }

func (p *pageSource) ColdSummaries(sel point.Selector) point.Cursor[point.Summaries] {
	if p.tier.Hangs() {
		return query.Failing[point.Summaries](errColdHangs)
	}
	return p.tier.Summaries(p.machine.keeper.Readable(p.catalog, sel), sel)
}

func (p *pageSource) PlanColdSum(sel point.Selector) []summary.Effort {
	p.planned = p.machine.keeper.Readable(p.catalog, sel)
	return cold.PlanSum(p.planned, sel, int64(p.Settings().ColdBucket))
}

func (p *pageSource) SumCold(sel point.Selector, into *block.Sums) (unparted bool, _ error) {
	if p.tier.Hangs() {
		return false, errColdHangs
	}
	return p.tier.Sum(p.planned, sel, into)
}

func (p *pageSource) ColdRaw(sel point.Selector) point.Cursor[point.Series] {
	if p.tier.Hangs() {
		return query.Failing[point.Series](errColdHangs)
	}
	return p.tier.Raw(p.machine.keeper.Readable(p.catalog, sel), sel)
}
