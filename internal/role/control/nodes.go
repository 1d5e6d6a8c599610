package control

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// downAfter is how long a node may be silent before it counts as down.
const downAfter = 3 * time.Second

// heard is a node's last report.
type heard struct {
	*cluster.Report
	at time.Duration
}

func (s *Service) serveReport(req *rpc.Request) ([]byte, error) {
	l, err := s.leading()
	if err != nil {
		return nil, err
	}
	report, err := cluster.DecodeReport(req.Body)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	return nil, l.takeReport(report)
}

func (l *leader) takeReport(report *cluster.Report) error {
	if id := report.Position.Cluster; id != "" && id != l.view().Cluster {
		return rpc.Errorf(rpc.Conflict, "this node's folder belongs to another cluster; give it an empty one")
	}
	l.host.Witness(report.Mark)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Elapsed()
	if old, ok := l.reports[report.Name]; ok && old.Addr != report.Addr && now-old.at < downAfter {
		return rpc.Errorf(rpc.Conflict, "the name %s is in use by the node at %s", report.Name, old.Addr)
	}
	l.reports[report.Name] = heard{report, now}
	l.planner.Observe(now, report)
	return nil
}

// fresh returns the reports that are younger than age, by node.
func (l *leader) fresh(age time.Duration) map[string]*cluster.Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	reports, now := map[string]*cluster.Report{}, l.rt.Elapsed()
	for name, h := range l.reports {
		if now-h.at < age {
			reports[name] = h.Report
		}
	}
	return reports
}

func (l *leader) chores() error {
	return errors.Join(l.amend(l.recordNodes), l.amend(l.recordGroups), l.amend(l.planGroups), l.steer(), l.amend(foldSchemes))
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
			d.setNode(cluster.Node{Identity: id, Full: full, Retiring: old.Retiring && (old.Disk == id.Disk || holdsReplica(d.view, name))})
		case old.Full != full:
			l.log.Warn("the room on a node's disk changed", "name", name, "full", full)
			d.setNode(cluster.Node{Identity: id, Full: full, Retiring: old.Retiring})
		}
	}
	if l.rt.Elapsed()-l.since < downAfter {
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

func holdsReplica(view *cluster.View, name string) bool {
	return slices.ContainsFunc(view.Groups, func(g cluster.Group) bool {
		return slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return m.Node == name })
	})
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
