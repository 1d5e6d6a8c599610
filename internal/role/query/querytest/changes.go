package querytest

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func (g *group) FinalBelow(int64) (int64, error) { return cmp.Or(g.Floor, math.MaxInt64), nil }

func (g *group) Changes(sel point.Selector, posted point.Span, lateOnly bool) point.Cursor[point.Series] {
	if max(posted.From, 0) < g.ColdBelow() || posted.To > cmp.Or(g.Floor, math.MaxInt64) {
		panic("a group cannot give changes that are cold, or not final")
	}
	var chosen []Point
	for _, p := range g.owned {
		at, column := p.Time, point.Missing
		if late := g.cluster.PostedAt(p); late != 0 {
			at, column = late, point.FromFloat(float64(late/catalog.PostedUnit))
		}
		if posted.From <= at && at < posted.To && (!lateOnly || column != point.Missing) {
			chosen = append(chosen, Point{p.Meter, p.Time, append(slices.Clip(p.Values), column)})
		}
	}
	sel.Fields++
	return Block(chosen, sel.Fields).Scan(sel)
}
