package hot

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// lateTrio is a trio that takes late points.
type lateTrio struct {
	*trio
	now, floor int64
	known      map[*member]*annex.Vacancies
	// copied is what a consumer of the feed has, up to the cursor. fed counts how often it got each version of a point.
	copied map[pointKey]row
	fed    map[row]int
	cursor int64
}

func newLateTrio(t *testing.T) *lateTrio {
	g := &lateTrio{trio: newTrio(t), known: map[*member]*annex.Vacancies{}, copied: map[pointKey]row{}, fed: map[row]int{}}
	g.each(func(m *member) { g.known[m] = annex.NewVacancies(2000) })
	return g
}

func (g *lateTrio) raiseFloor(floor int64) {
	g.floor = floor
	g.commit(func(m *member) []byte {
		m.RaiseFloor(floor)
		return nil
	})
}

// compare returns the leader's outcomes of some rows, and their posting.
func (g *lateTrio) compare(rows []row, ahead ...*annex.File) ([]point.Outcome, *entry.Posting) {
	snapshot, outcomes := g.leader.Snapshot(), make([]point.Outcome, len(rows))
	defer snapshot.Release()
	posting, err := snapshot.CompareLate(annex.Batch{Points: batchOf(rows), Outcomes: outcomes, Now: g.now, Known: g.known[g.leader], Ahead: ahead})
	check(err)
	return outcomes, posting
}

func (g *lateTrio) post(posting *entry.Posting) (taken bool) {
	g.commit(func(m *member) []byte {
		var err error
		taken, err = m.Post(*posting)
		check(err)
		return nil
	})
	return taken
}

// send stores rows as a store would, each by the path that its time calls for, and holds their outcomes against the model.
func (g *lateTrio) send(rows []row) {
	g.Helper()
	live, late := held.Keep(rows, func(r row) bool { return r.time >= g.floor }), held.Keep(rows, func(r row) bool { return r.time < g.floor })
	got := make([]point.Outcome, len(live))
	g.commit(func(m *member) []byte {
		check(m.Apply(batchOf(live), got))
		return nil
	})
	outcomes, posting := g.compare(late)
	if posting != nil && !g.post(posting) {
		g.Fatal("a posting that nothing overtook is void")
	}
	g.model.floor, got = g.leader.Catalog().PostableFrom(), slices.Concat(got, outcomes)
	for i, r := range slices.Concat(live, late) {
		if want := g.model.apply(r); got[i] != want {
			g.Fatalf("%v is %v, want %v", r, got[i], want)
		}
	}
}

func (g *lateTrio) mergeAnnexes(m *member) {
	for worked := true; worked; {
		fresh, err := m.MergeFreshAnnexes()
		older, failure := m.MergeOlderAnnexes()
		check(errors.Join(err, failure))
		worked = fresh || older
	}
}

func (b *onDisk) onDiskAnnexes() []string {
	names, err := b.cfg.FS.List(".")
	check(err)
	return held.Keep(names, catalog.IsAnnex)
}

// crash also loses the annexes that the last checkpoint lacks.
func (m *member) crash() {
	for _, name := range m.onDiskAnnexes() {
		if !slices.Contains(m.files, name) {
			check(os.Remove(filepath.Join(m.dir, name)))
		}
	}
	m.restart()
}

// goCold hands some time over, as a cold tier would that uploads nothing.
func (g *lateTrio) goCold(to int64) {
	propose := func(e catalog.Edit) uint64 {
		revision, err := g.leader.Editor().Propose(e)
		check(err)
		return revision
	}
	if c := g.leader.Catalog(); to <= c.Below || to > c.Sealed {
		return
	}
	propose(catalog.Edit{Kind: catalog.Shut, To: to})
	snapshot := g.leader.Snapshot()
	defer snapshot.Release()
	c := snapshot.Catalog()
	rows, err := readAll(snapshot.Scan(point.Selector{To: to}))
	late, failure := snapshot.CountLate(c.Below, to, nil)
	hidden, unread := snapshot.CountHidden(c.Below, to, nil)
	check(errors.Join(err, failure, unread))
	propose(catalog.Edit{
		Kind: catalog.HandOver, From: c.Below, To: to, Inputs: catalog.Names(c.BlocksBelow(to)), Late: late, Hidden: hidden, Shut: c.Shut,
		Segment: &catalog.Segment{Name: fmt.Sprint(c.Revision), From: c.Below, To: to, Points: int64(len(rows)), SummaryBytes: 1, Erased: c.Erased},
		Intent:  propose(catalog.Edit{Kind: catalog.Intend, Task: catalog.Uploading}),
	})
}

// follow brings the feed's consumer up to the floor, from one replica. It must then have all that was posted below that.
func (g *lateTrio) follow(m *member) {
	snapshot := m.Snapshot()
	defer snapshot.Release()
	span := point.Span{From: g.cursor, To: snapshot.Floor()}
	check(block.Each(snapshot.Changes(everything, span, false), func(s *point.Series) error {
		for i, stamp := range s.Times {
			r, posted := row{pointKey: pointKey{string(s.Meter), stamp}, partition: s.Partition}, stamp
			for field := range r.values {
				r.values[field] = s.Values[field][i]
			}
			if at := s.Values[testFields][i]; at != point.Missing {
				posted = int64(at.Float()) * catalog.PostedUnit
			}
			if g.copied[r.pointKey], g.fed[r] = r, g.fed[r]+1; g.fed[r] > 1 || posted < span.From || posted >= span.To {
				return fmt.Errorf("%v, posted at %d, comes in %v, for time number %d", r, posted, span, g.fed[r])
			}
		}
		return nil
	}))
	g.cursor = span.To
}

// requireRight holds a replica's scan and sum of a selector against the model.
func (g *lateTrio) requireRight(m *member, sel point.Selector) {
	g.Helper()
	snapshot, hot := m.Snapshot(), sel
	defer snapshot.Release()
	hot.From = max(sel.From, snapshot.Catalog().Below)
	want := g.model.scan(hot)
	got, err := readAll(snapshot.Scan(sel))
	if sel.Newest {
		got, want = newest(got), newest(want)
	} else if len(sel.Meters) == 0 && err == nil {
		err = errors.Join(requireSums(snapshot, sel, want), requireColumns(snapshot, sel, want))
	}
	if err := errors.Join(err, difference(got, want)); err != nil {
		g.Fatalf("%+v: %v", sel, err)
	}
}

// addUp sums a selector as a query does.
func addUp(snapshot *Snapshot, sel point.Selector, step func(int64) (start, end int64), into *block.Sums) {
	for _, span := range snapshot.SumSpans(sel) {
		sel.From, sel.To = span.From, span.To
		addUpSpan(snapshot, sel, step, into)
	}
}

func addUpSpan(snapshot *Snapshot, sel point.Selector, step func(int64) (start, end int64), into *block.Sums) {
	files, sealed := snapshot.Blocks(sel)
	for _, file := range files {
		plan, err := block.PlanSum(file, sealed, step)
		check(err)
		stretches, _, err := plan.Stretches(1<<20, math.MaxInt)
		check(errors.Join(err, plan.AddTotals(into)))
		for _, keys := range stretches {
			check(plan.AddStretch(keys, into))
		}
	}
	for share := 0; share < 2 && snapshot.SumsOpen(sel); share++ {
		check(snapshot.SumOpen(sel, share, 2, into))
	}
}

// requireSums compares counts and extremes, which unlike sums of any floats are exact.
func requireSums(snapshot *Snapshot, sel point.Selector, rows []row) error {
	step := func(t int64) (start, end int64) { return point.AlignDown(t, 7e9), point.AlignDown(t, 7e9) + 7e9 }
	newSums := func() *block.Sums { return block.NewSums(testFields, 0, step, func(int) error { return nil }) }
	got, want := newSums(), newSums()
	addUp(snapshot, sel, step, got)
	for _, r := range rows {
		check(want.AddSeries(&point.Series{Times: []int64{r.time}, Values: [][]point.Value{r.values[:1], r.values[1:2], r.values[2:]}}))
	}
	describe := func(sums *block.Sums) (text string) {
		for _, s := range sums.Steps() {
			text += fmt.Sprintln(s.Start, s.Count)
			for field := range s.Fields {
				count, least, greatest, _ := s.Fields[field].Result()
				text += fmt.Sprintln(" ", count, least.Float(), greatest.Float())
			}
		}
		return text
	}
	if describe(got) != describe(want) {
		return fmt.Errorf("the sums are\n%swant\n%s", describe(got), describe(want))
	}
	return nil
}

// eachSeed runs a test for so many seeds, side by side with each other and with those of other tests.
func eachSeed(t *testing.T, seeds int, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestLatePointsAgreeWithAPlainMapWhateverBefallsTheReplicas(t *testing.T) {
	eachSeed(t, breadth.Of(4, 40), func(t *testing.T, seed uint64) {
		g, random := newLateTrio(t), rand.New(rand.NewPCG(seed, 48))
		load := &traffic{Rand: random, window: 20 * time.Second, fleet: 1 + random.IntN(30), grain: []int64{1, 1e9}[seed%2]}
		for g.now = 100e9; g.now < 140e9; g.now += 1e8 {
			var rows []row
			for range random.IntN(12) {
				if r := load.row(g.now - random.Int64N(2)*random.Int64N(30e9)); r.values != [...]point.Value{point.Missing, point.Missing, point.Missing} {
					rows = append(rows, r)
				}
			}
			g.send(rows)
			g.raiseFloor(point.AlignDown(g.now-3e9, 5e8))
			g.befall(random)
			g.requireRight(g.members[random.IntN(3)], load.selector(g.now))
		}
		g.raiseFloor(200e9)
		g.follow(g.leader)
		if !maps.Equal(g.copied, g.model.rows) {
			t.Fatalf("seed %d: the feed's consumer has %d points, and they are not the group's %d", seed, len(g.copied), len(g.model.rows))
		}
		g.requireTidy()
	})
}

// befall makes one replica do something, or suffer it.
func (g *lateTrio) befall(random *rand.Rand) {
	switch m := g.members[random.IntN(3)]; random.IntN(30) {
	case 0:
		m.save()
	case 1:
		m.crash()
	case 2:
		g.leader = m
	case 3:
		g.each(func(m *member) { m.cutOff = false })
		g.work()
	case 4:
		g.follow(m)
	case 5:
		g.goCold(min(g.cursor, point.AlignDown(g.now-25e9, 1e9)))
	case 6, 7, 8, 9, 10, 11:
		m.cutOff = random.IntN(2) == 0
		g.mergeAnnexes(m)
	}
}

// requireTidy requires each period to become one annex, and each folder to hold the catalog's annexes and no others.
func (g *lateTrio) requireTidy() {
	g.Helper()
	g.mergeAnnexes(g.leader)
	g.each(g.mergeAnnexes)
	g.each((*member).save)
	for i, m := range g.members {
		annexes := m.Catalog().Annexes
		if want := slices.Sorted(slices.Values(catalog.Names(annexes))); !slices.Equal(m.onDiskAnnexes(), want) || len(want) > 6 {
			g.Fatalf("replica %d has %v, and its catalog has %v", i, m.onDiskAnnexes(), want)
		}
		g.requireRight(m, everything)
	}
}

func TestAPostingIsVoidOnceItsComparisonIsOutdated(t *testing.T) {
	for name, overtake := range map[string]func(*lateTrio){
		"another posting":                  func(g *lateTrio) { g.send(round(7, 1)) },
		"the floor passes its posted time": func(g *lateTrio) { g.raiseFloor(g.now + 1e9) },
		"its time is shut": func(g *lateTrio) {
			_, err := g.leader.Editor().Propose(catalog.Edit{Kind: catalog.Shut, To: 6e9})
			check(err)
		},
	} {
		g := newLateTrio(t)
		g.now = 40e9
		g.raiseFloor(10e9)
		g.now += 1e9
		_, posting := g.compare(round(5, 3))
		g.now -= 1e8
		if overtake(g); g.post(posting) {
			t.Errorf("after %s, a posting takes effect", name)
		}
		g.requireWhole()
	}
}

func TestAHandoverIsVoidIfItsSnapshotMayLackLatePoints(t *testing.T) {
	g := newLateTrio(t)
	g.now = 40e9
	g.raiseFloor(30e9)
	g.work()
	stale := catalog.Edit{Kind: catalog.HandOver, To: 10e9}
	g.send(round(5, 3))
	_, err := g.leader.Editor().Propose(catalog.Edit{Kind: catalog.Shut, To: 10e9})
	check(err)
	if _, err := g.leader.Editor().Propose(stale); !errors.Is(err, catalog.ErrOvertaken) {
		t.Errorf("a handover from before the late points gives %v", err)
	}
	g.goCold(10e9)
	if c := g.leader.Catalog(); c.Below != 10e9 || c.Usage().Points != 3 {
		t.Errorf("the catalog is %+v", c)
	}
}

func TestAnnexesStayFewUnderATrickle(t *testing.T) {
	g := newLateTrio(t)
	g.members = g.members[:1]
	g.now = 90e9
	g.raiseFloor(60e9)
	most := 0
	for n := range 1000 {
		g.send([]row{{pointKey{"lone", int64(n) * 1e6}, 1, [...]point.Value{point.Zero, point.Missing, point.Missing}}})
		g.mergeAnnexes(g.leader)
		most = max(most, len(g.leader.Catalog().Annexes))
	}
	if g.requireWhole(); most > 3*15 {
		t.Errorf("%d annexes stood at once", most)
	}
}

func TestABacklogInOrderOfTimeMeetsEachPointThatIsInItsWay(t *testing.T) {
	other := func(second int) []row {
		rows := round(second, 3)
		rows[1].values[0] = point.Zero
		return rows[1:2]
	}
	g := newLateTrio(t)
	g.send(other(10))
	g.now = 60e9
	g.raiseFloor(15e9)
	g.each((*member).save)
	g.work()
	g.send(slices.Concat(other(6), other(17)))
	g.raiseFloor(30e9)
	for second := range 40 {
		switch second {
		case 20: // Another leader posts in the vacancy.
			g.leader = g.members[1]
			g.send(other(24))
			g.leader = g.members[0]
		case 27: // A point comes on time, beyond the floor under which the vacancy was found.
			g.send(other(33))
			g.raiseFloor(50e9)
		}
		g.send(round(second, 3))
	}
	g.requireWhole()
}
