package member

import (
	"sync/atomic"
	"time"
)

// A store that has just started may be on an old disk, with all the stores of its group, and have forgotten a fence. Only a node that
// was not put back can tell it. Control waits for such nodes when it starts, and so do the store's pledges.

// leaderlessPatience is how long after a start control must have had no leader to count as down, and not as starting too.
const leaderlessPatience = freshTimeout + reportPause

// startup is what a node has learned since its start about the age of its folder.
type startup struct {
	vouched atomic.Bool  // a peer that is Confirmed had no newer view
	since   atomic.Int64 // an Elapsed time
	waited  atomic.Bool
}

// waitAnew is called while the node is not ready to report, and whenever a control leader takes its report.
func (a *Agent) waitAnew() { a.startup.since.Store(int64(a.Runtime.Elapsed())) }

// Confirmed reports whether this process has held its view against that of a control at work, itself or through peers.
func (a *Agent) Confirmed() bool { return a.startup.vouched.Load() || a.Following() }

// MayPledge reports whether the node is Confirmed, or has waited for that as long as it can: writes go on while control is down.
func (a *Agent) MayPledge() bool {
	if a.Runtime.Elapsed()-time.Duration(a.startup.since.Load()) >= leaderlessPatience {
		a.startup.waited.Store(true)
	}
	return a.startup.waited.Load() || a.Confirmed()
}
