package query

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// A sum over cold time takes the totals that segments keep. Its page covers all its ids, and its size is known from the catalog. So
// a request that is too much for one page is cut by time before anything is read, and a page that has begun always finishes.

// A page of a small answer decodes about smallColdRows, and any page about maxColdRows, unless one window has more.
const smallColdRows, maxColdRows = 1 << 20, 1 << 22

// sumCold does the work of sumInAnyOrder if part of sel is in the cold tier. cold is that part.
func (p *pager) sumCold(sel, cold point.Selector) (*block.Sums, error) {
	cold.Steps = p.req.steps.span
	mostSteps := int64(maxPageBytes / stepRowBytes / cold.Fields)
	parts := pagesOf(p.src.PlanColdSum(cold), mostSteps)
	cuts := []int64{cold.To}
	for i := 1; i < len(parts); i++ {
		cuts = append(cuts, parts[i].From)
	}
	switch {
	case p.cutAt(cuts...):
		return nil, nil
	case sel.To > cold.To || len(parts) != 1 || !parts[0].Totals:
		return nil, errInOrder
	case !p.req.large && parts[0].Rows > smallColdRows:
		return nil, errLarge
	}
	return p.addUpCold(cold)
}

func (p *pager) addUpCold(cold point.Selector) (sums *block.Sums, err error) {
	p.awaitCold(func() {
		err = p.coldScans.grant(p.cold, readAheadNeed{firstReadAhead, mostReadAhead, p.envelope.readsMany()}, p.Call)
	})
	if err != nil {
		return nil, err
	}
	cold.ReadAhead, cold.Bulk, cold.Wait = p.cold.bytes, p.req.large, p.awaitCold
	cold.AwaitFetch = p.awaitFetch
	steps := 0
	sums = block.NewSums(cold.Fields, cold.Skip, cold.Steps, func(int) error {
		p.job.Yield()
		if grown := sums.Len() - steps; grown > 0 && !p.hold(grown*stepBytes(cold.Fields)) {
			return p.starvation(errManyRows) // Starting again in order would read every meter.
		}
		steps = sums.Len()
		return p.stopped()
	})
	unparted, err := p.src.SumCold(cold, sums)
	if err != nil {
		return nil, err
	}
	p.cold.whole = unparted && p.req.sel.Parts && sums.Len() > 0
	return sums, nil
}

// pagesOf cuts and joins windows into the parts that one page each can add up. Neighbours that must be read in order become one part.
func pagesOf(windows []summary.Effort, mostSteps int64) (parts []summary.Effort) {
	for _, window := range windows {
		for _, w := range window.Parts(mostSteps) {
			n := len(parts) - 1
			if n < 0 || parts[n].Totals != w.Totals || w.Totals && (parts[n].Rows+w.Rows > maxColdRows || parts[n].Steps+w.Steps > mostSteps) {
				parts = append(parts, w)
				continue
			}
			parts[n].To, parts[n].Rows, parts[n].Steps = w.To, parts[n].Rows+w.Rows, parts[n].Steps+w.Steps
		}
	}
	return parts
}
