package member

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// An attempt at an order outlives its timeout: it may be on its way, wait for the cold store, or lie in a log. So the refusal of
// a later attempt proves nothing. Before a router passes a failure on, it has control withdraw all the attempts that it has made.

const withdrawTimeout = 3 * time.Second

// ErrOutcomeUnknown marks the failure of an order that control may have carried out, or may yet.
var ErrOutcomeUnknown = rpc.Errorf(rpc.Unavailable, "the request may still take effect, so repeat it to learn its outcome")

var errCannotWithdraw = errors.New("an attempt failed, and cannot be withdrawn until every node is upgraded")

// A call is all the attempts that a router makes for one request.
type call struct {
	// ticket is that of the latest attempt.
	ticket cluster.Ticket
	// open is set once some attempt may take effect with no answer that says so.
	open bool
	// inSteps is set for an order that may take effect in part.
	inSteps bool
}

// note records how an attempt has ended. The call may be nil.
func (c *call) note(kind rpc.Kind, err error) {
	if c != nil && rpc.CodeOf(err) == rpc.Unavailable && !rpc.NoListener(err) {
		c.open, c.inSteps = true, kind == rpc.KindRecover
	}
}

// give makes the attempts at an order, through the Admin that it passes. A refusal that it returns holds for good.
func (a Admin) give(attempt func(Admin, cluster.Ticket) error) error {
	a.call = &call{}
	id := a.agent.Runtime.Rand() | 1
	renew := func(stale cluster.Ticket) (cluster.Ticket, error) { return a.agent.Ticket(stale), nil }
	failure := a.sender.Give(a.agent.Runtime, renew, func(ticket cluster.Ticket) error {
		ticket.Call = id
		a.call.ticket = ticket
		return attempt(a, ticket)
	})
	if failure == nil || !a.call.open || a.call.ticket.ID == 0 {
		return failure
	}
	given := *a.call
	if err := a.withdraw(id); err != nil {
		return unknownOutcome(failure, err)
	}
	// Control now gives the order's answer if an attempt got through in time, and otherwise finds the ticket stale.
	switch err := attempt(a, given.ticket); {
	case rpc.CodeOf(err) != rpc.Stale:
		return err
	case rpc.CodeOf(failure) == rpc.Unavailable && !given.inSteps && !errors.Is(failure, ErrAbandoned):
		return withoutEffect(failure)
	}
	return failure
}

func (a Admin) withdraw(call uint64) error {
	if a.agent.View().Format < cluster.FormatOrders {
		return errCannotWithdraw
	}
	_, err := send[struct{}](a, rpc.KindWithdraw, withdrawTimeout, call)
	return err
}

func withoutEffect(failure error) error {
	return rpc.Errorf(rpc.Unavailable, "nothing was done: %v", failure)
}

// unknownOutcome returns the error of a call that could not be withdrawn. It leaves out a refusal, which may say that nothing was done.
func unknownOutcome(failure, withdrawal error) error {
	if rpc.CodeOf(failure) != rpc.Unavailable || errors.Is(failure, ErrAbandoned) {
		failure = withdrawal
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, failure)
}
