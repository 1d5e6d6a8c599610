package node

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// gauges is what a node measures for the autopilot, beyond the use of its machine.
type gauges struct {
	router atomic.Pointer[Router]
	// The time that background work had taken at the last report, and when that was.
	background, reported time.Duration
	work                 workMeter
	robbery              robbery
}

// Router is what a node's router has to tell control.
type Router interface {
	Lines() cluster.Lines
	Problems() []cluster.Problem
}

// ReportOn has the node report its router's lines and problems.
func (n *Node) ReportOn(router Router) { n.gauges.router.Store(&router) }

// measure adds the gauges to a report.
func (n *Node) measure(report *cluster.Report) {
	g, now := &n.gauges, n.cfg.Runtime.Elapsed()
	if router := g.router.Load(); router != nil {
		report.Lines, report.Problems = (*router).Lines(), append(report.Problems, (*router).Problems()...)
	}
	report.Usage.Work = g.work.read(n.Agent.Scheduler, now)
	g.robbery.note(report.Usage)
	n.Agent.SetRobbed(n.IsRobbed())
	if n.Host == nil {
		return
	}
	n.Host.Robbed.Store(n.IsRobbed())
	if report.Usage.DiskFree = n.Host.ReportedFree(report.Usage); now == g.reported {
		return
	}
	stats := n.Host.Scheduler.Stats()
	used := stats[admit.Flush].Used + stats[admit.CatchUp].Used + stats[admit.Upkeep].Used + stats[admit.Scan].Used
	report.Usage.Background = float64(used-g.background) / float64(now-g.reported) / float64(n.Agent.Scheduler.Cores())
	g.background, g.reported = used, now
}

// IsRobbed reports whether the node's host takes so much of its time that requests would do better elsewhere.
func (n *Node) IsRobbed() bool { return n.gauges.robbery.on.Load() }

// IsBusy reports whether the node has too little time to take the requests of one that is robbed.
func (n *Node) IsBusy() bool { return n.gauges.robbery.busy.Load() }

// robbery follows the time that a hypervisor takes. It takes that in stalls, which make requests late even on a node with time to spare.
// A node that is merely full loses up to a fifth. See journal/robbed-routers.md.
type robbery struct {
	stolen, cpu float64 // means of the last few reports
	on, busy    atomic.Bool
}

func (r *robbery) note(usage cluster.Usage) {
	const begins, ends, busyFrom = 0.25, 0.12, 0.65
	r.stolen += (usage.Stolen - r.stolen) / 2
	r.cpu += (usage.CPU - r.cpu) / 2
	r.busy.Store(r.cpu > busyFrom)
	r.on.Store(r.stolen > begins || r.on.Load() && r.stolen > ends)
}

// workSpan is about how far back a report's Work looks. Flushes and seals come in bursts, which it has to outlast.
const workSpan = 2 * time.Minute

// workMeter averages the scheduler's counts.
type workMeter struct {
	begun     bool
	since, at time.Duration
	counts    [cluster.WorkKinds]time.Duration
	all       time.Duration
	shares    [cluster.WorkKinds]float64
}

func (m *workMeter) read(scheduler *admit.Scheduler, now time.Duration) (work cluster.Work) {
	var counts [cluster.WorkKinds]time.Duration
	live, idle, all := scheduler.Totals()
	counts[cluster.LiveWork], counts[cluster.OutsideWork] = live, all-idle-live
	for class, stats := range scheduler.Stats() {
		counts[class] = stats.Used
		counts[cluster.OutsideWork] -= stats.Used
	}
	if !m.begun {
		m.begun, m.since, m.at = true, now, now
		m.counts, m.all = counts, all
	}
	if all > m.all {
		weight := min(1, float64(now-m.at)/float64(min(now-m.since, workSpan)))
		for kind, count := range counts {
			m.shares[kind] += weight * (float64(count-m.counts[kind])/float64(all-m.all) - m.shares[kind])
		}
		m.at, m.counts, m.all = now, counts, all
	}
	for kind, share := range m.shares {
		work[kind] = uint32(math.Ceil(1000 * min(max(share, 0), 1)))
	}
	return work
}
