package member

import (
	"cmp"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// In a large cluster the nodes form sections. A section's deputy passes its reports on to the control leader in one
// bundle, and the view on to its stores. No node depends on its deputy: one whose report is not confirmed goes to
// control itself. Nor need nodes agree on the sections, since any node is a deputy to whoever asks.

const (
	// bundleWait is how long a deputy waits after one report for others.
	bundleWait    = 100 * time.Millisecond
	bundleTimeout = 500 * time.Millisecond
	// deputyTimeout leaves a node over a second to reach the leader itself before it would count as down.
	deputyTimeout = bundleWait + bundleTimeout + 100*time.Millisecond
	maxBundle     = 256
	// After a stop of all nodes, a deputy starts with its section, and then looks for control's leader. So a node that has just started
	// goes on asking its deputy for views for startGrace, where all would otherwise turn to control at once.
	startGrace = 500 * time.Millisecond
)

var errNotPassed = rpc.Errorf(rpc.Failed, "the deputy could not pass the report on")

// errNoLeader is a deputy's answer if it has found no leader to pass the report to.
var errNoLeader = &rpc.Error{Code: rpc.NotLeader}

// section is a node's deputy and time of reporting, as of one revision of the view.
type section struct {
	revision uint64
	deputy   string        // its address, or "" if the node has none
	phase    time.Duration // when in each second of the wall clock the section reports
}

// untilReports returns the time to the section's next reports. Wrong clocks only make for more bundles.
func (s section) untilReports(now int64) time.Duration {
	// A node that wakes a little early must not take this second for the next.
	const early = bundleWait / 2
	return reportPause + early - (time.Duration(now)+early-s.phase)%reportPause
}

// deputies is a node's state for using its deputy, and for acting as one.
type deputies struct {
	mu      sync.Mutex
	section section
	failed  string // a deputy that has failed, and not worked since
	peer    string // a peer that passes the view on in the deputy's place, while the node's reports reach no leader
	bundle  []*rpc.Request

	graceUntil time.Duration // in Elapsed time; see startGrace
}

func (a *Agent) section() section {
	d, view := &a.deputies, a.View()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.section.revision != view.Revision {
		d.section = section{revision: view.Revision}
		if deputy, place := view.Deputy(a.Identity.Name); deputy != nil {
			d.section.deputy, d.section.phase = deputy.Addr, time.Duration(place*float64(reportPause))
		}
	}
	return d.section
}

// Deputy returns the address of the store that speaks to control for this node, or "" if that is none or this node itself.
func (a *Agent) Deputy() string {
	if deputy := a.section().deputy; deputy != a.Endpoint.Addr() {
		return deputy
	}
	return ""
}

func (a *Agent) trust(deputy string, works bool) {
	a.deputies.mu.Lock()
	defer a.deputies.mu.Unlock()
	a.deputies.failed = deputy
	if works {
		a.deputies.failed = ""
	}
}

func (a *Agent) justStarted() bool { return a.Runtime.Elapsed() < a.deputies.graceUntil }

// followPeer sets the peer from which the node takes its views. With "", it
// goes back to its deputy or control.
func (a *Agent) followPeer(peer string) {
	a.deputies.mu.Lock()
	defer a.deputies.mu.Unlock()
	a.deputies.peer = peer
}

// viewDeputy returns the peer or deputy to poll for views, or "" if the node should poll control.
// Routers never poll a deputy, so that no other node can keep a scheme from them.
func (a *Agent) viewDeputy() string {
	deputy := a.section().deputy
	if a.View().Formed() && a.Overdue() {
		return ""
	}
	a.deputies.mu.Lock()
	defer a.deputies.mu.Unlock()
	failed := deputy == a.deputies.failed && !a.justStarted()
	if deputy == a.Endpoint.Addr() || a.Identity.Has(cluster.Router) || failed {
		deputy = ""
	}
	return cmp.Or(a.deputies.peer, deputy)
}

// servePassReport adds a report to the next bundle.
func (a *Agent) servePassReport(req *rpc.Request) {
	if err := CheckReport(req, a.View()); err != nil {
		req.Reply(nil, err)
		return
	}
	d := &a.deputies
	d.mu.Lock()
	held := len(d.bundle)
	if held < maxBundle {
		d.bundle = append(d.bundle, req)
	}
	d.mu.Unlock()
	switch held {
	case 0:
		a.Runtime.Go(a.passBundle)
	case maxBundle:
		req.Reply(nil, errNotPassed)
	}
}

// passBundle confirms each report that the leader says it has taken.
func (a *Agent) passBundle() {
	sched.Sleep(a.Runtime, bundleWait)
	d := &a.deputies
	d.mu.Lock()
	requests := d.bundle
	d.bundle = nil
	d.mu.Unlock()
	reports := make([][]byte, len(requests))
	for i, req := range requests {
		reports[i] = req.Body
	}
	taken, err := a.tellLeader(rpc.KindReports, bundleTimeout, func() []byte { return cluster.EncodeBundle(reports) })
	for i, req := range requests {
		switch {
		case rpc.CodeOf(err) == rpc.Unavailable:
			req.Reply(nil, errNoLeader)
		case i < len(taken) && taken[i] == 1:
			req.Reply(nil, nil)
		default:
			req.Reply(nil, errNotPassed)
		}
	}
}
