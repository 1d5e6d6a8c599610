package store

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

func lateCallOf(points int) *lateCall { return &lateCall{call: call{points: points}} }

func TestOnlySlowAndLargePostingsHoldBackTheNext(t *testing.T) {
	const ms, full = time.Millisecond, postingPoints
	for name, c := range map[string]struct {
		usual, last time.Duration // how long two commits took
		apart       time.Duration // the time between those
		points      int           // of each posting
		flying      bool          // another was proposed as the last ended
		after       time.Duration // the last ended
		holds       bool
	}{
		"quick commits":          {usual: 5 * ms, last: 40 * ms, points: full, flying: true, after: 40 * ms},
		"distant stores":         {usual: 150 * ms, last: 170 * ms, points: full, flying: true, after: 170 * ms},
		"stores that have moved": {usual: 5 * ms, last: 170 * ms, apart: 3 * time.Minute, points: full},
		"an overdue flight":      {usual: 5 * ms, last: 5 * ms, points: full, flying: true, after: 50 * ms, holds: true},
		"a rest":                 {usual: 5 * ms, last: 145 * ms, points: full, after: 390 * ms, holds: true},
		"after a rest":           {usual: 5 * ms, last: 145 * ms, points: full, after: 400 * ms},
		"after a stall":          {usual: 5 * ms, last: 3 * time.Second, points: full, after: time.Second},
		"one at a time":          {usual: 5 * ms, last: 46 * ms, points: full, flying: true, after: 10 * ms, holds: true},
		"few points, slow syncs": {usual: 5 * ms, last: 900 * ms, points: 100, flying: true, after: 800 * ms},
	} {
		var r restraint
		var flights []*flight
		r.observe(c.points, c.usual, 0)
		if r.observe(c.points, c.last, c.apart); c.flying {
			flights = append(flights, &flight{calls: []*lateCall{lateCallOf(c.points)}, annex: new(annex.File), proposedAt: c.apart})
		}
		if holds := r.holds(flights, c.apart+c.after); holds != c.holds {
			t.Errorf("%s: holds is %v", name, holds)
		}
	}
}

func TestCallsOfFewPointsPassARestingBacklog(t *testing.T) {
	p := poster{calls: []*lateCall{lateCallOf(5000)}, restraint: restraint{restUntil: time.Second}}
	for range 2 {
		if p.due(0) {
			t.Fatal("a backlog is due during a rest")
		}
		if p.calls = append(p.calls, lateCallOf(1)); !p.due(0) {
			t.Fatal("a lone point waits for the rest to end")
		}
		if calls, _ := p.take(0); pointsIn(calls) != 1 {
			t.Fatalf("%d points are taken during a rest", pointsIn(calls))
		}
	}
}

func TestCallsWaitForMergesForALimitedTime(t *testing.T) {
	for behind, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, time.Minute: mergeWait} {
		err := sim.Run(1, func(w *sim.World) {
			var p poster
			c, began := lateCallOf(5000), w.Elapsed()
			p.admit(c, w)
			p.queue(c)
			p.awaitTurn(w, func() bool { return w.Elapsed()-began < behind })
			if waited := w.Elapsed() - began; waited < want || waited > want+loneEvery {
				t.Errorf("with merges behind for %v, a call waited %v", behind, waited)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
