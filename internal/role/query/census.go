package query

import (
	"context"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

func (r *Reader) census(ctx context.Context, p plan.Plan, of plan.Census) (*Answer, error) {
	if p.Skip = plan.Only(0); of.Overdue && startStamped(&r.View().Settings) != 0 {
		p.Skip = point.AllFields &^ startStamped(&r.View().Settings)
	}
	s := &survey{report: reportOfSilence, unheard: true, since: of.Since}
	return r.open(ctx, p, program{op: opNewest, group: plan.Group{By: p.By}, survey: s})
}

// startStamped returns the fields whose readings cannot be sent until an interval after their stamps.
func startStamped(settings *cluster.Settings) (fields point.FieldSet) {
	for field, name := range settings.Fields {
		if settings.FieldKinds[name].Quantity == point.Energy {
			fields = fields.With(field)
		}
	}
	return fields
}

// stretched returns the interval by which such a reading is overdue one interval later than another.
func stretched(interval time.Duration) time.Duration { return interval / 3 * 5 }

// hasAny reports whether a row, which has the fields that are not skipped, has a value of some.
func (r *Rows) hasAny(fields, skip point.FieldSet) bool {
	for field := range (fields &^ skip).All() {
		if at := (point.FirstFields(field) &^ skip).Len(); r.Raw() && at < len(r.Values) && r.Values[at][0] != point.Missing ||
			!r.Raw() && at < len(r.Fields) && r.Fields[at].Counts[0] > 0 {
			return true
		}
	}
	return false
}

// headcount is a cell of a census.
type headcount struct{ meters, silent int64 }

const headcountBytes = 16

// allTime is the only step of a census.
var allTime = steps{width: math.MaxInt64}

func (h *headcount) empty() bool                { return h.meters == 0 }
func (h *headcount) appendTo(dst []byte) []byte { return appendInts(dst, h.meters, h.silent) }
func (h *headcount) addFrom(p *parser)          { h.meters, h.silent = h.meters+p.Int(), h.silent+p.Int() }
func (h *headcount) count(silent bool)          { h.meters, h.silent = h.meters+1, h.silent+flag(silent, 1) }

// pivot returns the earliest time from which a point may show that its meter is not silent, or the nearest time that the census covers.
func (s *survey) pivot() int64 {
	return min(max(min(s.since, s.dueFrom(s.facts.dated.LongestInterval)), s.span.From), s.span.To-1)
}

// dueFrom returns the time from which a meter that reports at an interval should have a reading. With none, that is any time.
func (s *survey) dueFrom(interval time.Duration) int64 {
	if interval == 0 {
		return math.MaxInt64
	}
	return s.at - int64(interval+interval/2)
}

// isSilent judges a meter by its last row, and by any interval that it has. A summary's reading may lie at the end of its bucket.
func (s *survey) isSilent(last *Rows, interval time.Duration, bucket int64) bool {
	latest := last.Times[0]
	switch {
	case last.Unheard():
		latest = s.span.From - 1
	case !last.Raw():
		latest = roundDown(latest, bucket) + bucket - 1
	}
	return last.Times[0] < max(0, s.since) && latest < s.dueFrom(interval)
}

// fillCensus counts the meters that no other group can know of or have heard lately. Every group knows of a meter that has labels, so
// such a one is left to those that have had it since the pivot. If several groups have a say, each sends a note.
func (p *pager) fillCensus() error {
	s, rows := p.req.survey, p.withUnheard(newest(p.nextRows))
	bucket, sentLate := int64(p.src.Settings().ColdBucket), startStamped(p.src.Settings())
	cells, away := newPageGrid[headcount](p, &allTime, headcountBytes), meterSpans{ahead: s.foreign}
	finder, err := p.openFacts(p.req.labelledKeys())
	if err != nil {
		return err
	}
	var note []byte
	for recent := s.recent; ; {
		row, err := rows()
		if row == nil || err != nil {
			cells.finish(nil)
			return err
		}
		if err := finder.findDated(row.Meter); err != nil {
			return blameFacts(err)
		}
		interval := finder.found.IntervalAt(s.at)
		if interval > 0 && row.hasAny(sentLate, p.req.sel.Skip) {
			interval = stretched(interval)
		}
		silent, elsewhere := s.isSilent(row, interval, bucket), away.of(row.Meter)
		for len(recent) > 0 && recent[0].End != "" && recent[0].End <= string(row.Meter) {
			recent = recent[1:]
		}
		switch {
		case p.labelled && (len(recent) == 0 || !recent[0].Contains(row.Meter)):
		case len(elsewhere) > 0 && (!p.labelled || elsewhere[len(elsewhere)-1].To > s.pivot()):
			note = append(appendInts(note[:0], flag(silent, 1)), p.key...)
			p.addNote(noteOfSilence, row.Meter, note)
		default:
			count, _ := cells.at(p.key, 0)
			count.count(silent)
			cells.account()
		}
	}
}

// gatherCensus prepares the answer for a census. A meter is silent if every group that has had it says so.
func (a *Answer) gatherCensus(s *survey) {
	cells := newGrid[headcount](s.span, &allTime, headcountBytes)
	var key []byte
	var heard bool
	a.gatherer = &gatherer{
		answer: a, addCells: func(p *parser) error { return cells.addTiles(p, a.gatherer.grant) }, memory: func() int { return cells.memory },
		addNote: func(_ byte, note *parser) error {
			heard = note.Int() == 0 || heard
			key = note.Rest
			return nil
		},
		endMeter: func([]byte) (cursor, error) {
			count, _ := cells.at(key, 0)
			count.count(!heard)
			heard = false
			return noRows, nil
		},
		rows: func() cursor {
			return cells.rows((*Rows).beginFigures, func(r *Rows, h *headcount, _ point.Span) {
				r.appendFigures(0, integer(h.meters), integer(h.silent), point.FromFloat(float64(h.silent)/float64(h.meters)))
			})
		},
	}
}
