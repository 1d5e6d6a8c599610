package member

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	reportPause = time.Second
	// eagerPause replaces reportPause while a node with no deputy is not ready, since control may be
	// waiting for its report.
	eagerPause = 200 * time.Millisecond
	// A node whose deputy finds no leader looks for itself with one report in ownSearchEvery.
	ownSearchEvery = 4
)

// KeepReporting tells the control leader how the node is, for as long as it runs. It skips a report that is nil.
func (a *Agent) KeepReporting(describe func() *cluster.Report) {
	started := a.Runtime.Elapsed()
	// Until control has committed something, only its founders have a leader to find.
	a.Await(sched.Forever, func(v *cluster.View) bool {
		return v.Revision > 1 || v.Revision == 1 && a.Identity.Has(cluster.Control)
	})
	var complaint string
	for sleep := a.Runtime.NewSignal(); ; {
		report, section := describe(), a.section()
		pause := reportPause
		if section.deputy != "" {
			pause = section.untilReports(a.Runtime.Now())
		} else if report == nil || !report.Ready {
			pause = eagerPause
		}
		next := sched.After(a.Runtime, pause)
		if report != nil {
			view := a.View()
			report.Position, report.Hash, report.Horizon = view.Position(), view.Timeline.Hash(), view.Clock.Horizon
			report.Silent = a.SilentStores()
			err := a.report(section.deputy, func() []byte {
				// An attempt at a dead leader takes a second, and control would take an old reading for a change of the clock.
				report.Clock, report.Uptime = a.Runtime.Now(), a.Runtime.Elapsed()-started
				if a.Following() {
					report.Reckoned = a.Reckon()
				}
				return report.Encode(view.Format)
			})
			if err == nil {
				a.followPeer("")
			}
			a.stopIfOutcast(err)
			if rpc.CodeOf(err) == rpc.Conflict && err.Error() != complaint {
				complaint = err.Error()
				a.Log.Error("control refuses this node", "error", err)
			}
		}
		sleep.Wait(next.Left())
	}
}

// report sends a report through the deputy, if there is one. Unless the deputy confirms that
// the leader has it, the node then sends it directly.
func (a *Agent) report(deputy string, body func() []byte) error {
	if deputy != "" {
		_, err := a.Endpoint.Call(deputy, rpc.KindPassReport, deputyTimeout, body())
		a.trust(deputy, err == nil)
		// While control is silent to both, the deputy searches for the whole section. It may be the one that is cut off, so not always.
		searches := rpc.CodeOf(err) == rpc.NotLeader && a.Overdue() && a.Runtime.Rand()%ownSearchEvery != 0
		if err == nil || searches {
			return err
		}
	}
	_, err := a.tellLeader(rpc.KindReport, statusTimeout, body)
	return err
}

func (a *Agent) tellLeader(kind rpc.Kind, timeout time.Duration, body func() []byte) (reply []byte, err error) {
	err = a.CallLeader(cluster.ControlGroup, timeout, func(addr string, timeout time.Duration) (err error) {
		reply, err = a.Endpoint.Call(addr, kind, timeout, body())
		return err
	})
	return reply, err
}
