package control

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// An operator who gives up nodes or points consents to the state that the order's ticket describes, and to no later one.

// checkLossConsent refuses to accept losses other than those of the ticket, and of the listing that the request names.
func checkLossConsent(view *cluster.View, ticket cluster.Ticket, req cluster.RecoverRequest) error {
	if mark := view.LossMark(); req.AcceptLoss && ticket.ID != 0 && ticket.Losses != mark || req.Listing != 0 && req.Listing != mark {
		return rpc.Errorf(rpc.Conflict, "the known losses have changed meanwhile, so nothing was done; see `wattshed recover --dry-run`")
	}
	return nil
}

// checkOutageConsent refuses to give up a group's members unless they have been away ever since the ticket was taken.
func checkOutageConsent(view *cluster.View, ticket cluster.Ticket, a assessment) error {
	changed := func(m cluster.Member) bool {
		n := view.Node(m.Node)
		return n.Revision > ticket.Revision || !n.Down && a.reports[m.Node] == nil
	}
	if ticket.ID != 0 && (a.group.Revision > ticket.Revision || slices.ContainsFunc(a.absent, changed)) {
		return stale("the members of " + a.group.Name() + " have come or gone")
	}
	return nil
}

// checkControlConsent refuses to rebuild a control that has worked since the ticket was taken. A node's view may lack the last
// renewals of the horizon.
func checkControlConsent(newest *cluster.View, ticket cluster.Ticket) error {
	if ticket.ID != 0 && (ticket.Cluster != newest.Cluster || ticket.Incarnation < newest.Incarnation || time.Duration(newest.Clock.Time-ticket.Time) > downAfter) {
		return stale("control has been at work")
	}
	return nil
}
