package control

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func (l *leader) chores() error {
	return errors.Join(l.amend(l.recordNodes), l.amend(l.raiseFormat), l.amend(l.recordGroups), l.amend(l.recordCopies), l.amend(l.planGroups), l.steer(), l.amend(foldSchemes),
		l.amend(l.recordBucket))
}

// recordNodes brings the nodes' records in line with their reports, or their silence.
func (l *leader) recordNodes(d *draft) error {
	reports := l.fresh(downAfter)
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		id, old := reports[name].Identity, d.view.Node(name)
		full := isFull(reports[name].Usage, old != nil && old.Full)
		switch {
		case old == nil:
			l.log.Info("a node joined", "name", name)
			d.setNode(cluster.Node{Identity: id, Full: full})
		case old.Down || !reflect.DeepEqual(old.Identity, id):
			l.log.Info("a node is back", "name", name, "same_disk", old.Disk == id.Disk)
			// A new disk under a retired node's name is a new node.
			d.setNode(cluster.Node{Identity: id, Full: full, Retiring: old.Retiring && (old.Disk == id.Disk || d.view.HoldsReplica(name))})
		case old.Full != full:
			l.log.Warn("the room on a node's disk changed", "name", name, "full", full)
			d.setNode(cluster.Node{Identity: id, Full: full, Retiring: old.Retiring})
		}
	}
	if l.listened() < downAfter {
		return nil
	}
	for _, n := range d.view.Nodes {
		if !n.Down && reports[n.Name] == nil {
			l.log.Warn("a node is down", "name", n.Name)
			n.Down = true
			d.setNode(n)
		}
	}
	return nil
}

// Points may not use a disk's reserve, since freeing space takes some: old data is dropped only after an entry in
// the log and a checkpoint. The reserve is a twentieth of the disk within these bounds, and never over a quarter.
const minReserveBytes, maxReserveBytes = 64 << 20, 2 << 30

// isFull reports whether a disk is down to its reserve. One that was stays so until it has half as much again.
func isFull(usage cluster.Usage, was bool) bool {
	reserve := min(max(usage.DiskTotal/20, minReserveBytes), maxReserveBytes, usage.DiskTotal/4)
	if was {
		reserve += reserve / 2
	}
	return usage.DiskFree < reserve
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

func (l *leader) retire(name string) (none, error) {
	return none{}, l.amend(func(d *draft) error {
		old := d.view.Node(name)
		if old == nil {
			return rpc.Errorf(rpc.NotFound, "the cluster has no node of that name")
		}
		if n := *old; !n.Retiring {
			n.Retiring = true
			d.setNode(n)
		}
		return nil
	})
}
