package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	day    = 24 * time.Hour
	silent = time.Duration(1) // in place of a clock's error
)

// errs has how wrong the clocks are: of control's three members, and then of three stores and a router.
type errs [7]time.Duration

func all(e time.Duration) errs     { return errs{e, e, e, e, e, e, e} }
func control(e time.Duration) errs { return errs{e, e, e} }

// rig runs the Keepers of one cluster, and checks the invariants that need no history at each reading.
type rig struct {
	*testing.T
	settings cluster.Settings
	keeper   Keeper
	clock    cluster.Clock
	elapsed  time.Duration
	errs     errs
	// counted is cluster time at moment 0 by the nodes' count, or 0 after a stop of all of them.
	counted int64
	// unstopped is the earliest true time then by the count of the leader's machine, or 0 after a stop of that.
	unstopped int64
	// rightMeters makes points bear the true time. Otherwise they bear whatever the live time is.
	rightMeters bool
	// uptime is how long control's members have run.
	uptime time.Duration
}

func newRig(t *testing.T) *rig { return &rig{T: t, settings: cluster.DefaultSettings()} }

func (r *rig) now() int64 { return int64(10_000*day + r.elapsed) }

func (r *rig) readings() Readings {
	read := Readings{Control: Clocks{Count: 3}, Nodes: Clocks{Count: len(r.errs)}, Borne: never, Uptime: r.uptime}
	if r.rightMeters {
		read.Borne = r.now()
	}
	if r.counted != 0 && r.keeper.Counting(r.elapsed) {
		read.Counted, read.Carried = r.counted+int64(r.elapsed), true
	}
	if r.unstopped != 0 {
		read.Unstopped = r.unstopped + int64(r.elapsed)
	}
	for i, e := range r.errs {
		if e == silent {
			continue
		}
		shown := r.now() + int64(e)
		read.Nodes.Shown = append(read.Nodes.Shown, shown)
		switch {
		case i < 3:
			read.Control.Shown = append(read.Control.Shown, shown)
		case i < 6:
			read.Stores = append(read.Stores, shown)
		default:
			read.Routers = append(read.Routers, shown)
		}
	}
	return read
}

// step is something that happens to the cluster.
type step func(*rig)

func run(length time.Duration, e errs) step {
	return func(r *rig) {
		r.errs = e
		for end := r.elapsed + length; r.elapsed < end; {
			r.elapsed += r.settings.Pulse()
			before := r.clock
			c := r.keeper.Advance(before, &r.settings, r.readings(), r.elapsed)
			if c != before && (c.Horizon <= before.Horizon || c.Horizon <= min(c.Now(), r.readings().Borne) || c.Followed < 0 || c.Aged > c.Time) {
				r.Fatalf("the clock changed from %+v to %+v", before, c)
			}
			if r.clock = c; c != before {
				r.counted = c.Time - int64(r.elapsed)
			}
		}
	}
}

// show sets the clocks, and takes no reading.
func show(e errs) step { return func(r *rig) { r.errs = e } }

// failover is a time without a control leader, in which other nodes go on.
func failover(length time.Duration) step {
	return func(r *rig) {
		r.elapsed += length
		r.keeper = NewKeeper(r.clock, r.elapsed)
	}
}

// stop is a time in which no node runs.
func stop(length time.Duration) step {
	return func(r *rig) {
		failover(length)(r)
		r.counted, r.unstopped = 0, 0
	}
}

// restart is a stop through which the machines run.
func restart(length time.Duration) step {
	return func(r *rig) {
		failover(length)(r)
		r.counted, r.unstopped = 0, r.counted+int64(r.clock.Least)
	}
}

// lag is a time that no node counts, though none has stopped.
func lag(length time.Duration) step {
	return func(r *rig) {
		failover(length)(r)
		r.counted -= int64(length)
	}
}

// recount has a node turn up that has counted all the time that has passed.
func recount(r *rig) { r.counted = r.now() - int64(r.elapsed) }

func accept(r *rig) {
	r.keeper.Accept(r.readings(), r.elapsed)
	run(time.Second, r.errs)(r)
}

// unknown stands for a present that has no bound.
const unknown = 1000 * day

func TestTheTimesThatFollowFromTheClocks(t *testing.T) {
	const second, minute, hour, week = time.Second, time.Minute, time.Hour, 7 * day
	right := all(0)
	for name, c := range map[string]struct {
		steps []step
		// How far these are ahead of the true time in the end.
		aged, live, present time.Duration
		state               cluster.ClockState
	}{
		"one member is fast":                     {steps: []step{run(2*hour, errs{day})}},
		"one is fast, and another silent":        {steps: []step{run(2*hour, errs{day, silent})}, present: day},
		"one is slow, and another silent":        {steps: []step{run(2*hour, errs{-day, silent})}, aged: -day},
		"most are silent":                        {steps: []step{run(minute, errs{day, silent, silent})}, aged: -minute, live: -minute, present: unknown},
		"control jumps ahead for seconds":        {steps: []step{run(7*second, control(day))}, present: day, state: cluster.ClocksJumped},
		"control stays ahead alone":              {steps: []step{run(2*hour, control(day))}, state: cluster.ClocksJumped},
		"and the other nodes are silent":         {steps: []step{run(2*hour, errs{day, day, day, silent, silent, silent})}, present: day, state: cluster.ClocksJumped},
		"all jump ahead twice for seconds":       {steps: []step{run(7*second, all(day)), run(second, right), run(7*second, all(day))}, present: day, state: cluster.ClocksJumped},
		"all jump ahead":                         {steps: []step{run(9*second, all(day))}, live: day, present: day, state: cluster.ClocksAhead},
		"all stay ahead":                         {steps: []step{run(3*hour, all(day))}, live: day, present: day, state: cluster.ClocksAhead},
		"and are mended":                         {steps: []step{run(3*hour, all(day)), run(9*second, right)}},
		"all stay behind":                        {steps: []step{run(3*hour, all(-day))}, aged: -day, present: unknown, state: cluster.ClocksAdrift},
		"and are mended too":                     {steps: []step{run(3*hour, all(-day)), run(second, right)}},
		"control stays a little ahead":           {steps: []step{run(2*hour, control(5*second))}, live: 5 * second, present: 5 * second},
		"all stay a little ahead":                {steps: []step{run(61*minute, all(7*minute))}, aged: 7 * minute, live: 7 * minute, present: 7 * minute},
		"and are mended an hour ago":             {steps: []step{run(61*minute, all(7*minute)), run(61*minute, right)}},
		"late reports look like slow ones":       {steps: []step{stop(6 * second), run(minute, right), run(3*second, control(-2*second))}, aged: -6 * second},
		"even very late ones":                    {steps: []step{stop(6 * second), run(minute, right), run(3*second, all(-5*second))}, aged: -6 * second},
		"control is outvoted as time lags":       {steps: []step{lag(9 * second), run(20*second, control(day))}, aged: -9 * second, live: -9 * second, state: cluster.ClocksJumped},
		"a step back is not yet read":            {steps: []step{stop(minute), run(3*second, right), show(all(-30 * second))}, aged: -minute, live: -minute, state: cluster.ClocksJumped},
		"a wrong moment is not made up":          {steps: []step{stop(minute), run(59*minute+58*second, right), run(second/2, all(second*9/10)), run(3*second, right)}},
		"a stop is not yet read":                 {steps: []step{stop(minute), show(all(-hour))}, aged: -minute, live: -minute, present: unknown},
		"a slow member is heard after a stop":    {steps: []step{stop(minute), run(second, errs{-hour, day, silent, silent, silent, silent, silent}), show(control(-hour))}, aged: -hour, live: -minute, present: unknown},
		"nothing bears out a new leader's count": {steps: []step{lag(minute), run(minute, all(-day))}, aged: -day, live: -minute, present: unknown, state: cluster.ClocksAdrift},
		"control alone stays behind":             {steps: []step{run(minute, control(-day))}, aged: -day, state: cluster.ClocksBehind},
		"control is slow as time lags":           {steps: []step{lag(minute), run(minute, control(-day))}, aged: -day, state: cluster.ClocksBehind},
		"a stop is followed, and then counted":   {steps: []step{stop(9 * second), run(second, right), failover(second), recount, run(second, right)}},
		"control is away":                        {steps: []step{failover(day), run(second, right)}},
		"a jump is not timed without it":         {steps: []step{run(5*second, all(day)), failover(minute), run(second, all(day))}, present: day, state: cluster.ClocksJumped},
		"a short stop has just ended":            {steps: []step{stop(7 * minute), run(59*minute, right)}, aged: -7 * minute, state: cluster.ClocksAhead},
		"a short stop is made up":                {steps: []step{stop(7 * minute), run(30*minute, right), failover(minute), run(31*minute, right)}},
		"a long stop is not":                     {steps: []step{stop(week), run(3*hour, right)}, aged: -week, state: cluster.ClocksAhead},
		"until it is accepted":                   {steps: []step{stop(week), run(second, right), accept}},
		"a lag makes no jump seem to last":       {steps: []step{stop(week), run(2*hour, right), run(7*second, all(day))}, aged: -week, present: day, state: cluster.ClocksJumped},
		"all start a day ahead":                  {steps: []step{stop(minute), run(3*hour, all(day))}, aged: -minute, live: day, present: day, state: cluster.ClocksAhead},
		"and are mended after a stop":            {steps: []step{stop(minute), run(3*hour, all(day)), stop(minute), run(61*minute, right)}, present: unknown, state: cluster.ClocksAdrift},
		"which looks just like slow ones":        {steps: []step{stop(day + minute), run(3*hour, right), stop(minute), run(61*minute, all(-day))}, aged: -day, live: -day, present: unknown, state: cluster.ClocksAdrift},
		"unless the machines ran on":             {steps: []step{restart(minute), run(3*hour, all(day)), restart(minute), run(61*minute, right)}},
		"all start slow":                         {steps: []step{stop(minute), run(3*hour, all(-day))}, aged: -day, live: -minute, present: unknown, state: cluster.ClocksAdrift},
		"control alone starts slow":              {steps: []step{stop(minute), run(minute, control(-day))}, aged: -day, present: unknown, state: cluster.ClocksAdrift},
		"all go back within a stop":              {steps: []step{stop(day), run(minute, right), run(59*minute, all(-hour))}, aged: -day, state: cluster.ClocksBehind},
		"only the present clocks are taken":      {steps: []step{run(minute, all(day)), stop(minute), show(right), accept}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, step := range slices.Concat([]step{run(second, right)}, c.steps) {
				step(r)
			}
			ahead := func(t int64) time.Duration { return min(time.Duration(t-r.now()), unknown) }
			aged, live, present := ahead(r.clock.Aged), ahead(r.clock.Now()), ahead(r.keeper.Present(r.readings(), r.elapsed))
			if aged != c.aged || live != c.live || present != c.present || r.clock.State() != c.state {
				t.Errorf("ages are %v ahead, the live time %v and the present %v, in state %d", aged, live, present, r.clock.State())
			}
		})
	}
}

func TestANewClusterTakesTheTimeOfMostClocks(t *testing.T) {
	for _, e := range []errs{{-day}, {day}, {-day, silent}, {day, silent}} {
		r := newRig(t)
		if run(time.Second, e)(r); r.clock.Time != r.now() {
			t.Errorf("with the errors %v, it begins %v ahead", e, time.Duration(r.clock.Time-r.now()))
		}
	}
}

// Each round has one wrong time, which any of the clocks may show at any moment.
func TestNoJumpPutsClusterTimeAheadByMoreThanItsLimit(t *testing.T) {
	for seed := range uint64(200) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t)
		r.settings.LateWindow, r.settings.HotRetention = time.Minute, time.Minute
		limit := r.settings.MaxCorrection()
		wrong := []time.Duration{limit, limit + 2*time.Second, 3 * limit, day, -limit, -day}[seed%6]
		run(time.Second, all(0))(r)
		for range 30 {
			e := all(wrong)
			for range random.IntN(8) {
				e[random.IntN(len(e))] = []time.Duration{0, silent}[random.IntN(2)]
			}
			length := time.Duration(1+random.IntN(20)) * []time.Duration{time.Second / 2, 10 * time.Second}[random.IntN(2)]
			[]step{run(length, e), run(length, e), run(length, all(0)), stop(length / 10), failover(length)}[random.IntN(5)](r)
			if ahead := time.Duration(r.clock.Time - r.now()); ahead > limit {
				t.Fatalf("seed %d: cluster time is %v ahead", seed, ahead)
			}
		}
	}
}

func TestAClockThatKeepsJumpingAgesDataAQuarterFasterAtMost(t *testing.T) {
	for _, late := range []time.Duration{15 * time.Minute, 7 * day} {
		for _, every := range []time.Duration{time.Second, time.Minute, 61 * time.Minute} {
			r := newRig(t)
			r.settings.LateWindow = late
			run(time.Second, all(0))(r)
			for wrong := time.Duration(0); r.elapsed < 6*time.Hour; {
				wrong += min(every, r.settings.MaxCorrection())
				run(every, all(wrong))(r)
			}
			if ahead := time.Duration(r.clock.Time - r.now()); ahead > r.elapsed/4 {
				t.Errorf("with a jump each %v, cluster time gains %v in %v", every, ahead, r.elapsed)
			}
		}
	}
}
