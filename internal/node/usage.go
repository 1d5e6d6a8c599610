package node

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// gauges is what a node measures for the autopilot, beyond the use of its machine.
type gauges struct {
	lines atomic.Pointer[func() cluster.Lines]
	// The time that background work had taken at the last report, and when that was.
	background, reported time.Duration
}

// CountLines has the node report its router's lines.
func (n *Node) CountLines(lines func() cluster.Lines) { n.gauges.lines.Store(&lines) }

// measure adds the gauges to a report.
func (n *Node) measure(report *cluster.Report) {
	g, now := &n.gauges, n.cfg.Runtime.Elapsed()
	if lines := g.lines.Load(); lines != nil {
		report.Lines = (*lines)()
	}
	if n.Host == nil || now == g.reported {
		return
	}
	stats := n.Host.Scheduler.Stats()
	used := stats[sched.Flush].Used + stats[sched.CatchUp].Used + stats[sched.Upkeep].Used
	report.Usage.Background = float64(used-g.background) / float64(now-g.reported) / float64(max(1, n.cfg.Cores))
	g.background, g.reported = used, now
}
