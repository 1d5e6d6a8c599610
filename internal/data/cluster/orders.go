package cluster

import (
	"encoding/json"
	"slices"
	"time"
)

// A Ticket says what the cluster was like at a moment when an order's sender still wanted it. A copy of the order may arrive at
// any later time, so control carries it out only once, and only if nothing that bears on it has changed since.
type Ticket struct {
	// ID is drawn at random, and is 0 for an order that has no ticket.
	ID uint64
	// Request is a digest of the order, so that a ticket which is used for another does not get the first one's answer.
	Request uint64 `json:",omitempty"`
	// Call is drawn at random by the router that passes the order on. All its attempts bear it, so that it can withdraw them.
	Call uint64 `json:",omitempty"`
	// Confirmed is set if control's leader gave the ticket. Any other is good only for recovering control.
	Confirmed bool `json:",omitempty"`
	// Renewed is set if the sender has learnt that an earlier ticket was stale, and still wanted the order.
	Renewed     bool `json:",omitempty"`
	Cluster     string
	Incarnation Incarnation `json:",omitempty"`
	Revision    uint64
	// Edit is Edits.Last, and Losses the view's LossMark.
	Edit   uint64 `json:",omitempty"`
	Losses uint64 `json:",omitempty"`
	// Time and Horizon are the Clock's. Live is the present, and Jump how far control's clocks were ahead of cluster time. Those two
	// are 0 if control could not tell the time.
	Time, Horizon int64
	Live          int64         `json:",omitempty"`
	Jump          time.Duration `json:",omitempty"`
	// Labels is the version that an import of labels is to make. It is 0 in a ticket for any other order.
	Labels uint64 `json:",omitempty"`
}

// Ticket returns the part of a ticket that the view gives.
func (v *View) Ticket() Ticket {
	return Ticket{
		Cluster: v.Cluster, Incarnation: v.Incarnation, Revision: v.Revision, Edit: v.Edits.Last, Losses: v.LossMark(),
		Time: v.Clock.Time, Horizon: v.Clock.Horizon,
	}
}

// LossMark returns a number that changes whenever a group is rebuilt, or a loss is declared or accepted. It is never 0.
func (v *View) LossMark() (mark uint64) {
	for i := range v.Groups {
		mark += uint64(v.Groups[i].LossChangedAt) + uint64(v.Groups[i].RebuiltAt)
	}
	return max(mark, 1)
}

// DeleteReach is how far past the live time a delete up to the present ends, so that it covers meters whose clocks are a little fast.
const DeleteReach = 4 * time.Second

// KeptReceipts is how many of the newest receipts a view has, and how many withdrawals.
const KeptReceipts = 256

// Orders is control's record of what admins have decided, apart from schemes.
// In an Update it has only the new receipts and withdrawals.
type Orders struct {
	// Count rises with each order that control carries out, edits included.
	Count uint64 `json:",omitempty"`
	// Receipts are in order of revision. Edits have a record of their own.
	Receipts []Receipt `json:",omitempty"`
	// Withdrawn are the calls that routers have given up, in order of revision. The ID of each is its tickets' Call.
	Withdrawn []Receipt `json:",omitempty"`
}

// A Receipt records one order.
type Receipt struct {
	Revision uint64
	// ID and Request are its ticket's, or 0.
	ID      uint64 `json:",omitempty"`
	Request uint64 `json:",omitempty"`
	// Answer is left out if it is long.
	Answer json.RawMessage `json:",omitempty"`
}

// After returns the receipts of the orders that came after a revision of the view.
func (o Orders) After(revision uint64) []Receipt { return receiptsAfter(o.Receipts, revision) }

// MayBeWithdrawn reports whether the router has given up a ticket's call, or the ticket is too old to tell.
func (o Orders) MayBeWithdrawn(ticket Ticket) bool {
	later := receiptsAfter(o.Withdrawn, ticket.Revision)
	return len(later) == KeptReceipts || slices.ContainsFunc(o.Withdrawn, func(r Receipt) bool { return r.ID == ticket.Call })
}

// since returns the changes that came after a revision of the view.
func (o Orders) since(revision uint64) Orders {
	return Orders{o.Count, o.After(revision), receiptsAfter(o.Withdrawn, revision)}
}

// With returns the record after some changes.
func (o Orders) With(changes Orders) Orders {
	return Orders{max(o.Count, changes.Count), newestReceipts(o.Receipts, changes.Receipts), newestReceipts(o.Withdrawn, changes.Withdrawn)}
}

func receiptsAfter(receipts []Receipt, revision uint64) []Receipt {
	if i := slices.IndexFunc(receipts, func(r Receipt) bool { return r.Revision > revision }); i >= 0 {
		return receipts[i:]
	}
	return nil
}

// newestReceipts joins two lists that may overlap, and keeps the end.
func newestReceipts(known, added []Receipt) []Receipt {
	if len(known) > 0 {
		added = receiptsAfter(added, known[len(known)-1].Revision)
	}
	all := append(slices.Clip(known), added...)
	return all[max(0, len(all)-KeptReceipts):]
}
