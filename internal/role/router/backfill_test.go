package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// grantTooMuch has the groups grant a credit that was earned on cheaper points. It falls to the true one, as a leader's does.
func (r *rig) grantTooMuch(credit int) {
	earned := r.cluster.Credit * 3 / 4 // that of a store with no time to spare
	r.cluster.Credit = credit
	r.Go(func() {
		for r.Sleep(time.Second / 2); r.cluster.Credit > earned; r.Sleep(100 * time.Millisecond) {
			r.cluster.Credit = earned + (r.cluster.Credit-earned)*4/5
		}
	})
}

// The leader's credit was earned on cheap points, and then come ones that each take 20 µs.
func TestCostlyRepeatsYieldToLiveWrites(t *testing.T) {
	for _, age := range []time.Duration{20 * time.Second, 10 * time.Minute} {
		simulate(t, 1, func(r *rig) {
			r.limit(50_000)
			r.grantTooMuch(400_000)
			var resent tally
			r.Go(func() {
				r.Sleep(time.Second / 2)
				resent = r.offer(100, 2*time.Second, func() string { return r.lines(1000, "a", age) })
			})
			live := r.offer(50, 4*time.Second, func() string { return r.lines(20, "a", 0) })
			r.Sleep(AnswerWithin)
			// The group has time for 98 of the requests while they come.
			if live.whole != 200 || live.slowest > 250*time.Millisecond || resent.whole < 90 {
				t.Errorf("at an age of %v: live %+v, resent %+v", age, live, resent)
			}
		})
	}
}

func TestBackfillIsNotHeldBackByADistantGroup(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.cluster.Before = func(timeline.GroupID, int, time.Duration) error {
			r.Sleep(100 * time.Millisecond)
			return nil
		}
		var late tally
		r.Go(func() { late = r.offer(20, 3*time.Second, func() string { return r.lines(1000, "a", 10*time.Minute) }) })
		r.offer(20, 3*time.Second, func() string { return r.lines(20, "a", 0) })
		if r.Sleep(AnswerWithin); late.whole != 60 {
			t.Errorf("got %+v", late)
		}
	})
}

func TestARetryOfASenderThatIsUpToDatePassesOthersBacklogs(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.limit(50_000)
		r.grantTooMuch(400_000)
		for range 50 {
			r.Go(func() { r.offer(4, 2*time.Second, func() string { return r.lines(500, "a", 10*time.Minute) }) })
		}
		sent := 0
		live := r.offer(5, 3*time.Second, func() string {
			if sent++; sent%6 == 0 {
				return r.lines(600, "a", 30*time.Second)
			}
			return r.lines(600, "a", 0)
		})
		if r.Sleep(AnswerWithin); live.whole != 15 || live.slowest > 350*time.Millisecond {
			t.Errorf("got %+v", live)
		}
		// Only a retry may wait for a round of the old points.
		for i, wait := range live.waits {
			if isRetry := (i+1)%6 == 0; !isRetry && wait > 250*time.Millisecond {
				t.Errorf("live request %d took %v", i, wait)
			}
		}
	})
}

// Each sender has one old batch for all three groups, and sends it whole until it is acknowledged whole.
func TestAMassResendDrainsAtTheRateOfTheGroups(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const senders, perSecond, seconds, points = 800, 10, 20, 600
		r.limit(perSecond * points / 3)
		end, acknowledged := r.Elapsed()+seconds*time.Second, 0
		_ = sched.Parallel(r.World, senders, senders, func(int) error {
			var body string
			for _, group := range []string{"a", "m", "x"} {
				body += r.lines(points/3-20+int(r.Rand()%40), group, 5*time.Minute)
			}
			for r.Sleep(time.Duration(r.Rand() % uint64(time.Second))); r.Elapsed() < end; r.Sleep(2*time.Second + time.Duration(r.Rand()%uint64(2*time.Second))) {
				if result, _ := r.write(body); len(result.Refused) == 0 {
					acknowledged++
					break
				}
			}
			return nil
		})
		if t.Log(acknowledged); acknowledged < perSecond*seconds*3/4 {
			t.Errorf("%d batches were acknowledged, of a possible %d", acknowledged, perSecond*seconds)
		}
	})
}

func TestOneGroupsBacklogCostsNoLatePointsOfAnIdleGroup(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.limit(2000)
		r.Go(func() { r.offer(20, 6*time.Second, func() string { return r.lines(500, "a", 5*time.Minute) }) })
		r.Sleep(2 * time.Second)
		if result, _ := r.write(r.lines(600, "a", 5*time.Minute) + r.lines(400, "x", 5*time.Minute)); result.Accepted < 400 {
			t.Errorf("%d points are stored", result.Accepted)
		}
		r.Sleep(10 * time.Second)
	})
}

func TestAModestLateSenderIsServedBesideLargeOnes(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.limit(5000)
		batch := func(points int) (body string) {
			for _, group := range []string{"a", "m", "x"} {
				body += r.lines(points/3, group, 5*time.Minute)
			}
			return body
		}
		end := r.Elapsed() + 20*time.Second
		for range 40 {
			r.Go(func() {
				for large := batch(3000); r.Elapsed() < end; r.Sleep(time.Duration(r.Rand() % uint64(time.Second))) {
					r.write(large)
				}
			})
		}
		for r.Sleep(3 * time.Second); r.Elapsed() < end; r.Sleep(500 * time.Millisecond) {
			if result, _ := r.write(batch(600)); len(result.Refused) > 0 {
				t.Errorf("%d of 600 points are stored", result.Accepted)
			}
		}
		r.Sleep(10 * time.Second)
	})
}

// The fleet takes half of what a group can store, and a part of it is 20 s behind. Each sender has one batch in flight. Under
// load every call takes longer than the first did on the idle group, whatever it holds.
func TestSendersThatAreBehindCatchUp(t *testing.T) {
	const senders, points, interval, outage, length = 30, 200, time.Second, 20 * time.Second, 100 * time.Second
	for _, behind := range []int{senders, senders / 3} {
		simulate(t, 1, func(r *rig) {
			r.write(r.lines(1, "a", 0))
			r.limit(2 * senders * points)
			r.cluster.Credit = r.cluster.Credit * 3 / 2 // as from a leader with time to spare
			store := r.cluster.Before
			r.cluster.Before = func(g timeline.GroupID, points int, timeout time.Duration) error {
				r.Sleep(100 * time.Millisecond)
				return store(g, points, timeout)
			}
			var fresh tally
			r.Go(func() { fresh = r.offer(4, length, func() string { return r.lines(2, "a", 0) }) })
			end, lag := r.Elapsed()+length, time.Duration(0)
			_ = sched.Parallel(r.World, senders, senders, func(i int) error {
				due := r.Elapsed() + interval*time.Duration(i)/senders
				if i < behind {
					due -= outage
				}
				for ; r.Elapsed() < end; r.Sleep(max(due-r.Elapsed(), time.Millisecond)) {
					if result, _ := r.write(r.lines(points, "a", max(0, r.Elapsed()-due))); len(result.Refused) == 0 {
						due += interval
					}
				}
				lag = max(lag, end-due)
				return nil
			})
			if r.Sleep(AnswerWithin); lag > interval || fresh.whole != 4*int(length/time.Second) || fresh.slowest > time.Second {
				t.Errorf("with %d behind, a sender ends %v behind; fresh requests: %+v", behind, lag, fresh)
			}
		})
	}
}

// The port invites no sender that asks for room while the queue is long.
func TestABacklogThatWaitsForItsGroupsLeavesRoomForLiveWrites(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.limit(5000)
		r.Go(func() { r.offer(100, 2*time.Second, func() string { return r.lines(600, "amx", 5*time.Minute) }) })
		r.Sleep(1500*time.Millisecond + time.Microsecond)
		reason, _ := r.Prospect()
		if writes, memory := r.Queued(); writes == 0 || memory > 0 || reason != point.Stored {
			t.Errorf("%d writes wait, %d bytes of them count, and the prospect is %v", writes, memory, reason)
		}
		r.Sleep(time.Second)
	})
}
