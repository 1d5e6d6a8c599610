package query

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// The stages in this file turn one cursor into another. A store applies one to its own points, and the
// router applies it again to what the groups send.

// lookahead holds the rows of a cursor that a stage has seen but not yet used.
type lookahead struct {
	source cursor
	rows   *Rows // nil at the end
	at     int
	err    error
}

// more reports whether there is an unused row.
func (l *lookahead) more() bool {
	if l.err == nil && (l.rows == nil || l.at == len(l.rows.Times)) {
		l.rows, l.err = l.source()
		l.at = 0
	}
	return l.err == nil && l.rows != nil
}

// moreOf reports whether there is an unused row and it belongs to the meter.
func (l *lookahead) moreOf(meter []byte) bool { return l.more() && bytes.Equal(l.rows.Meter, meter) }

// time returns the start of the first unused row.
func (l *lookahead) time() int64 { return l.rows.Times[l.at] }

// addBefore moves the current run's rows that start before end to the tally.
func (l *lookahead) addBefore(end int64, t *tally) {
	to := l.rows.reach(l.at, end)
	t.add(l.rows, l.at, to)
	l.at = to
}

// stepBytes is about the memory that sumOverall needs for each step that has a point.
func stepBytes(fields int) int { return fields*int(unsafe.Sizeof(block.Total{})) + 112 }

// sumOverall yields one summary for each step, over all meters. The source may come in any order. Each new
// step is announced to grow, which may end the sum with an error.
func sumOverall(source cursor, s *steps, fields int, grow func() error) cursor {
	var out cursor
	return func() (*Rows, error) {
		if out != nil {
			return out()
		}
		in, sums := lookahead{source: source}, block.NewSums(fields, 0, s.span, nil)
		for in.more() {
			known, lag := sums.Len(), s.lagOf(in.rows)
			step := sums.At(in.time() + lag)
			in.addBefore(step.End-lag, (*tally)(step))
			if sums.Len() > known {
				in.err = grow()
			}
		}
		if in.err != nil {
			return nil, in.err
		}
		out = stepRows(sums.Steps(), fields, 0)
		return out()
	}
}

// stepRows yields the steps as summaries of the fields that are not skipped, of which there are so many.
func stepRows(steps []*block.Step, fields int, skip point.FieldSet) cursor {
	out, sum := new(Rows), new(tally)
	return func() (*Rows, error) {
		if len(steps) == 0 {
			return nil, nil
		}
		for out.reset(nil, fields); len(steps) > 0 && len(out.Times) < column.MaxRows; steps = steps[1:] {
			sum.Count, sum.Fields = steps[0].Count, kept(sum.Fields, steps[0].Fields, skip)
			sum.moveTo(out, steps[0].Start)
		}
		return out, nil
	}
}

// newest yields the last row of each meter.
func newest(source cursor) cursor {
	in, out := lookahead{source: source}, new(Rows)
	return func() (*Rows, error) {
		if !in.more() {
			return nil, in.err
		}
		for same := true; same; same = in.moreOf(out.Meter) {
			in.at = len(in.rows.Times)
			out.copyRow(in.rows, in.at-1)
		}
		return out, in.err
	}
}

// lastOfSteps yields the points that hold each field's last value in each step, and few others. The source must be raw.
func lastOfSteps(source cursor, s *steps) cursor {
	in, out := lookahead{source: source}, new(Rows)
	var lasts []int
	return func() (*Rows, error) {
		if !in.more() {
			return nil, in.err
		}
		out.reset(in.rows.Meter, 0)
		out.Values = column.Resized(out.Values, len(in.rows.Values))
		for len(out.Times)+len(out.Values) <= column.MaxRows && in.moreOf(out.Meter) {
			_, end := s.span(in.time())
			from := in.at
			in.at, lasts = in.rows.reach(from, end), lasts[:0]
			for _, values := range in.rows.Values {
				last := in.at - 1
				for last > from && values[last] == point.Missing {
					last--
				}
				lasts = append(lasts, last)
			}
			slices.Sort(lasts)
			for _, i := range slices.Compact(lasts) {
				out.appendPoint(in.rows, i)
			}
		}
		return out, in.err
	}
}

// filter yields the rows that keep accepts.
func filter(source cursor, keep func(r *Rows, i int) bool) cursor {
	in, out := lookahead{source: source}, new(Rows)
	return func() (*Rows, error) {
		for in.more() {
			in.at++
			if keep(in.rows, in.at-1) {
				return out.view(in.rows, in.at-1, in.at), nil
			}
		}
		return nil, in.err
	}
}
