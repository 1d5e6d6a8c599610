package cluster

import (
	"cmp"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Cluster time runs by the monotonic clocks of the nodes. When the wall clocks of most control members part from
// it, that is a jump, and each use of time follows a jump only once it has lasted: the horizon soon, since writes
// need it, and whatever refuses or deletes for good much later.

const (
	// SmallJump is how far the horizon follows the clocks at once. A wrong one delays a scheme by no more.
	SmallJump = 10 * time.Second
	// HorizonPatience is how long a larger jump must last before the horizon and the pledges follow it.
	HorizonPatience = 8 * time.Second
	maxAgePatience  = time.Hour
	// A jump that grows by under one part in JumpNoiseShare is still the same one, and keeps its least size.
	JumpNoiseShare = 4
)

// AgePatience is how long a jump must last before cluster time follows it.
func (s *Settings) AgePatience() time.Duration {
	return max(HorizonPatience, min(maxAgePatience, 2*s.HotRetention))
}

// Clock is the part of a view that moves by itself. Its Horizon rises with every change, so of two clocks the one
// with the higher Horizon is the newer. The other times can fall.
type Clock struct {
	// The timeline that ends at Version, with this Hash, is final for all timestamps below Horizon.
	Version timeline.Version
	Hash    uint64
	Horizon int64
	// Time is cluster time.
	Time int64
	// Aged is Time, or the time that a majority of the clocks have reached if that is earlier. Ages are judged by
	// it. It is 0 until the control members' clocks have first agreed.
	Aged int64
	// Jump is how far the clocks have been ahead of Time, or behind if it is negative, for the last JumpFor.
	Jump    time.Duration `json:",omitempty"`
	JumpFor time.Duration `json:",omitempty"`
	// Followed is how far ahead of Time the horizon takes the present to be.
	Followed time.Duration `json:",omitempty"`
	// Adrift is set from a stop of all nodes for as long as control's clocks are behind Time or most nodes' clocks. They then
	// do not show how long the stop was, so no point can be called one from the future.
	Adrift bool `json:",omitempty"`
	// Resumed is set from a stop of all nodes until Time has followed the clocks. Only they say how long the stop was.
	Resumed bool `json:",omitempty"`
}

// Now returns the time that live points are taken to bear. Nothing is deleted or refused as too old by it.
func (c Clock) Now() int64 { return c.Time + int64(c.Followed) }

// FallsShort reports whether clocks that show a jump have plainly gone back from what the horizon has followed.
func (c Clock) FallsShort(jump time.Duration) bool {
	return c.Followed-jump > max(SmallJump, jump/JumpNoiseShare)
}

// WithClock returns v with the clock c, or v itself if c is no newer or is not for v's schemes.
func (v *View) WithClock(c Clock) *View {
	if c.Version != v.Clock.Version || c.Hash != v.Clock.Hash || c.Horizon <= v.Clock.Horizon {
		return v
	}
	next := *v
	next.Clock = c
	return &next
}

// Oldest returns the bound below which a point is too old. Any view, however stale, may refuse by it.
func (v *View) Oldest() int64 {
	return cmp.Or(v.Clock.Aged, v.Clock.Time) - int64(v.Settings.LateWindow)
}

// ClockProblems says how the cluster's time is out of step with the clocks. If the horizon has followed a jump that
// all nodes share, the cluster has most likely been stopped, and nothing is wrong.
func (v *View) ClockProblems(shared bool) (problems []Problem) {
	c, stamp := v.Clock, func(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339) }
	if c.Jump.Abs() > SmallJump {
		kind, direction := "clock", "ahead of"
		if c.Jump < 0 {
			direction = "behind"
		} else if shared && c.Jump-c.Followed <= SmallJump {
			kind = "time_lags"
		}
		problems = append(problems, Problemf(kind, "Cluster time is %s, and most control members' clocks are %v %s it. It follows them if they and most nodes' clocks stay so for %v more.",
			stamp(c.Time), c.Jump.Abs().Round(time.Second), direction, (v.Settings.AgePatience()-c.JumpFor).Round(time.Second)))
	}
	if c.Jump >= -SmallJump && c.FallsShort(c.Jump) {
		problems = append(problems, Problemf("clock", "Live points are taken to bear %s, and most control members' clocks have gone back %v from that. If they are right, run `wattshed accept-clocks`.",
			stamp(c.Now()), (c.Followed-c.Jump).Round(time.Second)))
	}
	if c.Adrift && c.Jump >= -SmallJump {
		problems = append(problems, Problemf("clock", "Since all nodes stopped, the clocks of control's members are behind cluster time or most stores' clocks, so no point is refused as `future`. "+
			"Mend the clocks that are wrong."))
	}
	if time.Duration(c.Horizon-c.Now()) > v.Settings.Reach()+SmallJump {
		problems = append(problems, Problemf("clock", "Cluster time is %s, and no scheme change can take effect before %s, because the clocks were ahead or the lead was longer.",
			stamp(c.Time), stamp(c.Horizon)))
	}
	return problems
}
