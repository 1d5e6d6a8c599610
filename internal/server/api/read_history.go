package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

const (
	defaultHistoryPage, maxHistoryPage = 10_000, 50_000
	historiesAtOnce                    = 4
)

// historyRow is one change in the answer of /v1/history.
type historyRow struct {
	Meter  string                     `json:"meter"`
	Time   json.RawMessage            `json:"time"`
	End    json.RawMessage            `json:"end,omitempty"`
	Edit   uint64                     `json:"edit"`
	Edited json.RawMessage            `json:"edited"`
	Token  string                     `json:"token"`
	Reason string                     `json:"reason"`
	Old    map[string]json.RawMessage `json:"old"`
	New    map[string]json.RawMessage `json:"new"`
}

// serveHistory answers with a page of what replaces have changed.
func serveHistory(reader *query.Reader) http.HandlerFunc {
	return inTurns(historiesAtOnce, func(w http.ResponseWriter, r *http.Request) {
		f := newReadForm(r, nil)
		p, after := f.chosen(f.time("from"), f.time("to")), f.historyPosition()
		if p.Limit = f.count("limit", defaultHistoryPage, maxHistoryPage); f.err != nil {
			writeReadError(w, f.err)
			return
		}
		h, err := reader.History(r.Context(), p, after)
		if err != nil {
			writeReadError(w, err)
			return
		}
		answerJSON(http.StatusOK, func(*http.Request) (any, error) { return f.spellHistory(h), nil })(w, r)
	})
}

// historyPosition reads the parameter after, which is a time in nanoseconds, a colon and a meter.
func (f *readForm) historyPosition() (after trail.Position) {
	text := f.text("after")
	nanos, meter, _ := strings.Cut(text, ":")
	time, err := strconv.ParseInt(nanos, 10, 64)
	if text != "" && (err != nil || meter == "") {
		f.fail(fmt.Sprintf("after=%.40q is not the next of an earlier answer", text))
	}
	return trail.Position{Meter: meter, Time: time}
}

func (f *readForm) spellHistory(h *query.History) json.RawMessage {
	out := []byte(`{"rows":[`)
	for i, c := range h.Changes {
		if i > 0 {
			out = append(out, ',')
		}
		out = appendJSON(out, f.historyRow(c, h.Fields))
	}
	if out = append(out, ']'); h.More {
		last := h.Changes[len(h.Changes)-1]
		out = appendJSON(append(out, `,"next":`...), fmt.Sprintf("%d:%s", last.Time, last.Meter))
	}
	if h.RetainedFrom != 0 {
		out = f.precision.appendTime(append(out, `,"retained_from":`...), h.RetainedFrom)
		h.Warnings = append(h.Warnings, expiredWarning)
	}
	if len(h.Warnings) > 0 {
		out = appendJSON(append(out, `,"warnings":`...), h.Warnings)
	}
	if h.Lost != nil {
		out = (&jsonFormat{form: f}).appendLost(out, h.Lost)
	}
	return append(strconv.AppendBool(append(out, `,"complete":`...), h.Lost == nil), '}')
}

func (f *readForm) historyRow(c *trail.Change, fields []string) historyRow {
	row := historyRow{
		Meter: c.Meter, Time: f.precision.appendTime(nil, c.Time), Edit: c.Edit, Edited: f.precision.appendTime(nil, c.Edited),
		Token: c.Token, Reason: c.Reason, Old: map[string]json.RawMessage{}, New: map[string]json.RawMessage{},
	}
	if c.End != 0 {
		row.End = f.precision.appendTime(nil, c.End)
	}
	put := func(into map[string]json.RawMessage, name string, figures trail.Figures) {
		switch {
		case figures.Count == 0:
		case c.End == 0:
			into[name] = appendValue(nil, figures.Sum, "null")
		default:
			into[name] = fmt.Appendf(nil, `{"count":%d,"min":%s,"max":%s,"sum":%s}`,
				figures.Count, appendValue(nil, figures.Min, "null"), appendValue(nil, figures.Max, "null"), appendValue(nil, figures.Sum, "null"))
		}
	}
	for _, field := range c.Fields {
		put(row.Old, fields[field.Index], field.Old)
		put(row.New, fields[field.Index], field.New)
	}
	return row
}
