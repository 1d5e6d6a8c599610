package parquetfile

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// addRows gives every column its cells of the first n rows of a run.
func (w *Writer) addRows(r *query.Rows, n int, end rowEnd) {
	keys := len(w.layout.keys())
	meter, labels := r.Key(!w.layout.NoMeters)
	labelColumns := w.columns
	if len(meter) > 0 {
		w.columns[0].repeatText(meter, n)
		labelColumns = w.columns[1:]
	}
	for i, value := range query.LabelValues(labels) {
		labelColumns[i].repeatText(value, n)
	}
	switch rest, figures := w.columns[keys:], w.layout.Figures; {
	case w.layout.IDsOnly:
	case figures != nil:
		if figures.Timed {
			w.addSpans(rest, r, n, end)
			rest = rest[endColumn+1:]
		}
		for i, figure := range figures.Columns {
			rest[i].addFigures(figure, r.Values[i][:n])
		}
	case r.Unheard():
		rest[countColumn].repeat(0, n)
	default:
		if r.Raw() {
			w.addPoints(rest, r, n)
		} else {
			w.addSummaries(rest, r, n, end)
		}
		if r.Posted != nil {
			w.addTimes(&rest[len(rest)-1], r.Posted[:n])
		}
	}
	w.grouped += n
	for i := range w.columns {
		w.columns[i].addNulls(w.grouped - w.columns[i].cells)
	}
}

// addTimes rounds down to the file's unit.
func (w *Writer) addTimes(c *column, times []int64) {
	if !w.layout.Microseconds {
		addWords(c, times)
		return
	}
	words := c.extend(len(times))
	for i, time := range times {
		whole := point.AlignDown(time, microsecond)
		words[i], w.Rounded = uint64(whole/microsecond), w.Rounded || whole != time
	}
}

const microsecond = 1000

func (w *Writer) addSpans(columns []column, r *query.Rows, n int, end rowEnd) {
	starts := r.Times[:n]
	w.addTimes(&columns[timeColumn], starts)
	ends := columns[endColumn].extend(len(starts))
	for i := range starts {
		last := end(r, i) - 1
		if w.layout.Microseconds {
			last = point.AlignDown(last, microsecond) / microsecond
		}
		ends[i] = uint64(last + 1)
	}
}

func (w *Writer) addPoints(columns []column, r *query.Rows, n int) {
	w.addTimes(&columns[timeColumn], r.Times[:n])
	columns[countColumn].repeat(1, n)
	for f, values := range r.Values {
		columns[firstMeanColumn+f].addNumbers(values[:n])
	}
}

func (w *Writer) addSummaries(columns []column, r *query.Rows, n int, end rowEnd) {
	w.addSpans(columns, r, n, end)
	addWords(&columns[countColumn], r.Counts[:n])
	w.means = slices.Grow(w.means[:0], n)[:n]
	for f := range r.Fields {
		field, figures := &r.Fields[f], columns[firstMeanColumn+len(r.Fields)+figuresPerField*f:]
		for i := range w.means {
			// A column only turns its Values into floats, so a mean need not be given its decimal form.
			mean := plan.Mean.Of(field, i)
			if w.means[i] = point.Value(math.Float64bits(mean)); math.IsNaN(mean) {
				w.means[i] = point.Missing
			}
		}
		columns[firstMeanColumn+f].addNumbers(w.means)
		addWords(&figures[0], field.Counts[:n])
		for i, values := range [...][]point.Value{field.Min, field.Max, field.Sum} {
			figures[1+i].addNumbers(values[:n])
		}
	}
}

func (c *column) addFigures(figure plan.Column, values []point.Value) {
	if figure.Type == plan.Number {
		c.addNumbers(values)
		return
	}
	for _, v := range values {
		switch n := int64(v.Float()); figure.Type {
		case plan.Word:
			c.repeatText([]byte(figure.Words[n]), 1)
		case plan.Flag:
			c.repeat(min(uint64(n), 1), 1)
		default:
			c.repeat(uint64(n), 1)
		}
	}
}
