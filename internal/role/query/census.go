package query

import (
	"context"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Silent returns the last row of each meter that has had no point from a time on. If the query chooses by labels, a meter that has
// those and no point at all gets a row at the time Never.
func (r *Reader) Silent(ctx context.Context, q Query, since int64) (*Answer, error) {
	p := plan{op: opNewest}
	if len(q.Labels) > 0 {
		p.survey = &survey{unheard: true}
	}
	a, err := r.latest(ctx, q, p)
	if err == nil {
		a.KeepSilent(since)
	}
	return a, err
}

// Census counts, for each combination of the labels in by, all meters and those that are silent. A meter counts if it
// has a label or a point. With overdue, one that has an interval is silent only once its next reading is overdue.
func (r *Reader) Census(ctx context.Context, q Query, since int64, by []string, overdue bool) (*Answer, error) {
	q.Skip = point.AllFields &^ 1
	s := &survey{report: reportOfSilence, unheard: true, since: since, overdue: overdue}
	return r.open(ctx, q, plan{op: opNewest, grouping: Grouping{By: by}, survey: s})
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
	bucket := int64(p.src.Settings().ColdBucket)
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
		silent, elsewhere := s.isSilent(row, finder.found.IntervalAt(s.at), bucket), away.of(row.Meter)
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
	a.Figures = &Figures{Columns: []Figure{{Name: "meters", Kind: Integer}, {Name: "silent", Kind: Integer}, {Name: "share"}}}
	cells := newGrid[headcount](s, &allTime, headcountBytes)
	var key []byte
	var heard bool
	a.gatherer = &gatherer{
		answer: a, addCells: cells.addTiles, memory: func() int { return cells.memory },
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
