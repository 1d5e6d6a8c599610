package control

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A node that was silent at a recovery of control brings known losses and forks, which control takes unasked. Where no record in the
// bucket covers the recovery, its view is also the only evidence of lost orders. It then stays unheard until an operator has chosen.

// bequestTimeout allows for a full record of edits.
const bequestTimeout = 10 * time.Second

func (l *leader) bequestLoop() {
	for ; l.leads(); sched.Sleep(l.rt, chorePause) {
		l.askForBequests(func(node string, left []cluster.Bequest) {
			_ = l.takeBequests(node, left) // The next round repeats whatever fails.
		})
	}
}

// askForBequests visits those of each node that is up, and may know more than control.
func (l *leader) askForBequests(visit func(node string, left []cluster.Bequest)) {
	view := l.view()
	for _, n := range view.Nodes {
		if !n.MayKnowMore() || !l.hears(n.Name) {
			continue
		}
		if left, err := rpc.AskJSON[[]cluster.Bequest](l.agent.Endpoint, view.Callee(&n), rpc.KindBequests, bequestTimeout, view.Incarnation); err == nil {
			visit(n.Name, left)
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
	return l.amend(func(d *draft) error { d.hear(*d.view.Node(node), left, l.declare); return nil })
}

// hear drafts the taking of a node's next bequest or, if it has nothing more to tell, the end of the wait for it. A member of control
// that has lost its view proves nothing, so only an operator ends that wait.
func (d *draft) hear(n cluster.Node, left []cluster.Bequest, declare func(*cluster.Group, cluster.KnownLoss)) {
	switch i := slices.IndexFunc(left, func(b cluster.Bequest) bool { return b.After(n.Told()) }); {
	case !n.MayKnowMore():
	case i >= 0:
		d.inherit(n, &left[i], declare)
	case len(left) > 0 && cmp.Or(n.LostDisk, n.Disk) == n.Disk || !n.Has(cluster.Control) || !n.IsUnheard():
		d.setNode(n.Heard())
	}
}

// inherit drafts the taking of a bequest that is later than all which control has had from the node's history.
func (d *draft) inherit(n cluster.Node, b *cluster.Bequest, declare func(*cluster.Group, cluster.KnownLoss)) {
	d.inheritLosses(b, declare)
	if len(ordersIn(d.view, n, b)) == 0 {
		d.noteMissed(n.Told(), b)
		d.tell(n, b.Moment)
	}
}

// noteMissed drafts that a lost history's orders need a choice, if it went on in a bucket that the recovery never heard of. That takes
// survivors on old disks, and a former bucket that was away at the move. The record then passed for whole, so no operator has waived them.
func (d *draft) noteMissed(told cluster.Moment, b *cluster.Bequest) {
	record, url := &d.view.Record, b.Settings.ColdURL
	if !record.Covers || b.MovedAt <= told.Revision || url == d.view.Settings.ColdURL || slices.Contains(record.Followed, url) {
		return
	}
	var orders []cluster.Order
	for _, e := range b.Edits.Records {
		if e.Revision > told.Revision && !d.view.Edits.Has(&e) {
			orders = append(orders, cluster.Order{Time: e.Time, Edit: &e})
		}
	}
	// The move itself cannot be taken, since that bucket lacks what this history has put since the recovery.
	unmoved := *b
	unmoved.Settings.ColdURL = d.view.Settings.ColdURL
	_, rest := d.view.OrdersTo(&unmoved)
	rest.WentTo = url
	d.revise()
	earlierEdits := slices.DeleteFunc(withoutEditsOf(slices.Clone(record.Missed), orders), func(o cluster.Order) bool { return o.Edit == nil })
	d.Record.Missed, d.Record.Foreign = slices.Concat(earlierEdits, named(append(orders, rest))), true
}

// tell drafts that control has a node's history up to a moment. An older bequest must not bring back a loss that has closed.
func (d *draft) tell(n cluster.Node, until cluster.Moment) {
	for _, other := range d.view.Nodes {
		switch n.Told() {
		case other.Unheard:
			other.Unheard = until
		case other.Waived:
			other.Waived = until
		default:
			continue
		}
		d.setNode(other)
	}
}

// ordersIn returns the orders that only a node's bequest shows. Once the cluster has ceased to wait for its history, none counts.
func ordersIn(view *cluster.View, n cluster.Node, b *cluster.Bequest) []cluster.Order {
	awaited := func(other cluster.Node) bool { return other.Unheard == n.Told() && !other.Retiring }
	if view.Record.Covers || !slices.ContainsFunc(view.Nodes, awaited) {
		return nil
	}
	orders, rest := view.OrdersTo(b)
	if mayHaveOrdered := b.Ordered == 0 || b.Ordered > n.Told().Revision; mayHaveOrdered && !rest.Blank() {
		orders = append(orders, rest)
	}
	return named(orders)
}

// named gives an id to orders that are not from the record. It follows from their content, so that it stays the same until the choice.
func named(orders []cluster.Order) []cluster.Order {
	for i, o := range orders {
		text, _ := json.Marshal(o) // It was made from JSON.
		if o.Edit != nil {
			text = fmt.Append(nil, o.Edit.Number, o.Edit.RequestID)
		}
		orders[i].ID = xxhash.Sum64(text)
	}
	return orders
}

// bequeathedOrders returns the orders in the latest bequest that has any, and what drafts that they are settled.
func (l *leader) bequeathedOrders() (orders []cluster.Order, heard func(*draft)) {
	var latest cluster.Moment
	l.askForBequests(func(node string, left []cluster.Bequest) {
		view := l.view()
		n := *view.Node(node)
		for _, b := range left {
			if found := ordersIn(view, n, &b); len(found) > 0 && b.After(n.Told()) && b.After(latest) {
				latest, orders = b.Moment, found
				heard = func(d *draft) {
					d.inheritLosses(&b, l.declare)
					d.tell(n, b.Moment)
				}
			}
		}
	})
	return orders, heard
}

// takePortrait declares the losses that a rebuilt group has found in a manifest.
func (l *leader) takePortrait(b cluster.Bequest) (none, error) {
	return none{}, l.amend(func(d *draft) error { d.inheritLosses(&b, l.declare); return nil })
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

// waived returns a node's record once an operator has accepted the loss of all that it has.
func waived(n cluster.Node) cluster.Node {
	n.GivenUp = 0
	n.Unheard, n.Waived = cluster.Moment{}, n.Told()
	return n
}
