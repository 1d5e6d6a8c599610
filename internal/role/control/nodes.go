package control

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func (l *leader) chores() error {
	return errors.Join(l.amend(l.recordNodes), l.amend(l.raiseFormat), l.amend(l.recordGroups), l.amend(l.recordCopies), l.amend(l.recordRetired), l.amend(l.planGroups), l.amend(l.planWitnesses), l.steer(), l.amend(foldSchemes),
		l.amend(l.recordBucket), l.amend(l.recordLoans), l.amend(l.expireTokens), l.amend(expireEdits), l.amend(editor{l}.failAbandoned))
}

// recordNodes brings the nodes' records in line with their reports, or their silence.
func (l *leader) recordNodes(d *draft) error {
	reports := l.fresh(downAfter)
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		old := d.view.Node(name)
		n := recordOf(reports[name], old)
		n.GivenUp = stillGivenUp(n.GivenUp, reports[name], d.view)
		switch {
		case old == nil:
			l.log.Info("a node joined", "name", name)
		case old.Down || !reflect.DeepEqual(old.Identity, n.Identity):
			l.log.Info("a node is back", "name", name, "same_disk", old.Disk == n.Disk)
		case old.Full != n.Full || old.Stuck != n.Stuck:
			l.log.Warn("the state of a node's disk or links changed", "name", name, "full", n.Full, "stuck", n.Stuck)
		case old.GivenUp == n.GivenUp:
			continue
		}
		d.setNode(n)
	}
	if l.listened() < downAfter {
		return nil
	}
	for _, n := range d.view.Nodes {
		if !n.Down && reports[n.Name] == nil {
			l.log.Warn("a node is down", "name", n.Name)
			n.Down, n.DownSince = true, d.view.Clock.Time
			d.setNode(n)
		}
	}
	return nil
}

// recordRetired marks as retired the retiring stores whose disks are no longer
// needed.
func (l *leader) recordRetired(d *draft) error {
	if l.listened() < downAfter {
		return nil
	}
	reports := l.fresh(downAfter)
	for _, n := range d.view.Nodes {
		if !n.Retiring || !n.Has(cluster.Store) || n.Retired && reports[n.Name] == nil {
			continue
		}
		if retired := !d.view.HoldsReplica(n.Name) && !mayKeepCopy(d.view, n, reports[n.Name]); retired != n.Retired {
			n.Retired = retired
			d.setNode(n)
		}
	}
	return nil
}

// recordOf returns the record that follows from a node's report and its old record, which may be nil.
func recordOf(report *cluster.Report, old *cluster.Node) cluster.Node {
	n := cluster.Node{Identity: report.Identity, Full: report.Usage.Full(old != nil && old.Full)}
	n.Stuck = slices.ContainsFunc(report.Problems, func(p cluster.Problem) bool {
		return p.Kind == "log_stuck" || p.Kind == "store_cut_off" || p.Kind == cluster.DiskFailing
	})
	if old != nil {
		n.MaintenanceUntil, n.GivenUp, n.UpAt, n.Unheard = old.MaintenanceUntil, old.GivenUp, old.UpAt, old.Unheard
		n.Waived, n.LostDisk = old.Waived, old.LostDisk
		n.Retiring, n.Retired = old.Retiring, old.Retired // on any disk, until an operator reinstates it
	}
	return n
}

// stillGivenUp returns the new value of a node's GivenUp: the identity that the disk now has, or 0
// once the disk holds no copy or former replica that its groups may need.
func stillGivenUp(disk uint64, report *cluster.Report, view *cluster.View) uint64 {
	former := func(r cluster.ReplicaReport) bool {
		return int(r.Group) >= len(view.Groups) || !slices.ContainsFunc(view.Groups[r.Group].Members, func(m cluster.Member) bool { return m.Replica == r.Replica })
	}
	switch {
	case disk == 0:
	case slices.ContainsFunc(report.Aside, func(a cluster.AsideReport) bool { return a.Disk == disk }):
		return report.Disk
	case report.Disk == disk && len(report.Aside) == 0 && !slices.ContainsFunc(report.Replicas, former):
		return 0
	}
	return disk
}

// raiseFormat lets the cluster use the newest format that every node supports.
func (l *leader) raiseFormat(d *draft) error {
	if common := d.view.CommonFormat(); common > d.view.Format {
		l.log.Info("raising the cluster's format", "format", common)
		d.revise()
		d.Format = common
	}
	return nil
}
