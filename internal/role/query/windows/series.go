// Package windows has the arithmetic of plan.Windows: what a window of one series comes to, and the aggregate of many series.
// Stores do nearly all of it. A router joins the parts of the meters that lay in several groups.
package windows

import (
	"errors"
	"math"
	"slices"
	"time"

	"iter"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// ErrOverflow says that a window's sum is not finite.
var ErrOverflow = errors.New("the values of a window are too large to add")

// Series is the values that one field of a meter has, in order of time. The zero Series is empty.
type Series struct {
	Times  []int64
	Values column.Scaled
	// offsets is memory for a variance.
	offsets []float64
}

// Reset empties the series, and keeps its memory.
func (s *Series) Reset() { s.Times, s.Values.Integers = s.Times[:0], s.Values.Integers[:0] }

// Add appends later points, less those that are Missing.
func (s *Series) Add(times []int64, values column.Scaled) {
	if len(s.Times) == 0 {
		s.Values.Scale = values.Scale
	}
	if s.Values.Scale != values.Scale && s.addScaled(times, values) {
		return
	}
	if s.Values.Scale == values.Scale && (values.Scale != column.AsValues || !slices.Contains(values.Values(), point.Missing)) {
		s.Times, s.Values.Integers = append(s.Times, times...), append(s.Values.Integers, values.Integers...)
		return
	}
	for i := 0; i < len(s.Times) && s.Values.Scale != column.AsValues; i++ {
		s.Values.Integers[i] = int64(s.Values.At(i))
	}
	s.Values.Scale = column.AsValues
	for i, t := range times {
		if v := values.At(i); v != point.Missing {
			s.Times, s.Values.Integers = append(s.Times, t), append(s.Values.Integers, int64(v))
		}
	}
}

// addScaled is Add for decimals whose scale differs from that of the series, as it does where all of a few values end in 0. It
// reports false, and changes nothing, unless both fit the larger scale.
func (s *Series) addScaled(times []int64, values column.Scaled) bool {
	if s.Values.Scale == column.AsValues || values.Scale == column.AsValues {
		return false
	}
	own, scale := len(s.Times), max(s.Values.Scale, values.Scale)
	ownUnit, addedUnit := point.Pow10[scale-s.Values.Scale], point.Pow10[scale-values.Scale]
	fits := func(integers []int64, unit int64) bool {
		limit := point.MantissaLimit / unit
		return unit == 1 || !slices.ContainsFunc(integers, func(n int64) bool { return n >= limit || n <= -limit })
	}
	if !fits(s.Values.Integers, ownUnit) || !fits(values.Integers, addedUnit) {
		return false
	}
	for i := 0; i < own && ownUnit > 1; i++ {
		s.Values.Integers[i] *= ownUnit
	}
	s.Times, s.Values.Scale = append(s.Times, times...), scale
	for _, n := range values.Integers {
		s.Values.Integers = append(s.Values.Integers, n*addedUnit)
	}
	return true
}

// AddWithin appends the points that another series has in a span.
func (s *Series) AddWithin(other *Series, span point.Span) {
	from, _ := slices.BinarySearch(other.Times, span.From)
	to, _ := slices.BinarySearch(other.Times, span.To)
	s.Add(other.Times[from:to], column.Scaled{Integers: other.Values.Integers[from:to], Scale: other.Values.Scale})
}

// Sample is what one window came to.
type Sample struct {
	Window int
	Value  float64
	// Last is the time of the window's last point.
	Last int64
}

// stretch is the points from one index up to another.
type stretch struct{ from, to int }

// windows yields those that have a point.
func (s *Series) windows(w *plan.Windows) iter.Seq2[int, stretch] {
	return func(yield func(int, stretch) bool) {
		from, to, times := 0, 0, s.Times
		for window := 0; window < w.Count && from < len(times); window++ {
			end := w.End(window)
			for from < len(times) && times[from] <= end-int64(w.Reach) {
				from++
			}
			if to = max(to, from); times[len(times)-1] <= end {
				to = len(times)
			}
			for to < len(times) && times[to] <= end {
				to++
			}
			if from == to && from < len(times) && w.Step > 0 {
				window += int((times[from] - end - 1) / int64(w.Step)) // The windows up to the next point are empty too.
			}
			if from < to && !yield(window, stretch{from, to}) {
				return
			}
		}
	}
}

// Evaluate appends a sample for each window that has a point, unless the plan's operations drop it.
func (s *Series) Evaluate(dst []Sample, w *plan.Windows) (_ []Sample, err error) {
	for window, points := range s.windows(w) {
		if dst, err = appendSample(dst, w, Sample{window, s.valueOf(w.Function, points.from, points.to), s.Times[points.to-1]}); err != nil {
			break
		}
	}
	return dst, err
}

func appendSample(dst []Sample, w *plan.Windows, s Sample) (_ []Sample, _ error) {
	if !isFinite(s.Value) {
		return nil, ErrOverflow
	}
	var kept bool
	if s.Value, kept = plan.Apply(w.Then, s.Value); kept {
		dst = append(dst, s)
	}
	return dst, nil
}

func isFinite(f float64) bool { return math.Abs(f) <= math.MaxFloat64 }

// valueOf returns a function of the points from one index up to another.
func (s *Series) valueOf(function plan.Function, from, to int) float64 {
	switch function {
	case plan.Current, plan.LastValue:
		return s.float(to - 1)
	case plan.Present:
		return 1
	case plan.CountOf:
		return float64(to - from)
	case plan.MinOf, plan.MaxOf:
		return s.extreme(from, to, function == plan.MaxOf)
	case plan.SumOf:
		return s.sum(from, to)
	case plan.MeanOf:
		return s.sum(from, to) / float64(to-from)
	}
	count, _, squares := s.moments(from, to)
	if function == plan.VarianceOf {
		return squares / float64(count)
	}
	return math.Sqrt(squares / float64(count))
}

func (s *Series) float(i int) float64 {
	if s.Values.Scale == column.AsValues {
		return point.Value(s.Values.Integers[i]).Float()
	}
	return s.unscaled(s.Values.Integers[i])
}

func (s *Series) unscaled(integer int64) float64 {
	if max(integer, -integer) > exactIntegers {
		return point.FromDecimal(integer, s.Values.Scale).Float()
	}
	return float64(integer) / float64(point.Pow10[s.Values.Scale])
}

// exactIntegers is how far a float64 holds every integer.
const exactIntegers = 1 << 53

// extreme returns the first of the greatest or the least values, which tells 0 from -0.
func (s *Series) extreme(from, to int, greatest bool) float64 {
	switch integers := s.Values.Integers[from:to]; {
	case s.Values.Scale == column.AsValues:
	case greatest:
		return s.unscaled(slices.Max(integers))
	default:
		return s.unscaled(slices.Min(integers))
	}
	best := s.float(from)
	for i := from + 1; i < to; i++ {
		if v := s.float(i); greatest && v > best || !greatest && v < best {
			best = v
		}
	}
	return best
}

// sum adds decimals exactly, as a cold summary does, so that a sum stays the same when its time goes cold.
func (s *Series) sum(from, to int) float64 {
	var total block.Total
	if s.Values.Scale == column.AsValues {
		total.Add(s.Values.Values()[from:to])
	} else if sum := bulk.SumOf(s.Values.Integers[from:to]); max(sum.Greatest, -sum.Least) < point.MantissaLimit/int64(to-from) {
		return s.unscaled(sum.Total)
	} else {
		total.AddIntegers(s.Values.Integers[from:to], s.Values.Scale)
	}
	_, _, _, sum := total.Result()
	return sum.Float()
}

// moments returns the count and the mean of the last points of their milliseconds, and the sum of their squared distances from that
// mean. It measures from one of the values, so that equal ones give 0.
func (s *Series) moments(from, to int) (count int64, mean, squares float64) {
	const millisecond = int64(time.Millisecond)
	times, integers, offsets, sum := s.Times[from:to], s.Values.Integers[from:to], s.offsets[:0], 0.0
	origin, isScaled, unit := s.float(to-1), s.Values.Scale != column.AsValues, 1.0
	if isScaled {
		unit = float64(point.Pow10[s.Values.Scale])
	}
	for i, t := range times {
		if i+1 < len(times) && times[i+1]-t < millisecond && times[i+1] <= (t+millisecond-1)/millisecond*millisecond {
			continue
		}
		offset := float64(integers[i] - integers[len(integers)-1])
		if !isScaled {
			offset = point.Value(integers[i]).Float() - origin
		}
		offsets, sum = append(offsets, offset), sum+offset
	}
	s.offsets, mean = offsets, sum/float64(len(offsets))
	for _, offset := range offsets {
		squares += (offset - mean) * (offset - mean)
	}
	return int64(len(offsets)), origin + mean/unit, squares / (unit * unit)
}
