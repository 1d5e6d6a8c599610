package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// bequestTimeout allows for a full record of edits.
const bequestTimeout = 10 * time.Second

// bequestLoop takes back the orders that a recovery of control has lost, as the nodes that were silent then return.
func (l *leader) bequestLoop() {
	for ; l.leads(); sched.Sleep(l.rt, chorePause) {
		view := l.view()
		for _, n := range view.Nodes {
			if !n.MayKnowMore() || !l.hears(n.Name) {
				continue
			}
			// The next round repeats whatever fails.
			if left, err := rpc.CallJSON[[]cluster.Bequest](l.agent.Endpoint, n.Addr, rpc.KindBequests, bequestTimeout, view.Incarnation); err == nil {
				_ = l.takeBequests(n.Name, left)
			}
		}
	}
}

func (l *leader) takeBequests(node string, left []cluster.Bequest) error {
	for _, b := range left {
		if b.Fork == nil {
			continue
		}
		if err := l.amend(func(d *draft) error { return l.declareFork(d, b.Fork, false) }); err != nil {
			return err
		}
	}
	return l.amend(func(d *draft) error { return d.hear(*d.view.Node(node), left, l.declare) })
}

// hear drafts the taking of a node's next bequest or, if it has nothing more to tell, the end of the wait for it. A member of control
// that has lost its view proves nothing, so only an operator ends that wait.
func (d *draft) hear(n cluster.Node, left []cluster.Bequest, declare func(*cluster.Group, cluster.KnownLoss)) error {
	switch i := slices.IndexFunc(left, func(b cluster.Bequest) bool { return b.After(n.Told()) }); {
	case !n.MayKnowMore():
	case i >= 0:
		return d.inherit(n, &left[i], declare)
	case len(left) > 0 && cmp.Or(n.LostDisk, n.Disk) == n.Disk || !n.Has(cluster.Control) || !n.IsUnheard():
		d.setNode(n.Heard())
	}
	return nil
}

// inherit drafts the taking of a bequest that is later than all which control has had from the node's history.
func (d *draft) inherit(n cluster.Node, b *cluster.Bequest, declare func(*cluster.Group, cluster.KnownLoss)) error {
	for _, other := range d.view.Nodes {
		switch n.Told() { // An older bequest must not bring back a loss that has closed.
		case other.Unheard:
			other.Unheard = b.Moment
		case other.Waived:
			other.Waived = b.Moment
		default:
			continue
		}
		d.setNode(other)
	}
	d.inheritRevocations(b)
	d.changeEdits(editlog.Inherit(d.view, b.Edits))
	d.inheritLosses(b, declare)
	d.inheritChoices(b, n.Overruled)
	return d.inheritSettings(&b.Settings, n.Overruled)
}

// takePortrait takes back the orders that a manifest shows. A node may yet bring an older bequest, so it takes only those that such a
// bequest cannot undo.
func (l *leader) takePortrait(b cluster.Bequest) (none, error) {
	return none{}, l.amend(func(d *draft) error {
		d.inheritLosses(&b, l.declare)
		i := slices.IndexFunc(d.view.Nodes, func(n cluster.Node) bool {
			return n.MayKnowMore() && n.Told().Revision < b.Revision && b.Revision < n.Told().Revision+revisionLeap
		})
		if i < 0 {
			return nil
		}
		d.revise()
		d.Revoked = d.view.Revoked.With(b.Revoked)
		d.changeEdits(editlog.Inherit(d.view, b.Edits))
		return d.inheritSettings(&b.Settings, d.view.Nodes[i].Overruled)
	})
}

// inheritRevocations ends each token that is older than the bequest and not in it. It grants none, since a later view may have revoked that.
func (d *draft) inheritRevocations(b *cluster.Bequest) {
	d.dropTokens(func(t cluster.Token) bool {
		return t.Revision <= b.Revision && !slices.ContainsFunc(b.Tokens, func(kept cluster.Token) bool { return kept.Hash == t.Hash && kept.Scope == t.Scope })
	})
	d.Revoked = maps.Collect(maps.All(d.view.Revoked))
	for _, host := range slices.Sorted(maps.Keys(b.Revoked)) {
		d.Revoked[host] = max(d.Revoked[host], b.Revoked[host])
	}
}

func (d *draft) inheritLosses(b *cluster.Bequest, declare func(*cluster.Group, cluster.KnownLoss)) {
	for _, g := range d.view.Groups {
		had := len(g.Losses)
		for _, loss := range b.Losses[g.ID] {
			if !g.Knows(loss.ID) {
				declare(&g, loss)
			}
		}
		if len(g.Losses) > had {
			d.setGroup(g)
		}
	}
}

// checkHeard refuses an order that could clash with a lost one.
func checkHeard(view *cluster.View) error {
	if unheard := view.Unheard(); len(unheard) > 0 {
		return rpc.Errorf(rpc.Unavailable, "control was recovered without %s, and may lack later edits and fields; "+
			"start what is missing, or give up on it with `wattshed recover --accept-loss`", cluster.Named("node", unheard))
	}
	return nil
}

func unheardProblems(view *cluster.View) []cluster.Problem {
	unheard := view.Unheard()
	if len(unheard) == 0 {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("orders_in_doubt", "Control was recovered without %s, and may lack later deletes, revocations, fields, retentions and known losses. "+
		"So nothing goes cold or expires, no edit or field is added, and lines that the settings refuse get a 503. Start what is missing on its own disk. "+
		"If that is lost, check the settings and tokens, and then retire it or run `wattshed recover --accept-loss`.", cluster.Named("node", unheard))}
}
