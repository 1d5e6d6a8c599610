package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func briefRig(t *testing.T) *rig {
	r := newRig(t)
	r.settings.LateWindow, r.settings.HotRetention = 20*time.Second, 20*time.Second
	return r
}

func (r *rig) ahead(t int64) time.Duration { return time.Duration(t - r.now()) }

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// Control's clocks drift and step back, from the cluster's first moment on, among stops, lags and elections. All others are right.
func TestSlowClocksOnControlAloneCostNoLivePoint(t *testing.T) {
	for seed := range breadth.Of[uint64](20, 400) {
		random, r := rand.New(rand.NewPCG(seed, 0)), briefRig(t)
		wrong := -oneOf(random, 0, 15*time.Second, day)
		run(time.Second, control(wrong))(r)
		for i := range 12 {
			length := oneOf(random, time.Second, 15*time.Second, 80*time.Second)
			wrong = oneOf(random, 0, wrong-time.Second/2, wrong-5*time.Second, -15*time.Second, -70*time.Second, -day)
			events := []step{stop(length), failover(length), run(time.Minute, control(wrong)), show(control(wrong))}
			if wrong >= -maxOverruling { // Otherwise the count of time would bear the slow clocks out.
				events = append(events, lag(length))
			}
			oneOf(random, events...)(r)
			for range 20 {
				if run(time.Second/2, control(wrong))(r); r.ahead(r.keeper.Present(r.readings(), r.elapsed)) < 0 {
					t.Fatalf("seed %d, step %d: a live point is from the future: %+v", seed, i, r.clock)
				}
			}
			if r.ahead(r.clock.Now()).Abs() > noise {
				t.Fatalf("seed %d, step %d: the live time is %v ahead, with clocks wrong by %v: %+v", seed, i, r.ahead(r.clock.Now()), wrong, r.clock)
			}
		}
	}
}

func TestSmallStepsDoNoMoreThanOneJumpOfTheirSum(t *testing.T) {
	for seed := range breadth.Of[uint64](12, 200) {
		random, r := rand.New(rand.NewPCG(seed, 0)), briefRig(t)
		struck, sign := []func(time.Duration) errs{all, control}[seed%2], time.Duration(1-int(seed&2))
		run(time.Second, all(0))(r)
		var wrong time.Duration
		for range 20 {
			wrong += sign * time.Duration(3+random.IntN(7)) * time.Second
			run(oneOf(random, time.Second, 10*time.Second, time.Minute), struck(wrong))(r)
			switch {
			case r.ahead(r.clock.Time).Abs() > r.settings.MaxCorrection():
				t.Fatalf("seed %d: cluster time is %v ahead", seed, r.ahead(r.clock.Time))
			case r.ahead(r.keeper.Present(r.readings(), r.elapsed)) < 0:
				t.Fatalf("seed %d: a live point is from the future", seed)
			case seed%2 == 1 && r.ahead(max(r.clock.Now(), r.keeper.Eager(r.elapsed))) > cluster.SmallJump:
				t.Fatalf("seed %d: control alone has moved the live time: %+v", seed, r.clock)
			}
			oneOf(random, failover(time.Second), show(struck(wrong)))(r)
		}
	}
}

// If all machines were off, the readings after a step are just those after a stop.
func TestStepsThatPassForStopsAddUpTooUntilTheClocksAreAccepted(t *testing.T) {
	r := briefRig(t)
	for step := range time.Duration(10) {
		if run(time.Minute, all(step*8*time.Second))(r); r.ahead(r.clock.Time) > r.settings.MaxCorrection() {
			t.Fatalf("cluster time is %v ahead", r.ahead(r.clock.Time))
		}
		stop(0)(r)
	}
	for _, next := range []step{run(time.Second, all(0)), accept, stop(8 * time.Second), run(time.Minute, all(0))} {
		next(r)
	}
	if r.clock.Time != r.now() {
		t.Errorf("after a real stop, cluster time is %v ahead", r.ahead(r.clock.Time))
	}
}

func TestAnyNumberOfShortRestartsIsMadeUp(t *testing.T) {
	r := briefRig(t)
	for range 10 {
		run(time.Minute, all(0))(r)
		if r.clock.Time != r.now() {
			t.Fatalf("cluster time is %v ahead", r.ahead(r.clock.Time))
		}
		restart(8 * time.Second)(r)
	}
}

func TestStepsThatComeWithRestartsOfAllNodesAddUpButTheRestartsDoNot(t *testing.T) {
	r := briefRig(t)
	for step := range time.Duration(10) {
		if run(time.Minute, all(step*8*time.Second))(r); r.ahead(r.clock.Time) > r.settings.MaxCorrection() {
			t.Fatalf("cluster time is %v ahead", r.ahead(r.clock.Time))
		}
		restart(0)(r)
	}
	for range 10 {
		if run(time.Minute, all(0))(r); r.clock.Time != r.now() {
			t.Fatalf("with right clocks, cluster time is %v ahead", r.ahead(r.clock.Time))
		}
		restart(8 * time.Second)(r)
	}
}

func TestAShortStopIsMadeUpAfterStepsWereMendedAndTheClocksAccepted(t *testing.T) {
	r := briefRig(t)
	for step := range time.Duration(10) {
		run(time.Minute, all(step*8*time.Second))(r)
		restart(0)(r)
	}
	for _, next := range []step{run(time.Second, all(0)), accept, stop(8 * time.Second), run(time.Minute, all(0))} {
		next(r)
	}
	if r.clock.Time != r.now() {
		t.Errorf("cluster time is %v ahead", r.ahead(r.clock.Time))
	}
}

// Machines may set their clocks only after their nodes have started.
func TestShortStopsAreMadeUpThoughTheClocksAreSetLate(t *testing.T) {
	r := briefRig(t)
	for i := range 10 {
		if run(2*time.Minute, all(0))(r); r.clock.Time != r.now() {
			t.Fatalf("cluster time is %v ahead", r.ahead(r.clock.Time))
		}
		[]step{stop(8 * time.Second), restart(8 * time.Second)}[min(i, 1)](r)
		run(5*time.Second, all(-8*time.Second))(r)
	}
}

func TestControlAloneCannotFoundAClusterInTheFuture(t *testing.T) {
	r := newRig(t)
	if run(time.Minute, control(day))(r); r.clock.Now() != r.now() {
		t.Errorf("it begins %v ahead", r.ahead(r.clock.Now()))
	}
}

func TestARestartOfAllNodesExcusesNoPartOfAStep(t *testing.T) {
	r := briefRig(t)
	for i := range time.Duration(40) {
		if run(time.Minute, all(i*900*time.Millisecond))(r); r.ahead(r.clock.Time) > r.settings.MaxCorrection() {
			t.Fatalf("after %d steps, cluster time is %v ahead", i, r.ahead(r.clock.Time))
		}
		restart(time.Second)(r)
	}
}

// All clocks drift and step either way, among stops, restarts and elections. They are right for a while after each stop of all
// machines, since nothing else can tell how long that was.
func TestTheRulesHoldWhateverAllClocksDo(t *testing.T) {
	for seed := range breadth.Of[uint64](100, 2000) {
		random, r := rand.New(rand.NewPCG(seed, 0)), briefRig(t)
		r.rightMeters = true
		run(time.Second, all(0))(r)
		var wrong time.Duration
		for i := range 30 {
			length := oneOf(random, time.Second, 8*time.Second, time.Minute, day)
			events := []step{show(r.errs), show(r.errs), failover(length), restart(length)}
			if seed%2 == 1 {
				events = append(events, func(r *rig) {
					stop(length)(r)
					run(9*time.Second, all(max(wrong, 0)))(r)
				})
			}
			oneOf(random, events...)(r)
			if wrong -= 1500 * time.Millisecond; seed%5 != 0 {
				wrong = oneOf(random, 0, wrong, wrong+8*time.Second, wrong-8*time.Second, -time.Minute, -length, day)
			}
			run(oneOf(random, 9*time.Second, time.Minute), all(wrong))(r)
			broken := func(rule string) {
				t.Fatalf("seed %d, step %d, clocks wrong by %v: %s: %+v", seed, i, wrong, rule, r.clock)
			}
			switch {
			case r.ahead(r.clock.Time) > r.settings.MaxCorrection():
				broken("data ages too early")
			case r.ahead(r.keeper.Present(r.readings(), r.elapsed)) <= -r.settings.LateWindow/2:
				broken("live points are from the future by more than drift")
			case r.ahead(r.keeper.Eager(r.elapsed)) > cluster.SmallJump && !r.keeper.MayBeAhead():
				broken("a delete would take the future for the present")
			case r.ahead(r.keeper.Eager(r.elapsed)) < -cluster.DeleteReach && !r.keeper.MayBeBehind():
				broken("a delete would take the past for the present")
			case seed%2 == 0 && r.ahead(r.clock.Horizon) > r.settings.MaxCorrection()+cluster.SmallJump+r.settings.Reach():
				broken("scheme changes wait for a time that no point bears")
			}
		}
	}
}

func TestTheLiveTimeGivesUpNoPartOfATimedStop(t *testing.T) {
	for _, wrong := range []time.Duration{-20 * time.Second, -45 * time.Second} {
		r := briefRig(t)
		for _, next := range []step{run(time.Second, all(0)), restart(45 * time.Second), run(time.Minute, all(0)), run(2*time.Minute, all(wrong))} {
			next(r)
		}
		if r.clock.Now() != r.now() {
			t.Errorf("with clocks wrong by %v, the live time is %v ahead", wrong, r.ahead(r.clock.Now()))
		}
	}
}

func TestAPowerCutExplainsNoJumpThatCameBeforeIt(t *testing.T) {
	r := newRig(t)
	r.rightMeters = true
	for _, next := range []step{run(time.Second, all(0)), run(time.Minute, all(day)), stop(time.Minute), run(time.Minute, all(0))} {
		next(r)
	}
	if ahead := r.ahead(r.clock.Horizon); ahead != r.settings.Reach() {
		t.Errorf("the horizon is %v ahead", ahead)
	}
}

// With a store silent, the right clocks are no majority of all nodes.
func TestAJumpThatTheStoresDenyIsNotDatedBackToAStop(t *testing.T) {
	r := newRig(t)
	r.rightMeters, r.uptime = true, time.Minute
	jumped := errs{day, day, day, 0, 0, silent, 0}
	for _, next := range []step{run(time.Second, all(0)), stop(10 * time.Second), run(2*time.Second, jumped), run(time.Minute, all(0))} {
		next(r)
	}
	if ahead := r.ahead(r.clock.Horizon); ahead != r.settings.Reach() {
		t.Errorf("the horizon is %v ahead", ahead)
	}
}
