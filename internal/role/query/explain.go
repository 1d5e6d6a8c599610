package query

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// cost counts what the stores did for an answer.
type cost struct{ flags, pages, bytes, scanned int64 }

func (c *cost) add(p *fetched) {
	c.flags, c.pages, c.bytes, c.scanned = c.flags|p.flags, c.pages+1, c.bytes+int64(p.size), c.scanned+p.scanned
}

// Explanation says what an answer has read so far.
type Explanation struct {
	Partitions []timeline.PartitionID `json:"partitions"`
	// Schemes are the versions that began those partitions.
	Schemes []timeline.Version `json:"schemes"`
	// Partial is set if the oldest partitions and schemes are left out, because control cannot be reached or lacks
	// them.
	Partial     bool               `json:"partial,omitempty"`
	Groups      []timeline.GroupID `json:"groups"`
	Tiers       []string           `json:"tiers"`
	RowsScanned int64              `json:"rows_scanned"`
	Pages       int64              `json:"pages"`
	PageBytes   int64              `json:"page_bytes"`
}

// Explain returns what the answer has read so far.
func (a *Answer) Explain() Explanation {
	e := Explanation{
		Partitions: []timeline.PartitionID{}, Schemes: []timeline.Version{}, Groups: groupsOf(a.partitions), Tiers: []string{},
		RowsScanned: a.cost.scanned, Pages: a.cost.pages, PageBytes: a.cost.bytes,
	}
	spans, partial := a.spans()
	e.Partial = partial
	for _, p := range spans {
		e.Partitions, e.Schemes = append(e.Partitions, p.ID), append(e.Schemes, p.Version)
	}
	e.Schemes = slices.Compact(e.Schemes)
	if a.cost.flags&flagHot != 0 {
		e.Tiers = append(e.Tiers, "hot")
	}
	if a.cost.flags&flagCold != 0 {
		e.Tiers = append(e.Tiers, "cold")
	}
	return e
}

// spans returns the answer's partitions in order of id. Only control knows those that the timeline has folded.
func (a *Answer) spans() (spans []timeline.Span, partial bool) {
	for _, p := range a.partitions {
		if p.ID != 0 {
			spans = append(spans, p.Span())
		}
	}
	if len(spans) == len(a.partitions) {
		return spans, false
	}
	folded, err := a.reader.agent.History(a.line, a.sel.From, a.sel.To)
	for _, p := range folded.Ended {
		if p.From < a.sel.To && p.Until > a.sel.From && a.sel.Touches(p.Keys) {
			spans = append(spans, p)
		}
	}
	slices.SortFunc(spans, func(x, y timeline.Span) int { return cmp.Compare(x.ID, y.ID) })
	return spans, err != nil || folded.Partial
}
