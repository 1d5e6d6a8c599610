package control

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// maxTokens and maxRevocations bound lists that travel with every change of the view.
const maxTokens, maxRevocations = 1000, 10_000

func (l *leader) token(req cluster.TokenRequest) (none, error) {
	return none{}, l.amend(func(d *draft) error {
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
			token.Created = l.rt.Now()
			tokens = append(slices.Clip(tokens), token)
		}
		d.revise()
		d.Tokens = tokens
		return nil
	})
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

// expireTokens goes by cluster time. Collectors drop what is refused, so no node's own clock may end a token.
func (l *leader) expireTokens(d *draft) error {
	for _, name := range d.dropTokens(func(t cluster.Token) bool { return t.Expires != 0 && t.Expires <= d.view.Clock.Time }) {
		l.log.Warn("a token has expired", "token", name)
	}
	return nil
}

func (l *leader) revoke(req cluster.RevokeRequest) (done cluster.Revoked, err error) {
	if l.listened() < currentFor {
		return done, errUnheard
	}
	err = l.amend(func(d *draft) error {
		done.Tokens = d.dropTokens(func(t cluster.Token) bool {
			return !req.TokensSince.IsZero() && !time.Unix(0, t.Created).Before(req.TokensSince)
		})
		done.Nodes, done.Retiring = d.dismiss(req.Hosts, l.asHeard(d.view))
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
		return checkRemainder(l.asHeard(d.view), done.Nodes)
	})
	return done, err
}

// dismiss drafts the retirement of the hosts' nodes whose replicas have somewhere to go. The others are merely down.
// It marks them in after, a copy of the view, so that each is judged without those before it.
func (d *draft) dismiss(hosts []string, after *cluster.View) (nodes, retiring []string) {
	nodes, retiring = []string{}, []string{}
	for i := range after.Nodes {
		n := &after.Nodes[i]
		if !slices.Contains(hosts, n.Host) {
			continue
		}
		nodes = append(nodes, n.Name)
		if after.HoldsReplica(n.Name) && (n.Retiring || checkRetirement(after, n) == nil) {
			n.Retiring, retiring = true, append(retiring, n.Name)
			record := *d.view.Node(n.Name)
			record.Retiring = true
			d.setNode(record)
		}
	}
	return nodes, retiring
}

// checkRemainder refuses to shut out so much of control that the rest could commit nothing more.
func checkRemainder(view *cluster.View, shut []string) error {
	members := view.Groups[cluster.ControlGroup].Staying()
	left := slices.DeleteFunc(slices.Clone(members), func(m cluster.Member) bool { return slices.Contains(shut, m.Node) || view.Node(m.Node).Down })
	if 2*len(left) <= len(members) {
		return rpc.Errorf(rpc.Conflict, "control would lose its majority; first start its other members or add some, or revoke one host at a time")
	}
	return nil
}
