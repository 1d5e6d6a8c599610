package control

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// checkName refuses a report that would take a node's name from a disk which may yet return with
// replicas. A report from the same address passes, since that shows the old disk to be gone. So
// does one with a copy that was set aside on the old disk, since it comes from that disk. Any other
// must wait until the name holds no replica, or its groups have gone on without it for the repair
// delay. It needs the leader's lock.
func (l *leader) checkName(view *cluster.View, report *cluster.Report, now time.Duration) error {
	owner := view.Node(report.Name)
	if owner == nil || owner.Disk == report.Disk || owner.Addr == report.Addr ||
		slices.ContainsFunc(report.Aside, func(a cluster.AsideReport) bool { return a.Disk == owner.Disk }) {
		return nil
	}
	silence := now - max(l.reports[report.Name].at, l.listeningSince)
	for _, g := range view.Groups {
		m := g.On(owner.Disk)
		if m != nil && m.Node == owner.Name && (silence < planner.RepairDelay(&view.Settings) || !l.isLed(g, now)) {
			return rpc.Errorf(rpc.Conflict, "the name %s belongs to the disk of the node at %s, which may return; use another name, or first "+
				"take its replicas from it with `wattshed retire` or `wattshed recover`", report.Name, owner.Addr)
		}
	}
	return nil
}

// isLed reports whether a member has lately said that it leads the group. It needs the leader's lock.
func (l *leader) isLed(g cluster.Group, now time.Duration) bool {
	return slices.ContainsFunc(g.Members, func(m cluster.Member) bool {
		last := l.reports[m.Node]
		return now-last.at < downAfter && replicaOf(last.Report, m).Leads
	})
}
