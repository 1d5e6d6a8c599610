package query

import (
	"errors"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// A long report of energy reads the cold tier's hours, which have a twelfth of its rows. An hour's flow cannot be used if the meter's
// labels change within it, if another group may have some of its readings, or if it leaves a step in doubt. The page checks each flow
// for that, and reads such an hour again by bucket. See journal/energy.md.

const (
	hour = int64(time.Hour)
	// The hours of a month take as much room as the buckets of leastHourlySpan.
	leastHourlySpan = 3 * day
	// Reading one hour again by bucket costs about what reading rowsPerReread hours has saved. A page gives up the
	// hours once its rereads exceed that break-even number by more than freeRereads.
	rowsPerReread, freeRereads = 8192, 8
)

var errManyRereads = errors.New("the hours cost more than the buckets")

// readHours lets a report of energy read the hours if those suit it. It then widens the cold bounds of the time that is read, since
// a file's hours serve only a range that cuts none of them. The further readings change no answer.
func (r *request) readHours(known edges, bucket int64) {
	s, sel := r.survey, &r.sel
	s.hourly = s.terms.Hold >= energy.JoinedGap && hour%bucket == 0 && min(sel.To, known.cold)-sel.From >= leastHourlySpan && !listsFew(*sel) &&
		(s.outskirts == nil || sel.From%hour == 0 && sel.To%hour == 0)
	if !s.hourly {
		return
	}
	if sel.From = max(roundDown(sel.From, hour), known.retained); sel.To < known.cold {
		sel.To = roundUp(sel.To, hour)
	}
}

// makeFrom is make for a survey. If the page gives up the hours, it starts again by bucket, and later pages do not try them.
func (m pageMaker) makeFrom(src surveySource, req *request) (page, error) {
	m.src = src
	g, err := m.make(new(*req), position{})
	if errors.Is(err, errManyRereads) {
		m.dropHeld()
		req.survey.hourly = false
		g, err = m.make(req, position{})
		g.flags |= flagByBucket
	}
	return g, err
}

// stepOrRest returns the step of the report that holds a time, or else all the time before the report or after it.
func (s surveySource) stepOrRest(t int64) (start, end int64) {
	span := s.survey.span
	switch {
	case t < span.From:
		return math.MinInt64, span.From
	case t >= span.To:
		return span.To, math.MaxInt64
	}
	start, end = s.steps.span(t)
	return max(start, span.From), min(end, span.To)
}

// addRow adds the readings of a cold row of the meter in hand.
func (e *energyPage) addRow(row *energy.Row) error {
	first, last := row.Flow.Ends[0].Time, row.Flow.Last().Time
	e.arrive(first)
	if e.req.survey.hourly && first != last && (!e.staysThrough(last) || last >= roundDown(first, e.bucket)+e.bucket && !e.integrator.Suits(row)) {
		return e.reread(first, last)
	}
	e.integrator.AddRow(row)
	return nil
}

// rowOf returns a row that has a Flow.
func rowOf(f *point.FieldSummaries, i int) energy.Row {
	return energy.Row{Flow: &f.Flows[i], Count: f.Counts[i], Least: f.Min[i], Greatest: f.Max[i], Sum: f.Sum[i]}
}

// reread adds the meter's readings from the time first through the time last, from their buckets.
func (e *energyPage) reread(first, last int64) error {
	if e.rereads++; e.rereads > freeRereads+e.scanned/rowsPerReread {
		return errManyRereads
	}
	sel, field := e.req.sel, 0
	for sel.Skip.Has(field) {
		field++
	}
	sel.Meters, sel.Parts, sel.From, sel.To = []string{string(e.id)}, true, roundDown(first, e.bucket), roundUp(last+1, e.bucket)
	return block.Each(e.src.ColdSummaries(sel), func(buckets *point.Summaries) error {
		f := &buckets.Fields[field]
		for i := range f.Flows {
			if t := f.Flows[i].Ends[0].Time; f.Flows[i].Known > 0 && first <= t && t <= last {
				e.arrive(t)
				e.row = rowOf(f, i)
				e.integrator.AddRow(&e.row)
			}
		}
		return nil
	})
}
