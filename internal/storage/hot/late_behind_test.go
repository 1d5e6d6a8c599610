package hot

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// Each meter's sender has a lag of its own, which takes it back and forth across the floor. Some of its points are held up, repeated or changed.
func TestSendersAroundARisingFloorAgreeWithAPlainMap(t *testing.T) {
	eachSeed(t, breadth.Of(4, 24), func(t *testing.T, seed uint64) {
		const meters, step = 12, int64(250e6)
		g, random := newLateTrio(t), rand.New(rand.NewPCG(seed, 49))
		g.each(func(m *member) { g.known[m] = annex.NewVacancies(1 << 20) })
		var next [meters]int64 // of each meter's steps
		var haste [meters]int
		for g.now = 8e9; g.now < 48e9; g.now += step {
			var rows []row
			for meter := range meters {
				add := func(n int64) {
					r := reading(fmt.Sprint("m", meter), 0, float64(random.IntN(8)/7))
					r.time = min(max(n, 0)*step, g.now)
					rows = append(rows, r)
				}
				if random.IntN(20) == 0 {
					haste[meter] = 2 + random.IntN(3)
				}
				for due := random.IntN(max(haste[meter], 2)); due > 0 && next[meter]*step < g.now-2e9; due-- {
					if next[meter]++; random.IntN(8) > 0 {
						add(next[meter])
					}
				}
				switch random.IntN(40) {
				case 0, 1, 2:
					add(next[meter] - random.Int64N(12))
				case 3:
					add(next[meter] + random.Int64N(40))
				}
			}
			g.send(rows)
			g.raiseFloor(point.AlignDown(g.now-3e9, 5e8))
			if random.IntN(8) == 0 {
				g.each(func(m *member) { m.cutOff = false })
				g.work() // This and the save thin the table of meters.
				g.leader.save()
			} else if seed%2 == 1 && random.IntN(3) == 0 {
				g.befall(random)
			}
		}
		g.requireRight(g.leader, everything)
	})
}

func TestABacklogJustBelowARisingFloorIsNotLookedUp(t *testing.T) {
	const meters, lag = 20, 5
	g, lookUps := newLateTrio(t), 0
	known := annex.NewVacancies(1 << 20)
	for second := 10; second < 40; second++ {
		g.now = int64(second+lag+3) * 1e9
		g.send([]row{reading("live", g.now/1e9, 1)})
		g.raiseFloor(int64(second+3) * 1e9)
		// Each two rounds overtake each other, after the first few.
		rows := round(second, meters)
		if second >= 20 {
			rows = round(second^1, meters)
		}
		snapshot, outcomes := g.leader.Snapshot(), make([]point.Outcome, meters)
		closed := snapshot.closed()
		scan := closed.OnTime[0].Scan
		closed.OnTime[0].Scan = func(sel point.Selector) point.Cursor[point.Series] {
			if second >= 20 {
				lookUps += len(sel.Meters)
			}
			return scan(sel)
		}
		posting, err := closed.Compare(annex.Batch{Points: batchOf(rows), Outcomes: outcomes, Now: g.now, Known: known})
		snapshot.Release()
		if check(err); posting.Points != meters || !g.post(posting) {
			t.Fatalf("the outcomes of second %d are %v", second, outcomes)
		}
	}
	if lookUps > 0 {
		t.Errorf("%d points were looked up in the window", lookUps)
	}
}

func TestAGapDoesNotReachBackOverAnotherLeadersPosting(t *testing.T) {
	g := newLateTrio(t)
	g.now = 60e9
	g.send([]row{reading("live", 59, 1)})
	g.raiseFloor(20e9)
	g.leader = g.members[1]
	g.send([]row{reading("a", 12, 1)})
	g.leader = g.members[0]
	g.send([]row{reading("b", 12, 1)})
	g.raiseFloor(30e9)
	g.send([]row{reading("a", 24, 1)})
	g.send([]row{reading("a", 12, 2)})
	g.requireWhole()
}
