package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// gatherRig is a gatherer whose log takes commitTime, and gives each byte of an entry back as its outcome.
type gatherRig struct {
	*sim.World
	gatherer
	beat    *rpc.Beat
	onBeat  bool // the calls are sent on it
	hasTime bool // the store has time to spare
	log     []string
	refusal error
}

const commitTime = 3 * time.Millisecond

func simulateGathering(t *testing.T, body func(r *gatherRig)) {
	t.Helper()
	if err := sim.Run(1, func(w *sim.World) {
		r := &gatherRig{World: w}
		r.onPhase = func() {}
		r.rt, r.beat, r.propose = w, rpc.NewBeat(w), func(entry []byte, done func([]byte, error)) error {
			if r.refusal == nil {
				r.log = append(r.log, string(entry[1:]))
				w.Go(func() {
					w.Sleep(commitTime)
					done(entry[1:], nil)
				})
			}
			return r.refusal
		}
		body(r)
	}); err != nil {
		t.Fatal(err)
	}
}

// write sends a call with one point for each letter, and returns its answer.
func (r *gatherRig) write(letters string) (text string) {
	done := r.NewSignal()
	var hold time.Duration
	if r.onBeat {
		hold = r.beat.PassOnDelay(false, r.hasTime)
	}
	r.offer(call{nil, 0, entry.Points{Sheets: []byte(letters)}.Encode(), len(letters), "router", hold, 1, 0, func(reply []byte, err error) {
		answer, _ := batch.ReadAnswer(reply)
		text = fmt.Sprintf("%d %s %v", answer.Points, answer.Outcomes, err)
		done.Notify()
	}})
	done.Wait(sched.Forever)
	return text
}

func (r *gatherRig) writeTogether(calls ...string) []string {
	answers := make([]string, len(calls))
	_ = sched.Parallel(r.World, len(calls), len(calls), func(i int) error {
		answers[i] = r.write(calls[i])
		return nil
	})
	return answers
}

func TestCallsShareAnEntryAndKeepTheirOutcomes(t *testing.T) {
	for struck, entries := range map[bool]int{false: eagerEntries + 1, true: 1} {
		simulateGathering(t, func(r *gatherRig) {
			r.onBeat = struck
			got := r.writeTogether("a", "bc", "def", "g", "hi", "j")
			want := []string{"1 a <nil>", "2 bc <nil>", "3 def <nil>", "1 g <nil>", "2 hi <nil>", "1 j <nil>"}
			if !slices.Equal(got, want) || len(r.log) != entries {
				t.Errorf("struck %v: answers %q from the entries %q", struck, got, r.log)
			}
		})
	}
}

func TestAFullEntryWaitsForNoPhase(t *testing.T) {
	simulateGathering(t, func(r *gatherRig) {
		r.onBeat = true
		start, half := r.Elapsed(), strings.Repeat("a", maxGatheredBytes/2)
		r.Go(func() { r.write(half) })
		r.write(half)
		if took := r.Elapsed() - start; took > commitTime {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAStoreWithTimeHoldsALateCallForAQuarterOfABeat(t *testing.T) {
	simulateGathering(t, func(r *gatherRig) {
		r.onBeat, r.hasTime = true, true
		_ = sched.Parallel(r.World, 400, 400, func(i int) error {
			r.Sleep(time.Duration(i) * time.Millisecond)
			start := r.Elapsed()
			if r.write("a"); r.Elapsed()-start > rpc.BeatLength/4+commitTime {
				t.Errorf("call %d took %v", i, r.Elapsed()-start)
			}
			return nil
		})
		if len(r.log) > 41 {
			t.Errorf("10 beats made %d entries", len(r.log))
		}
	})
}

func TestCallsThatArriveAllThroughABeatMakeTwoEntries(t *testing.T) {
	simulateGathering(t, func(r *gatherRig) {
		const beats = 10
		r.onBeat = true
		_ = sched.Parallel(r.World, 40*beats, 40*beats, func(i int) error {
			r.Sleep(time.Duration(i) * time.Millisecond)
			r.write("a")
			return nil
		})
		if len(r.log) > 2*beats+1 {
			t.Errorf("%d beats made %d entries", beats, len(r.log))
		}
	})
}

func TestAWriterThatWaitsForEachAnswerIsNotDelayed(t *testing.T) {
	simulateGathering(t, func(r *gatherRig) {
		r.onBeat = true
		r.writeTogether("a", "b")
		r.onBeat = false
		start := r.Elapsed()
		for range 30 {
			r.write("c")
		}
		if took := r.Elapsed() - start; took > 30*commitTime {
			t.Errorf("30 writes took %v", took)
		}
	})
}

func TestARefusedEntryAnswersAllItsCalls(t *testing.T) {
	simulateGathering(t, func(r *gatherRig) {
		r.onBeat = true
		r.refusal = errors.New("deposed")
		if got := r.writeTogether("c", "d"); !slices.Equal(got, []string{"1  deposed", "1  deposed"}) || r.entries != 0 {
			t.Errorf("answers %q, with %d entries open", got, r.entries)
		}
	})
}

// fillCredit has routers use so much of their credit, round after round, at a group that stores points at some rate. It returns how
// long the last round took, and each router's points in it.
func fillCredit(c *credit, now *time.Duration, pointsPerSecond int, uses []float64) (wait time.Duration, flights []int) {
	for range 100 {
		all := 0
		flights = flights[:0]
		for i, use := range uses {
			flights = append(flights, int(use*float64(c.grant(fmt.Sprint(i), 0))))
			all += flights[i]
		}
		wait = max(time.Second*time.Duration(all)/time.Duration(pointsPerSecond), 30*time.Millisecond)
		*now += wait
		for i, points := range flights {
			c.observe(fmt.Sprint(i), points, *now)
		}
	}
	return wait, flights
}

func TestCreditKeepsAFullGroupsWaitShortWithAnyNumberOfRouters(t *testing.T) {
	for _, routers := range []int{1, 6, 60} {
		var c credit
		var now time.Duration
		for _, pointsPerSecond := range []int{2e6, 2e5, 5e5} {
			if wait, _ := fillCredit(&c, &now, pointsPerSecond, slices.Repeat([]float64{1}, routers)); wait < tightSpan || wait > tightSpan*3/2 {
				t.Errorf("%d routers at %d points a second: a call takes %v", routers, pointsPerSecond, wait)
			}
		}
	}
}

func TestAnIdleStoresCreditIsGoneHalfASecondAfterItFills(t *testing.T) {
	simulateGathering(t, func(r *gatherRig) {
		fullFrom, credit := r.Elapsed()+time.Second, 0
		r.scheduler = admit.NewScheduler(r.World, admit.Machine{Idle: func() time.Duration { return min(r.Elapsed(), fullFrom) }})
		grantBy := func(end time.Duration) int {
			for ; r.Elapsed() < end; r.Sleep(10 * time.Millisecond) {
				r.offer(call{entry: entry.Points{Sheets: []byte{0}}.Encode(), points: 1, from: "router", reply: func(reply []byte, _ error) {
					answer, _ := batch.ReadAnswer(reply)
					credit = answer.Credit
				}})
			}
			return credit
		}
		if idle, full := grantBy(fullFrom), grantBy(fullFrom+time.Second/2); idle != batch.LeastCredit || full != idle/tightLeast {
			t.Errorf("the credit went from %d to %d", idle, full)
		}
	})
}

func TestARouterThatComesLateGetsAnEqualShare(t *testing.T) {
	var c credit
	var now time.Duration
	fillCredit(&c, &now, 1e6, []float64{1})
	if _, flights := fillCredit(&c, &now, 1e6, []float64{1, 1}); flights[1] < flights[0]*9/10 {
		t.Errorf("they have %v in flight", flights)
	}
}

func TestCallsOffTheBeatShareEntriesOnlyAmongManyRouters(t *testing.T) {
	const calls, gap = 200, 2 * time.Millisecond
	for routers, most := range map[int]int{manyRouters - 1: calls, manyRouters: int(calls*gap/joinStep) + 2} {
		simulateGathering(t, func(r *gatherRig) {
			r.credit.observe("router", 1, 0)
			for i := range routers - 1 {
				r.credit.observe(fmt.Sprint(i), 1, 0)
			}
			_ = sched.Parallel(r.World, calls, calls, func(i int) error {
				r.Sleep(time.Duration(i) * gap)
				start := r.Elapsed()
				if r.write("a"); r.Elapsed()-start > joinStep+commitTime {
					t.Errorf("call %d took %v", i, r.Elapsed()-start)
				}
				return nil
			})
			if len(r.log) > most || len(r.log) < most*3/4 {
				t.Errorf("%d routers' calls made %d entries, want about %d", routers, len(r.log), most)
			}
		})
	}
}
