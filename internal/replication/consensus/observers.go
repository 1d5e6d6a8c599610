package consensus

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// An observer is a node that may have seen how far this disk has come. It has a name, by which it is followed to any new address. Only
// one that the node was given as a member of control, and that its view lacks, has an address in place of that.
type observer struct{ name, addr string }

func (o observer) String() string { return cmp.Or(o.name, o.addr) }

// observers returns the nodes that share a group with this one, and the members of control.
func (h *Host) observers(view *cluster.View, control []string) (all []observer) {
	names := h.peersIn(view)
	if len(view.Groups) > 0 {
		for _, m := range view.Groups[cluster.ControlGroup].Members {
			names = append(names, m.Node)
		}
	}
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(control))) {
		known := controlsAt(view, addr)
		if names = append(names, known...); len(known) == 0 && addr != h.Endpoint.Addr() {
			all = append(all, observer{addr: addr})
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if name != h.Name {
			all = append(all, observer{name: name})
		}
	}
	return all
}

// peersIn returns the names of the other nodes that share a group with this one.
func (h *Host) peersIn(view *cluster.View) (names []string) {
	isOwn := func(m cluster.Member) bool { return m.Node == h.Name }
	for _, group := range view.Groups {
		if !slices.ContainsFunc(group.Members, isOwn) {
			continue
		}
		for _, m := range group.Members {
			if !isOwn(m) {
				names = append(names, m.Node)
			}
		}
	}
	return names
}

func (h *Host) isPeer(name string) bool { return slices.Contains(h.peersIn(h.view.Load()), name) }

// controlsAt returns the names of the nodes with that role at an address.
func controlsAt(view *cluster.View, addr string) (names []string) {
	for _, n := range view.Nodes {
		if n.Addr == addr && n.Has(cluster.Control) && !n.Retired {
			names = append(names, n.Name)
		}
	}
	return names
}

// askMark asks one observer until it answers or leaves the cluster's service.
func (h *Host) askMark(o observer, id uint64) cluster.Mark {
	for pause, first := markAskPause, true; ; sched.Sleep(h.Runtime, pause) {
		view, to := h.view.Load(), rpc.Callee{Addr: o.addr}
		if known := controlsAt(view, o.addr); o.name == "" && len(known) > 0 {
			o.name = known[0]
		}
		node := view.Node(o.name)
		if node != nil {
			to = h.calleeOf(node).OnAnyDisk() // A disk that takes a new identity keeps its marks.
		}
		seen, err := h.askObserver(to, h.isPeer(o.name), id, first)
		first = false
		// A fellow member's own log shows what this disk lacks, and salvage then mends that with no rebuilding.
		if err == nil && !h.isPeer(o.name) {
			return h.marks.furthest(seen)
		}
		if err == nil {
			return seen.Mark
		}
		if h.Disk() != 0 {
			pause = lateAskPause
			if controls := node != nil && node.Has(cluster.Control) && !node.Retired; !controls && !h.isPeer(o.name) {
				return cluster.Mark{}
			}
		}
	}
}
