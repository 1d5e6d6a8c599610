package control

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// editor keeps the record of edits for a leader.
type editor struct{ *leader }

// serveEdits answers the requests about edits.
func (s *Service) serveEdits() {
	handleOrder(s, rpc.KindBeginEdit, func(l *leader, ticket cluster.Ticket, req cluster.EditRequest) (uint64, error) {
		return editor{l}.begin(ticket, req)
	})
	handle(s, rpc.KindContinueEdit, func(l *leader, number uint64) (none, error) {
		l.editActivity.Note(number, l.rt.Elapsed())
		return none{}, nil
	})
	handle(s, rpc.KindFinishEdit, func(l *leader, number uint64) (none, error) { return none{}, editor{l}.finish(number) })
	handle(s, rpc.KindPurging, func(l *leader, _ none) (*cluster.PurgeReport, error) { return l.purging.Load(), nil })
}

var errStaleHorizon = rpc.Errorf(rpc.Unavailable, "control has not renewed the horizon yet")

func (e editor) begin(ticket cluster.Ticket, req cluster.EditRequest) (number uint64, _ error) {
	err := e.enact(func(d *draft) (err error) {
		if !d.view.Formed() {
			return errNotFormed
		}
		if !slices.ContainsFunc(d.view.Edits.Records, func(earlier cluster.Edit) bool { return earlier.RequestID == req.RequestID }) {
			if err := cmp.Or(admitEdit(d.view, ticket, req.Kind), checkOrdersKnown(d.view), e.editActivity.Admit(d.view, &req, e.rt.Elapsed())); err != nil {
				return err
			}
			if req.Kind == cluster.EditDelete && req.From < req.To {
				if err := e.checkNoBackup(d.view); err != nil {
					return err
				}
				if req.To, err = e.endOfDelete(d.view, ticket, req.To); err != nil {
					return err
				}
				if req.From >= req.To {
					return editlog.ErrFutureDelete
				}
			}
			d.countOrder()
		}
		var changes cluster.Edits
		number, changes, err = editlog.Begin(d.view, req, e.coldBelow())
		if err == nil && changes.LastDelete != 0 {
			req.To = changes.Records[0].To // It must not grow while it is being recorded.
		}
		d.changeEdits(changes)
		return err
	})
	if err == nil {
		err = e.awaitConfirmation()
	}
	return number, err
}

// admitEdit refuses a delete or a replace that would undo an import or a replace which came after its ticket. Other edits have the
// same effect in any order.
func admitEdit(view *cluster.View, ticket cluster.Ticket, kind cluster.EditKind) error {
	if err := checkIssuer(view, ticket); err != nil || ticket.ID == 0 || kind == cluster.EditImport {
		return err
	}
	if slices.ContainsFunc(view.Edits.Records, func(e cluster.Edit) bool { return e.Number > ticket.Edit && e.Kind != cluster.EditDelete }) {
		return stale("an import has begun")
	}
	return nil
}

// endOfDelete returns where a delete ends that is asked to end at a time. One with no end stops at the present
// of the ticket, and no other passes its horizon, beyond which no point had been stored.
func (e editor) endOfDelete(view *cluster.View, ticket cluster.Ticket, to int64) (int64, error) {
	live, _ := e.readTime(view)
	if ticket.ID == 0 {
		ticket.Live, ticket.Horizon = live, view.Clock.Horizon
	}
	switch end := min(ticket.Live, live) + int64(cluster.DeleteReach); {
	case to <= ticket.Horizon:
		return to, nil
	case live == 0 || view.Clock.Horizon < min(to, live) && view.Withheld() == 0:
		// Pledges may have let points pass a horizon that is behind the present, and the delete would miss those.
		return 0, errStaleHorizon
	case e.doubtsPresent(view) || view.Withheld() > 0:
		return 0, rpc.Errorf(rpc.Conflict, "the clocks have jumped or disagree, or all machines were off, so the cluster cannot tell whether the present is %s; "+
			"give the delete an end, mend the clocks, or run `wattshed accept-clocks` if they are right now", time.Unix(0, live).UTC().Format(time.RFC3339))
	case end <= max(live, view.Clock.Now()):
		return 0, stale("the meters may have sent more readings")
	case to < math.MaxInt64:
		return min(to, max(end, ticket.Horizon)), nil
	default:
		return end, nil
	}
}

func (e editor) finish(number uint64) error {
	return e.amend(func(d *draft) error {
		changes, err := editlog.Finish(d.view, number)
		d.changeEdits(changes)
		return err
	})
}

// coldBelow returns the latest time that any group has reported as cold. It is past the hot retention unless that was lengthened.
func (l *leader) coldBelow() (below int64) {
	for _, report := range l.fresh(downAfter) {
		for i := range report.Replicas {
			below = max(below, report.Replicas[i].Final)
		}
	}
	return below
}

// purgeLoop asks the stores about the deletes that are purging, and records those that are done.
func (e editor) purgeLoop() {
	const pause, pausePerStore, timeout = 2 * time.Second, 20 * time.Millisecond, 5 * time.Second
	for ; e.leads(); sched.Sleep(e.rt, pause) {
		if e.view().Edits.LastDelete == 0 {
			continue
		}
		e.shelve() // It runs here since a round commits the records as they were when it began.
		view := e.view()
		round := editlog.NewRound(view, e.coldBelow())
		answers := make([]*cluster.PurgeReport, len(round.Stores))
		_ = sched.Parallel(e.rt, len(answers), gatherWidth, func(i int) error {
			// A store that gives no answer keeps all these deletes purging.
			answers[i], _ = rpc.AskJSON[*cluster.PurgeReport](e.agent.Endpoint, view.Callee(round.Stores[i]), rpc.KindPurged, timeout, round.Asked)
			return nil
		})
		changes, found := round.Conclude(answers)
		// The next round repeats a change that fails.
		_ = e.amend(func(d *draft) error {
			d.changeEdits(changes)
			return nil
		})
		e.purging.Store(found)
		sched.Sleep(e.rt, pausePerStore*time.Duration(len(answers)))
	}
}

func (e editor) failAbandoned(d *draft) error {
	d.changeEdits(e.editActivity.FailAbandoned(d.view, e.rt.Elapsed()))
	return nil
}

func expireEdits(d *draft) error {
	if !d.view.OrdersInDoubt() {
		d.changeEdits(editlog.Expire(d.view))
	}
	return nil
}

// changeEdits drafts changes to the record of edits, if there are any.
func (d *draft) changeEdits(changes cluster.Edits) {
	if reflect.ValueOf(changes).IsZero() {
		return
	}
	d.revise()
	for i := range changes.Records {
		changes.Records[i].Revision = d.Revision
	}
	d.Edits = changes
}
