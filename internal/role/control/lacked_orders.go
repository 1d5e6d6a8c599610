package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// An order that control lacks may be the cluster's own or a drill's, and nothing tells them apart. So an operator takes or drops each
// by its name. A seal in the next slot then shuts out every control that has not seen that choice.

// evidence is what the bucket shows of orders after a view.
type evidence struct {
	// entries are those of the record, and reached is set if the view's last slot is filled.
	entries []cluster.Order
	reached bool
	// lacked are the orders that need a choice.
	lacked []cluster.Order
}

// findLacked reads the record. A recovery reads the manifests too, if the record had not begun to cover all orders. Unless
// takes is set, none may be carried out.
func (s *Service) findLacked(view *cluster.View, recovers, takes bool) (found evidence, err error) {
	if found.entries, found.reached, err = s.readRecord(view, recovers, takes); err != nil {
		return found, err
	}
	if recovers && !view.Record.Covers {
		if found.lacked, err = s.ordersInManifests(view, found.entries); err != nil {
			return found, err
		}
	}
	found.lacked = append(found.lacked, lackedOf(view, found.entries, recovers)...)
	view.Settings.Trace(found.lacked, found.entries)
	found.lacked = append(found.lacked, withoutEditsOf(slices.Clone(view.Record.Missed), found.lacked)...)
	return found, nil
}

// lackedOf returns those of the record's entries that need a choice, with a stand-in for each gap. A recovery replaces whatever control
// has sealed the record before, so it needs none for seals, or for that control's growth.
func lackedOf(view *cluster.View, entries []cluster.Order, recovers bool) (lacked []cluster.Order) {
	last := view.Record.Last
	for _, o := range entries {
		gap := o.Slot - 1
		if o.VoidsLast {
			gap--
		}
		if gap > last {
			lacked = append(lacked, cluster.Order{ID: gap, Slot: gap, Unknown: true})
		}
		last = o.Slot
		inForce := slices.ContainsFunc(view.Record.Pending, func(p cluster.Order) bool { return p.ID == o.ID && !p.HoldsPlace() })
		foreign := o.Seal != nil && o.Incarnation != view.Incarnation || o.Grown && !inForce
		if foreign && !recovers || !o.Blank() && !o.VoidedBy(entries) && !inForce {
			lacked = append(lacked, o)
		}
	}
	return lacked
}

// listOrders describes orders for an operator. It fails unless the choice, if there is one, names each of them once.
func listOrders(lacked []cluster.Order, choice *cluster.OrderChoice) (listed []cluster.LackedOrder, _ error) {
	const mostShown = 10
	var unnamed []string
	for _, o := range lacked {
		row := cluster.LackedOrder{Name: o.Name(), Effect: o.Describe()}
		if o.Time != 0 {
			row.Time = time.Unix(0, o.Time).UTC()
		}
		switch {
		case choice == nil:
		case slices.Contains(choice.Take, row.Name) == slices.Contains(choice.Drop, row.Name):
			unnamed = append(unnamed, fmt.Sprintf("%s (%.200s)", row.Name, row.Effect))
		case slices.Contains(choice.Take, row.Name):
			row.Outcome = "taken"
		default:
			row.Outcome = "dropped"
		}
		listed = append(listed, row)
	}
	if len(unnamed) > 0 {
		return nil, rpc.Errorf(rpc.Conflict, "nothing was done, since control lacks orders that are yours or a drill's; name each in either --take or --drop. "+
			"`wattshed recover --dry-run` lists all %d: %s", len(unnamed), strings.Join(unnamed[:min(len(unnamed), mostShown)], "; "))
	}
	return listed, nil
}

// carryOut drafts the orders that are taken. No number of an edit is given out again, whether that is taken or dropped.
func (d *draft) carryOut(lacked []cluster.Order, choice cluster.OrderChoice) error {
	d.revise()
	var edits []cluster.Edit
	var spent, nonce uint64
	for _, o := range lacked {
		if o.Edit != nil {
			spent = max(spent, o.Edit.Number)
		}
		storesValues := o.Edit != nil && o.Edit.Kind != cluster.EditDelete && d.view.Format >= cluster.FormatOrders
		if !slices.Contains(choice.Take, o.Name()) {
			if storesValues {
				d.Record.DroppedEdits = append(slices.Clip(d.Record.DroppedEdits), o.Edit.Number)
			}
			continue
		}
		if o.Edit != nil {
			edits = append(edits, *o.Edit)
		}
		d.Record.TookValues = d.Record.TookValues || storesValues
		if len(o.Settings) > 0 {
			settings, err := d.Settings.Take(&o, &d.view.Settings)
			if err != nil {
				return rpc.Errorf(rpc.Conflict, "nothing was done, since order %s cannot be taken: %v", o.Name(), err)
			}
			d.Settings, nonce = &settings, cmp.Or(o.BucketNonce, nonce)
		}
		d.Tokens = slices.DeleteFunc(slices.Clone(d.Tokens), func(t cluster.Token) bool {
			created, revoked := o.Tokens[t.Name]
			return revoked && created == t.Created
		})
		d.Revoked = d.Revoked.With(o.Hosts)
		d.Record.Tables = d.Record.Tables.With(o.Tables)
	}
	slices.SortStableFunc(edits, func(a, b cluster.Edit) int { return cmp.Compare(a.Number, b.Number) })
	changes, err := editlog.Take(d.view, edits, spent)
	if err != nil {
		return rpc.Errorf(rpc.Conflict, "nothing was done, since those orders cannot be taken together: %v; drop some, and give them again", err)
	}
	changes.Records = append(d.moveBucket(nonce), changes.Records...)
	d.changeEdits(changes)
	return nil
}

// tryChoice returns a draft of a choice that is not for committing, or why that choice cannot be carried out.
func tryChoice(view *cluster.View, lacked []cluster.Order, choice cluster.OrderChoice) (*draft, error) {
	trial := &draft{view.Since(view.Position()), view}
	return trial, trial.carryOut(lacked, choice)
}

// moveBucket drafts what follows from a new cold URL in the draft's settings, if they have one. It returns the deletes to prove again.
func (d *draft) moveBucket(nonce uint64) []cluster.Edit {
	if d.Settings.ColdURL == d.view.Settings.ColdURL {
		return nil
	}
	d.FormerColdURL = d.view.Settings.ColdURL
	if d.view.RecordsOrders() {
		d.Record.MovedAt = d.Revision
	}
	d.recordMark(d.Settings.ColdURL, nonce)
	return editlog.Reopen(d.view).Records
}

// passSeal drafts that control has dealt with the entries, and with the seal in the slot after them.
func (d *draft) passSeal(entries, lacked []cluster.Order, seal cluster.Order, site uint64) {
	r := &d.Record
	r.Pass(seal.Slot, site)
	// A node may have brought more since the choice was made.
	r.Missed = slices.DeleteFunc(withoutEditsOf(slices.Clone(r.Missed), lacked), func(o cluster.Order) bool {
		return slices.ContainsFunc(lacked, func(listed cluster.Order) bool { return listed.ID == o.ID })
	})
	r.Void, r.Unread, r.Foreign = false, false, len(r.Missed) > 0
	r.Pending = slices.DeleteFunc(slices.Clone(r.Pending), func(p cluster.Order) bool {
		return p.HoldsPlace() || slices.ContainsFunc(entries, func(o cluster.Order) bool { return o.ID == p.ID })
	})
	for _, o := range slices.Concat(entries, lacked) {
		if url := cmp.Or(o.MovesTo(), o.WentTo); url != "" && !slices.Contains(r.Followed, url) {
			r.Followed = append(slices.Clip(r.Followed), url)
		}
	}
	for _, o := range entries {
		if o.MovesTo() == d.Settings.ColdURL {
			d.addFarewell(o)
		}
	}
	nothing := cluster.Dropped{From: seal.Slot, Until: seal.Slot}
	dropped := nothing
	for _, o := range lacked {
		switch {
		case slices.Contains(seal.Seal.Take, o.Name()):
		case o.ShownAt != 0 && (o.Edit != nil || o.AddsFields()):
			dropped.FromRevision, dropped.UntilRevision = min(cmp.Or(dropped.FromRevision, o.ShownAt), o.ShownAt), d.Revision
		case o.Slot != 0 && (o.Edit != nil || o.AddsFields()):
			dropped.From = min(dropped.From, o.Slot)
		default:
			dropped.Table = cmp.Or(dropped.Table, o.Tables.Labels, o.Tables.Exchanges)
		}
	}
	if dropped != nothing {
		r.Dropped = append(slices.Clip(r.Dropped), dropped)
	}
}

// putSeal fills the slot after the entries, in the bucket that a draft of the choice names.
func (s *Service) putSeal(d *draft, entries []cluster.Order, choice cluster.OrderChoice) (cluster.Order, error) {
	seal := cluster.Order{ID: s.rt.Rand(), Slot: d.view.Record.Last + 1, Time: d.view.Clock.Now(), Seal: &choice}
	if len(entries) > 0 {
		seal.Slot = entries[len(entries)-1].Slot + 1
	}
	after := *d.view
	after.Incarnation, after.Settings, after.BucketNonce = d.Incarnation, *d.Settings, cmp.Or(d.BucketNonce, after.BucketNonce)
	if err := s.putEntry(&after, seal); err != nil {
		return seal, withOutcome("the record of orders could not be sealed", err)
	}
	return seal, nil
}

// settle carries out a choice on a control that is at work, in the record's turn. It seals the record if that is unsettled or has
// entries. also, if set, drafts more, or refuses.
func (l *leader) settle(view *cluster.View, entries, lacked []cluster.Order, choice cluster.OrderChoice, also func(*draft) error) (err error) {
	var seal cluster.Order
	if len(entries) > 0 || view.Record.Unsettled() {
		trial, err := tryChoice(view, lacked, choice)
		if err != nil {
			return err
		}
		if seal, err = l.putSeal(trial, entries, choice); err != nil {
			return err
		}
	}
	return l.amend(func(d *draft) error {
		if err := d.carryOut(lacked, choice); err != nil {
			return err
		}
		if seal.Slot != 0 {
			d.passSeal(entries, lacked, seal, l.agent.Site())
		}
		if also != nil {
			return also(d)
		}
		return nil
	})
}

// reviewOrders lists the orders that a working control lacks. Unless the request only asks, it requires a choice, and carries that out.
func (l *leader) reviewOrders(ticket cluster.Ticket, req cluster.RecoverRequest) (listed []cluster.LackedOrder, _ error) {
	if view := l.view(); !view.Record.Foreign && (view.Record.Covers || !view.OrdersInDoubt()) {
		return nil, nil
	}
	bequeathed, heard := l.bequeathedOrders()
	err := l.inRecordTurn(func() (err error) {
		view := l.view()
		var found evidence
		if view.Record.Foreign {
			if found, err = l.findLacked(view, view.Record.Unread, len(req.Take) > 0); err != nil {
				return err
			}
		}
		lacked := slices.Concat(withoutEditsOf(bequeathed, found.lacked), found.lacked)
		if listed, err = listOrders(lacked, req.Choice()); err != nil || req.OnlyAsks() || len(lacked) == 0 {
			return err
		}
		l.log.Warn("an operator has chosen among orders that control lacked", "take", req.Take, "drop", req.Drop)
		return l.settle(view, found.entries, lacked, req.OrderChoice, func(d *draft) error {
			if heard != nil {
				heard(d)
			}
			return checkIssuer(d.view, ticket)
		})
	})
	return listed, err
}

// A recordReview is what a recovery of control has found in the record.
type recordReview struct {
	read bool
	evidence
	choice cluster.OrderChoice
	listed []cluster.LackedOrder
}

// reviewRecord reads the record for a recovery of control, through the stores that are not missing. If the request recovers, it
// must name each order, in a choice that can be carried out. The recovery does not need the bucket, since live points may be waiting for it.
// Only a final review may be sealed.
func (s *Service) reviewRecord(view *cluster.View, missing []string, req *cluster.RecoverRequest, recovers, final bool) (r recordReview, err error) {
	if req == nil || !view.HasMarkedBucket() {
		return r, nil
	}
	if r.evidence, err = s.findLacked(asAnswering(view, missing), true, final && len(req.Take) > 0); err != nil {
		if len(req.Take)+len(req.Drop) > 0 {
			return r, withOutcome("no order was taken or dropped, and nothing was recovered", err)
		}
		s.log.Warn("cannot read the record of orders", "error", err)
		return r, nil
	}
	r.read = true
	var choice *cluster.OrderChoice
	if recovers {
		r.choice, choice = req.OrderChoice, &req.OrderChoice
	}
	if r.listed, err = listOrders(r.lacked, choice); err == nil && recovers {
		_, err = tryChoice(view, r.lacked, r.choice)
	}
	return r, err
}

// asAnswering returns a copy of the view in which just the missing nodes are down.
func asAnswering(view *cluster.View, missing []string) *cluster.View {
	answering := *view
	answering.Nodes = slices.Clone(view.Nodes)
	for i := range answering.Nodes {
		answering.Nodes[i].Down = slices.Contains(missing, answering.Nodes[i].Name)
	}
	return &answering
}

// sealRecord adds a review's choice to the draft of a recovery, and seals the record. If that was not read, orders stay in doubt.
func (s *Service) sealRecord(d *draft, r recordReview, missing, emptied []string) error {
	if !r.read {
		d.Record.Unread = d.Record.Unread || d.view.HasMarkedBucket() && len(missing)+len(emptied) > 0
		return nil
	}
	if err := d.carryOut(r.lacked, r.choice); err != nil {
		return err
	}
	d.strikeSpoiltBackups()
	seal, err := s.putSeal(&draft{d.Update, asAnswering(d.view, missing)}, r.entries, r.choice)
	if err != nil && len(r.lacked) == 0 { // A full bucket must not hold up a recovery. The new leader seals or asks.
		d.Record.Unread = true
		return nil
	}
	d.passSeal(r.entries, r.lacked, seal, s.agent.Site())
	return err
}

// checkOrdersKnown refuses an order that could clash with one that control lacks.
func checkOrdersKnown(view *cluster.View) error {
	if problems := orderProblems(view); len(problems) > 0 {
		return rpc.Errorf(rpc.Unavailable, "%s", problems[0].Message)
	}
	return nil
}

func orderProblems(view *cluster.View) []cluster.Problem {
	const choose = "take or drop each order that `wattshed recover --dry-run` lists"
	cause, cure := "The cold store records orders that control lacks", "So "+choose
	switch {
	case !view.OrdersInDoubt():
		return nil
	case view.Record.Foreign:
	case view.Record.Unread:
		cause = "Control was recovered without the cold store's record of orders"
		cure = "Bring the cold store back. If it is lost, check the settings and tokens, and run `wattshed recover --accept-loss`"
	default:
		cause = fmt.Sprintf("Control was recovered without %s, and may lack later orders", cluster.Named("node", view.Unheard()))
		cure = "Start what is missing on its own disk, and " + choose + ". If it is lost, check the settings and tokens, and then retire it or run `wattshed recover --accept-loss`"
	}
	return []cluster.Problem{cluster.Problemf("orders_in_doubt", "%s. Reads are unverified, nothing goes cold or expires, no edit or field is added, "+
		"and lines that the settings refuse get a 503. %s.", cause, cure)}
}
