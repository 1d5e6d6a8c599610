package api

import (
	"net/http"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// CSV and Parquet have no place for what a JSON answer says of itself. This file gives them one, and makes sure that
// a cut answer does not pass for a whole one.

// setExtentHeaders says for which range the answer is exact.
func setExtentHeaders(header http.Header, form *readForm, answer *query.Answer) {
	set := func(name string, t int64) { header.Set(name, string(form.precision.appendBareTime(nil, t))) }
	set("Wattshed-From", answer.From)
	set("Wattshed-To", answer.To)
	if answer.IsFeed() {
		header.Set("Wattshed-Cluster", answer.Cluster())
		countRereads(header, form, answer)
	}
	if answer.RetainedFrom != 0 {
		set("Wattshed-Retained-From", answer.RetainedFrom)
	}
	for _, warning := range form.warnings(answer) {
		header.Add("Wattshed-Warning", warning)
	}
}

// countRereads sets the number of ranges that a consumer of the feed must read afresh. The rows may add to them.
func countRereads(header http.Header, form *readForm, answer *query.Answer) {
	ranges := 0
	for range rereadsIn(answer, form.precision) {
		ranges++
	}
	header.Set("Wattshed-Reread", strconv.Itoa(ranges))
}

// markedFormat follows an answer with the caller's mark and a JSON answer that has no rows. That is proof of its end,
// whatever a proxy does to the connection.
type markedFormat struct {
	rowFormat
	ending jsonFormat
}

func (m *markedFormat) end(dst []byte, err error) []byte {
	dst = append(m.rowFormat.end(dst, err), m.ending.form.endMark...)
	return m.ending.end(append(dst, `{"rows":[`...), err)
}

// breakOff ends the connection without ending the answer. It does not return.
func breakOff(w http.ResponseWriter) {
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}
