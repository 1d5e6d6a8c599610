package querytest

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func (g *group) FinalBelow(int64) (int64, error) { return cmp.Or(g.Floor, math.MaxInt64), nil }

func (g *group) Notices(sel point.Selector, posted point.Span) iter.Seq[catalog.Notice] {
	edited := g.cluster.Edited[g.id]
	return (&catalog.Catalog{Below: g.ColdBelow(), Edited: edited}).NoticesOf(sel, posted)
}

func (g *group) Changes(sel point.Selector, posted point.Span, lateOnly bool) point.Cursor[point.Series] {
	if max(posted.From, 0) < g.ColdBelow() || posted.To > cmp.Or(g.Floor, math.MaxInt64) {
		panic("a group cannot give changes that are cold, or not final")
	}
	sel.Fields += 3
	form := changesForm{posted, lateOnly, sel.Fields}
	made, _ := g.changes.LoadOrStore(form, sync.OnceValue(func() *block.Reader[point.Series] { return g.makeChanges(form) }))
	return made.(func() *block.Reader[point.Series])().Scan(sel)
}

// changesForm is what a block of changes depends on, besides the cluster's PostedAt.
type changesForm struct {
	posted   point.Span
	lateOnly bool
	fields   int
}

func (g *group) makeChanges(form changesForm) *block.Reader[point.Series] {
	var chosen []Point
	for _, p := range g.owned {
		at, column, version := p.Time, point.Missing, point.Missing
		if late := g.cluster.PostedAt(p); late != 0 {
			at, column, version = late, point.FromFloat(float64(late/catalog.PostedUnit)), point.FromFloat(0)
		}
		if form.posted.From <= at && at < form.posted.To && (!form.lateOnly || column != point.Missing) {
			chosen = append(chosen, Point{p.Meter, p.Time, append(slices.Clip(p.Values), column, version, version)})
		}
	}
	return Block(chosen, form.fields)
}
