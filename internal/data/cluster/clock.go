package cluster

import (
	"cmp"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A cluster keeps two times. Cluster time runs by the nodes' monotonic clocks, and data is closed, summarized and deleted by it.
// The live time is the one that live points bear. It follows the wall clocks, and the horizon follows it. When most of control's
// wall clocks part from cluster time, that is a jump. Package role/control/clock has the rules.

const (
	// SmallJump is the largest jump that the live time follows at once. If the jump was wrong, it
	// delays a scheme by no more than this.
	SmallJump = 10 * time.Second
	// HorizonPatience is how long a larger jump must last before the live time and the pledges follow it.
	HorizonPatience = 8 * time.Second
	maxAgePatience  = time.Hour
)

// AgePatience is how long the clocks must be steady before cluster time is corrected by them.
func (s *Settings) AgePatience() time.Duration {
	return max(HorizonPatience, min(maxAgePatience, 2*s.HotRetention))
}

// MaxCorrection is the sum of the jumps that cluster time follows without an operator. If they were wrong, floors are that far
// ahead for good, so it must leave room for live points in the late window. It is also small beside the wait for it, so that
// it ages data little faster than time passes.
func (s *Settings) MaxCorrection() time.Duration {
	return max(SmallJump, min(s.LateWindow/2, s.AgePatience()/4))
}

// Clock is the part of a view that changes without a new revision. Its Horizon rises with every change, so of two
// clocks the one with the higher Horizon is the newer. The other times can fall.
type Clock struct {
	// The timeline that ends at Version, with this Hash, is final for all timestamps below Horizon.
	Version timeline.Version
	Hash    uint64
	Horizon int64
	// Time is cluster time. It leaves out each long stop of all nodes until an operator accepts the clocks, so it may lag by days.
	Time int64
	// Aged is Time, or the time that most of control's clocks have reached if that is earlier. Ages are judged by it.
	Aged int64
	// Jump is how far control's clocks are ahead of Time, or behind if it is negative. It has been about the same for JumpFor.
	Jump    time.Duration `json:",omitempty"`
	JumpFor time.Duration `json:",omitempty"`
	// Followed is how far the live time is ahead of Time. It is never negative.
	Followed time.Duration `json:",omitempty"`
	// The true time is from Least to Most ahead of Time, if the clocks were right when they were last accepted. Least counts only
	// what monotonic clocks have timed. Most also takes the wall clocks' word for each stop that none has, and rises while Untimed
	// is set. Borne is how far ahead of Time points have been stamped.
	Least, Most, Borne time.Duration `json:",omitempty"`
	Untimed            bool          `json:",omitempty"`
	// Guessed is set from a stop that no machine has timed until the clocks are accepted, since they may have been slow ever since.
	Guessed bool `json:",omitempty"`
	// Resumed is set from a stop of all nodes until the clocks have been steady for the AgePatience,
	// since only the wall clocks can tell how long the stop was.
	Resumed bool `json:",omitempty"`
	// Adrift is set if most clocks are behind Time or, while Resumed is set, if control's are behind Time or most nodes' clocks.
	// It is also set while they and the live time are far short of Most.
	Adrift bool `json:",omitempty"`
}

// Now returns the live time. It may be far ahead of the true time, so nothing may be deleted or refused as too old by it.
func (c Clock) Now() int64 { return c.Time + int64(c.Followed) }

// NextCorrection returns how far cluster time may now follow the clocks ahead without an operator.
func (c Clock) NextCorrection(s *Settings) time.Duration {
	return s.MaxCorrection() + min(0, c.Least)
}

// Shortfall returns how far the clocks and the live time may both be behind the true time, as monotonic clocks have counted it.
func (c Clock) Shortfall() time.Duration { return c.Most - max(c.Followed, c.Jump) }

// Warranted returns how much of a lead over cluster time the horizon and the pledges may take. Neither can be taken back, so they
// follow a large jump only as far as a stop explains it, or points bear its time.
func (c Clock) Warranted(lead time.Duration) time.Duration {
	known := max(c.Most, c.Borne, 0)
	if c.Untimed {
		known = max(known, c.Jump)
	}
	if lead > known+SmallJump {
		return known
	}
	return lead
}

// Withheld returns how much further the horizon would be, if points bore the live time.
func (v *View) Withheld() time.Duration {
	return max(0, time.Duration(v.Clock.Now()-v.Horizon())+v.Settings.Reach()-v.Settings.Pulse())
}

// ClockState says how control's wall clocks compare with cluster time and the live time. A difference of up to
// SmallJump counts as none.
type ClockState int

const (
	// ClocksInStep means that the clocks show cluster time.
	ClocksInStep ClockState = iota
	// ClocksJumped means that they are ahead of the live time, which has not followed them yet, or may not.
	ClocksJumped
	// ClocksAdrift means that they seem slow, and no other clocks bear cluster time out. The present is unknown, so no point is from the future.
	ClocksAdrift
	// ClocksBehind means that they have gone back from the live time, which goes on without them.
	ClocksBehind
	// ClocksAhead means that the live time has followed them ahead, and cluster time lags.
	ClocksAhead
)

// State returns the first state that applies, in the order of their declaration after
// ClocksInStep. If none does, it returns ClocksInStep.
func (c Clock) State() ClockState {
	switch {
	case c.Jump-c.Followed > SmallJump:
		return ClocksJumped
	case c.Adrift:
		return ClocksAdrift
	case c.Followed-c.Jump > SmallJump:
		return ClocksBehind
	case c.Jump > SmallJump:
		return ClocksAhead
	}
	return ClocksInStep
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

// Oldest returns where the late window begins. Floors follow it, and an older point is late.
func (v *View) Oldest() int64 {
	return cmp.Or(v.Clock.Aged, v.Clock.Time) - int64(v.Settings.LateWindow)
}

// TooOldBelow returns the bound below which a point is too old. Any view, however stale, may refuse by it.
func (v *View) TooOldBelow() int64 {
	return cmp.Or(v.Clock.Aged, v.Clock.Time) - int64(v.Settings.AgeLimit())
}

// ClockProblems says how the cluster's times are out of step with the clocks, and what ends that. shared says whether all nodes'
// clocks show control's jump. If they do, the cluster has most likely been stopped, and it is healthy.
func (v *View) ClockProblems(shared bool) (problems []Problem) {
	c, stamp := v.Clock, func(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339) }
	report := func(kind, effect string) {
		direction := "ahead of"
		if c.Jump < 0 {
			direction = "behind"
		}
		problems = append(problems, Problemf(kind, "Cluster time is %s, and control's clocks are %v %s it. %s If it really is %s, run `wattshed accept-clocks`; otherwise mend the clocks.",
			stamp(c.Time), c.Jump.Abs().Round(time.Second), direction, effect, stamp(c.Time+int64(c.Jump))))
	}
	switch c.State() {
	case ClocksInStep:
	case ClocksJumped:
		report("clock", "Points that bear their time wait until they have stayed so, and half of all nodes' clocks agree.")
	case ClocksAdrift:
		report("clock", "They seem to be slow, and the true time is unknown, so no point is refused as `future`.")
	case ClocksBehind:
		report("clock", "They have gone back, and live points are still taken to bear "+stamp(c.Now())+".")
	case ClocksAhead:
		kind, effect := "clock", "Data is sealed, goes cold and expires that much late, and the cluster will not make that up by itself."
		if shared {
			kind = "time_lags"
		}
		if c.Jump <= c.NextCorrection(&v.Settings) {
			effect = "It follows them in " + max(0, v.Settings.AgePatience()-c.JumpFor).Round(time.Second).String() + ", if half of all nodes' clocks agree."
		}
		report(kind, effect)
	}
	if time.Duration(c.Horizon-c.Now()) > v.Settings.Reach()+SmallJump {
		problems = append(problems, Problemf("clock", "Cluster time is %s, and no scheme change can take effect before %s, because the clocks were ahead or the lead was longer.",
			stamp(c.Time), stamp(c.Horizon)))
	}
	return problems
}
