package audit

import (
	"fmt"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

const (
	// FreshWithin is how soon an acknowledged point must be readable.
	FreshWithin = 5 * time.Second
	// sumTolerance is the promised precision of a sum, doubled for the audit's own rounding.
	sumTolerance = 2e-12
	// clockSlack allows for the cluster's clock being ahead of the audit's at the edge of a retention.
	clockSlack = time.Second
)

// Check says what one answer must hold.
type Check struct {
	Ledger *Ledger
	// Every point of Meters in [From, To) that was acknowledged by AcknowledgedBy must be there,
	// unless it is older than KeptFor. One that is not there counts as Missing.
	Meters         fleet.Roster
	From, To       time.Time
	AcknowledgedBy time.Time
	KeptFor        time.Duration
	Missing        Fault
	// Partition, if set, must hold every row, whichever meter it is of.
	Partition *client.Partition
	// Source names the answer in examples.
	Source string
}

// walk merges an answer's rows with the meters of a Check.
type walk struct {
	Check
	findings Findings
	next     int
	// meter is nil after the last one. Its points below covered are dealt with.
	meter   *fleet.Meter
	id      string
	covered int64
}

// Rows checks rows that are ordered by meter and time, raw or summaries. Rows of
// other meters are checked only for their placement.
func (c Check) Rows(rows *client.Rows) (Findings, error) {
	w := walk{Check: c}
	w.advance()
	previous, earliest, latest := "", int64(math.MaxInt64), int64(math.MinInt64)
	for rows.Next() {
		row := rows.Row()
		earliest, latest = min(earliest, row.Time.UnixNano()), max(latest, row.Time.UnixNano())
		if c.Partition != nil {
			if !c.Partition.Holds(row.Meter, row.Time) {
				w.findings.note(Misplaced, 1, row.Meter, row.Time.UnixNano(), c.Source)
				continue
			}
			w.findings.Placed++
		}
		if row.Meter < previous {
			w.findings.note(Doubled, row.Count, row.Meter, row.Time.UnixNano(), c.Source+": after meter "+previous)
			continue
		}
		for previous = row.Meter; w.meter != nil && w.id < row.Meter; {
			w.advance()
		}
		if w.meter != nil && w.id == row.Meter {
			w.row(row)
		}
	}
	if rows.Err() != nil {
		return w.findings, rows.Err()
	}
	for w.meter != nil {
		w.advance()
	}
	if stated := rows.Extent(); c.Partition == nil && (earliest < stated.From.UnixNano() || latest >= stated.To.UnixNano()) {
		w.findings.note(Invented, 1, previous, earliest, c.Source+": rows lie outside the range that the answer states")
	}
	return w.findings, nil
}

func (w *walk) advance() {
	if w.meter != nil {
		w.absent(math.MaxInt64)
	}
	w.meter, w.covered = nil, math.MinInt64
	if w.next < w.Meters.Len() {
		w.meter = w.Meters.Meter(w.next)
		w.id = w.meter.ID()
		w.next++
	}
}

func (w *walk) row(row *client.Row) {
	from, to := row.Time.UnixNano(), row.Time.UnixNano()+1
	if row.IsSummary() {
		to = row.End.UnixNano()
		w.findings.SummarizedPoints += row.Count
	} else {
		w.findings.RawPoints++
	}
	if from < w.covered {
		w.findings.note(Doubled, row.Count, w.id, from, w.Source+": it overlaps the row before")
		return
	}
	w.absent(from)
	w.covered = to
	var want tally
	w.gather(&want, w.meter, from, to)
	w.compare(row, &want)
}

// absent deals with the meter's points below a time that no row has covered.
func (w *walk) absent(below int64) {
	for report, batch := range w.meter.Reports(max(w.covered, w.From.UnixNano()), min(below, w.To.UnixNano())) {
		if w.Ledger.duty(report, batch, w.AcknowledgedBy.UnixNano()) == required {
			w.missing(1, report.Stamp(), w.Source)
		}
	}
}

func (w *walk) missing(n, stamp int64, detail string) {
	if time.Since(time.Unix(0, stamp))+clockSlack > w.KeptFor {
		w.findings.Expired += n
	} else {
		w.findings.note(w.Missing, n, w.id, stamp, detail)
	}
}

// Total checks an aggregate with no step, which has one row for all the meters together.
func (c Check) Total(rows *client.Rows) (Findings, error) {
	w := walk{Check: c, id: fmt.Sprintf("%d meters from %s", c.Meters.Len(), c.Meters.Meter(0).ID())}
	total := client.Row{}
	for rows.Next() {
		if total.Count > 0 {
			w.findings.note(Doubled, rows.Row().Count, w.id, c.From.UnixNano(), c.Source+": a second total")
		}
		total = *rows.Row()
	}
	if rows.Err() != nil {
		return w.findings, rows.Err()
	}
	// Over cold data the answer is exact for a wider range, but never for a narrower one.
	from, to := min(c.From.UnixNano(), rows.Extent().From.UnixNano()), max(c.To.UnixNano(), rows.Extent().To.UnixNano())
	var want tally
	for i := range c.Meters.Len() {
		w.gather(&want, c.Meters.Meter(i), from, to)
	}
	total.Time, total.End = time.Unix(0, from), time.Unix(0, to)
	w.findings.SummarizedPoints += total.Count
	w.compare(&total, &want)
	return w.findings, nil
}

// tally sums up all the points that a row may hold, and counts those that it must.
type tally struct {
	possible, required int64
	min, max, sum      [len(fleet.Fields)]float64
}

func (w *walk) gather(t *tally, meter *fleet.Meter, from, to int64) {
	for report, batch := range meter.Reports(from, to) {
		switch w.Ledger.duty(report, batch, w.AcknowledgedBy.UnixNano()) {
		case forbidden:
			continue
		case required:
			t.required++
		}
		values := report.Values()
		if t.possible++; t.possible == 1 {
			t.min, t.max = values, values
		}
		for i, v := range values {
			t.min[i], t.max[i], t.sum[i] = min(t.min[i], v), max(t.max[i], v), t.sum[i]+v
		}
	}
}

// compare checks values only if the row holds every point that it may, since
// nothing says which of the optional points a smaller count leaves out.
func (w *walk) compare(row *client.Row, want *tally) {
	stamp := row.Time.UnixNano()
	counts := func() string {
		return fmt.Sprintf("%s: the row counts %d points, not %d to %d", w.Source, row.Count, want.required, want.possible)
	}
	switch {
	case row.Count > 0 && want.possible == 0:
		w.findings.note(Invented, row.Count, w.id, stamp, w.Source)
	case row.Count > want.possible:
		w.findings.note(Doubled, row.Count-want.possible, w.id, stamp, counts())
	case row.Count < want.required:
		w.missing(want.required-row.Count, stamp, counts())
	case row.Count > 0 && row.Count == want.possible && !want.matches(row):
		w.findings.note(WrongValue, 1, w.id, stamp, fmt.Sprintf("%s: got %v, want %+v", w.Source, row.Fields, *want))
	}
}

func (t *tally) matches(row *client.Row) bool {
	matched := 0
	for i, name := range fleet.Fields {
		for _, f := range row.Fields {
			// Every value is positive, so a sum is also the sum of magnitudes.
			if f.Name == name && f.Count == t.possible && f.Min == t.min[i] && f.Max == t.max[i] &&
				math.Abs(f.Sum-t.sum[i]) <= sumTolerance*t.sum[i] {
				matched++
				break
			}
		}
	}
	return matched == len(fleet.Fields) && len(row.Fields) == matched
}
