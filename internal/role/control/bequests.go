package control

import (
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
		for _, name := range view.Unheard() {
			if !l.hears(name) {
				continue
			}
			// The next round repeats whatever fails.
			if left, err := rpc.CallJSON[[]cluster.Bequest](l.agent.Endpoint, view.Node(name).Addr, rpc.KindBequests, bequestTimeout, view.Incarnation); err == nil {
				_ = l.amend(func(d *draft) error { return d.hear(*d.view.Node(name), left, l.declare) })
			}
		}
	}
}

// hear drafts the taking of a node's next bequest or, if it has nothing more to tell, the end of the wait for it. A member of control
// that has lost its view proves nothing, so only an operator ends that wait.
func (d *draft) hear(n cluster.Node, left []cluster.Bequest, declare func(*cluster.Group, cluster.KnownLoss)) error {
	known := n.Unheard
	switch i := slices.IndexFunc(left, func(b cluster.Bequest) bool { return b.After(known) }); {
	case known == cluster.Moment{}:
	case i >= 0:
		for _, other := range d.view.Nodes {
			if other.Unheard == known { // An older bequest must not bring back a loss that has closed.
				other.Unheard = left[i].Moment
				d.setNode(other)
			}
		}
		d.inheritRevocations(&left[i])
		d.inheritEdits(left[i].Edits)
		d.inheritLosses(&left[i], declare)
		return d.inheritSettings(&left[i].Settings)
	case len(left) > 0 || !n.Has(cluster.Control):
		n.Unheard = cluster.Moment{}
		d.setNode(n)
	}
	return nil
}

// inheritSettings takes the added fields, and whichever retentions keep more.
func (d *draft) inheritSettings(lost *cluster.Settings) error {
	s := d.Settings
	if lost.HasFields(s.Fields) {
		s.Fields, s.FieldKinds = lost.Fields, lost.FieldKinds.With(s.FieldKinds)
	}
	if lost.AgeLimit() > s.AgeLimit() {
		s.MaxAge = lost.MaxAge
	}
	s.HotRetention, s.ColdRetention = max(s.HotRetention, lost.HotRetention), max(s.ColdRetention, lost.ColdRetention)
	return s.ValidateChange(&d.view.Settings)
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

// inheritEdits puts the lost edits on record under their own numbers. No edit has begun since, so every group still takes the deletes.
func (d *draft) inheritEdits(lost cluster.Edits) {
	changes := editlog.Restored(cluster.Edits{Records: lost.Records, Last: lost.Last, LastDelete: lost.LastDelete})
	changes.Records = slices.DeleteFunc(changes.Records, func(e cluster.Edit) bool { return e.Number <= d.view.Edits.Last })
	d.changeEdits(changes)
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
		"So nothing goes cold or expires, and no edit or field is added. Start what is missing on its own disk. "+
		"If that is lost, check the settings and tokens, and then retire it or run `wattshed recover --accept-loss`.", cluster.Named("node", unheard))}
}
