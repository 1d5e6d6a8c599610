package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/router/routertest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// rig is a router in a simulated world. At first, meters a, m and x are in groups 1, 2 and 3.
type rig struct {
	*sim.World
	*Router
	t       testing.TB
	cluster *routertest.Cluster
	serial  int
}

func testMemory(rt sched.Runtime) *admit.Budget { return admit.NewBudget(rt, "writes", 1<<30) }

func simulate(t testing.TB, seed uint64, script func(*rig)) {
	t.Helper()
	err := sim.Run(seed, func(w *sim.World) {
		c := routertest.New(w, 3, "h", "p")
		w.Go(func() {
			for {
				w.Sleep(c.View().Settings.Pulse())
				c.Pulse()
			}
		})
		r := &rig{World: w, Router: New(w, c, 8, testMemory(w)), t: t, cluster: c}
		w.Sleep(time.Second)
		script(r)
		if w.Sleep(2 * AnswerWithin); r.Stats().HeldBytes != 0 {
			t.Errorf("an idle router still counts %d bytes", r.Stats().HeldBytes)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func line(meter string, stamp int64, load int) string {
	return fmt.Sprintf("r,meter=%s load=%d %d\n", meter, load, stamp)
}

// lines returns n new points of the given age, for meters that start with each of the letters in turn.
func (r *rig) lines(n int, letters string, age time.Duration) string {
	var body strings.Builder
	for i := range n {
		r.serial++
		body.WriteString(line(fmt.Sprintf("%c%d", letters[i%len(letters)], r.serial), r.Now()-int64(age), 1))
	}
	return body.String()
}

// write returns the result of a body and how long it took.
func (r *rig) write(body string) (Result, time.Duration) {
	start := r.Elapsed()
	result := r.Write([]byte(body), time.Nanosecond)
	took := r.Elapsed() - start
	if took > 4*time.Second {
		r.t.Errorf("an answer took %v", took)
	}
	return result, took
}

// expect writes a body, and checks the summary of its result and the longest that it may take.
func (r *rig) expect(body, want string, within time.Duration) Result {
	r.t.Helper()
	result, took := r.write(body)
	got := fmt.Sprint(result.Accepted)
	for _, refusal := range result.Refused {
		got += fmt.Sprintf(" %s%v", refusal.Reason, refusal.Lines)
	}
	if got != want || took > within {
		r.t.Errorf("got %.200q after %v, want %q within %v", got, took, want, within)
	}
	return result
}

// silence makes a group's calls time out until the returned function is called.
func (r *rig) silence(group timeline.GroupID) (mend func()) {
	var mended sched.Watch
	silent := true
	r.cluster.Before = func(g timeline.GroupID, _ int, timeout time.Duration) error {
		if g == group && !mended.Await(r.World, timeout, func() bool { return !silent }) {
			return rpc.Errorf(rpc.Unavailable, "no answer")
		}
		r.Sleep(time.Millisecond)
		return nil
	}
	return func() {
		silent = false
		mended.Changed()
	}
}

func TestEachLineHasItsOwnOutcome(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		now := r.Now()
		result := r.expect("# comment\n\n"+line("a", now, 1)+"r,meter=a current=1 1\n"+line("x", now, 1)+line("a", now, 2)+
			line("a", now, 1)+line("m", now/1e9, 1)+line("m", now+int64(time.Hour), 1)+"nonsense",
			"3 invalid[4 10] conflict[6] too_old[8] future[9]", 0)
		details := fmt.Sprint(result.Refused)
		for _, want := range []string{`line 4, at "current"`, "it has voltage, load", "line 10: the line has no tag", "try precision=s"} {
			if !strings.Contains(details, want) {
				t.Errorf("%q is not in %s", want, details)
			}
		}
		if stats := r.Stats(); stats.Accepted != 3 || stats.Refused[point.Invalid] != 2 || stats.Calls != 2 {
			t.Errorf("got %+v", stats)
		}
	})
}

func TestARetryableAnswerQuotesNothing(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.silence(1)
		result := r.expect("r,meter=a partial=1 1\n"+r.lines(1, "a", 0), "0 invalid[1] unavailable[2]", AnswerWithin)
		if details := fmt.Sprint(result.Refused); strings.Contains(details, "partial") {
			t.Errorf("got %s", details)
		}
	})
}

func TestPointsArePlacedByTheirOwnTimestamps(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		var body string
		for _, cuts := range [][]string{{"b", "c", "y"}, {}, {"m"}} {
			threshold := r.cluster.Recut(4, cuts...)
			for _, meter := range []string{"a", "b", "m", "z"} {
				body += line(meter, threshold-1, 1) + line(meter, threshold, 1) + line(meter, threshold+1, 1)
			}
			r.Sleep(time.Minute)
		}
		r.expect(body, "36", 0)
	})
}

func TestAFastClockWaitsForTheHorizon(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const lead = time.Second
		r.cluster.Settings().Lead = lead
		r.cluster.Pulse()
		r.Go(func() {
			if r.Sleep(time.Millisecond); r.cluster.Stored() != 1 {
				t.Error("the sure point waited for the other")
			}
			r.cluster.Recut(3, "b")
		})
		r.expect(r.lines(1, "a", 0)+r.lines(1, "m", -lead-time.Second), "2", 2*time.Second)
		r.expect(r.lines(1, "a", 0)+r.lines(1, "m", -lead-4*time.Second), "1 future[2]", 0)
	})
}

func TestAStaleRouterRenewsItsViewOrRefuses(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.cluster.CutOff, r.cluster.ControlDown = true, true
		r.Sleep(10 * time.Second)
		r.cluster.Recut(3, "b")
		r.Sleep(20 * time.Second)
		body := r.lines(1, "m", 30*time.Second) + r.lines(1, "m", 0) + r.lines(1, "m", -time.Hour)
		r.expect(body, "1 scheme_unsure[2 3]", AnswerWithin)
		r.cluster.ControlDown = false
		r.expect(body, "2 future[3]", 0)
	})
}

func TestTheFirstLineForAPointStands(t *testing.T) {
	for seed := range uint64(3) {
		simulate(t, seed, func(r *rig) {
			r.cluster.Before = func(_ timeline.GroupID, points int, _ time.Duration) error {
				r.Sleep(time.Duration(points)*time.Microsecond + r.Between(0, time.Millisecond))
				return nil
			}
			r.cluster.Settings().MaxFuture = 10 * time.Second
			r.cluster.Pulse()
			const between = 130_000 // enough for two parcels
			stamp := r.Now() + int64(seed)*int64(2500*time.Millisecond)
			body := line("a", stamp, 1) + r.lines(between, "a", 0) + line("a", stamp, 2)
			r.expect(body, fmt.Sprintf("%d conflict[%d]", between+1, between+2), AnswerWithin)
			if r.Stats().Calls < 2 {
				t.Error("the body went in one call")
			}
		})
	}
}

func TestJoinedRequestsGetTheirOwnOutcomes(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.Preemption = 0.2
		r.silence(0)
		now := r.Now()
		r.expect(line("a", now, 1), "1", time.Second)
		const requests = 200
		_ = sched.Parallel(r.World, requests, requests, func(i int) error {
			r.expect(r.lines(i%7, "am", 0)+line("a", now, 2), fmt.Sprintf("%d conflict[%d]", i%7, i%7+1), time.Second)
			return nil
		})
		if calls := r.Stats().Calls; calls > requests/4 {
			t.Errorf("%d requests made %d calls", requests, calls)
		}
	})
}

func TestAFailedCallRefusesOnlyItsGroupsLines(t *testing.T) {
	for code, reason := range map[rpc.Code]string{rpc.Overloaded: "overloaded", rpc.Unsure: "scheme_unsure", rpc.Failed: "unavailable"} {
		simulate(t, 1, func(r *rig) {
			r.cluster.Before = func(g timeline.GroupID, _ int, _ time.Duration) error {
				if g == 2 {
					return rpc.Errorf(code, "refused")
				}
				return nil
			}
			r.expect(r.lines(6, "amx", 0), "4 "+reason+"[2 5]", 0)
		})
	}
}

func TestWritesWaitOutAnElection(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		mend := r.silence(2)
		_ = sched.Parallel(r.World, 200, 200, func(i int) error {
			if r.Sleep(time.Duration(i) * 15 * time.Millisecond); i == 130 {
				mend()
			}
			r.expect(r.lines(300, "amx", 0), "300", 2*time.Second)
			return nil
		})
	})
}

func TestADeadGroupHoldsUpNoOther(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		mend := r.silence(2)
		r.expect(r.lines(3, "amx", 0), "2 unavailable[2]", AnswerWithin)
		var waits []time.Duration
		for end := r.Elapsed() + 10*time.Second; r.Elapsed() < end; {
			start := r.Elapsed()
			r.expect(r.lines(3, "amx", 0), "2 unavailable[2]", time.Millisecond)
			waits = append(waits, r.Elapsed()-start)
		}
		if slices.Sort(waits); waits[len(waits)*9/10] > 2*time.Millisecond {
			t.Errorf("a tenth of the requests waited %v or more", waits[len(waits)*9/10])
		}
		mend()
		r.Sleep(10 * time.Millisecond)
		r.expect(r.lines(3, "amx", 0), "3", time.Millisecond)
	})
}

func TestPledgesKeepWritesPromptWhileControlIsDown(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.cluster.CutOff, r.cluster.ControlDown = true, true
		r.Sleep(time.Minute)
		r.cluster.Pledge(1, 3)
		r.expect(r.lines(2, "ax", 0), "2", 0)
		r.expect(r.lines(3, "amx", 0), "2 scheme_unsure[2]", freshPatience)
		r.expect(r.lines(3, "amx", 0), "2 scheme_unsure[2]", silentPatience)
	})
}

func TestAShortFutureLimitHoldsBelowTheHorizon(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.cluster.Settings().MaxFuture = time.Second
		r.cluster.Pulse()
		r.expect(r.lines(1, "a", -time.Second)+r.lines(1, "a", -3*time.Second), "1 future[2]", time.Millisecond)
	})
}

func TestEscapedIDsSurviveUntilTheyAreSent(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		var body string
		for i := range 3000 {
			body += line(fmt.Sprintf(`a\ %d`, i), r.Now(), i)
		}
		r.expect(body, "3000", 0)
	})
}

// The simulator runs one task at a time, so this test is the one that gives the race detector something to see.
func TestParallelWriters(t *testing.T) {
	const writers, rounds = 16, 100
	rt := sched.Real{}
	c := routertest.New(rt, 3, "h", "p")
	r, now := New(rt, c, 8, testMemory(rt)), rt.Now()
	err := sched.Parallel(rt, writers, writers, func(writer int) error {
		for round := range rounds {
			id := fmt.Sprint(writer, "/", round)
			body := line("a"+id, now, 1) + line("x"+id, now, 1) + line("a"+id, now, 2) + line("m"+id, now-int64(2*backfillAge), 1)
			result := r.Write([]byte(body), time.Nanosecond)
			for result.Retryable() {
				result = r.Write([]byte(body), time.Nanosecond)
			}
			if result.Accepted != 3 || result.Refused[0].Lines.String() != "[3]" {
				return fmt.Errorf("got %+v", result)
			}
		}
		return nil
	})
	if err != nil || c.Stored() != 3*writers*rounds {
		t.Errorf("%d points are stored; error %v", c.Stored(), err)
	}
}
