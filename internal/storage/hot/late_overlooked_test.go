package hot

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

// oneField returns points of two meters that have only one field.
func oneField(field int, seconds ...int64) (rows []row) {
	for _, second := range seconds {
		for _, meter := range []string{"a", "b"} {
			r := row{pointKey{meter, second * 1e9}, 1, [...]point.Value{point.Missing, point.Missing, point.Missing}}
			r.values[field] = point.FromFloat(float64(second) + float64(field)/4)
			rows = append(rows, r)
		}
	}
	return rows
}

// overlook stores two sendings as format 3 could: the second follows the first after a gap, and is not compared with its rows.
// The points of second 5 are in the open window too, and the others are new.
func overlook(t *testing.T, gap int64) *lateTrio {
	g := newLateTrio(t)
	g.send(oneField(0, 5))
	g.now = 40e9
	g.raiseFloor(30e9)
	first, second := oneField(2, 4, 5, 6), oneField(1, 5, 6, 7)
	_, blind := g.compare(second)
	g.send(first)
	blind.After, blind.Posted = g.leader.Catalog().Postings, g.leader.Catalog().Posted+gap
	for _, r := range second {
		g.model.apply(r)
	}
	if g.now += gap; !g.post(blind) {
		t.Fatal("the second posting is void")
	}
	return g
}

func TestRowsThatOverlookedOthersAreMadeWhole(t *testing.T) {
	// The longer gap spans several periods, whose annexes no usual merge joins.
	for _, gap := range []int64{catalog.PostedUnit, 50e9} {
		g := overlook(t, gap)
		g.send(oneField(0, 6))
		g.members[2].cutOff = true
		g.each(g.mergeAnnexes)
		g.each(func(m *member) { g.requireRight(m, everything) })
		g.members[2].cutOff = false
		g.each((*member).save)
		g.work()
		g.now += 50e9
		g.send(oneField(0, 20)) // A lone annex needs no check.
		g.mergeAnnexes(g.leader)
		if g.goCold(10e9); g.leader.Catalog().Usage().Points != 8 || !g.leader.Catalog().AnnexesChecked {
			t.Errorf("the catalog is %+v", g.leader.Catalog())
		}
	}
}

func TestAnOverlookedValueStaysErased(t *testing.T) {
	g := &editedTrio{lateTrio: overlook(t, catalog.PostedUnit)}
	g.erase("a", 0, 10e9)
	g.replace(oneField(0, 6)[0])
	g.mergeAnnexes(g.leader)
	g.requireRight(g.leader, everything)
}

// format3 is the log of a cluster that is being upgraded.
type format3 struct{ catalog.Log }

func (format3) Format() cluster.Format { return cluster.Format4 - 1 }

func TestAGroupWithDoubledPointsIsStuckOnlyUntilItsFormatRises(t *testing.T) {
	g := overlook(t, catalog.PostedUnit)
	for n := int64(0); !g.leader.Backlogged(); n++ {
		g.send([]row{{pointKey{"lone", n}, 1, [...]point.Value{point.Zero, point.Missing, point.Missing}}})
	}
	old := catalog.NewEditor(format3{g.leader.Editor().Log}, 1)
	for range 2 {
		if _, err := g.leader.annexes.Merge(annex.Fresh, old); err == nil {
			t.Fatal("a merge takes effect that replicas of format 3 refuse")
		}
	}
	if len(old.Stuck()) != 1 {
		t.Errorf("after two refusals, the stuck work is %v", old.Stuck())
	}
	if g.each(g.mergeAnnexes); g.leader.Backlogged() || len(old.Stuck()) > 0 {
		t.Errorf("%d annexes stand, and the stuck work is %v", len(g.leader.Catalog().Annexes), old.Stuck())
	}
	g.each(func(m *member) { g.requireRight(m, everything) })
}
