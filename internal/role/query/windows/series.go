// Package windows has the arithmetic of plan.Windows: what a window of one series comes to, and the aggregate of many series.
// Stores do nearly all of it. A router does the same for the meters that lay in several groups, so an answer does not depend on the layout.
package windows

import (
	"errors"
	"math"
	"slices"
	"time"

	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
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

// Merge makes s the points of some series, no two of which have the same time. It uses those up.
func (s *Series) Merge(parts []Series) {
	for s.Reset(); len(parts) > 0; {
		first, until := 0, int64(math.MaxInt64)
		for i := 1; i < len(parts); i++ {
			if parts[i].Times[0] < parts[first].Times[0] {
				first, until = i, parts[first].Times[0]
			} else {
				until = min(until, parts[i].Times[0])
			}
		}
		part := &parts[first]
		n, _ := slices.BinarySearch(part.Times, until)
		n = max(n, 1)
		s.Add(part.Times[:n], column.Scaled{Integers: part.Values.Integers[:n], Scale: part.Values.Scale})
		if part.Times, part.Values.Integers = part.Times[n:], part.Values.Integers[n:]; len(part.Times) == 0 {
			parts = slices.Delete(parts, first, first+1)
		}
	}
}

// Append encodes a series that is not empty. Each time is given by how its gap differs from the one before, and each integer by its step.
func (s *Series) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(s.Values.Scale)), uint64(len(s.Times)))
	var last, gap, integer int64
	for i, t := range s.Times {
		dst = binary.AppendVarint(binary.AppendVarint(dst, t-last-gap), s.Values.Integers[i]-integer)
		last, gap, integer = t, t-last, s.Values.Integers[i]
	}
	return dst
}

// Read returns what Append encoded, in the memory that follows the room's points. It adds to those.
func Read(r *varint.Reader, room *Series) Series {
	scale, count, first := int(r.Int()), r.Below(len(r.Rest)), len(room.Times)
	if count == 0 || scale != column.AsValues && (scale < 0 || scale > point.MaxScale) {
		r.Fail()
	}
	var last, gap, integer int64
	for ; count > 0 && !r.Bad; count-- {
		gap += r.Int()
		last, integer = last+gap, integer+r.Int()
		room.Times, room.Values.Integers = append(room.Times, last), append(room.Values.Integers, integer)
		if _, places, isDecimal := point.Value(integer).Decimal(); gap < 0 || last < 0 || scale == column.AsValues && isDecimal && places > point.MaxScale {
			r.Fail()
		}
	}
	return Series{room.Times[first:], column.Scaled{Integers: room.Values.Integers[first:], Scale: scale}}
}

// Sample is what one window came to.
type Sample struct {
	Window int
	Value  float64
	// Last is the time of the window's last point.
	Last int64
}

// Evaluate appends a sample for each window that has a point, unless the plan's operations drop it.
func (s *Series) Evaluate(dst []Sample, w *plan.Windows) ([]Sample, error) {
	from, to, times := 0, 0, s.Times
	for window := 0; window < w.Count && from < len(times); window++ {
		end := w.End(window)
		for from < len(times) && times[from] <= end-int64(w.Reach) {
			from++
		}
		for to = max(to, from); to < len(times) && times[to] <= end; {
			to++
		}
		if from == to {
			if from < len(times) && w.Step > 0 {
				window += int((times[from] - end - 1) / int64(w.Step)) // The windows up to the next point are empty too.
			}
			continue
		}
		value := s.valueOf(w.Function, from, to)
		if math.IsInf(value, 0) || math.IsNaN(value) {
			return nil, ErrOverflow
		}
		if value, kept := plan.Apply(w.Then, value); kept {
			dst = append(dst, Sample{window, value, times[to-1]})
		}
	}
	return dst, nil
}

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
	case plan.VarianceOf:
		return s.variance(from, to)
	}
	return math.Sqrt(s.variance(from, to))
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

// variance takes two passes, which need no division for each point, and measures from one of the values, so that equal ones give 0.
func (s *Series) variance(from, to int) float64 {
	const millisecond = int64(time.Millisecond)
	counts := func(i int) bool {
		return i+1 == to || s.Times[i+1]-s.Times[i] >= millisecond || (s.Times[i]+millisecond-1)/millisecond*millisecond < s.Times[i+1]
	}
	var count, sum, squares float64
	origin := s.float(to - 1)
	for i := from; i < to; i++ {
		if counts(i) {
			count, sum = count+1, sum+(s.float(i)-origin)
		}
	}
	for i, mean := from, sum/count; i < to; i++ {
		if counts(i) {
			off := s.float(i) - origin - mean
			squares += off * off
		}
	}
	return squares / count
}
