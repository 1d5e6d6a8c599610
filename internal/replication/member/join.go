package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// An address may pass to a node of another cluster, so one answer from it proves nothing. A node
// with no cluster joins a control member's cluster if that member was given the same --control, or
// has a record of the node. Otherwise it joins the cluster that most of its control members name.
// From then on its endpoint refuses every message from any other cluster.

// introduction is what a node tells of itself when it asks for a view.
type introduction struct {
	Control uint64 // a hash of the addresses of the control members that it was given
	// Name is the caller's own if the caller has no cluster. Otherwise it is the name that the caller's
	// view gives the node that is asked, if any.
	Name string `json:",omitempty"`
}

func (a *Agent) controlHash() uint64 {
	return xxhash.Sum64String(strings.Join(slices.Compact(slices.Sorted(slices.Values(a.Control))), ","))
}

func (a *Agent) introduce(view *cluster.View, to string) introduction {
	intro := introduction{Control: a.controlHash()}
	if view.Cluster == "" {
		intro.Name = a.Identity.Name
	} else {
		for i := range view.Nodes {
			if n := &view.Nodes[i]; n.Addr == to && (intro.Name == "" || !n.Retiring && n.Revision > view.Node(intro.Name).Revision) {
				intro.Name = n.Name
			}
		}
	}
	return intro
}

// expects reports whether a node that has no cluster is plainly meant for this node's.
func (a *Agent) expects(view *cluster.View, from string, intro introduction) bool {
	record := view.Node(intro.Name)
	return intro.Control == a.controlHash() || record != nil && record.Addr == from
}

// isExpectedBy reports whether this node, which has no cluster, is plainly one of the caller's.
func (a *Agent) isExpectedBy(intro introduction) bool {
	return intro.Control == a.controlHash() && (intro.Name == "" || intro.Name == a.Identity.Name)
}

// offers remembers which cluster each of the given control members has named.
type offers struct {
	mu       sync.Mutex
	clusters map[string]string
}

// checkOffer returns why a node with no cluster may not yet join the one that addr offers, or nil.
func (a *Agent) checkOffer(addr, id string) error {
	o := &a.offers
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.clusters == nil {
		o.clusters = map[string]string{}
	}
	o.clusters[addr] = id
	agreeing := 0
	for _, member := range a.Control {
		if o.clusters[member] == id {
			agreeing++
		}
	}
	if 2*agreeing <= len(a.Control) {
		return fmt.Errorf("it was given another --control than this node, and most of this node's members have not named its cluster, %s; to join that cluster, restart the member with this node's --control", id)
	}
	return nil
}

// stopIfOutcast ends the node if err shows that it cannot serve its cluster: the program is too old, or control
// has gone on without a part of the history that the node holds.
func (a *Agent) stopIfOutcast(err error) {
	// Control's refusal has no code of its own: a node of the previous release, which is the one that may be too old, knows only this text.
	is := func(cause error) bool {
		return errors.Is(err, cause) || rpc.CodeOf(err) == rpc.Conflict && err.Error() == cause.Error()
	}
	switch {
	case is(cluster.ErrSuperseded):
		a.leaveBequests()
		a.Fatal(err)
	case is(cluster.ErrTooOld):
		a.Fatal(err)
	}
}
