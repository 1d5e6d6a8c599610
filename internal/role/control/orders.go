package control

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// maxKeptAnswer bounds the answer in a receipt, which every node holds.
const maxKeptAnswer = 8 << 10

// ticket returns a ticket that has yet to get its id. If the leader has been deposed, that is merely stale.
func (l *leader) ticket(none) (cluster.Ticket, error) {
	view := l.view()
	ticket := view.Ticket()
	ticket.Live, ticket.Jump = l.readTime(view)
	ticket.Confirmed = true
	return ticket, l.mayIssue()
}

// handleOrder is handle for a request that comes with a ticket.
func handleOrder[Request, Reply any](s *Service, kind rpc.Kind, serve func(*leader, cluster.Ticket, Request) (Reply, error)) {
	handle(s, kind, func(l *leader, order member.Ticketed[Request]) (Reply, error) {
		return serve(l, order.Ticket, order.Request)
	})
}

func stale(since string) error {
	return rpc.Errorf(rpc.Stale, "nothing was done, because %s since this request's ticket was taken", since)
}

var errWithdrawn = stale("routers have given up waiting for control")

// checkIssuer refuses a ticket that does not come from this history of control, or whose call has been withdrawn.
func checkIssuer(view *cluster.View, ticket cluster.Ticket) error {
	switch {
	case ticket.ID == 0:
	case ticket.Cluster != view.Cluster:
		return rpc.Errorf(rpc.Conflict, "the ticket is another cluster's")
	case !ticket.Confirmed || ticket.Incarnation != view.Incarnation:
		return stale("control has come back")
	case view.Orders.MayBeWithdrawn(ticket):
		return errWithdrawn
	}
	return nil
}

// admit returns the receipt of an order that has been carried out, an error for one that may not be, and otherwise neither.
func admit(view *cluster.View, ticket cluster.Ticket) (*cluster.Receipt, error) {
	later := view.Orders.After(ticket.Revision)
	switch i := slices.IndexFunc(view.Orders.Receipts, func(r cluster.Receipt) bool { return r.ID == ticket.ID }); {
	case ticket.ID == 0:
		return nil, nil
	case i >= 0 && view.Orders.Receipts[i].Request != ticket.Request:
		return nil, rpc.Errorf(rpc.Conflict, "the ticket was used for another request; take a new one")
	case i >= 0:
		return &view.Orders.Receipts[i], nil
	case len(later) == cluster.KeptReceipts:
		return nil, rpc.Errorf(rpc.Conflict, "the ticket is too old to tell whether its request was carried out; nothing more was done")
	case len(later) > 0:
		return nil, cmp.Or(checkIssuer(view, ticket), stale("an admin has made another change"))
	}
	return nil, checkIssuer(view, ticket)
}

// obey is enact for an admin's order, whose answer fill leaves in the value that answer points to. An order that has been
// carried out gets its first answer instead. One that finds nothing to change is recorded too, since it overrules those before it.
func (l *leader) obey(ticket cluster.Ticket, answer any, fill func(*draft) error) error {
	var absent error
	err := l.enact(func(d *draft) error {
		switch earlier, err := admit(d.view, ticket); {
		case err != nil:
			return err
		case earlier != nil:
			return keptAnswer(earlier, answer)
		}
		untouched := *d.Update
		switch err := fill(d); {
		case rpc.CodeOf(err) == rpc.NotFound: // An earlier order that is still on its way must not make it after all.
			*d.Update, absent = untouched, err
			d.countOrder(cluster.Receipt{})
			return nil
		case err != nil:
			return err
		}
		text, err := json.Marshal(answer)
		if len(text) > maxKeptAnswer {
			text = nil
		}
		d.countOrder(cluster.Receipt{ID: ticket.ID, Request: ticket.Request, Answer: text})
		return err
	})
	return cmp.Or(err, absent)
}

// keptAnswer gives the answer that an order first had.
func keptAnswer(receipt *cluster.Receipt, answer any) error {
	if receipt.Answer == nil {
		return member.ErrAnswerNotKept
	}
	return json.Unmarshal(receipt.Answer, answer)
}

// keepsake is obey's answer for an order that a router answers, from a value that only its first attempt knows. Of one that is too long
// it keeps a digest, so that a repeat still succeeds while the router would give the same answer.
func keepsake(value any) *json.RawMessage {
	text, err := json.Marshal(value)
	if err != nil || len(text) > maxKeptAnswer {
		text = member.AnswerDigest(text)
	}
	return (*json.RawMessage)(&text)
}

// overtake makes all earlier tickets stale. It changes nothing that a recovery could lose, so it does not count as an order.
func (l *leader) overtake(none) (none, error) {
	return none{}, l.amend(func(d *draft) error {
		d.countOrder(cluster.Receipt{})
		d.Orders.Count = d.view.Orders.Count
		return nil
	})
}

// withdraw shuts out the attempts of a router's call, whether they wait here, are on their way, or have yet to be made.
func (l *leader) withdraw(call uint64) (none, error) {
	return none{}, l.amend(func(d *draft) error {
		if d.view.Format < cluster.FormatOrders {
			return errBusy
		}
		d.revise()
		d.Orders.Withdrawn = []cluster.Receipt{{Revision: d.Revision, ID: call}}
		return nil
	})
}

// countOrder drafts the record of one order, with its receipt if it has one.
func (d *draft) countOrder(receipt ...cluster.Receipt) {
	if !d.view.Formed() {
		return
	}
	d.revise()
	for i := range receipt {
		receipt[i].Revision = d.Revision
	}
	d.Orders = cluster.Orders{Count: d.view.Orders.Count + 1, Receipts: receipt}
}
