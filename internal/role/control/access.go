package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// maxTokens and maxRevocations bound lists that travel with every change of the view.
const maxTokens, maxRevocations = 1000, 10_000

func (l *leader) token(ticket cluster.Ticket, req cluster.TokenRequest) (none, error) {
	err := l.obey(ticket, &none{}, func(d *draft) error {
		tokens, token, now := d.view.Tokens, req.Token, d.view.Clock.Now()
		i := slices.IndexFunc(tokens, func(t cluster.Token) bool { return t.Name == token.Name })
		switch {
		case req.Revoke && i < 0:
			return rpc.Errorf(rpc.NotFound, "the cluster has no token of that name")
		case req.Revoke:
			tokens = slices.Delete(slices.Clone(tokens), i, i+1)
		case i >= 0 && tokens[i].Hash == token.Hash && tokens[i].Scope == token.Scope && tokens[i].Expires == token.Expires:
			return nil
		case i >= 0:
			return rpc.Errorf(rpc.Conflict, "a token of that name exists; revoke it first")
		case len(tokens) >= maxTokens:
			return rpc.Errorf(rpc.Conflict, "the cluster has %d tokens; revoke some first", maxTokens)
		case token.Expires != 0 && token.Expires <= now:
			return rpc.Errorf(rpc.Invalid, "the token would have expired already")
		default:
			token.Created = max(l.rt.Now(), now) // a token that seemed older would escape a revocation by age
			token.Revision = d.view.Revision + 1
			tokens = append(slices.Clip(tokens), token)
		}
		d.revise()
		d.Tokens = tokens
		return nil
	})
	if req.Revoke {
		err = cmp.Or(l.awaitRecord(), err)
	}
	return none{}, err
}

// dropTokens drafts the removal of the chosen tokens, and returns their names.
func (d *draft) dropTokens(chosen func(cluster.Token) bool) []string {
	names := []string{}
	for _, t := range d.view.Tokens {
		if chosen(t) {
			names = append(names, t.Name)
		}
	}
	if len(names) > 0 {
		d.revise()
		d.Tokens = slices.DeleteFunc(slices.Clone(d.view.Tokens), chosen)
	}
	return names
}

// expireTokens removes the tokens that have expired by cluster time. Collectors drop a batch on a 401, so one node's wrong clock must not end a token.
func (l *leader) expireTokens(d *draft) error {
	for _, name := range d.dropTokens(func(t cluster.Token) bool { return t.Expires != 0 && t.Expires <= d.view.Clock.Time }) {
		l.log.Warn("a token has expired", "token", name)
	}
	return nil
}

// serveRevoke revokes hosts and tokens. The request is never sent to a leader on a revoked host, so
// a member that follows such a leader shuts it out, which forces an election.
func (s *Service) serveRevoke(_ string, order member.Ticketed[cluster.RevokeRequest]) (done cluster.Revoked, err error) {
	req := order.Request
	l, err := s.leading()
	if err == nil {
		return l.revoke(order.Ticket, req)
	}
	view := s.agent.View()
	if !slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return n.Addr == rpc.LeaderOf(err) && slices.Contains(req.Hosts, n.Host) }) {
		return done, err
	}
	earlier, late := admit(view, order.Ticket)
	if earlier != nil {
		err := keptAnswer(earlier, &done)
		return done, err
	}
	// The host could overtake every ticket, so a renewed one that is stale does not spare it.
	if late != nil && !order.Ticket.Renewed {
		return done, late
	}
	if err := member.CheckRemainder(view, req.Hosts); err != nil {
		return done, cmp.Or(late, err)
	}
	s.log.Warn("control's leader is on a host that an admin revokes, so this member shuts it out", "hosts", req.Hosts)
	s.agent.ShutOut(req)
	return done, &rpc.Error{Code: rpc.NotLeader}
}

func (l *leader) revoke(ticket cluster.Ticket, req cluster.RevokeRequest) (done cluster.Revoked, err error) {
	if l.listened() < currentFor {
		return done, errUnheard
	}
	err = l.obey(ticket, &done, func(d *draft) error {
		done.Tokens = d.dropTokens(func(t cluster.Token) bool {
			return !req.TokensSince.IsZero() && !time.Unix(0, t.Created).Before(req.TokensSince)
		})
		done.Nodes, done.Retiring = d.dismiss(req.Hosts, l.asHeard(d.view))
		done.Unmatched = slices.DeleteFunc(slices.Clone(req.Hosts), func(host string) bool {
			return slices.ContainsFunc(d.view.Nodes, func(n cluster.Node) bool { return n.Host == host })
		})
		if len(req.Hosts) == 0 {
			return nil
		}
		d.revise()
		d.Revoked = cluster.Revocations{}
		maps.Copy(d.Revoked, d.view.Revoked)
		for _, host := range req.Hosts {
			d.Revoked[host] = max(d.Revoked[host], req.IssuedBefore.UnixNano())
		}
		if len(d.Revoked) > maxRevocations {
			return rpc.Errorf(rpc.Conflict, "at most %d hosts can be revoked", maxRevocations)
		}
		return member.CheckRemainder(l.asHeard(d.view), req.Hosts)
	})
	// A host with no node may be the cold store, which no store reaches again until it has a new certificate.
	if err == nil && len(done.Unmatched) == 0 {
		err = l.awaitRecord()
	}
	return done, err
}

// dismiss drafts the retirement of those of the hosts' nodes whose replicas can be rebuilt: there
// is another node to take them, and a majority to copy them from. The other nodes only count as
// down. It marks each retirement in after, a copy of the view, so that later decisions take it into
// account.
func (d *draft) dismiss(hosts []string, after *cluster.View) (nodes, retiring []string) {
	nodes, retiring = []string{}, []string{}
	for i := range after.Nodes {
		n := &after.Nodes[i]
		if !slices.Contains(hosts, n.Host) {
			continue
		}
		nodes = append(nodes, n.Name)
		needed := slices.ContainsFunc(after.Groups, func(g cluster.Group) bool { return g.On(n.Disk) != nil && !after.Outlives(&g, hosts) })
		if after.HoldsReplica(n.Name) && (n.Retiring || !needed && checkRetirement(after, n) == nil) {
			n.Retiring, retiring = true, append(retiring, n.Name)
			record := *d.view.Node(n.Name)
			record.Retiring = true
			d.setNode(record)
		}
	}
	return nodes, retiring
}
