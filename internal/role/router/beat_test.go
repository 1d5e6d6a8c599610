package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func (r *rig) answerIn(callTime time.Duration) {
	r.cluster.Before = func(timeline.GroupID, int, time.Duration) error {
		r.Sleep(callTime)
		return nil
	}
}

// waitingSenders runs senders that wait for each answer, and returns their answers a second and their longest wait.
func (r *rig) waitingSenders(senders int, length time.Duration) (perSecond int, slowest time.Duration) {
	answered, end := 0, r.Elapsed()+length
	_ = sched.Parallel(r.World, senders, senders, func(i int) error {
		for own := new(Sender); r.Elapsed() < end; answered++ {
			start := r.Elapsed()
			r.WriteFrom(own, []byte(r.lines(1, "amx"[i%3:], 0)), time.Nanosecond)
			slowest = max(slowest, r.Elapsed()-start)
		}
		return nil
	})
	return answered / int(length/time.Second), slowest
}

// collect sends requests at a steady rate, each from a sender of its own, and returns the calls and the longest wait.
func (r *rig) collect(perSecond, seconds int) (calls int64, slowest time.Duration) {
	before := r.Stats().Calls
	_ = sched.Parallel(r.World, perSecond*seconds, perSecond*seconds, func(i int) error {
		r.Sleep(time.Second * time.Duration(i) / time.Duration(perSecond))
		start := r.Elapsed()
		r.expect(r.lines(6, "amx", 0), "6", time.Second)
		slowest = max(slowest, r.Elapsed()-start)
		return nil
	})
	return r.Stats().Calls - before, slowest
}

func TestAProxysConnectionGetsTheBeatNearlyAlways(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.answerIn(12 * time.Millisecond)
		body := func() string { return r.lines(1, "a", 0) }
		r.offer(500, 20*time.Second, body)
		before := r.Stats().Calls
		r.offer(500, 20*time.Second, body)
		if calls := r.Stats().Calls - before; calls > 20*35 {
			t.Errorf("%d calls", calls)
		}
	})
}

func TestABusyRouterCallsEachGroupOnceABeat(t *testing.T) {
	for _, perSecond := range []int{100, 2000} {
		simulate(t, 1, func(r *rig) {
			const callTime, seconds = 12 * time.Millisecond, 4
			r.answerIn(callTime)
			r.collect(perSecond, 1)
			if calls, slowest := r.collect(perSecond, seconds); calls > 3*(25*seconds+1) || slowest > callTime+40*time.Millisecond {
				t.Errorf("%d a second: %d calls, and a wait of %v", perSecond, calls, slowest)
			}
			r.Sleep(time.Second / 2)
			r.expect(r.lines(6, "amx", 0), "6", callTime)
		})
	}
}

func TestARouterKeepsThePaceThatALeaderAsksFor(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.answerIn(10 * time.Millisecond)
		r.cluster.Pace = 2
		r.collect(500, 1)
		if calls, slowest := r.collect(500, 4); calls > 3*51 || slowest > 90*time.Millisecond {
			t.Errorf("%d calls, and a wait of %v", calls, slowest)
		}
	})
}

func TestLargeRequestsGetHalfABeatWhileAllHaveTimeForIt(t *testing.T) {
	for _, c := range []struct {
		points, storesLoad int
		routerBusy         float64
		crowded            bool
		step               time.Duration
	}{
		{points: 2400, storesLoad: 30, step: 20 * time.Millisecond},
		{points: 2400, storesLoad: 50, step: 40 * time.Millisecond},
		{points: 2400, storesLoad: 30, routerBusy: 0.8, step: 40 * time.Millisecond},
		{points: 2400, storesLoad: 30, crowded: true, step: 40 * time.Millisecond},
		{points: 6, storesLoad: 30, step: 40 * time.Millisecond},
	} {
		simulate(t, 1, func(r *rig) {
			const callTime, perSecond = 12 * time.Millisecond, 100
			r.answerIn(callTime)
			r.cluster.Credit, r.cluster.Load = 100_000, c.storesLoad*batch.FullLoad/100
			r.cluster.RouterBusy, r.cluster.TeamIsBusy = c.routerBusy, c.crowded
			var slowest time.Duration
			_ = sched.Parallel(r.World, 2*perSecond, 2*perSecond, func(i int) error {
				r.Sleep(time.Second * time.Duration(i) / perSecond)
				if _, took := r.write(r.lines(c.points, "amx", 0)); i >= perSecond {
					slowest = max(slowest, took)
				}
				return nil
			})
			if _, step := r.NextSending(); step != c.step || slowest > callTime+c.step {
				t.Errorf("%+v: the step is %v, and a write took %v", c, step, slowest)
			}
		})
	}
}

func TestBurstsOfScheduledSendersKeepTheBeat(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.answerIn(10 * time.Millisecond)
		// Each second's requests come in its first 0.6 s, each from a sender of its own.
		const seconds, perSecond = 20, 400
		var before int64
		_ = sched.Parallel(r.World, seconds*perSecond, seconds*perSecond, func(i int) error {
			r.Sleep(time.Duration(i/perSecond)*time.Second + time.Duration(i%perSecond)*1500*time.Microsecond)
			if i == perSecond {
				before = r.Stats().Calls
			}
			r.write(r.lines(1, "a", 0))
			return nil
		})
		if calls := r.Stats().Calls - before; calls > (seconds-1)*17 {
			t.Errorf("%d calls", calls)
		}
	})
}

func TestALoneWriterNeverWaitsForTheBeat(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const callTime = 2 * time.Millisecond
		r.answerIn(callTime)
		if _, slowest := r.waitingSenders(1, 5*time.Second); slowest > callTime {
			t.Errorf("a request waited %v", slowest)
		}
	})
}

func TestSendersThatWaitKeepTheirThroughput(t *testing.T) {
	for _, c := range []struct {
		senders  int
		callTime time.Duration
	}{{2, 2 * time.Millisecond}, {8, 2 * time.Millisecond}, {8, 15 * time.Millisecond}, {24, 10 * time.Millisecond}, {16, 25 * time.Millisecond}} {
		simulate(t, 1, func(r *rig) {
			r.answerIn(c.callTime)
			most := c.senders * int(time.Second/c.callTime)
			if got, _ := r.waitingSenders(c.senders, 16*time.Second); got < most*95/100 {
				t.Errorf("%+v: %d answers a second, of a possible %d", c, got, most)
			}
		})
	}
}

// On the beat, 256 connections can carry 6,400 requests a second.
func TestTooFewConnectionsForTheBeatGetAPartOfIt(t *testing.T) {
	for perSecond, senders := range map[int]int{6600: 256, 10_000: 256, 250: 8} {
		simulate(t, 1, func(r *rig) {
			const seconds = 4
			r.answerIn(3 * time.Millisecond)
			begin, requests, late, before := r.Elapsed(), perSecond*(1+seconds), 0, int64(0)
			r.Go(func() {
				r.Sleep(time.Second) // in which the router counts them
				late, before = 0, r.Stats().Calls
			})
			_ = sched.Parallel(r.World, senders, senders, func(sender int) error {
				own := new(Sender)
				for i := sender; i < requests; i += senders {
					due := begin + time.Second*time.Duration(i)/time.Duration(perSecond)
					r.Sleep(due - r.Elapsed())
					r.WriteFrom(own, []byte(r.lines(1, "a", 0)), time.Nanosecond)
					if r.Elapsed()-due > 30*time.Millisecond {
						late++
					}
				}
				return nil
			})
			if calls := r.Stats().Calls - before; late > 0 || calls > seconds*130 {
				t.Errorf("%d a second: %d calls, and %d late answers", perSecond, calls, late)
			}
		})
	}
}

// flush runs senders that each send every second, and returns the calls and the longest wait after the first three seconds.
func (r *rig) flush(senders, seconds int, beside func()) (calls int64, slowest time.Duration) {
	begin, before := r.Elapsed(), int64(0)
	r.Go(beside)
	r.Go(func() {
		r.Sleep(3 * time.Second)
		before, slowest = r.Stats().Calls, 0
	})
	_ = sched.Parallel(r.World, senders, senders, func(i int) error {
		own := new(Sender)
		for second := range 3 + seconds {
			due := begin + time.Duration(second*senders+i)*time.Second/time.Duration(senders)
			r.Sleep(due - r.Elapsed())
			r.WriteFrom(own, []byte(r.lines(1, "a", 0)), time.Nanosecond)
			slowest = max(slowest, r.Elapsed()-due)
		}
		return nil
	})
	return r.Stats().Calls - before, slowest
}

func TestLeisurelySendersGetEverySecondBeat(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.answerIn(10 * time.Millisecond)
		if calls, slowest := r.flush(400, 4, func() {}); calls > 51 || slowest > 90*time.Millisecond {
			t.Errorf("%d calls, and a wait of %v", calls, slowest)
		}
	})
}

func TestOneSenderThatWaitsForEachAnswerKeepsEveryBeat(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.answerIn(10 * time.Millisecond)
		answers := 0
		r.flush(2000, 4, func() { answers, _ = r.waitingSenders(1, 6*time.Second) })
		if answers < 25 {
			t.Errorf("it got %d answers a second", answers)
		}
	})
}

// A pool lends the connection that was answered last, and opens another if none is idle and it has fewer than its limit.
type pool struct {
	idle          []*Sender
	opened, limit int
	freed         sched.Watch
}

func (p *pool) write(r *rig, body string) {
	p.freed.Await(r.World, sched.Forever, func() bool { return len(p.idle) > 0 || p.opened < p.limit })
	if len(p.idle) == 0 {
		p.opened++
		p.idle = append(p.idle, new(Sender))
	}
	connection := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	r.WriteFrom(connection, []byte(body), time.Nanosecond)
	p.idle = append(p.idle, connection)
	p.freed.Changed()
}

// throughPool sends requests at random times, and returns the calls a second to each group and the longest wait, after a warm-up.
func (r *rig) throughPool(p *pool, perSecond, seconds int) (calls int, slowest time.Duration) {
	const warmUp = 3
	begin, before, requests := r.Elapsed(), int64(0), perSecond*(warmUp+seconds)
	r.Go(func() {
		r.Sleep(warmUp * time.Second)
		before, slowest = r.Stats().Calls, 0
	})
	_ = sched.Parallel(r.World, requests, requests, func(int) error {
		due := r.Between(0, time.Duration(warmUp+seconds)*time.Second)
		r.Sleep(due)
		p.write(r, r.lines(3, "amx", 0))
		slowest = max(slowest, r.Elapsed()-begin-due)
		return nil
	})
	return int(r.Stats().Calls-before) / 3 / seconds, slowest
}

func TestAPoolOfConnectionsGetsTheLongStep(t *testing.T) {
	for perSecond, seconds := range map[int]int{100: 60, 250: 30, 1000: 10} {
		for seed := range uint64(3) {
			simulate(t, seed, func(r *rig) {
				r.answerIn(10 * time.Millisecond)
				calls, slowest := r.throughPool(&pool{limit: 1 << 20}, perSecond, seconds)
				if t.Log(perSecond, calls, slowest); calls > 14 || slowest > 2*longStep {
					t.Errorf("%d a second: %d calls a second, and a wait of %v", perSecond, calls, slowest)
				}
			})
		}
	}
}

func TestASmallPoolGetsAStepThatItKeepsUpWith(t *testing.T) {
	for limit, mostCalls := range map[int]int{16: 200, 48: 60, 100: 30} {
		simulate(t, 1, func(r *rig) {
			r.answerIn(3 * time.Millisecond)
			calls, slowest := r.throughPool(&pool{limit: limit}, 1000, 6)
			if t.Log(limit, calls, slowest); calls > mostCalls || slowest > 2*longStep {
				t.Errorf("%d connections: %d calls a second, and a wait of %v", limit, calls, slowest)
			}
		})
	}
}

func TestSendersThatWaitLeaveTheBeatThatAPoolHasEarned(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const senders, callTime = 8, 4 * time.Millisecond
		r.answerIn(callTime)
		r.throughPool(&pool{limit: 1 << 20}, 500, 5)
		r.waitingSenders(senders, time.Second)
		if got, _ := r.waitingSenders(senders, 2*time.Second); got < senders*int(time.Second/callTime)*9/10 {
			t.Errorf("%d answers a second", got)
		}
	})
}

func TestALoneWriterKeepsItsRateBesideAFewCollectors(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const callTime = 2 * time.Millisecond
		r.answerIn(callTime)
		answers := 0
		r.flush(30, 6, func() { answers, _ = r.waitingSenders(1, 8*time.Second) })
		if answers < int(time.Second/callTime)*95/100 {
			t.Errorf("it got %d answers a second", answers)
		}
	})
}
