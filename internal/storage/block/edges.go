package block

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A bucket holds its start and not its end, and a PromQL window the reverse. So a point that is stamped exactly at a bucket's
// start has a row of its own. Buckets begin at whole milliseconds, and the nanoseconds of a row's time say what it holds.

// Part is which of a bucket's points a summary holds.
type Part int64

// The parts. A bucket has either a Whole, or an Edge, a Rest or both.
const (
	Whole Part = iota // all, and it is not known whether one is at the start
	Edge              // the one at the start
	Rest              // those after the start
)

// A summary's extremes put -0 below 0, so that they do not depend on order, but PromQL wants the zero that came first. Where
// the two differ, a Rest is stored as pieces in order of time, cut so that each field's first zero shows in one. It is also
// cut where the meter's partition changes. All pieces but the last are numbered from FirstPiece on.
const (
	FirstPiece Part = Rest + 1
	LastPiece  Part = 1000
)

// PartAt returns the start of the bucket whose summary is stored at a time, and the part that it holds.
func PartAt(t int64) (start int64, _ Part) {
	start = point.AlignDown(t, int64(time.Millisecond))
	return start, Part(t - start)
}

func partOf(t int64) Part {
	_, part := PartAt(t)
	return part
}

// WholeBuckets adds up the parts of each bucket, which the source must yield together. Closing the result closes the source.
func WholeBuckets(source point.Cursor[point.Summaries]) point.Cursor[point.Summaries] {
	return &joinedParts{Cursor: source, into: Whole}
}

// WholeRests is WholeBuckets, but adds up only the pieces of each Rest. An extreme that is zero is then the first zero.
func WholeRests(source point.Cursor[point.Summaries]) point.Cursor[point.Summaries] {
	return &joinedParts{Cursor: source, into: Rest}
}

type joinedParts struct {
	point.Cursor[point.Summaries]
	into Part
	out  point.Summaries
}

// joinsNext reports whether row i and the next are added up into one.
func (j *joinedParts) joinsNext(times []int64, i int) bool {
	return i+1 < len(times) && times[i+1]-times[i] < int64(LastPiece) && (j.into == Whole || partOf(times[i]) != Edge)
}

// Next implements point.Cursor.
func (j *joinedParts) Next() (*point.Summaries, error) {
	in, err := j.Cursor.Next()
	if in == nil || in.Times[0] == point.Milestone ||
		j.into == Rest && !slices.ContainsFunc(in.Times, func(t int64) bool { return partOf(t) > Rest }) {
		return in, err
	}
	out, shape := &j.out, summariesShape{}
	shape.reset(out, in.Meter, 0, len(in.Fields))
	for from, to := 0, 0; to < len(in.Times); from = to {
		for to < len(in.Times) && !j.joinsNext(in.Times, to) {
			to++
		}
		if to > from {
			shape.extend(out, in, from, to)
			continue
		}
		for to++; j.joinsNext(in.Times, to-1); {
			to++
		}
		j.appendSum(in, from, to)
	}
	for i, t := range out.Times {
		start, part := PartAt(t)
		out.Times[i] = start + int64(min(part, j.into))
	}
	return out, err
}

// appendSum appends one row for those from index from up to to.
func (j *joinedParts) appendSum(in *point.Summaries, from, to int) {
	var count int64
	for _, n := range in.Counts[from:to] {
		count += n
	}
	row := len(j.out.Times)
	j.out.Times, j.out.Counts = append(j.out.Times, in.Times[from]), append(j.out.Counts, count)
	for f := range in.Fields {
		var total Total
		parts, sum := &in.Fields[f], &j.out.Fields[f]
		total.AddSummaries(parts, from, to)
		total.AppendTo(sum)
		if j.into == Rest {
			sum.Min[row], sum.Max[row] = firstEqual(parts.Min[from:to], sum.Min[row]), firstEqual(parts.Max[from:to], sum.Max[row])
		}
	}
}

// firstEqual returns the first of the values that is the same number as v, or else v.
func firstEqual(values []point.Value, v point.Value) point.Value {
	if i := slices.IndexFunc(values, func(other point.Value) bool { return other.Float() == v.Float() }); i >= 0 {
		return values[i]
	}
	return v
}

// FirstTimeOf returns the time by which a stored row counts in a step: the first that its points can have. A whole bucket passes
// for a rest.
func FirstTimeOf(stored int64) int64 {
	start, part := PartAt(stored)
	if part == Edge {
		return start
	}
	return start + 1
}
