package control

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	day     = 24 * time.Hour
	missing = time.Duration(1) // in place of a member's error
)

// keeperRig runs a timekeeper of three members.
type keeperRig struct {
	*testing.T
	settings cluster.Settings
	keeper   timekeeper
	clock    cluster.Clock
	elapsed  time.Duration
}

func newKeeperRig(t *testing.T) *keeperRig {
	return &keeperRig{T: t, settings: cluster.DefaultSettings()}
}

func (r *keeperRig) now() int64 { return int64(1000*day + r.elapsed) }

// run lets time pass while each member's clock is wrong by so much.
func (r *keeperRig) run(length time.Duration, errors ...time.Duration) *keeperRig {
	for end := r.elapsed + length; r.elapsed < end; {
		r.elapsed += r.settings.Pulse()
		members := clocks{members: 3}
		for _, wrongBy := range slices.Sorted(slices.Values(errors)) {
			if wrongBy != missing {
				members.readings = append(members.readings, r.now()+int64(wrongBy))
			}
		}
		before := r.clock
		r.clock = r.keeper.advance(before, &r.settings, members, r.elapsed)
		if r.clock != before && r.clock.Horizon <= before.Horizon {
			r.Fatalf("the clock changed from %+v to %+v", before, r.clock)
		}
	}
	return r
}

// expect compares how far ages and the horizon are from where they belong.
func (r *keeperRig) expect(when string, aged, horizon time.Duration) {
	r.Helper()
	gotAged, gotHorizon := time.Duration(r.clock.Aged-r.now()), time.Duration(r.clock.Horizon-r.now())-r.settings.Lead
	if gotAged != aged || gotHorizon != horizon {
		r.Errorf("%s: ages are off by %v and the horizon by %v", when, gotAged, gotHorizon)
	}
}

func TestOneWrongClockMovesNeitherTimeNorHorizon(t *testing.T) {
	r := newKeeperRig(t).run(time.Second, 0, 0, 0)
	r.run(2*time.Hour, 0, day, 0).expect("one fast", 0, 0)
	r.run(2*time.Hour, 0, day, missing).expect("one fast, another down", 0, 0)
	r.run(2*time.Hour, 0, -day, missing).expect("one slow, another down", -day, 0)
	r.run(time.Second, 0, 0, 0).expect("all right again", 0, 0)
	r.run(time.Minute, day, missing, missing).expect("a lone fast member", -time.Minute, -time.Minute)
}

func TestAJumpIsFollowedOnlyOnceItHasLasted(t *testing.T) {
	r := newKeeperRig(t).run(50*time.Minute, 0, 0, 0)
	r.run(7*time.Second, day, day, 0).expect("after seconds", 0, 0)
	r.run(time.Second, 0, 0, 0).run(7*time.Second, day, day, 0).expect("after seconds again", 0, 0)
	r.run(2*time.Second, day, day, 0).expect("after 9 s", 0, day)
	r.run(59*time.Minute, day, day, 0).expect("within the hour", 0, day)
	r.run(time.Minute, day, day, 0).expect("after the hour", day, day)
}

func TestAJumpBackHoldsAgesAndNotTheHorizon(t *testing.T) {
	r := newKeeperRig(t).run(time.Second, 0, 0, 0)
	r.run(59*time.Minute, -day, -day, -day).expect("while behind", -day, 0)
	r.run(time.Second, 0, 0, 0).expect("once mended", 0, 0)
}

func TestAClusterFormedWithWrongClocksComesRight(t *testing.T) {
	r := newKeeperRig(t)
	r.settings.HotRetention = time.Minute
	r.run(time.Minute, -day, -day, -day).run(2*time.Minute+time.Second, 0, 0, 0).expect("formed behind", 0, 0)
	r = newKeeperRig(t).run(time.Minute, day, day, day).run(time.Second, 0, 0, 0)
	if r.clock.Aged != r.now() {
		t.Errorf("formed ahead, ages are off by %v", time.Duration(r.clock.Aged-r.now()))
	}
}

func TestOneSlowClockCannotStartAgesFarBehind(t *testing.T) {
	newKeeperRig(t).run(time.Second, -day, 0, missing).run(time.Second, -day, 0, 0).expect("with all three", 0, 0)
}

func TestReportsThatWaitedOutAPauseMakeNoLivePointFuture(t *testing.T) {
	const lag = 6 * time.Second // of cluster time, as after a stop of all nodes
	r := newKeeperRig(t).run(time.Second, -lag, -lag, -lag).run(time.Minute, 0, 0, 0)
	behind := func(errors ...time.Duration) time.Duration {
		members := clocks{members: 3}
		for _, wrongBy := range errors {
			members.readings = append(members.readings, r.now()+int64(wrongBy))
		}
		return time.Duration(r.now() - r.keeper.present(r.clock, members, r.elapsed))
	}
	r.run(3*time.Second, -5*time.Second, -5*time.Second, 0)
	if got := behind(-5*time.Second, -5*time.Second, 0); got > 0 {
		t.Errorf("old reports put the present %v back", got)
	}
	r.run(time.Minute, -5*time.Second, -5*time.Second, 0)
	if got := behind(-5*time.Second, -5*time.Second, 0); got.Round(time.Second) != 5*time.Second {
		t.Errorf("clocks that have stayed 5 s back put the present %v back", got)
	}
}

// A new leader's cluster time lags by its absence until a node has accounted for that.
func TestAnOutvotedControlPutsThePresentNoEarlierThanMostNodesClocks(t *testing.T) {
	const start, lag = int64(1000 * time.Hour), int64(9 * time.Second)
	settings, c := cluster.DefaultSettings(), cluster.Clock{Time: start, Aged: start}
	k := newTimekeeper(c, 0)
	for now := time.Duration(0); now < 20*time.Second; now += settings.Pulse() {
		right := start + lag + int64(now)
		wrong := slices.Repeat([]int64{right + int64(24*time.Hour)}, 3)
		members := clocks{readings: wrong, members: 3, carried: true, crowd: append(slices.Repeat([]int64{right}, 4), wrong...), nodes: 7}
		members.stores = members.crowd[:3]
		c = k.advance(c, &settings, members, now)
		if present := k.present(c, members, now); present < right {
			t.Fatalf("after %v it is %v too early", now, time.Duration(right-present))
		}
	}
}
