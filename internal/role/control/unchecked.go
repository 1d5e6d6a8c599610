package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A node runs before all its observers have said whether its disk is an old copy. So a group may mend one bad disk from another that is
// exposed only later. It then never lacks a majority, and nothing shows that both had forgotten a write. The group's record therefore
// keeps the disks that it was mended from, until their nodes have heard from every observer.

// recordUnchecked keeps those records, and declares a loss where most of a group's disks prove to have been bad at once.
func (l *leader) recordUnchecked(d *draft) error {
	if d.view.Format < cluster.FormatUnchecked {
		return nil
	}
	reports := l.fresh(downAfter)
	for _, g := range d.view.Groups {
		if g.ID == cluster.ControlGroup {
			continue
		}
		next, lost := unchecked(&g, d.view, reports)
		if lost {
			// The write may have been of any time that was hot when the disks were copied, and no copy can show that there was none.
			l.declare(&g, cluster.KnownLoss{ID: l.rt.Rand() | 1, Until: l.pointsBelow(d.view), Needed: 1})
		}
		if lost || next.Margin != g.Unchecked.Margin || !slices.Equal(next.Disks, g.Unchecked.Disks) {
			g.Unchecked = next
			d.setGroup(g)
		}
	}
	return nil
}

// keepsSoundCopy reports whether a member has set its replica aside with all that it had, as when its history and its leader's have
// parted. Its disk has then forgotten nothing, and salvage finds whatever the group lacks of it.
func keepsSoundCopy(report *cluster.Report, m cluster.Member) bool {
	return report != nil && slices.ContainsFunc(report.Aside, func(a cluster.AsideReport) bool { return a.Replica == m.Replica && a.Sound })
}

// unchecked returns a group's next record, and whether the one before has ended in a loss.
func unchecked(g *cluster.Group, view *cluster.View, reports map[string]*cluster.Report) (next cluster.Unchecked, lost bool) {
	bad := 0
	for _, m := range g.Members {
		if !view.Intact(m) && !keepsSoundCopy(reports[m.Node], m) {
			bad++
		}
	}
	next.Margin = g.Unchecked.Margin
	for _, d := range g.Unchecked.Disks {
		switch node, report := view.Node(d.Node), reports[d.Node]; {
		case node == nil || node.Retired:
		case report == nil:
			next.Disks = append(next.Disks, d)
		case report.RanOld == d.Disk:
			next.Margin--
		case report.Disk != d.Disk:
		case bad == 0 && !report.Unchecked && report.Position.Revision >= g.Revision: // The report is from after the mending.
		default:
			next.Disks = append(next.Disks, d)
		}
	}
	lost = len(g.Unchecked.Disks) > 0 && next.Margin <= 0
	if bad == 0 && len(next.Disks) == 0 {
		return cluster.Unchecked{}, lost
	}
	if margin := max(1, view.Settings.Replicas/2+1-bad); bad > 0 && (next.Margin <= 0 || margin < next.Margin) {
		next.Margin = margin
	}
	for _, m := range g.Members {
		d, report := cluster.NodeDisk{Node: m.Node, Disk: m.Disk}, reports[m.Node]
		changed := report != nil && (report.Disk != m.Disk || report.RanOld == m.Disk)
		if bad > 0 && view.Intact(m) && !changed && !slices.Contains(next.Disks, d) {
			next.Disks = append(next.Disks, d)
		}
	}
	next.Margin = max(1, next.Margin)
	return next, lost
}
