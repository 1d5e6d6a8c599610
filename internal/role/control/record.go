package control

import (
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// An order takes three steps: control logs a blank with its id, a store puts it into the next slot, and control commits it. The blank
// lets a later leader tell its own entry from a copy's. If any step fails that attempt is void. Another attempt may still be waiting,
// so only the router that made them can say that nothing was done.
//
// Disks that go back to before the commit would take the order for void too. So the answer waits until the slot after it confirms it.
// model/orders.pml checks this.

const (
	recordTimeout = 4 * time.Second
	// nextStorePause is how long a store may take before another is asked too.
	nextStorePause = time.Second
	lookPause      = 10 * time.Second

	unrecorded = "the order could not be recorded"
)

var errForeign = rpc.Errorf(rpc.Unavailable, "the cold store records orders that control lacks; see `wattshed recover --dry-run`")

var errRecordHangs = rpc.Errorf(rpc.Unavailable, "the cold store, which has to record the order, does not answer; see `wattshed status`")

// scribe is a leader's state for the record.
type scribe struct {
	// turn is held while a slot is being filled, and guards lookDue.
	turn *sched.Semaphore
	// lookDue is the elapsed time at which to read the record again. It is 0 until the leader has read it.
	lookDue time.Duration
}

// inRecordTurn runs a job that fills slots. A cold store that hangs would keep it beyond its caller's patience, who would then blame
// control. So while that is known to hang, only recordLoop tries it.
func (l *leader) inRecordTurn(job func() error) error {
	if l.recordHangs.Load() {
		return errRecordHangs
	}
	return l.tryInRecordTurn(func() error {
		if l.recordHangs.Load() { // The job before has just found that out.
			return errRecordHangs
		}
		return job()
	})
}

func (l *leader) tryInRecordTurn(job func() error) error {
	if !l.scribe.turn.Acquire(1, recordTimeout) {
		return rpc.Errorf(rpc.Unavailable, "control is waiting for the cold store to record an earlier order")
	}
	defer l.scribe.turn.Release(1)
	return job()
}

// enact is amend for a change that may be an order.
func (l *leader) enact(fill func(*draft) error) error {
	var order cluster.Order
	waits := false
	err := l.amend(func(d *draft) error {
		if err := fill(d); err != nil || !d.view.RecordsOrders() {
			return err
		}
		order = d.order()
		if waits = mustWait(d, &order); waits {
			return errNoChange
		}
		if !order.Blank() {
			l.addPending(d, order)
		}
		return nil
	})
	if err != nil || !waits {
		return err
	}
	return l.inRecordTurn(func() error { return l.recordAndCommit(fill) })
}

// order returns what the draft changes of those things that the record keeps.
func (d *draft) order() cluster.Order {
	if d.Settings == nil {
		return cluster.Order{}
	}
	edits, rest := d.view.OrdersTo(&cluster.Bequest{
		Moment: cluster.Moment{Revision: d.Revision}, Settings: *d.Settings, Tokens: d.Tokens, Revoked: d.Revoked, Edits: d.Edits, BucketNonce: d.BucketNonce,
	})
	if len(edits) > 0 {
		return edits[0]
	}
	return rest
}

// mustWait reports whether a drafted order would cost points or answers if it were acknowledged and then lost. The others act at once,
// since they may be the cure for a bucket that is full or gone. So does a revocation, whose answer waits instead.
func mustWait(d *draft, o *cluster.Order) bool {
	if o.Blank() || o.MovesTo() != "" {
		return false
	}
	return o.Edit != nil || needsRecord(&d.view.Settings, d.Settings)
}

// needsRecord is mustWait for a change of settings.
func needsRecord(old, next *cluster.Settings) bool {
	keepsMore := next.HotRetention > old.HotRetention || next.ColdRetention > old.ColdRetention || next.AgeLimit() > old.AgeLimit()
	readsOtherwise := !slices.Equal(next.Fields, old.Fields) || !maps.Equal(next.FieldKinds, old.FieldKinds) || !next.SameRules(&old.Series)
	return next.ColdURL == old.ColdURL && (keepsMore || readsOtherwise)
}

// addPending drafts an entry for the slot after those that are pending.
func (l *leader) addPending(d *draft, o cluster.Order) {
	d.revise()
	o.ID, o.Time = l.rt.Rand(), d.view.Clock.Now()
	d.Record.Pending = append(slices.Clip(d.Record.Pending), o)
}

func (l *leader) recordAndCommit(fill func(*draft) error) error {
	if err := l.flushForAll(); err != nil {
		return withOutcome(unrecorded, err)
	}
	var order cluster.Order
	// The blank holds the slot after this view's last. A leader that is deposed meanwhile sees later views, whose next slot is another's.
	var drafted *cluster.View
	err := l.amend(func(d *draft) error {
		drafted = d.view
		untouched := *d.Update
		if err := fill(d); err != nil {
			return err
		}
		if order = d.order(); order.Blank() {
			return nil // Another attempt has just made the change.
		}
		if *d.Update = untouched; len(d.view.Record.Pending) > 0 {
			return errBusy
		}
		l.addPending(d, cluster.Order{})
		order.ID, order.Time = d.Record.Pending[0].ID, d.Record.Pending[0].Time
		return nil
	})
	if err != nil || order.Blank() {
		return err
	}
	if err := l.fillSlot(drafted, order); err != nil {
		return withOutcome(unrecorded, err)
	}
	return l.amend(func(d *draft) error {
		if err := fill(d); err != nil {
			return err
		}
		if !sameChange(d.order(), order) {
			return rpc.Errorf(rpc.Unavailable, "another order came between")
		}
		if err := l.passSlot(d, order.ID, false); err != nil {
			return err
		}
		l.addPending(d, cluster.Order{Confirms: true})
		return nil
	})
}

// awaitConfirmation returns once the record confirms every order that has waited for it. A repeat must wait too, though it changes nothing.
func (l *leader) awaitConfirmation() error {
	if !slices.ContainsFunc(l.view().Record.Pending, func(o cluster.Order) bool { return o.Confirms }) {
		return nil
	}
	if err := l.inRecordTurn(l.flush); err != nil {
		return withOutcome("the order is in force, but disks that go back could lose it until the cold store confirms it, so repeat it", err)
	}
	return nil
}

func sameChange(a, b cluster.Order) bool {
	if a.Edit != nil && b.Edit != nil {
		return a.Edit.Number == b.Edit.Number && reflect.DeepEqual(a.Edit.EditRequest, b.Edit.EditRequest)
	}
	return a.Edit == b.Edit && reflect.DeepEqual(a.Settings, b.Settings)
}

func withOutcome(outcome string, err error) error {
	return rpc.Errorf(rpc.Unavailable, "%s: %v", outcome, err)
}

// awaitRecord returns once the record has every revocation that is in force. A repeat must wait too, though it changes nothing.
func (l *leader) awaitRecord() error {
	record := l.view().Record
	if !record.MayBeMissed() && !slices.ContainsFunc(record.Pending, func(o cluster.Order) bool { return o.Revokes() }) {
		return nil
	}
	if err := l.inRecordTurn(l.flushForAll); err != nil {
		return withOutcome("the revocation is in force, but a recovery of control could lose it until it is on record", err)
	}
	return nil
}

// placed returns an entry for the slot after the view's last.
func placed(view *cluster.View, o cluster.Order) cluster.Order {
	o.Slot, o.VoidsLast = view.Record.Last+1, view.Record.Void
	return o
}

// fillSlot puts the first pending entry. It fails if another history has the slot.
func (l *leader) fillSlot(view *cluster.View, o cluster.Order) error {
	err := l.putEntry(view, placed(view, o))
	if errors.Is(err, errForeign) {
		l.scribe.lookDue = 0
	}
	return err
}

// passSlot drafts that the first pending entry is in its slot.
func (l *leader) passSlot(d *draft, id uint64, void bool) error {
	d.revise()
	r := &d.Record
	if len(r.Pending) == 0 || r.Pending[0].ID != id {
		return errBusy // A commit whose outcome was unknown has passed it.
	}
	d.addFarewell(placed(d.view, r.Pending[0]))
	r.Pass(r.Last+1, l.agent.Site())
	r.Pending, r.Void = r.Pending[1:], void
	r.Covers = r.Covers || len(d.view.Unheard()) == 0
	return nil
}

// flush reads the record if that is due, and puts all that is pending.
func (l *leader) flush() error {
	if l.scribe.lookDue == 0 || l.view().Record.Unsettled() {
		if err := l.look(); err != nil {
			return err
		}
	}
	for view := l.view(); len(view.Record.Pending) > 0; view = l.view() {
		first := view.Record.Pending[0]
		if err := l.fillSlot(view, first); err != nil {
			return err
		}
		if err := l.amend(func(d *draft) error { return l.passSlot(d, first.ID, first.HoldsPlace()) }); err != nil {
			return err
		}
	}
	return nil
}

// flushForAll is flush, but fails unless a recovery from any node would find the record.
func (l *leader) flushForAll() error {
	if err := l.flush(); err != nil || !l.view().Record.MayBeMissed() {
		return err
	}
	return errMoveUnknown
}

// look compares the record with the view. Entries that need no choice are sealed at once.
func (l *leader) look() error {
	view := l.view()
	found, err := l.findLacked(view, view.Record.Unread, false)
	if err != nil {
		return err
	}
	l.scribe.lookDue = l.rt.Elapsed() + lookPause
	own := func(o cluster.Order) bool {
		return o.Slot == view.Record.Last+1 && len(view.Record.Pending) > 0 && o.ID == view.Record.Pending[0].ID
	}
	entries, lacked := found.entries, found.lacked
	onlyOwn := len(entries) == 0 || len(entries) == 1 && own(entries[0])
	// If the bucket has gone back, an entry after the gap shows a later recovery that something is missing.
	needsEntry := !found.reached || !view.Record.Covers && len(view.Unheard()) == 0
	switch settled := onlyOwn && !view.Record.Unsettled(); {
	case settled && needsEntry && len(view.Record.Pending) == 0:
		return l.amend(func(d *draft) error { l.addPending(d, cluster.Order{}); return nil })
	case settled:
		return nil
	case len(lacked) == 0:
		return l.settle(view, entries, nil, cluster.OrderChoice{}, nil)
	case view.Record.Foreign:
		return errForeign
	}
	l.log.Warn("the cold store records orders that control lacks", "last", view.Record.Last, "first", lacked[0].Describe())
	return cmp.Or(l.amend(func(d *draft) error { d.revise(); d.Record.Foreign = true; return nil }), errForeign)
}

// recordLoop puts the orders that have acted at once, and watches for the entries of other histories.
func (l *leader) recordLoop() {
	for ; l.leads(); sched.Sleep(l.rt, chorePause) {
		if view := l.view(); !view.RecordsOrders() && !view.Record.Unsettled() || l.mayIssue() != nil {
			continue
		}
		err := l.tryInRecordTurn(func() error {
			if l.rt.Elapsed() >= l.scribe.lookDue || l.recordHangs.Load() {
				l.scribe.lookDue = 0
			}
			return l.flush()
		})
		if err != nil { // Status shows a bucket that is away, and the doubt.
			sched.Sleep(l.rt, nextStorePause)
		}
	}
}

// recordGrowth adds an entry to a draft that gives a lone control more members. If that member's disk and flags both go back, and the
// nodes that it reaches know no better, only the record shows it that it is not all of control.
func (l *leader) recordGrowth(d *draft) {
	grows := slices.ContainsFunc(d.Groups, func(g cluster.Group) bool { return g.ID == cluster.ControlGroup && len(g.Members) > 1 })
	if grows && d.view.RecordsOrders() && len(d.view.Groups[cluster.ControlGroup].Members) == 1 {
		l.addPending(d, cluster.Order{Grown: true})
	}
}

// recordTables notes that the labels or the exchanges have a new version.
func (l *leader) recordTables(tables cluster.Tables) (none, error) {
	return none{}, l.amend(func(d *draft) error {
		known := d.view.Record.Tables
		if tables.Labels <= known.Labels {
			tables.Labels = 0
		}
		if tables.Exchanges <= known.Exchanges {
			tables.Exchanges = 0
		}
		if tables.Facts = tables.Facts && !known.Facts; tables.Facts {
			d.Record.Tables.Facts = true
		}
		if d.view.RecordsOrders() && tables != (cluster.Tables{}) {
			l.addPending(d, cluster.Order{Tables: tables})
			d.Record.Tables = known.With(tables)
		}
		return nil
	})
}
