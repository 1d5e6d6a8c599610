package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

// jsonFormat spells an answer as one object, with a row on each line.
type jsonFormat struct {
	form   *readForm
	answer *query.Answer
	times  timePrinter
	posted timePrinter
	quote  string   // around a time
	keys   []string // what comes before each field's value
	head   []byte   // what comes before a row's time
	rows   bool     // whether a row has been written
}

func newJSONFormat(form *readForm, answer *query.Answer) rowFormat {
	j := &jsonFormat{form: form, answer: answer, times: timePrinter{precision: form.precision}, posted: timePrinter{precision: form.precision}}
	if form.precision == rfc3339 {
		j.quote = `"`
	}
	for _, name := range answer.Fields {
		j.keys = append(j.keys, `,"`+name+`":`)
	}
	return j
}

func (j *jsonFormat) begin(dst []byte, header http.Header) []byte {
	header.Set("Content-Type", "application/json")
	return append(dst, `{"rows":[`...)
}

func (j *jsonFormat) fork() rowFormat {
	other := newJSONFormat(j.form, j.answer).(*jsonFormat)
	other.rows = true
	return other
}

func appendJSON(dst []byte, value any) []byte {
	// The values given here are strings and plain structs, which always encode.
	text, _ := json.Marshal(value)
	return append(dst, text...)
}

func appendJSONText(dst, text []byte) []byte {
	if slices.ContainsFunc(text, func(c byte) bool { return c < ' ' || c == '"' || c == '\\' }) {
		return appendJSON(dst, string(text))
	}
	return append(append(append(dst, '"'), text...), '"')
}

func (j *jsonFormat) appendRows(dst []byte, r *query.Rows) []byte {
	j.head = appendJSONKey(append(j.head[:0], ",\n{"...), j.answer, r)
	first, idOnly := len(dst), j.form.idsOnly || r.Unheard()
	if !idOnly {
		j.head = append(append(j.head, `"time":`...), j.quote...)
	}
	switch {
	case idOnly:
		dst = append(append(dst, j.head[:len(j.head)-1]...), '}')
	case r.Raw():
		dst = j.appendPoints(dst, r)
	default:
		dst = j.appendSummaries(dst, r)
	}
	if !j.rows {
		j.rows, dst = true, slices.Delete(dst, first, first+1)
	}
	return dst
}

func (j *jsonFormat) appendPoints(dst []byte, r *query.Rows) []byte {
	own := r.OwnFields()
	for i, t := range r.Times {
		dst = append(dst, j.head...)
		stamp := len(dst)
		dst = append(j.times.append(dst, t), j.quote...)
		if spelt := dst[stamp:]; r.Posted != nil {
			dst = append(append(dst, `,"posted":`...), j.quote...)
			if r.Posted[i] == t {
				dst = append(dst, spelt...)
			} else {
				dst = append(j.posted.append(dst, r.Posted[i]), j.quote...)
			}
			if r.Edits[i] != 0 {
				dst = appendCount(append(dst, `,"edit":`...), r.Edits[i])
			}
		}
		for f := range own.All() {
			if value := r.Values[f][i]; value != point.Missing {
				dst = appendValue(append(dst, j.keys[f]...), value, "")
			}
		}
		dst = append(dst, '}')
	}
	return dst
}

func (j *jsonFormat) appendSummaries(dst []byte, r *query.Rows) []byte {
	for i, t := range r.Times {
		dst = append(j.times.append(append(dst, j.head...), t), j.quote...)
		dst = append(append(dst, `,"end":`...), j.quote...)
		dst = append(j.times.append(dst, j.answer.End(t)), j.quote...)
		dst = appendCount(append(dst, `,"count":`...), r.Counts[i])
		for f := range r.Fields {
			if field := &r.Fields[f]; field.Counts[i] > 0 {
				dst = appendCount(append(append(dst, j.keys[f]...), `{"count":`...), field.Counts[i])
				dst = appendValue(append(dst, `,"min":`...), field.Min[i], "")
				dst = appendValue(append(dst, `,"max":`...), field.Max[i], "")
				dst = append(appendValue(append(dst, `,"sum":`...), field.Sum[i], "null"), '}')
			}
		}
		dst = append(dst, '}')
	}
	return dst
}

func (j *jsonFormat) end(dst []byte, err error) []byte {
	return j.appendState(append(dst, "\n]"...), err, true)
}

// appendState appends what follows the rows in the answer's object. Before the answer has ended, that is what is known so far.
func (j *jsonFormat) appendState(dst []byte, err error, ended bool) []byte {
	lost, _ := errors.AsType[*query.LostError](err)
	if err != nil && lost == nil {
		return appendFailure(dst, err)
	}
	a, p := j.answer, j.form.precision
	if a.IsFeed() {
		if dst = j.form.appendReread(dst, a); a.RereadFailure() != nil {
			return appendFailure(dst, a.RereadFailure())
		}
		dst = appendJSON(append(dst, `,"cluster":`...), a.Cluster())
	}
	dst = p.appendTime(append(dst, `,"from":`...), a.From)
	dst = p.appendTime(append(dst, `,"to":`...), a.To)
	if ended {
		dst = appendTotals(dst, a.Figures)
	}
	if a.RetainedFrom != 0 {
		dst = p.appendTime(append(dst, `,"retained_from":`...), a.RetainedFrom)
	}
	if a.SilentSince != 0 {
		dst = p.appendTime(append(dst, `,"since":`...), a.SilentSince)
	}
	if j.form.defaultFrom {
		dst = p.appendTime(append(dst, `,"looked_back_to":`...), a.From)
	}
	if start, long := j.form.firstLongStep(a); long {
		dst = p.appendTime(append(dst, `,"first_step":`...), start)
	}
	if a.More {
		dst = appendJSONText(append(dst, `,"next":`...), j.form.lastMeter)
	}
	if j.form.explain && ended {
		dst = appendJSON(append(dst, `,"explain":`...), a.Explain())
	}
	if warnings := j.form.warnings(a); len(warnings) > 0 {
		dst = appendJSON(append(dst, `,"warnings":`...), warnings)
	}
	if remarks := a.Remarks(); len(remarks) > 0 {
		dst = appendJSON(append(dst, `,"remarks":`...), remarks)
	}
	dst = j.form.appendDoubts(dst, a.Doubts())
	if lost != nil {
		return append(j.appendLost(dst, lost), `,"complete":false}`+"\n"...)
	}
	return append(strconv.AppendBool(append(dst, `,"complete":`...), ended), "}\n"...)
}

// appendFailure ends the answer's object with the error's own keys.
func appendFailure(dst []byte, err error) []byte {
	at := len(dst)
	dst = appendJSON(dst, newErrorBody(readStatus(err), err.Error()))
	dst[at] = ','
	return append(dst, '\n')
}

func (f *readForm) appendDoubts(dst []byte, doubts []cluster.Doubt) []byte {
	if len(doubts) == 0 {
		return dst
	}
	dst = append(dst, `,"doubts":[`...)
	for _, d := range doubts {
		dst = appendJSON(append(dst, `{"kind":`...), d.Kind.String())
		dst = appendJSON(append(dst, `,"start":`...), d.Keys.Start)
		dst = appendJSON(append(dst, `,"end":`...), d.Keys.End)
		dst = f.precision.appendTime(append(dst, `,"from":`...), d.From)
		dst = append(f.precision.appendTime(append(dst, `,"to":`...), d.To), "},"...)
	}
	return append(dst[:len(dst)-1], ']')
}

func (j *jsonFormat) appendLost(dst []byte, lost *query.LostError) []byte {
	dst = append(appendJSON(append(dst, `,"error":"lost","message":`...), lost.Error()), `,"lost":[`...)
	for _, span := range lost.Spans {
		dst = appendJSON(append(dst, `{"start":`...), span.Keys.Start)
		dst = appendJSON(append(dst, `,"end":`...), span.Keys.End)
		dst = j.form.precision.appendTime(append(dst, `,"from":`...), span.From)
		dst = j.form.precision.appendTime(append(dst, `,"until":`...), span.Until)
		if dst = appendJSON(append(dst, `,"proven":`...), span.Proven); span.MayHoldRefused {
			dst = append(dst, `,"may_hold_refused":true`...)
		}
		dst = append(dst, "},"...)
	}
	return append(dst[:len(dst)-1], ']')
}
