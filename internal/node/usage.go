package node

import (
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
	if n.Host == nil {
		return
	}
	if report.Usage.DiskFree = n.Host.ReportedFree(report.Usage); now == g.reported {
		return
	}
	stats := n.Host.Scheduler.Stats()
	used := stats[admit.Flush].Used + stats[admit.CatchUp].Used + stats[admit.Upkeep].Used
	report.Usage.Background = float64(used-g.background) / float64(now-g.reported) / float64(n.Agent.Scheduler.Cores())
	g.background, g.reported = used, now
}
