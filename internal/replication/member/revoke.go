package member

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A host that is being revoked may lead control. It must neither see the admin's token, nor have a say. So the order goes
// only to the other members, which shut the host out for a while by themselves, and elect a leader that commits it.

// shutOutFor outlasts that election.
const shutOutFor = 30 * time.Second

// shutOut is the last revocation that this node has acted on before it was committed.
type shutOut struct {
	mu      sync.Mutex
	request cluster.RevokeRequest
	until   time.Duration
	// revision is that of the node's view at the time.
	revision uint64
}

// Revoke shuts out hosts and tokens.
func (a Admin) Revoke(req cluster.RevokeRequest) (cluster.Revoked, error) {
	view := a.agent.View()
	if err := CheckRemainder(view, req.Hosts); err != nil && !a.Late(view) {
		return cluster.Revoked{}, err
	}
	if a.wouldBeShutOut(view, req.Hosts) && !a.Late(view) {
		return cluster.Revoked{}, rpc.Errorf(rpc.Conflict, "nothing was done, since this node is on a host that the request revokes, as is control's leader; "+
			"send it to a node on another host")
	}
	a.avoided = req.Hosts
	return decide[cluster.Revoked](a, rpc.KindRevoke, req)
}

// wouldBeShutOut reports whether control's members would shut this node out together with their leader, before it could give the
// order to the next one.
func (a Admin) wouldBeShutOut(view *cluster.View, hosts []string) bool {
	revoked := func(addr string) bool {
		return slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return n.Addr == addr && slices.Contains(hosts, n.Host) })
	}
	own, leader := a.agent.Endpoint.Addr(), a.agent.LeaderAddr(cluster.ControlGroup)
	return own != leader && revoked(own) && revoked(leader)
}

// avoids reports whether an order must not go to addr. An address that the view does not know may be another name of
// an avoided host.
func (a Admin) avoids(addr string) bool {
	return len(a.avoided) > 0 && addr != a.agent.Endpoint.Addr() &&
		!slices.ContainsFunc(a.agent.View().Nodes, func(n cluster.Node) bool { return n.Addr == addr && !slices.Contains(a.avoided, n.Host) })
}

// CheckRemainder refuses to shut out so much of control that the rest could commit nothing more.
func CheckRemainder(view *cluster.View, hosts []string) error {
	if len(hosts) > 0 && len(view.Groups) > 0 && !view.Outlives(&view.Groups[cluster.ControlGroup], hosts) {
		return rpc.Errorf(rpc.Conflict, "control would lose its majority; first start its other members or add some, or revoke one host at a time")
	}
	return nil
}

// ShutOut makes RevokedBefore refuse every certificate of a request's hosts for a while, or until control has committed it.
// A leader whose certificate is newer than the request says must give way too, since the order never goes to it.
func (a *Agent) ShutOut(req cluster.RevokeRequest) {
	a.shutOut.mu.Lock()
	defer a.shutOut.mu.Unlock()
	a.shutOut.request, a.shutOut.until, a.shutOut.revision = req, a.Runtime.Elapsed()+shutOutFor, a.View().Revision
}

// RevokedBefore returns the time before which a host's certificates count as revoked.
func (a *Agent) RevokedBefore(host string) int64 {
	s, view := &a.shutOut, a.View()
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.Runtime.Elapsed() < s.until && slices.Contains(s.request.Hosts, host) &&
		(view.Revision <= s.revision || view.Revoked[host] < s.request.IssuedBefore.UnixNano()) {
		return math.MaxInt64
	}
	return view.Revoked[host]
}
