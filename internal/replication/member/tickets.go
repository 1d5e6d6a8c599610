package member

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	ticketTimeout = time.Second
	// An order whose tickets keep going stale is tried for renewFor, with pauses of up to renewPause.
	renewFor, renewPause = 30 * time.Second, 100 * time.Millisecond
)

// ErrAbandoned is the outcome of an order whose sender no longer waits for it.
var ErrAbandoned = rpc.Errorf(rpc.Unavailable, "nothing was done, since the caller has left")

// ErrAnswerNotKept is the outcome of a repeated order whose first answer cannot be given again.
var ErrAnswerNotKept = rpc.Errorf(rpc.Conflict, "this request has been carried out already, and its answer was too long to keep")

// Ticketed is an order as it travels: a JSON list of the ticket and the request, or only the request if it has no ticket.
type Ticketed[Request any] struct {
	Ticket  cluster.Ticket
	Request Request
}

// MarshalJSON implements json.Marshaler.
func (t Ticketed[Request]) MarshalJSON() ([]byte, error) {
	if t.Ticket.ID == 0 {
		return json.Marshal(t.Request)
	}
	return json.Marshal([]any{t.Ticket, t.Request})
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Ticketed[Request]) UnmarshalJSON(text []byte) error {
	if text[0] != '[' {
		return json.Unmarshal(text, &t.Request)
	}
	return json.Unmarshal(text, &[]any{&t.Ticket, &t.Request})
}

// NewTicket returns an unconfirmed ticket with the id of a stale one, or with a new id if that is zero. The ticket is zero
// if the cluster has not formed.
func (a *Agent) NewTicket(stale cluster.Ticket) cluster.Ticket {
	view := a.View()
	if stale.ID == 0 && !view.Formed() {
		return cluster.Ticket{}
	}
	ticket := view.Ticket()
	if ticket.ID = stale.ID; ticket.ID == 0 {
		ticket.ID = a.Runtime.Rand() | 1
	}
	return ticket
}

// Ticket is NewTicket for an order to control, which confirms it if it can. A renewal consents to no further loss or jump.
func (a *Agent) Ticket(stale cluster.Ticket) cluster.Ticket {
	ticket := a.NewTicket(stale)
	if ticket.ID == 0 {
		return ticket
	}
	ticket = a.confirmTicket(ticket, stale)
	ticket.Renewed = stale.ID != 0
	return ticket
}

func (a *Agent) confirmTicket(ticket, stale cluster.Ticket) cluster.Ticket {
	confirmed, err := callControl[cluster.Ticket](a, rpc.KindTicket, ticketTimeout, struct{}{})
	switch confirmed.ID = ticket.ID; {
	case err != nil && stale.Confirmed:
		return stale
	case err != nil:
		return ticket
	case stale.Confirmed:
		if confirmed.Losses = stale.Losses; stale.Live != 0 {
			confirmed.Jump = stale.Jump
		}
	}
	return confirmed
}

// A Sender is whoever gives an order. The zero Sender is this node itself.
type Sender struct {
	// Ticket is the one that came with the order, if any.
	Ticket cluster.Ticket
	// Left, if set, reports whether the sender has stopped waiting for the answer.
	Left func() bool
}

// Give makes the attempts at one order. If the sender has brought no ticket, Give takes one in its place, and only then looks
// whether the sender still waits. So the ticket is as good as the sender's own, wherever this node is paused.
func (s Sender) Give(rt sched.Runtime, renew func(stale cluster.Ticket) (cluster.Ticket, error), attempt func(cluster.Ticket) error) (err error) {
	ticket := s.Ticket
	if ticket.ID != 0 {
		return attempt(ticket)
	}
	for deadline, last := sched.After(rt, renewFor), false; !last; sched.Sleep(rt, time.Duration(rt.Rand()%uint64(renewPause))) {
		last = deadline.Left() <= 0
		if ticket, err = renew(ticket); err != nil {
			return err
		}
		if s.Left != nil && s.Left() {
			return ErrAbandoned
		}
		if err = attempt(ticket); rpc.CodeOf(err) != rpc.Stale {
			return err
		}
	}
	return rpc.Errorf(rpc.Unavailable, "the request's tickets have kept going stale for %v", renewFor)
}

// For returns an Admin that passes on a sender's orders.
func (a Admin) For(sender Sender) Admin {
	a.sender = sender
	return a
}

// Late reports whether a view shows that the sender's order has been carried out or overtaken. Control then answers it by its
// ticket alone, so the present state is no ground to refuse it.
func (a Admin) Late(view *cluster.View) bool {
	ticket := a.sender.Ticket
	return ticket.ID != 0 && ticket.Incarnation == view.Incarnation &&
		slices.ContainsFunc(view.Orders.Receipts, func(r cluster.Receipt) bool { return r.ID == ticket.ID || r.Revision > ticket.Revision })
}

// AdmitRound refuses one round of a backup or an export, if its caller has left or a view shows that its ticket is stale.
// A round is harmless to repeat until the work ends or other work begins, and Overtake marks those moments.
func (a Admin) AdmitRound(view *cluster.View) error {
	switch ticket := a.sender.Ticket; {
	case ticket.ID != 0 && ticket.Cluster != view.Cluster:
		return rpc.Errorf(rpc.Conflict, "the ticket is another cluster's")
	case ticket.ID != 0 && ticket.Incarnation != view.Incarnation, a.Late(view):
		return rpc.Errorf(rpc.Stale, "nothing was done, because an admin has made a change, a backup or an export since this request's ticket was taken")
	case a.sender.Left != nil && a.sender.Left():
		return ErrAbandoned
	}
	return nil
}

// Overtake makes all earlier tickets stale, if control can be reached. The work that it marks must not fail for want of that.
func (a Admin) Overtake() {
	if a.agent.View().Formed() {
		_, _ = send[struct{}](a, rpc.KindOvertake, ticketTimeout, struct{}{})
	}
}

// AnswerDigest is what a receipt keeps of a router's answer that is too long: a JSON string.
func AnswerDigest(text []byte) []byte { return fmt.Appendf(nil, `"%x"`, sha256.Sum256(text)) }

// FirstAnswer returns what a view has kept of the answer to the sender's order, or otherwise the given one. It fails if a digest
// shows that the first answer was another.
func FirstAnswer[Answer any](a Admin, view *cluster.View, otherwise Answer) (Answer, error) {
	for _, r := range view.Orders.Receipts {
		var kept *Answer
		switch {
		case r.ID == 0 || r.ID != a.sender.Ticket.ID:
		case bytes.HasPrefix(r.Answer, []byte(`"`)):
			if text, err := json.Marshal(otherwise); err != nil || !bytes.Equal(AnswerDigest(text), r.Answer) {
				return otherwise, ErrAnswerNotKept
			}
		case json.Unmarshal(r.Answer, &kept) == nil && kept != nil:
			return *kept, nil
		}
	}
	return otherwise, nil
}

// decide is command for an order that would do harm if it arrived late.
func decide[Reply any](a Admin, kind rpc.Kind, request any) (reply Reply, _ error) {
	err := a.give(func(a Admin, ticket cluster.Ticket) (err error) {
		reply, err = command[Reply](a, kind, Ticketed[any]{ticket, request})
		return err
	})
	return reply, err
}

func decree(a Admin, kind rpc.Kind, request any) error {
	_, err := decide[struct{}](a, kind, request)
	return err
}
