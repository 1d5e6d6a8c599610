package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// figureFormat spells the rows of an answer that has Figures. The format that it wraps gives the headers and the end.
type figureFormat struct {
	rowFormat
	form   *readForm
	answer *query.Answer
	times  timePrinter
	head   []byte // what comes before a row's time
	rows   bool   // whether a row has been written
}

func newFigureFormat(form *readForm, answer *query.Answer, plain rowFormat) *figureFormat {
	return &figureFormat{rowFormat: plain, form: form, answer: answer, times: timePrinter{precision: form.precision}}
}

func (f *figureFormat) fork() rowFormat {
	other := newFigureFormat(f.form, f.answer, f.rowFormat)
	other.rows = true
	return other
}

func (f *figureFormat) begin(dst []byte, header http.Header) []byte {
	if start := f.rowFormat.begin(dst, header); f.form.format == "json" {
		return start
	}
	return append(append(appendCSVNames(dst, f.form, f.answer), strings.Join(f.answer.Figures.Names(), ",")...), '\n')
}

func (f *figureFormat) appendRows(dst []byte, r *query.Rows) []byte {
	if f.form.format == "json" {
		return f.appendJSONRows(dst, r)
	}
	figures := f.answer.Figures
	f.head = appendCSVKey(f.head[:0], f.form, f.answer, r)
	for i, t := range r.Times {
		if dst = append(dst, f.head...); figures.Timed {
			dst = append(f.times.append(append(f.times.append(dst, t), ','), f.answer.EndOf(r, i)), ',')
		}
		for c := range figures.Columns {
			dst = append(appendFigure(dst, &figures.Columns[c], r.Values[c][i], "", ""), ',')
		}
		dst[len(dst)-1] = '\n'
	}
	return dst
}

func (f *figureFormat) appendJSONRows(dst []byte, r *query.Rows) []byte {
	figures, quote := f.answer.Figures, ""
	if f.form.precision == rfc3339 {
		quote = `"`
	}
	f.head = appendJSONKey(append(f.head[:0], "\n{"...), f.answer, r)
	for i, t := range r.Times {
		if f.rows {
			dst = append(dst, ',')
		}
		if dst, f.rows = append(dst, f.head...), true; figures.Timed {
			dst = append(f.times.append(append(append(dst, `"time":`...), quote...), t), quote...)
			dst = append(append(f.times.append(append(append(dst, `,"end":`...), quote...), f.answer.EndOf(r, i)), quote...), ',')
		}
		flagged := false
		for c := range figures.Columns {
			if figure, v := &figures.Columns[c], r.Values[c][i]; flagged || !figure.Flagged {
				dst, flagged = appendMember(dst, figure, v), flagged || figure.Type == plan.Flag && v != point.Zero
			}
		}
		dst[len(dst)-1] = '}'
	}
	return dst
}

// appendMember appends a figure as a member of an object, and a comma. A flag that is not set is left out.
func appendMember(dst []byte, figure *plan.Column, v point.Value) []byte {
	if figure.Type == plan.Flag && v == point.Zero {
		return dst
	}
	dst = append(append(append(dst, '"'), figure.Name...), `":`...)
	return append(appendFigure(dst, figure, v, `"`, "null"), ',')
}

func appendFigure(dst []byte, figure *plan.Column, v point.Value, quote, overflow string) []byte {
	switch figure.Type {
	case plan.Flag:
		return strconv.AppendBool(dst, v != point.Zero)
	case plan.Word:
		return append(append(append(dst, quote...), figure.Words[int(v.Float())]...), quote...)
	}
	return appendValue(dst, v, overflow)
}

// appendTotals appends the figures of a whole answer as members of its object, each after a comma.
func appendTotals(dst []byte, figures *query.Figures) []byte {
	if figures == nil {
		return dst
	}
	dst = append(dst, ',')
	for i := range figures.Totals {
		dst = appendMember(dst, &figures.Totals[i], figures.TotalValues[i])
	}
	return dst[:len(dst)-1]
}

// appendJSONKey appends the members for whichever of a meter and labels the rows have, each with a comma.
func appendJSONKey(dst []byte, a *query.Answer, r *query.Rows) []byte {
	meter, key := r.Key(a.HasMeters())
	if len(meter) > 0 {
		dst = append(appendJSONText(append(dst, `"meter":`...), meter), ',')
	}
	if len(key) == 0 {
		return dst
	}
	dst = append(dst, `"labels":{`...)
	for i, value := range query.LabelValues(key) {
		dst = append(appendJSONText(append(appendJSONText(dst, []byte(a.By[i])), ':'), value), ',')
	}
	return append(dst[:len(dst)-1], "},"...)
}

// appendCSVNames appends the names of the columns that hold a row's meter and its labels, each with a comma.
func appendCSVNames(dst []byte, f *readForm, a *query.Answer) []byte {
	for _, name := range a.KeyNames() {
		dst = append(AppendCSVText(dst, []byte(name), f.exactIDs), ',')
	}
	return dst
}

// appendCSVKey appends a row's cells in those columns.
func appendCSVKey(dst []byte, f *readForm, a *query.Answer, r *query.Rows) []byte {
	meter, key := r.Key(a.HasMeters())
	if a.HasMeters() {
		dst = append(AppendCSVText(dst, meter, f.exactIDs), ',')
	}
	for _, value := range query.LabelValues(key) {
		dst = append(AppendCSVText(dst, value, f.exactIDs), ',')
	}
	return dst
}
