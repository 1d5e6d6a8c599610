package query

import (
	"bytes"
	"unsafe"

	loops "github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// sumByMeter yields one summary for each meter and step. Where the rows' labels change, a step ends and begins again.
func sumByMeter(source cursor, s *steps, fields int) cursor {
	in, sum, out := lookahead{source: source}, newTally(fields), new(Rows)
	var cuts []int
	goesOn := func() bool { return in.moreOf(out.Meter) && bytes.Equal(in.rows.Labels, out.Labels) }
	return func() (*Rows, error) {
		if !in.more() {
			return nil, in.err
		}
		out.Labels = append(out.Labels[:0], in.rows.Labels...)
		for out.reset(in.rows.Meter, fields); len(out.Times) < column.MaxRows && goesOn(); {
			// The steps that end within the run need no tally, and are added up a field at a time.
			cuts, out.Times = in.passSteps(s, cuts[:0], out.Times)
			out.appendSums(in.rows, cuts)
			start, end := s.span(in.time() + s.lagOf(in.rows))
			for goesOn() && in.time() < end-s.lagOf(in.rows) {
				in.addBefore(end-s.lagOf(in.rows), sum)
			}
			sum.moveTo(out, start)
		}
		return out, in.err
	}
}

// passSteps moves past the steps that end before the current run's last row, but leaves room for one more start in a run. It appends
// their starts, and the indexes at which the first begins and each ends.
func (l *lookahead) passSteps(s *steps, cuts []int, starts []int64) ([]int, []int64) {
	times, lag, rows := l.rows.Times, s.lagOf(l.rows), 1
	for cuts = append(cuts, l.at); len(starts) < column.MaxRows-1; {
		start, end := s.span(times[l.at] + lag)
		// A step mostly has as many rows as the one before.
		to := l.at + rows
		if end -= lag; to >= len(times) || times[to-1] >= end || times[to] < end {
			to = l.rows.reach(l.at, end)
		}
		if to == len(times) {
			break
		}
		cuts, starts, rows, l.at = append(cuts, to), append(starts, start), to-l.at, to
	}
	return cuts, starts
}

// appendSums appends all but the time of a summary for the rows of src between each two cuts.
func (r *Rows) appendSums(src *Rows, cuts []int) {
	for i, to := range cuts[1:] {
		r.Counts = append(r.Counts, src.points(cuts[i], to))
	}
	for f := range r.Fields {
		into, integers := &r.Fields[f], src.integers(f)
		for i, to := range cuts[1:] {
			switch from := cuts[i]; {
			case integers != nil && appendSmall(into, integers[from:to], src.scales[f]):
			case !src.Raw() && to == from+1:
				only := &src.Fields[f]
				into.Append(only.Counts[from], only.Min[from], only.Max[from], only.Sum[from])
			default:
				var total block.Total
				src.addField(&total, f, from, to)
				total.AppendTo(into)
			}
		}
	}
}

// appendSmall appends the summary of up to column.MaxRows decimals. It returns false, and appends nothing, if their sum
// might overflow a decimal.
func appendSmall(into *point.FieldSummaries, integers []int64, scale int) bool {
	sum := loops.SumOf(integers)
	if max(sum.Greatest, -sum.Least) >= point.MantissaLimit/column.MaxRows {
		return false
	}
	into.Append(sum.Count, point.FromDecimal(sum.Least, scale), point.FromDecimal(sum.Greatest, scale), point.FromDecimal(sum.Total, scale))
	return true
}

// integers returns the scaled integers of field f, or nil if the rows hold Values or summaries.
func (r *Rows) integers(f int) []int64 {
	if f >= len(r.scales) || r.scales[f] == column.AsValues {
		return nil
	}
	return r.scaled(f).Integers
}

// scaled returns field f of the points from index from up to to, in the rows' own memory.
func (r *Rows) scaled(f int) column.Scaled {
	values, scale := r.Values[f], column.AsValues
	if f < len(r.scales) {
		scale = r.scales[f]
	}
	return column.Scaled{Integers: unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(values))), len(values)), Scale: scale}
}

// integers returns a cursor whose rows keep their values as scaled integers. That saves making a Value of each only to
// take it apart again.
func (t *tiers) integers(source point.Cursor[block.Columns], fields int) cursor {
	t.closers = append(t.closers, source.Close)
	var missing []point.Value
	return adapt(source, t.skip, func(r *Rows, piece *block.Columns, skip point.FieldSet) {
		r.Meter, r.Times, r.Values, r.scales = piece.Meter, piece.Times, r.Values[:0], r.scales[:0]
		for f := range fields {
			switch {
			case skip.Has(f):
			case piece.Fields.Has(f):
				own := &piece.Columns[(piece.Fields & point.FirstFields(f)).Len()]
				r.Values, r.scales = append(r.Values, own.Values()), append(r.scales, own.Scale)
			default:
				for len(missing) < len(piece.Times) {
					missing = append(missing, point.Missing)
				}
				r.Values, r.scales = append(r.Values, missing[:len(piece.Times)]), append(r.scales, column.AsValues)
			}
		}
	})
}
