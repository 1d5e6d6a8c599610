package api

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// csvFormat spells an answer as a table whose columns do not depend on the tier: meter, time, end, count,
// each field's value or mean, and then each field's count, min, max and sum. The change feed adds posted.
type csvFormat struct {
	form   *readForm
	answer *query.Answer
	times  timePrinter
	head   []byte
}

func (c *csvFormat) begin(dst []byte, header http.Header) []byte {
	c.times.precision = c.form.precision
	header.Set("Content-Type", "text/csv; charset=utf-8")
	setExtentHeaders(header, c.form, c.answer)
	if c.form.idsOnly {
		return append(dst, "meter\n"...)
	}
	dst = append(appendCSVNames(dst, c.form, c.answer), "time,end,count"...)
	for _, name := range c.answer.Fields {
		dst = append(dst, ","+name...)
	}
	for _, name := range c.answer.Fields {
		dst = append(dst, ","+name+".count,"+name+".min,"+name+".max,"+name+".sum"...)
	}
	if c.answer.IsFeed() {
		dst = append(dst, ",posted"...)
	}
	return append(dst, '\n')
}

func (c *csvFormat) fork() rowFormat {
	return &csvFormat{form: c.form, answer: c.answer, times: timePrinter{precision: c.form.precision}}
}

var signedNumber = regexp.MustCompile(`^[-+](\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

// isFormula reports whether a spreadsheet would run the cell.
func isFormula(cell []byte) bool {
	return len(cell) > 0 && strings.IndexByte("=+-@\t\r", cell[0]) >= 0 && !signedNumber.Match(cell)
}

// Spreadsheets in many locales split cells at a semicolon or a tab.
var needsQuotes = [256]bool{'"': true, ',': true, ';': true, '\t': true, '\r': true, '\n': true}

func doubleQuotes(text []byte) []byte { return bytes.ReplaceAll(text, []byte(`"`), []byte(`""`)) }

// AppendCSVText appends an id or a label as a cell. Unless it must be exact, one that a spreadsheet would run is guarded.
func AppendCSVText(dst, id []byte, exact bool) []byte {
	if !exact && isFormula(id) {
		id = append(append([]byte(`="`), doubleQuotes(id)...), '"')
	}
	if !slices.ContainsFunc(id, func(c byte) bool { return needsQuotes[c] }) {
		return append(dst, id...)
	}
	return append(append(append(dst, '"'), doubleQuotes(id)...), '"')
}

func (c *csvFormat) appendRows(dst []byte, r *query.Rows) []byte {
	c.head = appendCSVKey(c.head[:0], c.form, c.answer, r)
	if c.form.idsOnly {
		return append(append(dst, c.head[:len(c.head)-1]...), '\n')
	}
	if r.Unheard() {
		return append(append(dst, c.head...), ",,0"+strings.Repeat(",", 5*len(r.Values))+"\n"...)
	}
	for i, t := range r.Times {
		dst = append(c.times.append(append(dst, c.head...), t), ',')
		if r.Raw() {
			dst = appendCSVPoint(dst, r, i)
		} else {
			dst = appendCSVSummary(c.times.append(dst, c.answer.End(t)), r, i)
		}
		if r.Posted != nil {
			dst = c.times.append(append(dst, ','), r.Posted[i])
		}
		dst = append(dst, '\n')
	}
	return dst
}

func appendCSVPoint(dst []byte, r *query.Rows, i int) []byte {
	dst = append(dst, ",1"...)
	for _, values := range r.Values {
		dst = append(dst, ',')
		if values[i] != point.Missing {
			dst = appendValue(dst, values[i], "")
		}
	}
	for range r.Values {
		dst = append(dst, ",,,,"...)
	}
	return dst
}

func appendCSVSummary(dst []byte, r *query.Rows, i int) []byte {
	dst = appendCount(append(dst, ','), r.Counts[i])
	for f := range r.Fields {
		dst = append(dst, ',')
		if r.Fields[f].Counts[i] > 0 {
			dst = appendValue(dst, point.FromFloat(plan.Mean.Of(&r.Fields[f], i)), "")
		}
	}
	for f := range r.Fields {
		field := &r.Fields[f]
		dst = appendCount(append(dst, ','), field.Counts[i])
		for _, v := range [...]point.Value{field.Min[i], field.Max[i], field.Sum[i]} {
			dst = append(dst, ',')
			if field.Counts[i] > 0 {
				dst = appendValue(dst, v, "")
			}
		}
	}
	return dst
}

// end opens a quote after a failure and never closes it, so that a reader of CSV refuses the file.
func (c *csvFormat) end(dst []byte, err error) []byte {
	if err != nil {
		dst = append(dst, `"THIS ANSWER IS INCOMPLETE: `+strings.ReplaceAll(err.Error(), `"`, "'")+"\n"...)
	}
	return dst
}
