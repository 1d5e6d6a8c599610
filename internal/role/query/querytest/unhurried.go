package querytest

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// slowdown is how many times as slowly an Unhurried clock runs.
const slowdown = 30

// Unhurried is a real Runtime whose monotonic clock runs slowly. Tests of answers use it, so that a busy machine does not
// make a store refuse a page or give one up as stuck. The time limits themselves are tested in the simulator.
type Unhurried struct{ sched.Real }

// Elapsed implements sched.Runtime.
func (u Unhurried) Elapsed() time.Duration { return u.Real.Elapsed() / slowdown }

// NewSignal implements sched.Runtime.
func (u Unhurried) NewSignal() sched.Signal { return unhurriedSignal{u.Real.NewSignal()} }

type unhurriedSignal struct{ sched.Signal }

func (s unhurriedSignal) Wait(timeout time.Duration) bool {
	if timeout > 0 && timeout < sched.Forever/slowdown {
		timeout *= slowdown
	}
	return s.Signal.Wait(timeout)
}
