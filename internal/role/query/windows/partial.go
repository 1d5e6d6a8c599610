package windows

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// ErrEdge says that two groups have points that may share a millisecond, of which a variance takes only the last.
var ErrEdge = errors.New("two readings lie within two milliseconds of a move between groups")

// A Partial is what one group has of a window of a meter that other groups had too. Partials can be joined in any order.
type Partial struct {
	Window int
	Count  int64
	// Time is that of the last point, or of an extreme that is zero.
	Time int64
	// value is the last, an extreme, a sum or, for a variance, the mean. squares is then the sum of the squared distances from that.
	value, squares float64
	// atEdge is set if a variance has a point within a millisecond of another group's time.
	atEdge bool
}

// Partials appends one for each window that has a point. Other groups had the meter while it was away.
func (s *Series) Partials(dst []Partial, w *plan.Windows, away []point.Span) []Partial {
	for window, points := range s.windows(w) {
		from, to := points.from, points.to
		p := Partial{Window: window, Count: int64(to - from), Time: s.Times[to-1], value: s.float(to - 1)}
		switch w.Function {
		case plan.MinOf, plan.MaxOf:
			p.value = s.extreme(from, to, w.Function == plan.MaxOf)
			for i := to - 1; i >= from && p.value == 0; i-- {
				if s.float(i) == 0 {
					p.Time = s.Times[i]
				}
			}
		case plan.SumOf, plan.MeanOf:
			p.value = s.sum(from, to)
		case plan.VarianceOf, plan.DeviationOf:
			p.Count, p.value, p.squares = s.moments(from, to)
			p.atEdge = touches(s.Times[from:to], away)
		}
		dst = append(dst, p)
	}
	return dst
}

// touches reports whether any of some times lies within a millisecond of the spans.
func touches(times []int64, spans []point.Span) bool {
	const millisecond = int64(time.Millisecond)
	return slices.ContainsFunc(spans, func(span point.Span) bool {
		i, _ := slices.BinarySearch(times, span.From-millisecond)
		return i < len(times) && times[i]-millisecond < span.To
	})
}

// Join adds another group's partial of the same window and series.
func (p *Partial) Join(other Partial, function plan.Function) error {
	own, theirs := p.value, other.value
	switch function {
	case plan.MinOf, plan.MaxOf:
		isBetter := function == plan.MinOf && theirs < own || function == plan.MaxOf && theirs > own
		if isBetter || theirs == own && other.Time < p.Time {
			p.value, p.Time = other.value, other.Time
		}
	case plan.SumOf, plan.MeanOf:
		if !isFinite(own) || !isFinite(theirs) {
			return ErrOverflow
		}
		var total block.Total
		total.Add([]point.Value{point.FromFloat(own), point.FromFloat(theirs)})
		_, _, _, sum := total.Result()
		p.value = sum.Float()
	case plan.VarianceOf, plan.DeviationOf:
		if p.atEdge && other.atEdge {
			return ErrEdge
		}
		p.value, p.squares = pooled(float64(p.Count), own, p.squares, float64(other.Count), theirs, other.squares)
		p.atEdge = p.atEdge || other.atEdge
	default:
		if other.Time > p.Time {
			p.value, p.Time = other.value, other.Time
		}
	}
	p.Count += other.Count
	return nil
}

// pooled returns the mean of two sets of values and the sum of their squared distances from it, given those of each.
func pooled(count, mean, squares, otherCount, otherMean, otherSquares float64) (_, _ float64) {
	distance, share := otherMean-mean, otherCount/(count+otherCount)
	return mean + distance*share, squares + otherSquares + distance*distance*count*share
}

// Finish appends the sample of a whole window, unless the plan's operations drop it.
func (p *Partial) Finish(dst []Sample, w *plan.Windows) ([]Sample, error) {
	value, count := p.value, float64(p.Count)
	switch w.Function {
	case plan.Present:
		value = 1
	case plan.CountOf:
		value = count
	case plan.MeanOf:
		value /= count
	case plan.VarianceOf:
		value = p.squares / count
	case plan.DeviationOf:
		value = math.Sqrt(p.squares / count)
	}
	return appendSample(dst, w, Sample{p.Window, value, p.Time})
}

// Append encodes the partial.
func (p *Partial) Append(dst []byte, w *plan.Windows) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.Window)), uint64(p.Count))
	dst = appendFloats(binary.AppendUvarint(dst, uint64(w.End(p.Window)-p.Time)), p.value)
	switch {
	case w.Function < plan.VarianceOf:
		return dst
	case p.atEdge:
		return append(appendFloats(dst, p.squares), 1)
	}
	return append(appendFloats(dst, p.squares), 0)
}

// ReadPartial returns what Append encoded.
func ReadPartial(r *varint.Reader, w *plan.Windows) Partial {
	p := Partial{Window: r.Below(w.Count), Count: int64(r.Below(math.MaxInt32))}
	p.Time, p.value = w.End(p.Window)-int64(r.Uint()), readFloat(r)
	if w.Function >= plan.VarianceOf {
		p.squares, p.atEdge = readFloat(r), r.Uint() != 0
	}
	return p
}
