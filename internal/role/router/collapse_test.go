package router

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A fleet is collectors that each have a batch for all groups every second, and one request open at most. They repeat it whole.
type fleet struct {
	*crowd
	collectors int
	// stored counts the batches that have been acknowledged, sendings the requests, and lag is how far the last collector ended behind.
	stored, sendings int
	lag              time.Duration
}

const fleetGroups, pointsForEachGroup = 16, 5

func (r *rig) newFleet(collectors int) *fleet {
	f := &fleet{crowd: r.newCrowd(1, fleetGroups), collectors: collectors}
	r.Router = f.routers[0]
	return f
}

// send lasts for some time. The first few collectors begin with a backlog.
func (f *fleet) send(length time.Duration, behind int, backlog time.Duration) {
	f.Sleep(backlog) // so that all of it is under the present scheme
	end := f.Elapsed() + length
	_ = sched.Parallel(f.World, f.collectors, f.collectors, func(i int) error {
		due, sender := f.Elapsed()+f.Between(0, time.Second), new(Sender)
		if f.Sleep(due - f.Elapsed()); i < behind {
			due -= backlog
		}
		for body := f.batchAt(due); f.Elapsed() < end; f.Sleep(max(due-f.Elapsed(), 10*time.Millisecond)) {
			f.sendings++
			if !f.WriteFrom(sender, body, time.Nanosecond).Retryable() {
				f.stored, due = f.stored+1, due+time.Second
				body = f.batchAt(due)
			}
		}
		f.lag = max(f.lag, end-due)
		return nil
	})
	f.Sleep(AnswerWithin)
}

func (f *fleet) batchAt(due time.Duration) (body []byte) {
	for i := range fleetGroups * pointsForEachGroup {
		body = f.appendLine(body, i%fleetGroups, f.Now()+int64(due-f.Elapsed()))
	}
	return body
}

// pauseNowAndThen has each group answer in 40 ms, unless it pauses. Like a leader, it grants what it lately stores in some span.
func (f *fleet) pauseNowAndThen(span time.Duration) {
	const longestPause, memory = 400 * time.Millisecond, 500 * time.Millisecond
	var groups [1 + fleetGroups]struct {
		pausedUntil, answeredAt time.Duration
		lately                  float64
	}
	f.cluster.Before = func(id timeline.GroupID, points int, _ time.Duration) error {
		g := &groups[id]
		if f.Elapsed() > g.pausedUntil && f.Chance(0.08) {
			g.pausedUntil = f.Elapsed() + f.Between(0, longestPause)
		}
		f.Sleep(max(0, g.pausedUntil-f.Elapsed()) + 40*time.Millisecond)
		g.lately = g.lately*math.Exp(float64(g.answeredAt-f.Elapsed())/float64(memory)) + float64(points)
		g.answeredAt = f.Elapsed()
		f.cluster.Credit = max(int(g.lately*float64(span)/float64(memory)), f.collectors*pointsForEachGroup/25)
		return nil
	}
}

func TestTheGroupsPausesDoNotAddUp(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		f := r.newFleet(200)
		f.pauseNowAndThen(batch.CreditSpan)
		if f.send(15*time.Second, 0, 0); f.lag > time.Second {
			t.Errorf("a collector ends %v behind", f.lag)
		}
	})
}

// One group's host loses time from just after the first old points on. Its calls are then slower, however little they hold.
func TestCollectorsCatchUpBesideOthersThoughAGroupHasSlowedDown(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		f, slowFrom := r.newFleet(200), time.Duration(0)
		f.pauseNowAndThen(2 * batch.CreditSpan)
		store := r.cluster.Before
		r.cluster.Before = func(g timeline.GroupID, points int, timeout time.Duration) error {
			if slowFrom = cmp.Or(slowFrom, r.Elapsed()+time.Second); g == 1 && r.Elapsed() > slowFrom {
				r.Sleep(60 * time.Millisecond)
			}
			return store(g, points, timeout)
		}
		if f.send(50*time.Second, 100, 30*time.Second); f.lag > time.Second {
			t.Errorf("a collector ends %v behind", f.lag)
		}
	})
}

func TestALaggardDoesNotMakeTheOtherGroupsStoreRepeats(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const collectors, seconds = 200, 15
		const laggardsRate = collectors * pointsForEachGroup / 3
		f, freeAt, given := r.newFleet(collectors), time.Duration(0), 0
		r.cluster.Before = func(g timeline.GroupID, points int, _ time.Duration) error {
			took, credit := commitTime, 10*laggardsRate
			switch g {
			case 1:
				freeAt = max(freeAt, r.Elapsed()) + time.Second*time.Duration(points)/laggardsRate
				took, credit = freeAt-r.Elapsed(), laggardsRate*150/1000
			case 2:
				given += points / pointsForEachGroup
			}
			r.Sleep(took)
			r.cluster.Credit = credit
			return nil
		}
		f.send(seconds*time.Second, 0, 0)
		if possible := collectors * seconds / 3; f.stored < possible*95/100 || given > f.stored*5/4 || f.sendings > collectors*seconds {
			t.Errorf("of a possible %d batches, %d were stored in %d sendings, and another group was given %d", possible, f.stored, f.sendings, given)
		}
	})
}

// All groups are offered twice what they can store, and some can store less than others. Each request is sent once.
func TestFullStoresGetNoPartOfARequestThatIsRefused(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const perSecond, seconds = 200, 8
		f, given := r.newFleet(0), 0
		var freeAt [1 + fleetGroups]time.Duration
		r.cluster.Load = batch.FullLoad
		r.cluster.Before = func(g timeline.GroupID, points int, _ time.Duration) error {
			rate := pointsForEachGroup * (perSecond/3 + 4*int(g))
			freeAt[g] = max(freeAt[g], r.Elapsed()) + time.Second*time.Duration(points)/time.Duration(rate)
			r.Sleep(freeAt[g] - r.Elapsed())
			r.cluster.Credit, given = rate*150/1000, given+points
			return nil
		}
		got := r.offer(perSecond, seconds*time.Second, func() string { return string(f.batchAt(r.Elapsed())) })
		if needed := got.whole * fleetGroups * pointsForEachGroup; got.whole < perSecond*seconds/3 || given > needed*21/20 {
			t.Errorf("%+v: the groups were given %d points for %d", got, given, needed)
		}
	})
}

func TestAmongManyRoutersTheStepFollowsTheStoresLoad(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		f := r.newFleet(200)
		r.cluster.TeamIsBusy = true
		r.cluster.Before = func(timeline.GroupID, int, time.Duration) error {
			r.Sleep(100 * time.Millisecond)
			return nil
		}
		r.Go(func() { f.send(9*time.Second, 0, 0) })
		for _, c := range []struct {
			load int
			step time.Duration
		}{{4, rpc.BeatLength}, {6, rpc.BeatLength}, {8, longStep}, {6, longStep}} {
			r.cluster.Load = c.load
			if r.Sleep(2 * time.Second); time.Duration(r.step.Load()) != c.step {
				t.Errorf("at a load of %d tenths the step is %v", c.load, time.Duration(r.step.Load()))
			}
		}
		r.Sleep(2 * AnswerWithin)
	})
}

// The router runs for only a moment in every 600 ms, and no group answers.
func TestARouterThatIsShortOfTimeAnswersSooner(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		process := r.NewMachine("starved").Boot()
		starved := New(process, r.cluster, 1, testMemory(r.World))
		r.cluster.Before = func(_ timeline.GroupID, _ int, timeout time.Duration) error {
			sched.Sleep(process, timeout+time.Second)
			return rpc.Errorf(rpc.Unavailable, "no answer")
		}
		var took []time.Duration
		for i := range 12 {
			sent := r.Elapsed()
			process.Pause()
			process.Go(func() {
				starved.Write([]byte(r.lines(1, "a", 0)), time.Nanosecond)
				if i >= 2 { // The first two came before any beat was late.
					took = append(took, r.Elapsed()-sent)
				}
			})
			r.Sleep(600 * time.Millisecond)
			process.Resume()
			r.Sleep(time.Millisecond)
		}
		if len(took) < 4 || slices.Max(took) > 4*time.Second {
			t.Errorf("the answers took %v", took)
		}
	})
}
