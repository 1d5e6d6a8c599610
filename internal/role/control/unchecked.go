package control

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A node runs before all its observers have said whether its disk is an old copy. So a group may mend one bad disk from another that is
// exposed only later. It then never lacks a majority, and nothing shows that both had forgotten a write. The group's record therefore
// keeps the disks that it was mended from, until their nodes have heard from every observer.

// presumedWait is how long a loss that rests on a silent disk waits for its node. A cut that hid an old disk's observer may have hidden
// that node too, and the two are then heard at about the same time.
const presumedWait = 10 * time.Second

// keepUnchecked keeps that record, and declares a loss if most of the group's disks prove to have been bad at once. It reports whether
// it has changed the group, which must still list the members that have left.
func (l *leader) keepUnchecked(g *cluster.Group, view *cluster.View, reports map[string]*cluster.Report, leader groupLeader) (changed bool) {
	if view.Format < cluster.FormatUnchecked || g.ID == cluster.ControlGroup {
		return false
	}
	sound := slices.DeleteFunc(slices.Clone(g.Members), func(m cluster.Member) bool { return isBad(m, view, reports[m.Node], leader) })
	bad := len(g.Members) - len(sound)
	regrowing := len(g.Unchecked.Disks) > 0 && g.RebuiltAt != 0 && 2*countVoters(g, reports) <= view.Settings.Replicas
	next, old := stillUnchecked(g, view, reports, bad > 0 || regrowing)
	known := bad
	for _, m := range g.Members {
		if d := (cluster.NodeDisk{Node: m.Node, Disk: m.Disk}); view.Intact(m) && !slices.Contains(sound, m) {
			if known--; !slices.Contains(next.Presumed, d) {
				next.Presumed = append(next.Presumed, d)
			}
		}
	}
	if i := slices.IndexFunc(g.Members, func(m cluster.Member) bool { return ranOld(m, reports[m.Node]) }); i >= 0 {
		if exposed := g.Members[i]; 2*bad > view.Settings.Replicas && leftBefore(exposed, g, view, reports, leader) && !hasDeclared(g, exposed.Disk) {
			if next.Old = exposed.Disk; 2*known > view.Settings.Replicas {
				old = cmp.Or(old, exposed.Disk)
			}
		}
		// One of these may have left already, which only its leader can say.
		sound = slices.DeleteFunc(sound, func(m cluster.Member) bool { return m.Leaving && reports[m.Node] == nil })
	}
	if old == 0 && len(next.Presumed) > 0 && l.hasAwaitedPresumed(next.Old) {
		old = next.Old
	}
	lost := old != 0 && !hasDeclared(g, old)
	if lost {
		// The write may have been of any time that was hot when the disks were copied, and no copy can show that there was none.
		l.declare(g, cluster.KnownLoss{ID: lossBy(g, old), Until: l.pointsBelow(view), Needed: 1})
	}
	if old != 0 || len(next.Presumed) == 0 {
		next.Old = 0
	}
	if bad > 0 {
		// A bad member's successor on the same node has its place, so the two can never be a majority.
		sound = slices.DeleteFunc(sound, func(m cluster.Member) bool {
			return slices.ContainsFunc(g.Members, func(other cluster.Member) bool { return other.Node == m.Node && !view.Intact(other) })
		})
		next = mendingFrom(next, sound, max(1, view.Settings.Replicas/2+1-known), view, reports)
	}
	if len(next.Disks) == 0 && next.Old == 0 {
		next = cluster.Unchecked{}
	}
	changed = lost || !reflect.DeepEqual(next, g.Unchecked)
	g.Unchecked = next
	return changed
}

// hasAwaitedPresumed reports whether this leader has listened for presumedWait since it learned of an old disk, which may be 0.
func (l *leader) hasAwaitedPresumed(old uint64) bool {
	if old == 0 {
		return false
	}
	l.oldSince[old] = cmp.Or(l.oldSince[old], l.rt.Elapsed())
	return l.rt.Elapsed()-l.oldSince[old] >= presumedWait && l.listened() >= downAfter
}

// lossBy returns the id of the loss that an old disk may have caused.
func lossBy(g *cluster.Group, disk uint64) uint64 { return (disk+uint64(g.ID))<<1 | 1 }

func hasDeclared(g *cluster.Group, disk uint64) bool {
	id := lossBy(g, disk)
	return slices.Contains(g.Closed, id) || slices.ContainsFunc(g.Losses, func(loss cluster.KnownLoss) bool { return loss.ID == id })
}

func ranOld(m cluster.Member, report *cluster.Report) bool {
	return report != nil && m.Disk != 0 && report.RanOld == m.Disk
}

// leftBefore reports whether a bad member may have left the group's log before another was exposed. A group finishes a change of
// members by itself, so control may first hear of both at once, with no disk listed. Had it known of the exposure first, it would
// have listed the one that leaves. Two members on one node have only one bad disk.
func leftBefore(exposed cluster.Member, g *cluster.Group, view *cluster.View, reports map[string]*cluster.Report, leader groupLeader) bool {
	return slices.ContainsFunc(g.Members, func(m cluster.Member) bool {
		listed := slices.ContainsFunc(g.Unchecked.Disks, func(d cluster.NodeDisk) bool { return d.Disk == m.Disk })
		first := m.Node != exposed.Node && (!exposed.Leaving || m.Since < exposed.Since)
		return first && !listed && hasLeft(m, leader) && isBad(m, view, reports[m.Node], leader)
	})
}

func hasLeft(m cluster.Member, leader groupLeader) bool {
	return m.Leaving && leader.Leads && !slices.Contains(leader.Conf, m.Replica)
}

// isBad reports whether a member has lost what it had, or has been replaced before anyone could tell.
func isBad(m cluster.Member, view *cluster.View, report *cluster.Report, leader groupLeader) bool {
	if !view.Intact(m) {
		return !keepsSoundCopy(report, m)
	}
	return hasLeft(m, leader) && (report == nil || report.Unchecked)
}

// keepsSoundCopy reports whether a member has set its replica aside with all that it had, as when its history and its leader's have
// parted. Its disk has then forgotten nothing, and salvage finds whatever the group lacks of it.
func keepsSoundCopy(report *cluster.Report, m cluster.Member) bool {
	return report != nil && slices.ContainsFunc(report.Aside, func(a cluster.AsideReport) bool { return a.Replica == m.Replica && a.Sound })
}

// stillUnchecked returns what the reports leave of a group's record, and the old disk that has used up its margin, or 0.
func stillUnchecked(g *cluster.Group, view *cluster.View, reports map[string]*cluster.Report, mending bool) (next cluster.Unchecked, old uint64) {
	next.Margin, next.Old = g.Unchecked.Margin, g.Unchecked.Old
	for _, d := range g.Unchecked.Presumed {
		switch report := reports[d.Node]; {
		case report != nil && report.Disk != 0 && report.Disk != d.Disk: // It was old, or can never be shown sound.
			next.Margin, old = max(1, next.Margin-1), next.Old
		case report == nil || report.Disk == 0 || report.Unchecked:
			next.Presumed = append(next.Presumed, d)
		}
	}
	for _, d := range g.Unchecked.Disks {
		node, report := view.Node(d.Node), reports[d.Node]
		afterMending := report != nil && !mending && report.Position.Revision >= g.Revision
		switch {
		case report != nil && report.RanOld == d.Disk:
			if d.Boot == 0 || slices.Contains(report.OldBoots, d.Boot) {
				if next.Margin == 1 {
					old = d.Disk
				} else if next.Margin <= 1+len(next.Presumed) {
					next.Old = d.Disk
				}
				next.Margin = max(1, next.Margin-1)
			}
		case node == nil || node.Retired || report != nil && report.Disk != d.Disk: // It may have been old, but that can never be shown.
			next.Margin = max(1, next.Margin-1)
		case afterMending && !report.Unchecked:
		default:
			if afterMending && d.Boot == 0 {
				d.Boot = report.Mark.Nonce
			}
			next.Disks = append(next.Disks, d)
		}
	}
	return next, old
}

// mendingFrom returns a record that has the disks of some members too, whichever of their boots proves old.
func mendingFrom(u cluster.Unchecked, members []cluster.Member, margin int, view *cluster.View, reports map[string]*cluster.Report) cluster.Unchecked {
	if len(u.Disks) == 0 || margin < u.Margin {
		u.Margin = margin
	}
	for _, m := range members {
		report := reports[m.Node]
		if !view.Intact(m) || view.Node(m.Node).Retired || report != nil && (report.Disk != m.Disk || report.RanOld == m.Disk) {
			continue
		}
		if i := slices.IndexFunc(u.Disks, func(d cluster.NodeDisk) bool { return d.Disk == m.Disk }); i >= 0 {
			u.Disks[i].Boot = 0
		} else {
			u.Disks = append(u.Disks, cluster.NodeDisk{Node: m.Node, Disk: m.Disk})
		}
	}
	return u
}

// unchecked returns the record with which the group is rebuilt. It has the disks of the copies that pass for whole.
func (a assessment) unchecked(view *cluster.View) cluster.Unchecked {
	var whole []cluster.Member
	for _, r := range slices.Concat(a.running, a.aside) {
		if r.Whole {
			whole = append(whole, cluster.Member{Node: r.node, Disk: a.reports[r.node].Disk})
		}
	}
	u := a.group.Unchecked
	if view.Format < cluster.FormatUnchecked || !a.group.Live || whole == nil {
		return u
	}
	u.Disks = slices.Clone(u.Disks)
	return mendingFrom(u, whole, max(1, len(whole)+1-a.half()), view, a.reports)
}
