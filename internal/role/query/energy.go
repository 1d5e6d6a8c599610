package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// The default and the limit of a plan.Energy's Hold.
const DefaultHold, MaxHold = 15 * time.Minute, 366 * 24 * time.Hour

// arrivalTime is for how long energy takes a meter's next reading to be on its way, and does not warn that it lacks that.
const arrivalTime = time.Hour

var (
	errOlderFormat = rpc.Errorf(rpc.Unavailable, "a list of breaks, and a hold under a cold bucket, need cluster format 5; ask again once every node is upgraded")
	errManyBreaks  = rpc.Errorf(rpc.Invalid, "a meter has more breaks than fit in a query's memory; choose a shorter range, or correct its kind or its rate")
)

func errShortHold(bucket int64) error {
	return rpc.Errorf(rpc.Invalid, "the range holds cold data, which cannot show a gap within a cold bucket; give hold=%v or more", time.Duration(bucket))
}

// uncoveredWarning is for an answer that leaves out time between two readings.
const uncoveredWarning = "some readings of a meter lie further apart than its hold, so the rows leave out time between them; " +
	"give a longer hold, or declare the meter's _interval"

const missingWarning = "a meter lacks readings for a part of the range, so the rows leave that time out; `meters` shows how much"

const unsureWarning = "summaries of some cold time do not show each step, so the list may lack breaks; the energy of that time is estimated"

// outskirtsWarning tells a mark that may pass from that of a break.
const outskirtsWarning = "some readings around the range could not be read or searched, so the answer is estimated though it may have no break; " +
	"ask again later, or choose fewer meters"

// edgesWarning takes the place of outskirtsWarning where the field is no total, and so is never estimated.
const edgesWarning = "some readings around the range could not be read, so the rows may leave out time at either end; ask again later"

const unconfirmedWarning = "this router cannot confirm that it knows the field's kind and the newest readings, so the answer is estimated; " +
	"ask again later"

func (r *Reader) energy(ctx context.Context, q plan.Plan, of plan.Energy) (*Answer, error) {
	s, err := r.energySurvey(&q, of.Field, of.Hold)
	if err != nil {
		return nil, err
	}
	s.byMeter = q.ByMeter
	return r.openEnergy(ctx, q, of.Field, q.Group, s)
}

// energySurvey returns the survey of a field's energy, with a hold that may be 0.
func (r *Reader) energySurvey(q *plan.Plan, field int, hold time.Duration) (*survey, error) {
	view, unconfirmed := r.confirm(q.Scan, cmp.Or(q.Timeout, DefaultTimeout)/2)
	settings := &view.Settings
	if field >= len(settings.Fields) {
		return nil, errOldView
	}
	name := settings.Fields[field]
	s := &survey{report: reportOfEnergy, since: math.MaxInt64, errand: errand{horizon: view.Horizon(), confirmed: unconfirmed == nil}}
	if !s.confirmed {
		s.horizon = roundDown(s.horizon, int64(settings.ColdBucket))
		s.since = s.horizon
	}
	s.older = view.Format < cluster.FormatSteps
	s.terms = energy.Terms{
		Kind: settings.FieldKinds[name], First: cmp.Or(settings.FirstKinds[name], settings.FieldKinds[name]),
		Hold: cmp.Or(hold, max(DefaultHold, settings.ColdBucket)), Bucket: settings.ColdBucket, OwnHolds: hold == 0,
	}
	switch {
	case errors.Is(unconfirmed, errOutdated), s.terms.Kind.Quantity == 0 && !s.confirmed:
		return nil, unconfirmed
	case s.terms.Kind.Quantity == 0:
		return nil, rpc.Errorf(rpc.Invalid, "the field %[1]s has no kind, so its energy is not defined; declare one with "+
			"`wattshed settings --field-kind %[1]s=power`, or power_end, energy, energy_end, register, net or counter", name)
	case hold > MaxHold:
		return nil, rpc.Errorf(rpc.Invalid, "hold is over the limit of %d days", int64(MaxHold)/day)
	case s.older && s.terms.Hold < settings.ColdBucket:
		return nil, errOlderFormat
	}
	return s, nil
}

func (r *Reader) openEnergy(ctx context.Context, q plan.Plan, field int, grouping plan.Group, s *survey) (*Answer, error) {
	q.Skip, s.terms.Due = plan.Only(field), r.nowOf(ctx)-int64(arrivalTime)
	var quiet quietMeters
	if s.terms.Kind.Quantity.IsTotal() {
		s.margins = r.marginsOf(q, s)
		if len(q.Meters) > 0 && len(q.Tests)+len(grouping.By) == 0 {
			s.named = q.Meters
		} else {
			quiet = r.nameSilentMeters(ctx, q, s)
		}
	}
	a, err := r.open(ctx, q, program{op: opSumByMeter, group: grouping, survey: s})
	if err == nil {
		a.Aside(func() { a.warnOfAbsentMeters(quiet) })
	}
	return a, err
}

// CutsSteps reports whether a range has only a part of its first or last step, whose mean load is then lower in proportion.
func CutsSteps(g plan.Group, from, to int64) bool {
	if g.Step <= 0 && g.Period == 0 || max(0, from) >= to {
		return false
	}
	first, _ := StepAt(g, max(0, from))
	_, last := StepAt(g, to-1)
	return first < from || last > to
}

// energyCell is a cell of a report of energy.
type energyCell energy.Sum

const energyCellBytes = int(unsafe.Sizeof(energyCell{}))

func (c *energyCell) empty() bool                { return *c == energyCell{} }
func (c *energyCell) appendTo(dst []byte) []byte { return (*energy.Sum)(c).Append(dst) }
func (c *energyCell) addFrom(p *parser)          { (*energy.Sum)(c).Join(new(energy.ReadSum(&p.Reader))) }

// ledger gives an Integrator the cells of the meter in hand.
type ledger struct {
	cells    *grid[energyCell, *energyCell]
	roll     *roll
	unplaced energy.Sum
	// grant is asked before the cells grow. After a refusal, no more are made.
	grant   func() error
	refusal error
}

// At implements energy.Rows.
func (l *ledger) At(t int64) energy.Place {
	stay := l.roll.stayAfter(t)
	if l.refusal == nil {
		l.refusal = l.grant()
	}
	switch {
	case stay == nil || l.refusal != nil:
		return energy.Place{Span: point.Span{From: t, To: math.MaxInt64}}
	case t < stay.From:
		return energy.Place{Span: point.Span{From: t, To: stay.From}}
	}
	sum, step := l.cells.at(stay.key, t)
	return energy.Place{Span: point.Span{From: max(step.From, stay.From), To: min(step.To, stay.To)}, Sum: (*energy.Sum)(sum)}
}

// Unplaced implements energy.Rows. A rise counts for the time in which its meter is chosen.
func (l *ledger) Unplaced(rise point.Span) (sum *energy.Sum, part int64) {
	for stay := l.roll.stayAfter(rise.From); stay != nil && stay.From < rise.To; stay = l.roll.stayAfter(stay.To) {
		sum, part = &l.unplaced, part+min(rise.To, stay.To)-max(rise.From, stay.From)
	}
	return sum, part
}

// energyBooks is a router's state while it gathers a report of energy.
type energyBooks struct {
	ledger
	survey     *survey
	integrator energy.Integrator
	answer     *Answer
	// inHand has the notes of the meter in hand, and waiting those of the meters before it that are yet to be joined.
	inHand       account
	waiting      []account
	waitingBytes int
	// passed counts the named meters that have had their turn.
	passed int
	// unanswered has the stretches around the range that could not be read.
	unanswered []point.Span
	// all has the breaks of the rows so far, and whether any is estimated.
	all energy.Sum
	// listed has the rows of some breaks.
	listed Rows
}

// gatherEnergy prepares the answer for a report of energy.
func (a *Answer) gatherEnergy(s *survey) {
	if a.Figures == nil { // The report only serves another.
		a.Figures = new(Figures)
	}
	b := &energyBooks{survey: s, answer: a, ledger: ledger{cells: newGrid[energyCell](s.span, &a.steps, energyCellBytes), roll: &roll{survey: s}}}
	b.all.Estimated, a.Figures.LacksOutskirts = s.unlisted || !s.confirmed, s.unlisted
	if !s.confirmed {
		a.Warn(unconfirmedWarning)
	}
	b.grant = func() error { return a.gatherer.grant() }
	b.integrator = energy.NewIntegrator(s.terms, &b.ledger)
	a.gatherer = &gatherer{
		answer: a, addNote: b.addNote, endMeter: b.endMeter,
		memory: func() int { return b.cells.memory + b.inHand.bytes + b.waitingBytes },
		addCells: func(p *parser) error {
			if (*energyCell)(&b.unplaced).addFrom(p); s.byMeter && len(p.Rest) > 0 {
				return errMalformed
			}
			return b.cells.addTiles(p, b.grant)
		},
		rows: func() cursor {
			b.awaitSilent(nil)
			return chain(b.settle, b.lastRows)
		},
	}
}

// chain returns the rows of some cursors in turn. Each is opened once the one before has ended.
func chain(opens ...func() (cursor, error)) cursor {
	current := cursor(noRows)
	return func() (*Rows, error) {
		for {
			rows, err := current()
			if rows != nil || err != nil || len(opens) == 0 {
				return rows, err
			}
			if current, err = opens[0](); err != nil {
				return nil, err
			}
			opens = opens[1:]
		}
	}
}

func (b *energyBooks) lastRows() (cursor, error) {
	rows := b.rows(nil)
	b.warn()
	b.answer.Figures.TotalValues = []point.Value{
		integer(flag(b.all.Estimated || b.unplaced.Estimated, 1)), integer(b.all.Breaks), figure(b.unplaced.Net().Scaled(1, float64(time.Second))),
	}
	return rows, nil
}

// warn gives the answer its warnings as soon as they are known to be due.
func (b *energyBooks) warn() {
	if b.unplaced.Covered != (energy.Amount{}) {
		b.answer.Warn(uncoveredWarning)
	}
	if b.unplaced.Breaks > 0 {
		b.answer.Warn(missingWarning)
	}
	if b.unplaced.Estimated && b.survey.terms.OnlyBreaks {
		b.answer.Warn(unsureWarning)
	}
	switch {
	case !b.answer.Figures.LacksOutskirts:
	case b.survey.terms.Kind.Quantity.IsTotal():
		b.answer.Warn(outskirtsWarning)
	default:
		b.answer.Warn(edgesWarning)
	}
}

// rows takes the cells out of the grid. They are the meter's, unless that is nil.
func (b *energyBooks) rows(meter []byte) cursor {
	for _, tile := range b.cells.tiles {
		for i := range tile.cells {
			b.all.Breaks, b.all.Estimated = b.all.Breaks+tile.cells[i].Breaks, b.all.Estimated || tile.cells[i].Estimated
		}
	}
	return b.cells.rows(func(r *Rows, key []byte) {
		if r.beginFigures(key); meter != nil {
			r.beginFigures(meter)
			r.Labels = key
		}
	}, b.appendRow)
}

func (b *energyBooks) appendRow(r *Rows, sum *energyCell, step point.Span) {
	// An amount of a power is in value-seconds, and any other in the field's own unit.
	length, power := float64(uint64(step.To-step.From)), b.survey.terms.Kind.Quantity.IsPower()
	asked, _ := b.answer.plan.Reduce.(plan.Energy)
	times, per := 1.0, float64(time.Hour)
	switch {
	case !power && asked.PerHour:
		times, per = time.Hour.Seconds(), length
	case !power:
		per = float64(time.Second)
	case asked.PerHour:
		per = length
	}
	if b.survey.older && sum.Estimated {
		sum.InDoubt = sum.Gross()
	}
	figures := [...]point.Value{
		figure(sum.Covered.Scaled(1, length)), figure(sum.Net().Scaled(times, per)), figure(sum.Gain.Scaled(times, per)), figure(-sum.Loss.Scaled(times, per)),
		integer(flag(sum.Estimated, 1)), integer(sum.Breaks), figure(sum.InDoubt.Scaled(times, per)),
	}
	r.appendFigures(step.From, figures[:len(b.answer.Figures.Columns)]...)
}

// figure returns the Value of a Number.
func figure(f float64) point.Value {
	switch {
	case f == 0:
		return point.Zero
	case math.IsNaN(f):
		f = math.Inf(1)
	}
	return point.FromFloat(f)
}
