package hot

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// offer has every replica apply some rows, with the model's outcomes.
func (g *trio) offer(rows []row) {
	var want []point.Outcome
	for _, r := range rows {
		want = append(want, g.model.apply(r))
	}
	g.commit(func(m *member) []byte {
		got := make([]point.Outcome, len(rows))
		if check(m.Apply(batchOf(rows), got)); !slices.Equal(got, want) {
			g.Fatalf("the outcomes are %v, want %v", got, want)
		}
		return nil
	})
}

func (g *trio) raiseFloorAndCut(floor, cut int64) {
	g.model.floor = max(g.model.floor, floor)
	g.commit(func(m *member) []byte {
		m.RaiseFloor(floor)
		m.Cut(cut)
		return nil
	})
}

// count adds up the points as a sum over all meters does.
func (m *member) count() int64 {
	snapshot := m.Snapshot()
	defer snapshot.Release()
	sums := block.NewSums(testFields, 0, func(int64) (int64, int64) { return 0, math.MaxInt64 }, func(int) error { return nil })
	files, sel := snapshot.Blocks(everything)
	for _, file := range files {
		check(block.Each(file.Scan(sel), sums.AddSeries))
	}
	check(snapshot.SumOpen(everything, 0, 1, sums))
	return sums.At(0).Count
}

func (g *trio) requireExact(sel point.Selector) {
	g.Helper()
	g.requireWhole()
	for i, m := range g.members {
		got, err := m.read(sel)
		want := g.model.scan(sel)
		if sel.Newest {
			got, want = newest(got), newest(want)
		}
		if err := errors.Join(err, difference(got, want)); err != nil || m.count() != int64(len(g.model.rows)) {
			g.Fatalf("replica %d counts %d of %d points, and reads %+v: %v", i, m.count(), len(g.model.rows), sel, err)
		}
	}
}

func filesLike(m *member, part string) []string {
	return held.Keep(m.files, func(name string) bool { return strings.Contains(name, part) })
}

func TestOnTimePointsLeaveTheRunsAtOnceAndLateOnesFollowAsALayer(t *testing.T) {
	g := newTrio(t)
	all := round(10, 100)
	g.offer(all[:98])
	g.raiseFloorAndCut(9e9, 11e9)
	g.each((*member).save)
	g.work()
	g.each((*member).save)
	g.each((*member).restart)
	if runs := filesLike(g.members[1], "run"); len(runs) > 0 {
		t.Fatalf("the runs %v remain beside %+v", runs, g.leader.Catalog())
	}
	all[0].values[0] = point.FromDecimal(-1, 0)
	g.offer(all)
	g.requireExact(everything)
	g.second = 11
	g.raiseFloorAndCut(11e9, 11e9)
	g.each((*member).save)
	g.requireAgreed()
	if blocks := g.leader.Catalog().Blocks; len(blocks) != 2 || blocks[0].Points != 98 || blocks[1].Points != 2 {
		t.Errorf("the blocks are %+v", blocks)
	}
}

func TestEachPointIsReadOnceWhereverAReplicaFlushed(t *testing.T) {
	made := map[string]bool{}
	for seed := range uint64(breadth.Of(3, 20)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { liveWithLayers(newTrio(t), seed, made) })
	}
	if len(made) < 3 {
		t.Errorf("of a layer, a mixed block and a span that is sealed twice, there were only %v", made)
	}
}

// liveWithLayers cuts time while replicas miss flushes, restart, lose touch and take the lead.
func liveWithLayers(g *trio, seed uint64, made map[string]bool) {
	random := &traffic{Rand: rand.New(rand.NewPCG(seed, 2)), window: testWindow, grain: 1e6, fleet: 10}
	amending, now := seed%3 == 2, int64(10e9)
	for range 60 {
		now += random.Int64N(4e8)
		var rows []row
		for range 1 + random.IntN(20) {
			r := random.row(now)
			for field := 0; field < testFields && !amending; field++ {
				r.values[field] = point.FromDecimal(int64(random.IntN(10)/9), 0)
			}
			rows = append(rows, r)
		}
		g.offer(rows)
		if random.IntN(3) == 0 {
			g.raiseFloorAndCut(now-int64(testWindow), point.AlignDown(now, 1e9))
			g.each(func(m *member) { random.sometimes(85, m.save) })
		}
		m := g.members[random.IntN(3)]
		random.sometimes(20, m.save)
		random.sometimes(10, m.restart)
		random.sometimes(3, func() { g.each((*member).restart) })
		if m.cutOff = random.IntN(8) == 0; g.leader == nil || random.IntN(5) == 0 {
			g.leader = m
		}
		random.sometimes(70, g.work)
		g.requireExact(random.selector(now))
		for _, b := range m.Catalog().Blocks {
			noteKind(b, made)
		}
	}
	g.each(func(m *member) { m.cutOff = false })
	g.leader, g.second = g.members[0], int(now/1e9)+3
	g.raiseFloorAndCut(int64(g.second)*1e9, 0)
	g.each((*member).save)
	g.requireAgreed()
}

func (t *traffic) sometimes(percent int, do func()) {
	if t.IntN(100) < percent {
		do()
	}
}

func noteKind(b catalog.Block, made map[string]bool) {
	switch {
	case b.Late:
		made["layer"] = true
	case b.Mixed:
		made["mixed"] = true
	case strings.Contains(b.Name, "whole"):
		made["whole"] = true
	}
}
