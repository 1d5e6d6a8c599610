package querytest

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

// This file works out energy from the words of the manual, in plain floats. It shares no code with package energy.

// EnergyRow names a row of an answer.
type EnergyRow struct {
	Key  string
	Time int64
}

// EnergySum is what such a row has. Seconds is the time that is covered.
type EnergySum struct {
	Value, Import, Seconds, Breaks float64
	Estimated                      bool
}

// EnergyOracle is a question about energy, and then its answer.
type EnergyOracle struct {
	Kind           point.FieldKind
	From, To, Hold int64
	// RowOf returns the row in which a meter's time counts, and whether it counts. That may change only at multiples of Grain.
	RowOf func(meter string, t int64) (EnergyRow, bool)
	Grain int64

	Rows     map[EnergyRow]EnergySum
	Unplaced float64
	// levels has the readings before the breaks of the meter in hand, and counted what it has added since each.
	levels  []Point
	counted []float64
	// returning is set while a return to one of them is added.
	returning bool
	// skipped is set if the last rise passed over a reading, and overlap is its share of the time since that one.
	skipped bool
	overlap float64
	// opening is the first reading of a session, and rested is set if the counter had rested at 0 after another.
	opening point.Reading
	rested  bool
	// fellLittle is set if that one was small, and isFirst if there was none.
	fellLittle, isFirst bool
}

// Add adds one field of some points, which are sorted.
func (o *EnergyOracle) Add(points []Point, field int) {
	o.Rows = map[EnergyRow]EnergySum{}
	points = slices.DeleteFunc(slices.Clone(points), func(p Point) bool { return p.Values[field] == point.Missing })
	for i, p := range points {
		has := func(offset int) bool {
			return i+offset >= 0 && i+offset < len(points) && points[i+offset].Meter == p.Meter
		}
		if !has(-1) {
			o.levels, o.counted, o.skipped, o.opening = nil, nil, false, point.Reading{}
		}
		from, to := p.Time, p.Time
		switch {
		case o.Kind.Quantity == point.Power && has(1):
			to = min(to+o.Hold, points[i+1].Time)
		case o.Kind.Quantity == point.Power:
			to += o.Hold
		case o.Kind.Quantity == point.PowerEnd && has(-1):
			from = max(from-o.Hold, points[i-1].Time)
		case o.Kind.Quantity == point.PowerEnd:
			from -= o.Hold
		case has(-1):
			back := -1
			if has(-2) {
				back = -2
			}
			for points[i-1].Values[field].Float() == 0 && points[i+back].Values[field].Float() == 0 && has(back-1) {
				back--
			}
			o.addReading(points[i+back], points[i-1], p, field)
		}
		o.spread(p.Meter, from, to, p.Values[field].Float()*time.Duration(to-from).Hours(), 1)
	}
}

// rise is infinite unless it is plausible.
func (o *EnergyOracle) rise(a, b Point, field int) float64 {
	k, d := o.Kind, b.Values[field].Float()-a.Values[field].Float()
	from, to, wraps, hours := a.Values[field].Float(), b.Values[field].Float(), 0.0, float64(b.Time-a.Time)/float64(time.Hour)
	if k.Modulus > 0 {
		wraps = math.Floor((d + k.Slack + 1e-9) / k.Modulus)
	}
	if to == 0 {
		hours = 0
	}
	reset := wraps == 0 && (to == 0 && from != 0 || to > 0 && 2*to < from)
	if d = math.Round((d-wraps*k.Modulus)*1e8) / 1e8; reset || d < -k.Slack || d > k.Slack+k.Rate*hours {
		return math.Inf(1)
	}
	return d
}

// addReading adds a register's reading c, which follows b. a is the one before b, or before all the zeros of which b is the last.
func (o *EnergyOracle) addReading(a, b, c Point, field int) {
	start, rise, value := b, o.rise(b, c, field), c.Values[field].Float()
	step, overlaps, overlap := o.rise(a, b, field), o.skipped, o.overlap
	doubted := math.IsInf(step, 1)
	if o.skipped = false; doubted {
		step = 0
	}
	if a.Values[field].Float() == 0 {
		a.Time = b.Time
	}
	other, hours := o.rise(a, c, field), 1.0
	if b.Values[field].Float() == 0 {
		hours = min(1, 2*time.Duration(c.Time-b.Time).Hours())
	}
	wideOther := value < a.Values[field].Float() && other > o.Kind.Slack+o.Kind.Rate*hours && !math.IsInf(other, 1)
	if wideOther && (other > 11*value || c.Time-a.Time >= 5*(c.Time-b.Time)) {
		other = math.Inf(1)
	}
	unsure, paced := false, 0.0
	if a.Time < b.Time {
		paced = step * float64(c.Time-b.Time) / float64(b.Time-a.Time)
	}
	if value < b.Values[field].Float() && rise > o.Kind.Slack+o.Kind.Rate && !math.IsInf(rise, 1) && rise >= 4*paced {
		if unsure = true; rise-value > 10*max(value, paced) {
			rise = math.Inf(1)
		}
	}
	halves := func(from, to float64) bool { return 0 <= to && 2*to < from && from-to <= o.Kind.Slack }
	first, second, broken := a.Values[field].Float(), b.Values[field].Float(), math.IsInf(rise, 1)
	switch {
	case rise < 0 && halves(first, second):
		start, rise = a, value-first
	case halves(first, second) && halves(second, value):
		start, rise = a, second-first
	case !doubted || value == 0 || math.IsInf(other, 1):
	case !broken && other < 0 && 0 < value && value <= o.Kind.Slack:
	case broken || second == 0 || first != 0 && other < rise:
		start, rise, o.skipped = a, other, first != 0 && second != 0
	}
	if 2*math.Abs(step) > math.Abs(second) {
		step = 0
	}
	unsure = unsure || doubted && !broken && start.Time == b.Time && value != 0 && 0 < first-second && first-second <= min(10*o.Kind.Slack, math.Abs(first)/100)
	unsure = unsure || !doubted && broken && (0 < first-second && first-second <= o.Kind.Slack && halves(second, value) ||
		first-second > o.Kind.Slack && value >= first && !math.IsInf(o.rise(a, c, field), 1))
	reopened := false
	if second == 0 && value > 0 && !math.IsInf(rise, 1) && (start.Time == b.Time || !broken) {
		inDoubt, ended := o.leaveZero(a, b, c, field, start.Time == b.Time)
		if unsure, reopened = unsure || inDoubt, ended; reopened {
			start, rise = b, value
		}
	}
	if overlaps = overlaps && o.skipped; !reopened {
		rise = o.afterLevels(b, c, rise, step, field)
	}
	if o.overlap = rise * float64(c.Time-b.Time) / float64(c.Time-start.Time); overlaps && !o.returning && min(rise, overlap) > 0 {
		start, rise, o.returning = b, max(0, rise-overlap), true
	}
	for i := max(0, len(o.levels)-64); i < len(o.levels) && !math.IsInf(rise, 1); i++ {
		o.counted[i] = math.Round((o.counted[i]+rise)*1e10) / 1e10
	}
	defer func() { o.returning = false }()
	if unsure || wideOther && doubted && value != 0 {
		o.doubt(start, c)
	}
	covers := 1.0
	if overlaps || value == 0 || second == 0 || halves(first, second) || halves(second, value) {
		o.addRise(b, c, 0, 1)
		covers = 0
	}
	o.addRiseOrBreak(start, c, rise, covers)
}

func (o *EnergyOracle) addRiseOrBreak(start, c Point, rise, covers float64) {
	if !math.IsInf(rise, 1) {
		o.addRise(start, c, rise, covers)
	} else if row, counts := o.RowOf(c.Meter, c.Time); counts && o.From <= c.Time && c.Time < o.To {
		sum := o.Rows[row]
		sum.Breaks++
		o.Rows[row] = sum
	}
}

// leaveZero follows a counter's sessions. Unless the rise into c is from the zero b, it reports whether the zeros may have ended one,
// and whether they count as its end.
func (o *EnergyOracle) leaveZero(a, b, c Point, field int, fromZero bool) (inDoubt, ended bool) {
	small := func(v float64) bool { return 0 < v && v <= o.Kind.Slack+o.Kind.Rate }
	first, value, opened := a.Values[field].Float(), c.Values[field].Float(), o.opening.Value.Float()
	session, rests := 0 < first && first <= o.Kind.Slack+24*o.Kind.Rate, 2*(c.Time-a.Time) > 5*(c.Time-b.Time)
	if fromZero {
		o.opening, o.rested, o.fellLittle, o.isFirst = point.Reading{}, session && rests, small(first), first == 0
	} else if small(first) && small(value) && o.opening.Time != 0 && a.Time-o.opening.Time <= int64(14*24*time.Hour) {
		inDoubt, ended = o.rested || first == opened || o.isFirst && rests, o.rested && o.fellLittle && first == opened && (rests || value != first)
	}
	if inDoubt && rests && value <= first {
		o.opening.Time = c.Time
	}
	if ended || fromZero && (first == 0 || session) {
		o.opening = point.Reading{Time: c.Time, Value: c.Values[field]}
	}
	return inDoubt, ended
}

// doubt marks the rows that a rise between two readings counts in.
func (o *EnergyOracle) doubt(a, b Point) {
	returning := o.returning
	o.returning = true
	o.addRise(a, b, 0, 0)
	o.returning = returning
}

// afterLevels returns what is left of the rise into c if that is a return to where the register stood before a break.
func (o *EnergyOracle) afterLevels(b, c Point, rise, step float64, field int) float64 {
	if math.IsInf(rise, 1) {
		if b.Values[field].Float() != 0 {
			o.levels, o.counted = append(o.levels, b), append(o.counted, 0)
		}
		return rise
	}
	leap, value := rise, c.Values[field].Float()
	little := min(leap/2, value/10)
	for i := max(0, len(o.levels)-64); i < len(o.levels) && leap > max(o.Kind.Slack, min(10*o.Kind.Slack, value/100), min(value/2, 2*math.Abs(step))); i++ {
		if rest := o.rise(o.levels[i], c, field) - o.counted[i]; math.Abs(o.counted[i]) < little && -little < rest && rest < min(rise, 0.999*leap) {
			rise, o.returning = rest, true
		}
	}
	return rise
}

func (o *EnergyOracle) addRise(a, b Point, rise, covers float64) {
	from, to := max(a.Time, o.From), min(b.Time, o.To)
	first, _ := o.RowOf(b.Meter, a.Time)
	always, ever := from == a.Time && to == b.Time, false
	for t := from; t < to && b.Time-a.Time > o.Hold; t += o.Grain - t%o.Grain {
		row, counts := o.RowOf(b.Meter, t)
		always, ever = always && counts && row == first, ever || counts
	}
	if always || b.Time-a.Time <= o.Hold {
		o.spread(b.Meter, a.Time, b.Time, rise, covers)
	} else if ever {
		o.Unplaced += rise * float64(to-from) / float64(b.Time-a.Time)
	}
}

func (o *EnergyOracle) spread(meter string, from, to int64, amount, covers float64) {
	for t, end := max(from, o.From), int64(0); t < min(to, o.To); t = end {
		end = min(to, o.To, t+o.Grain-t%o.Grain)
		if row, counts := o.RowOf(meter, t); counts {
			sum, part := o.Rows[row], amount*float64(end-t)/float64(to-from)
			sum.Value, sum.Import, sum.Seconds = sum.Value+part, sum.Import+max(0, part), sum.Seconds+covers*time.Duration(end-t).Seconds()
			sum.Estimated = sum.Estimated || o.returning
			o.Rows[row] = sum
		}
	}
}

// Check reads an answer of Energy to its end, and returns how it differs from the oracle's. It uses the oracle's Rows up.
func (o *EnergyOracle) Check(a *query.Answer) error {
	near := func(x, y float64) bool { return math.Abs(x-y) <= 1e-7+1e-10*math.Abs(y) }
	register := o.Kind.Quantity == point.Register
	rows, err := a.Next()
	for last := (EnergyRow{Time: math.MinInt64}); rows != nil; rows, err = a.Next() {
		for i, t := range rows.Times {
			row, figure := EnergyRow{string(rows.Meter), t}, func(column int) float64 { return rows.Values[column][i].Float() }
			got := EnergySum{Value: figure(1), Import: figure(2), Seconds: figure(0) * time.Duration(a.End(t)-t).Seconds()}
			want, due := o.Rows[row]
			if register {
				got.Breaks, want.Import = figure(5), max(0, want.Value)
			}
			if !due || !near(got.Value, want.Value) || !near(got.Import, want.Import) || !near(figure(3), want.Import-want.Value) ||
				!near(got.Seconds, want.Seconds) || got.Breaks != want.Breaks || (figure(4) != 0) != want.Estimated {
				return fmt.Errorf("the row of %q at %d is %+v, with estimated %v, and should be %+v", row.Key, t, got, figure(4), want)
			}
			if row.Key < last.Key || row.Key == last.Key && t <= last.Time {
				return fmt.Errorf("the row %+v follows %+v", row, last)
			}
			delete(o.Rows, row)
			last = row
		}
	}
	switch {
	case err != nil:
		return err
	case len(o.Rows) > 0:
		return fmt.Errorf("the answer lacks %.400s", fmt.Sprintf("%+v", o.Rows))
	case !near(a.Figures.TotalValues[2].Float(), o.Unplaced):
		return fmt.Errorf("%v is unplaced, and %v should be", a.Figures.TotalValues[2].Float(), o.Unplaced)
	}
	return nil
}
