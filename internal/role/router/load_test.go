package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// limit makes each group store points one call at a time, at the given rate, and grant credit as a leader does.
func (r *rig) limit(pointsPerSecond int) {
	r.cluster.Credit = pointsPerSecond / 5
	busyUntil := map[timeline.GroupID]time.Duration{}
	r.cluster.Before = func(g timeline.GroupID, points int, _ time.Duration) error {
		busyUntil[g] = max(busyUntil[g], r.Elapsed()) + time.Second*time.Duration(points)/time.Duration(pointsPerSecond)
		r.Sleep(busyUntil[g] - r.Elapsed())
		return nil
	}
}

// tally is what became of a stream of requests.
type tally struct {
	whole, shed int
	slowest     time.Duration   // among the whole ones
	waits       []time.Duration // of each whole one, in the order of sending
}

// offer sends one sender's requests at a steady rate, whatever their answers, and waits for all.
func (r *rig) offer(perSecond int, length time.Duration, body func() string) (t tally) {
	requests, sender := perSecond*int(length/time.Second), new(Sender)
	t.waits = make([]time.Duration, requests)
	_ = sched.Parallel(r.World, requests, requests, func(i int) error {
		r.Sleep(time.Second * time.Duration(i) / time.Duration(perSecond))
		start := r.Elapsed()
		result := r.WriteFrom(sender, []byte(body()), time.Nanosecond)
		switch took := r.Elapsed() - start; {
		case took > AnswerWithin:
			r.t.Errorf("an answer took %v", took)
		case len(result.Refused) == 0:
			t.whole, t.slowest, t.waits[i] = t.whole+1, max(t.slowest, took), took
		case result.Refused[0].Lines == nil:
			t.shed++
		}
		return nil
	})
	return t
}

func TestGoodputStaysLevelUnderOverload(t *testing.T) {
	const capacity, seconds, points = 50, 10, 300 // requests a second
	for _, times := range []int{1, 3, 10} {
		simulate(t, 1, func(r *rig) {
			r.limit(capacity * points / 3)
			got := r.offer(times*capacity, seconds*time.Second, func() string { return r.lines(points, "amx", 0) })
			t.Logf("%d times capacity: %+v", times, got)
			if partly := times*capacity*seconds - got.whole - got.shed; got.whole < capacity*seconds*9/10 || partly > got.whole/20 {
				t.Errorf("at %d times capacity: %+v, and %d refused in part", times, got, partly)
			}
		})
	}
}

func TestAFloodIsShedEvenIfNoGroupAnswers(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		sent := 0
		r.cluster.Before = func(_ timeline.GroupID, points int, timeout time.Duration) error {
			sent += points
			r.Sleep(timeout)
			return rpc.Errorf(rpc.Unavailable, "no answer")
		}
		const perSecond, seconds = 100, 10
		if got := r.offer(perSecond, seconds*time.Second, func() string { return r.lines(1000, "amx", 0) }); got.shed < perSecond*seconds*3/4 || sent > 3*batch.LeastCredit+1000 {
			t.Errorf("got %+v, and %d points were sent", got, sent)
		}
	})
}

func TestRequestsForOverloadedGroupsAreShedWhole(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const capacity, seconds, points = 20, 5, 1000
		r.limit(capacity * points / 2)
		got := r.offer(3*capacity, seconds*time.Second, func() string { return r.lines(points, "am", 0) })
		if got.whole < capacity*seconds || got.whole+got.shed != 3*capacity*seconds {
			t.Errorf("got %+v", got)
		}
	})
}

func TestOneOverloadedGroupCostsTheOthersNothing(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.limit(5000)
		r.Go(func() { r.offer(150, 5*time.Second, func() string { return r.lines(100, "a", 0) }) })
		if got := r.offer(20, 5*time.Second, func() string { return r.lines(100, "mx", 0) }); got.whole != 100 || got.slowest > 50*time.Millisecond {
			t.Errorf("got %+v", got)
		}
	})
}

func TestAFloodOfOneGroupCostsItsOtherSendersLittle(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.limit(200_000)
		r.Go(func() { r.offer(300, 3*time.Second, func() string { return r.lines(2000, "a", 0) }) })
		if got := r.offer(20, 3*time.Second, func() string { return r.lines(300, "amx", 0) }); got.whole != 60 || got.slowest > 400*time.Millisecond {
			t.Errorf("got %+v", got)
		}
	})
}

func TestBackfillYieldsToLiveWrites(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.limit(30_000)
		var backfill tally
		r.Go(func() {
			backfill = r.offer(90, 5*time.Second, func() string { return r.lines(1000, "a", 10*time.Minute) })
		})
		live := r.offer(100, 5*time.Second, func() string { return r.lines(150, "a", 0) })
		r.Sleep(AnswerWithin)
		t.Logf("live %+v, backfill %+v", live, backfill)
		if live.whole != 500 || live.slowest > 250*time.Millisecond || backfill.whole < 50 {
			t.Errorf("live %+v, backfill %+v", live, backfill)
		}
	})
}

func TestAnElectionUnderLoadRefusesNothing(t *testing.T) {
	for _, c := range []struct {
		letters         string
		gap             time.Duration
		perSecond, size int
	}{
		{"a", 1200 * time.Millisecond, 50, 2000},
		{"amx", 1200 * time.Millisecond, 50, 2000},
		{"a", 200 * time.Millisecond, 500, 800},
	} {
		simulate(t, 1, func(r *rig) {
			const seconds = 3
			r.limit(5 * c.perSecond * c.size)
			store, from := r.cluster.Before, r.Elapsed()+time.Second
			r.cluster.Before = func(g timeline.GroupID, points int, timeout time.Duration) error {
				// The calls that wait find the new leader one by one.
				if since := r.Elapsed() - from; g == 1 && since >= 0 && since < c.gap {
					r.Sleep(c.gap - since + min(4*since, 100*time.Millisecond))
				}
				return store(g, points, timeout)
			}
			var late tally
			r.Go(func() {
				late = r.offer(50, seconds*time.Second, func() string { return r.lines(30, c.letters, 10*time.Minute) })
			})
			live := r.offer(c.perSecond, seconds*time.Second, func() string { return r.lines(c.size, c.letters, 0) })
			if r.Sleep(AnswerWithin); live.whole != c.perSecond*seconds || late.whole != 50*seconds {
				t.Errorf("%+v: live %+v, late %+v", c, live, late)
			}
		})
	}
}

// The senders have few connections, and the healthy groups use most of their credit, as those of a busy store do.
func TestALaggardHoldsUpNeitherTheOtherGroupsNorTheirSenders(t *testing.T) { checkLaggard(t, 0, 4) }

// The laggard is silent for most of the time, as if it were choosing a leader.
func TestALaggardThatAnswersInBurstsGetsNoFailoversHold(t *testing.T) {
	checkLaggard(t, 1200*time.Millisecond, 6)
}

// checkLaggard warms up for some seconds, and measures for as long.
func checkLaggard(t *testing.T, burstEvery time.Duration, seconds int) {
	simulate(t, 1, func(r *rig) {
		const groups, perSecond, connections = 12, 200, 120
		const callTime = 120 * time.Millisecond
		c := r.newCrowd(1, groups)
		r.Router = c.routers[0]
		var laggardFree time.Duration
		stored := map[timeline.GroupID]int{}
		r.cluster.Before = func(g timeline.GroupID, points int, _ time.Duration) error {
			rate := perSecond * 5
			if g == 1 {
				rate /= 3
				laggardFree = max(laggardFree, r.Elapsed()) + time.Second*time.Duration(points)/time.Duration(rate)
				if r.Sleep(laggardFree - r.Elapsed()); burstEvery > 0 {
					r.Sleep(burstEvery - r.Elapsed().Abs()%burstEvery)
				}
			} else {
				r.Sleep(callTime)
			}
			r.cluster.Credit = rate * 150 / 1000
			stored[g] += points
			return nil
		}
		p := &pool{limit: connections}
		for i := range perSecond * 2 * seconds {
			if i == perSecond*seconds {
				clear(stored)
			}
			r.Go(func() { p.write(r, string(c.scattered(5*groups))) })
			r.Sleep(time.Second / perSecond)
		}
		if all := perSecond * 5 * seconds; stored[2] < all*9/10 || burstEvery == 0 && stored[1] < all/3*9/10 {
			t.Errorf("of %d points for each group, these were stored: %v", all, stored)
		}
		r.Sleep(10 * time.Second)
	})
}

// The fleet takes nine tenths of the groups' time, and each of its batches is repeated by itself until it is stored.
func TestFreshPointsPassTheRepeatsOfThoseThatAStallHeldUp(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const perSecond, points, stall, recovered, length = 90, 300, 4 * time.Second, 7 * time.Second, 10 * time.Second
		r.limit(100 * points / 3)
		begin, slowest := r.Elapsed(), time.Duration(0)
		requests := perSecond * int(length/time.Second)
		_ = sched.Parallel(r.World, requests, requests, func(i int) error {
			due := time.Second * time.Duration(i) / perSecond
			r.Sleep(due)
			body := r.lines(points, "amx", 0)
			if due < stall {
				r.Sleep(stall - due + r.Between(0, time.Second))
			}
			for ; r.Elapsed() < begin+length; r.Sleep(r.Between(0, time.Second)) {
				if result, _ := r.write(body); len(result.Refused) == 0 {
					break
				}
			}
			if due > recovered {
				slowest = max(slowest, r.Elapsed()-begin-due)
			}
			return nil
		})
		if slowest > time.Second {
			t.Errorf("a fresh batch took %v", slowest)
		}
	})
}
