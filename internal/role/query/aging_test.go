package query_test

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// agingWorld is a world whose groups run the real hot and cold tiers, on a simulated clock and disk. Each flushes,
// seals, merges and goes cold at its own pace, while points arrive and queries run.
type agingWorld struct {
	*world
	sim     *sim.World
	tier    *cold.Tier
	groups  map[timeline.GroupID]*agingGroup
	written int64 // every point below it has been applied
}

// agingGroup is a cold.Group and a sealed.Group.
type agingGroup struct {
	cold.Group // for what only a rebuilt group does
	*agingWorld
	id     timeline.GroupID
	engine *hot.Engine
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newAgingWorld(s *sim.World, seed uint64) *agingWorld {
	w := &agingWorld{
		world: newWorld(seed, nil), sim: s, tier: cold.NewTier(s, membucket.New(), 1<<20),
		groups: map[timeline.GroupID]*agingGroup{}, written: begin,
	}
	w.Current.Settings.HotRetention = s.Between(10*time.Second, 150*time.Second)
	w.Current.Settings.ColdRetention = s.Between(600*time.Second, 1500*time.Second)
	w.reader = query.NewReader(s, w)
	w.Stores = query.NewServer(s, admit.NewScheduler(s, admit.Machine{Cores: 3}))
	w.Stores.LimitStretches(1<<w.rng.IntN(16), 1<<w.rng.IntN(4))
	w.reader.LimitPages(16 << w.rng.IntN(10))
	for _, p := range w.Current.Timeline.Partitions() {
		if w.groups[p.Group] == nil {
			w.groups[p.Group] = w.startGroup(p.Group)
		}
	}
	return w
}

func (w *agingWorld) startGroup(id timeline.GroupID) *agingGroup {
	g := &agingGroup{agingWorld: w, id: id}
	must(0, w.sim.FS().MakeDir(fmt.Sprint("group", id)))
	// These two ages set the spans of the group's blocks, and how many levels of merging it has.
	lateWindow := time.Duration(3+3*w.rng.IntN(4)) * time.Second
	g.engine = must(hot.Open(hot.Config{
		Runtime: w.sim, FS: w.sim.FS(), Dir: fmt.Sprint("group", id), Fields: 3, Shared: hot.NewShared(), Log: g, Turn: uint64(id),
		LateWindow: lateWindow, HotRetention: lateWindow * time.Duration(20+w.rng.IntN(300)),
	}, nil))
	for _, chore := range []func() (bool, error){g.checkpoint, g.engine.Maintain, g.engine.Seal, g.engine.Merge, w.tier.NewKeeper(g, g.engine.Editor(), nil).Step} {
		longest := w.sim.Between(time.Second, 15*time.Second)
		w.sim.Go(func() {
			for {
				if !must(chore()) || w.sim.Chance(0.05) {
					w.sim.Sleep(w.sim.Between(0, longest))
				}
			}
		})
	}
	return g
}

func (g *agingGroup) checkpoint() (bool, error) {
	c := g.engine.Freeze()
	_, _, err := c.Write()
	c.Commit()
	return false, err
}

// write applies each second's points in a random order, to the groups that the timeline names.
func (w *agingWorld) write(points []querytest.Point) {
	var one batch.Points
	bySecond := map[int64][]querytest.Point{}
	for _, p := range points {
		bySecond[p.Time/second] = append(bySecond[p.Time/second], p)
	}
	for ; ; w.written += second {
		due := bySecond[w.written/second]
		for _, i := range w.sim.Random.Perm(len(due)) {
			p := due[i]
			home := w.Current.Timeline.Place([]byte(p.Meter), p.Time)
			one.Reset(len(p.Values))
			one.Add(uint32(home.ID), []byte(p.Meter), p.Time, p.Values)
			must(0, w.groups[home.Group].engine.Apply(&one, make([]point.Outcome, 1)))
		}
		for _, g := range w.groups {
			g.engine.RaiseFloor(w.written - 3*second)
		}
		w.sim.Sleep(time.Second)
	}
}

func (w *agingWorld) CallGroup(id timeline.GroupID, _ rpc.Kind, _ time.Duration, body ...[]byte) ([]byte, error) {
	w.sim.Sleep(w.sim.Between(0, 100*time.Millisecond))
	g := w.groups[id]
	tiers := bothTiers{g.engine.Snapshot(), g}
	defer tiers.Release()
	return querytest.Serve(w.Stores, tiers, slices.Concat(body...))
}

func (g *agingGroup) ID() (string, string)         { return "aging", fmt.Sprint("aging/", g.id) }
func (g *agingGroup) BucketNonce() uint64          { return 0 }
func (g *agingGroup) Bucket() cluster.BucketState  { return cluster.BucketUnused }
func (g *agingGroup) Receipt() catalog.Receipt     { return catalog.Receipt{} }
func (g *agingGroup) Format() cluster.Format       { return cluster.NewestFormat }
func (g *agingGroup) RebuiltAt() int64             { return 0 }
func (g *agingGroup) RetentionsInDoubt() bool      { return false }
func (g *agingGroup) AwaitedFrom() int64           { return math.MaxInt64 }
func (g *agingGroup) Settings() *cluster.Settings  { return &g.Current.Settings }
func (g *agingGroup) Time() int64                  { return g.Current.Clock.Time }
func (g *agingGroup) Aged() int64                  { return g.Current.Clock.Time }
func (g *agingGroup) Leading() bool                { return true }
func (g *agingGroup) Obtain(string) bool           { return false }
func (g *agingGroup) HeldByMajority([]string) bool { return true }
func (g *agingGroup) Alone() bool                  { return false }

func (g *agingGroup) Portrait() *cluster.Portrait { return nil }
func (g *agingGroup) OwnDoubts() doubt.Record     { return doubt.Record{} }

func (g *agingGroup) SeamSince(*cluster.Ancestry) uint64 { return 0 }

func (g *agingGroup) SealedSnapshot() (objstore.Snapshot, error) {
	return g.engine.SealedSnapshot(), nil
}

func (g *agingGroup) Commit(edit []byte) ([]byte, error) {
	g.sim.Sleep(g.sim.Between(0, 100*time.Millisecond))
	return g.engine.Edit(edit)
}

// bothTiers is a query.Source.
type bothTiers struct {
	*hot.Snapshot
	*agingGroup
}

func (b bothTiers) Doubts(point.Selector) []cluster.Doubt { return nil }
func (b bothTiers) Whole(point.Selector) error            { return nil }
func (b bothTiers) HasCold(point.Selector) bool           { return true }
func (b bothTiers) OlderBelow() int64                     { return b.Catalog().OlderBelow() }
func (b bothTiers) ColdBelow() int64                      { return b.Catalog().Below }
func (b bothTiers) RetainedFrom() int64                   { return b.Catalog().RetainedFrom }
func (bothTiers) ExpiredEarly() bool                      { return false }

func (b bothTiers) FinalBelow(int64) (int64, error) { return b.Floor(), nil }

func (b bothTiers) Notices(point.Selector, point.Span) iter.Seq[catalog.Notice] { return nil }

func (b bothTiers) Hot(sel point.Selector) point.Cursor[point.Series] { return b.Scan(sel) }

func (b bothTiers) PlanColdSum(sel point.Selector) []summary.Effort {
	return cold.PlanSum(b.Catalog(), sel, int64(b.Settings().ColdBucket))
}

func (b bothTiers) SumCold(sel point.Selector, into *block.Sums) (bool, error) {
	return b.tier.Sum(b.Catalog(), sel, into)
}

func (b bothTiers) ColdRaw(sel point.Selector) point.Cursor[point.Series] {
	return b.tier.Raw(b.Catalog(), sel)
}

func (b bothTiers) ColdSummaries(sel point.Selector) point.Cursor[point.Summaries] {
	return b.tier.Summaries(b.Catalog(), sel)
}

// The same points must give the same answers whatever the splits, merges and moves, and however far each group has
// come in sealing and merging its blocks, going cold and merging its segments.
func TestAnswersSurviveBlockMergesAndTierMoves(t *testing.T) {
	// The busy meter has the long chunks that a merge copies without decoding.
	rng := rand.New(rand.NewPCG(1, 1))
	points := append(querytest.Points(rng, ids[1:], begin, end, time.Second), querytest.Points(rng, ids[:1], begin, end, 30*time.Millisecond)...)
	querytest.Sort(points)
	for seed := range breadth.Of[uint64](3, 20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			must(0, sim.Run(seed, func(s *sim.World) {
				w := newAgingWorld(s, seed)
				s.Go(func() { w.write(points) })
				for w.written < end+int64(w.Current.Settings.HotRetention) {
					w.askAtRandom(t, points)
				}
				if _, written := w.tier.Traffic(); written == 0 {
					t.Fatal("nothing went cold")
				}
			}))
		})
	}
}

// askAtRandom checks each kind of answer. The tiers age only up to the time by which the router rounds.
func (w *agingWorld) askAtRandom(t *testing.T, points []querytest.Point) {
	for _, check := range []func(*testing.T, plan.Plan, []querytest.Point){w.checkReadings, w.checkAggregate, w.checkLatest} {
		w.sim.Sleep(w.sim.Between(0, 4*time.Second))
		w.Current.Clock.Time = w.written + bucket
		sel := randomSelector(w.rng)
		sel.To = min(sel.To, w.written-bucket)
		sel.From = min(sel.From, sel.To-w.rng.Int64N(10*bucket))
		check(t, plan.Plan{Scan: sel}, points)
	}
}

func (b bothTiers) ColdReadAhead(sel point.Selector) int { return cold.ScanBytes(b.Catalog(), sel) }
func (b bothTiers) ColdFrom(sel point.Selector) int64    { return cold.From(b.Catalog(), sel) }
func (b bothTiers) ColdFiles(sel point.Selector) string  { return cold.Names(b.Catalog(), sel) }
