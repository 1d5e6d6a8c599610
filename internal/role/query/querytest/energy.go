package querytest

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// This file and totals.go work out energy from the words of the manual, in plain floats. They share no code with package energy.

// EnergyRow names a row of an answer.
type EnergyRow struct {
	Key  string
	Time int64
}

// EnergySum is what such a row has. Seconds is the time that is covered.
type EnergySum struct {
	Value, Import, Seconds, Breaks, EstimatedPart float64
	Estimated                                     bool
}

// EnergyOracle is a question about energy, and then its answer.
type EnergyOracle struct {
	Kind point.FieldKind
	// Hold is 0 if the query gives none.
	From, To, Hold int64
	Facts          map[string]energy.Facts
	// RowOf returns the row in which a meter's time counts, and whether it counts. That may change only at multiples of Grain.
	RowOf func(meter string, t int64) (EnergyRow, bool)
	Grain int64
	// A row that begins before ColdBelow may have whole summaries in its estimated part.
	ColdBelow int64
	// Present is the cluster's time. Readings are due an hour before it.
	Present int64
	// Owns, if set, says which time the reader may see. That too may change only at multiples of Grain.
	Owns func(meter string, t int64) bool

	Rows     map[EnergyRow]EnergySum
	Unplaced float64
	// Uncovered is set if the answer must warn of time that no reading covers, and mayBeUncovered if it may.
	Uncovered, mayBeUncovered bool
	// heard has the meters with a reading in the range.
	heard []string
	// Breaks has those whose steps overlap the chosen time.
	Breaks []Break
}

// Break is a row of a listing of breaks.
type Break struct {
	Meter         string
	Time, End     int64
	Before, After float64
}

// A stretch is some energy over the time from one reading to another.
type stretch struct {
	meter    string
	from, to int64
	amount   float64
	doubted  bool
}

// Add adds one field of some points, which are sorted.
func (o *EnergyOracle) Add(points []Point, field int) {
	o.Rows = map[EnergyRow]EnergySum{}
	var readings []reading
	for i, p := range points {
		if v := p.Values[field]; v != point.Missing && (o.Owns == nil || o.Owns(p.Meter, p.Time) || o.Owns(p.Meter, p.Time-1)) {
			readings = append(readings, reading{p.Time, v.Float()})
		}
		if i+1 < len(points) && points[i+1].Meter == p.Meter {
			continue
		}
		if o.Kind.Quantity.IsTotal() {
			o.addTotal(p.Meter, readings)
		} else {
			o.addHeld(p.Meter, readings)
		}
		if o.Owns != nil && len(readings) > 0 && o.isChosen(p.Meter, 0, readings[0].time) {
			o.mayBeUncovered = true
		}
		if slices.ContainsFunc(readings, func(r reading) bool { _, counts := o.rowAt(p.Meter, r.time); return counts }) {
			o.heard = append(o.heard, p.Meter)
		}
		readings = nil
	}
}

func factAt[T float64 | time.Duration](list []energy.Dated[T], t int64) (value T) {
	for _, fact := range list {
		if fact.From <= t {
			value = fact.Value
		}
	}
	return value
}

func (o *EnergyOracle) holdAt(meter string, t int64) int64 {
	return cmp.Or(o.Hold, int64(max(15*time.Minute, factAt(o.Facts[meter].Intervals, t)*3/2)))
}

// lasts returns for how long a reading counts whose neighbour is so far away.
func (o *EnergyOracle) lasts(meter string, stamp, gap int64) int64 {
	if interval := int64(factAt(o.Facts[meter].Intervals, stamp)); o.Kind.Quantity.IsInterval() && interval > 0 && gap > interval*3/2 {
		if gap >= int64(5*time.Minute) {
			gap = interval
		}
		for gap > interval*3/2 {
			gap -= interval
		}
	}
	return min(gap, o.holdAt(meter, stamp))
}

// addHeld adds the readings of a power, or of intervals.
func (o *EnergyOracle) addHeld(meter string, readings []reading) {
	q := o.Kind.Quantity
	for i, r := range readings {
		stamp, from, to := r.time, r.time, r.time+o.lasts(meter, r.time, math.MaxInt64)
		if q == point.PowerEnd || q == point.EnergyEnd {
			if stamp, from, to = r.time-1, r.time-o.lasts(meter, r.time-1, math.MaxInt64), r.time; i > 0 {
				from = r.time - o.lasts(meter, stamp, r.time-readings[i-1].time)
				o.leave(meter, readings[i-1], r, readings[i-1].time, from)
			}
		} else if i+1 < len(readings) {
			to = r.time + o.lasts(meter, stamp, readings[i+1].time-r.time)
			o.leave(meter, r, readings[i+1], to, readings[i+1].time)
		}
		if i+1 == len(readings) {
			o.leave(meter, r, reading{time: never}, to, never)
		}
		if q.IsPower() {
			o.spread(stretch{meter, from, to, r.value * time.Duration(to-from).Hours(), false})
		} else if row, counts := o.rowAt(meter, stamp); counts {
			sum := o.Rows[row]
			sum.Value, sum.Import = sum.Value+r.value, sum.Import+max(0, r.value)
			sum.Seconds += time.Duration(o.timeIn(meter, row, stamp, from, to)).Seconds()
			o.Rows[row] = sum
		}
	}
}

// timeIn returns how much of the time from one reading to another lies in a row, and is unbroken from a stamp on.
func (o *EnergyOracle) timeIn(meter string, row EnergyRow, stamp, from, to int64) int64 {
	within := func(t int64) bool {
		other, counts := o.rowAt(meter, t)
		return counts && other == row
	}
	start, end := stamp-stamp%o.Grain, stamp-stamp%o.Grain+o.Grain
	for start > from && within(start-1) {
		start -= o.Grain
	}
	for end < to && within(end) {
		end += o.Grain
	}
	return min(end, to, o.To) - max(start, from, o.From)
}

func (o *EnergyOracle) rowAt(meter string, t int64) (EnergyRow, bool) {
	if t < o.From || t >= o.To {
		return EnergyRow{}, false
	}
	return o.RowOf(meter, t)
}

// isChosen reports whether any of some time counts.
func (o *EnergyOracle) isChosen(meter string, from, to int64) bool {
	for t := max(from, o.From); t < min(to, o.To); t += o.Grain - t%o.Grain {
		if _, counts := o.RowOf(meter, t); counts {
			return true
		}
	}
	return false
}

// ownsAll reports whether the reader may see all of some time.
func (o *EnergyOracle) ownsAll(meter string, from, to int64) bool {
	for t := from; o.Owns != nil && t < to; t += o.Grain - t%o.Grain {
		if !o.Owns(meter, t) {
			return false
		}
	}
	return true
}

// never is the time of the reading after a meter's last.
const never = math.MaxInt64

// leave notes some time that is left uncovered between two readings. The answer must know of that if one lies in its range,
// and either the time is due or the other lies within a day of that.
func (o *EnergyOracle) leave(meter string, a, b reading, from, to int64) {
	undeclared := o.Kind.Quantity.IsInterval() && o.Hold == 0 && factAt(o.Facts[meter].Intervals, from) == 0
	if from < to && !undeclared && o.isChosen(meter, from, to) {
		heard := o.From <= a.time && a.time < o.To || o.From < b.time && b.time < o.To
		due := o.isChosen(meter, from, min(to, o.Present-int64(time.Hour)))
		o.Uncovered = o.Uncovered || heard && (due || o.From-day <= a.time && b.time < o.To+day)
		o.mayBeUncovered = o.mayBeUncovered || b.time != never || due
	}
}

// liesInOneRow reports whether all of a stretch does.
func (o *EnergyOracle) liesInOneRow(s stretch) bool {
	first, _ := o.RowOf(s.meter, s.from)
	contained := o.From <= s.from && s.to <= o.To
	for t := s.from; t < s.to && contained; t += o.Grain - t%o.Grain {
		row, counts := o.RowOf(s.meter, t)
		contained = counts && row == first
	}
	return contained
}

// addStep adds a total's step, which counts only in a row that contains it if it is longer than the hold.
func (o *EnergyOracle) addStep(s stretch) {
	from, to := max(s.from, o.From), min(s.to, o.To)
	if s.to-s.from <= o.holdAt(s.meter, s.from) || o.liesInOneRow(s) {
		o.spread(s)
		return
	}
	var chosen int64
	for t := from; t < to; t += o.Grain - t%o.Grain {
		if _, counts := o.RowOf(s.meter, t); counts {
			chosen += min(to-t, o.Grain-t%o.Grain)
			o.Uncovered, o.mayBeUncovered = true, true
		}
	}
	o.Unplaced += s.amount * float64(chosen) / float64(s.to-s.from)
}

func (o *EnergyOracle) spread(s stretch) {
	for t, end := max(s.from, o.From), int64(0); t < min(s.to, o.To); t = end {
		end = min(s.to, o.To, t+o.Grain-t%o.Grain)
		if row, counts := o.RowOf(s.meter, t); counts {
			sum, part := o.Rows[row], s.amount*float64(end-t)/float64(s.to-s.from)
			sum.Value, sum.Import, sum.Seconds = sum.Value+part, sum.Import+max(0, part), sum.Seconds+time.Duration(end-t).Seconds()
			if s.doubted {
				sum.Estimated, sum.EstimatedPart = true, sum.EstimatedPart+math.Abs(part)
			}
			o.Rows[row] = sum
		}
	}
}

func near(x, y float64) bool { return math.Abs(x-y) <= 1e-7+1e-10*math.Abs(y) }

// Check reads an answer of Energy to its end, and returns how it differs from the oracle's. It uses the oracle's Rows up.
func (o *EnergyOracle) Check(a *query.Answer) error {
	rows, err := a.Next()
	for last := (EnergyRow{Time: math.MinInt64}); rows != nil; rows, err = a.Next() {
		for i, t := range rows.Times {
			row, figure := EnergyRow{MeterKey(string(rows.Meter), string(rows.Labels)), t}, func(column int) float64 { return rows.Values[column][i].Float() }
			got := EnergySum{Value: figure(1), Import: figure(2), Seconds: figure(0) * time.Duration(a.End(t)-t).Seconds(), Estimated: figure(4) != 0}
			if o.Kind.Quantity.IsTotal() {
				got.Breaks, got.EstimatedPart = figure(5), figure(6)
			}
			if want, due := o.Rows[row]; !due || !near(figure(3), want.Import-want.Value) || !got.matches(want, t < o.ColdBelow) {
				return fmt.Errorf("the row of %q at %d is %+v, and should be %+v", row.Key, t, got, want)
			}
			if row.Key < last.Key || row.Key == last.Key && t <= last.Time {
				return fmt.Errorf("the row %+v follows %+v", row, last)
			}
			delete(o.Rows, row)
			last = row
		}
	}
	warnings := len(a.Remarks())
	if a.Figures.LacksOutskirts {
		warnings--
	}
	for _, remark := range a.Remarks() {
		if strings.Contains(remark, "could not be sought") {
			return fmt.Errorf("the answer warns %q", remark)
		}
		if !strings.Contains(remark, "have no reading in the range, so the rows lack them") {
			continue
		}
		if warnings--; slices.ContainsFunc(o.heard, func(meter string) bool { return strings.Contains(remark, fmt.Sprintf("%+q", meter)) }) {
			return fmt.Errorf("the answer warns %q of a meter that has readings", remark)
		}
	}
	switch warned := warnings > 0; {
	case err != nil:
		return err
	case len(o.Rows) > 0:
		return fmt.Errorf("the answer lacks %.400s", fmt.Sprintf("%+v", o.Rows))
	case !near(a.Figures.TotalValues[2].Float(), o.Unplaced):
		return fmt.Errorf("%v is unplaced, and %v should be", a.Figures.TotalValues[2].Float(), o.Unplaced)
	case warned && !o.mayBeUncovered || !warned && o.Uncovered:
		return fmt.Errorf("the answer warns %q, and time is uncovered: %v", a.Remarks(), o.Uncovered)
	}
	return nil
}

func (s EnergySum) matches(want EnergySum, cold bool) bool {
	part := want.EstimatedPart
	if cold && want.Estimated {
		part = min(max(part, s.EstimatedPart), 2*want.Import-want.Value)
	}
	return near(s.Value, want.Value) && near(s.Import, want.Import) && near(s.Seconds, want.Seconds) && s.Breaks == want.Breaks &&
		s.Estimated == want.Estimated && near(s.EstimatedPart, part)
}

// CheckBreaks is Check for an answer of Breaks.
func (o *EnergyOracle) CheckBreaks(a *query.Answer) error {
	var got []Break
	rows, err := a.Next()
	for ; rows != nil; rows, err = a.Next() {
		for i, t := range rows.Times {
			got = append(got, Break{string(rows.Meter), t, a.EndOf(rows, i), rows.Values[0][i].Float(), rows.Values[1][i].Float()})
		}
	}
	if err == nil && !slices.Equal(got, o.Breaks) {
		return fmt.Errorf("the %d breaks are %.400s, and should be the %d of %.400s", len(got), fmt.Sprint(got), len(o.Breaks), fmt.Sprint(o.Breaks))
	}
	return err
}

// EnergyQuery is a plan of energy whose parts a test can change one by one.
type EnergyQuery struct {
	plan.Plan
	plan.Group
	Field   int
	Hold    time.Duration
	PerHour bool
}

// Planned returns the plan.
func (q EnergyQuery) Planned() plan.Plan {
	return q.Grouped(q.Group, plan.Energy{Field: q.Field, Hold: q.Hold, PerHour: q.PerHour})
}

// MeterKey returns the Key of a meter's rows that carry some labels, or none. Keys sort as the rows do.
func MeterKey(meter, labels string) string {
	if labels == "" {
		return meter
	}
	return strings.ReplaceAll(meter, "\x00", "\x00\x01") + "\x00\x00" + labels
}
