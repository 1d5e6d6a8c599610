package api

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

const defaultHistoryPage, maxHistoryPage = 10_000, 50_000

// serveHistory answers with a page of what replaces have changed.
func serveHistory(reader *query.Reader) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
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
		defer h.Close()
		out := newSender(f.ctx, w)
		defer out.release()
		w.Header().Set("Content-Type", "application/json")
		kept := out.bytes
		out.bytes = f.spellHistory(h)
		out.finish(true)
		out.bytes = kept // The next answer needs no buffer so large.
	}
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

func (f *readForm) spellHistory(h *query.History) []byte {
	const usualRowBytes = 256
	out, notes := append(make([]byte, 0, (len(h.Changes)+1)*usualRowBytes), `{"rows":[`...), map[uint64][]byte{}
	var keys [][]byte
	for _, name := range h.Fields {
		keys = append(keys, append(appendJSON(nil, name), ':'))
	}
	for i, c := range h.Changes {
		if i > 0 {
			out = append(out, ',')
		}
		if notes[c.Edit] == nil {
			notes[c.Edit] = f.spellNote(c.Note)
		}
		out = f.appendChange(out, c, notes[c.Edit], keys)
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
	if out = f.appendDoubts(out, h.Doubts); h.Lost != nil {
		out = (&jsonFormat{form: f}).appendLost(out, h.Lost)
	}
	return append(strconv.AppendBool(append(out, `,"complete":`...), h.Lost == nil), "}\n"...)
}

// appendChange spells a row. note has what follows its times, which is the same for all of an edit's.
func (f *readForm) appendChange(dst []byte, c *trail.Change, note []byte, keys [][]byte) []byte {
	dst = f.precision.appendTime(append(appendJSONText(append(dst, `{"meter":`...), []byte(c.Meter)), `,"time":`...), c.Time)
	if c.End != 0 {
		dst = f.precision.appendTime(append(dst, `,"end":`...), c.End)
	}
	dst = append(dst, note...)
	for side, opening := range [...]string{`,"old":{`, `},"new":{`} {
		dst = append(dst, opening...)
		for _, field := range c.Fields {
			if figures := [...]trail.Figures{field.Old, field.New}[side]; figures.Count > 0 {
				dst = append(appendFigures(append(dst, keys[field.Index]...), figures, c.End != 0), ',')
			}
		}
		dst = bytes.TrimSuffix(dst, []byte{','})
	}
	if dst = append(dst, '}'); c.Uncertain {
		dst = append(dst, `,"old_uncertain":true`...)
	}
	return append(dst, '}')
}

func (f *readForm) spellNote(n trail.Note) []byte {
	note := f.precision.appendTime(fmt.Appendf(nil, `,"edit":%d,"edited":`, n.Edit), n.Edited)
	return appendJSON(append(appendJSON(append(note, `,"token":`...), n.Token), `,"reason":`...), n.Reason)
}

func appendFigures(dst []byte, figures trail.Figures, ofBucket bool) []byte {
	if !ofBucket {
		return appendValue(dst, figures.Sum, "null")
	}
	dst = appendValue(append(appendCount(append(dst, `{"count":`...), figures.Count), `,"min":`...), figures.Min, "null")
	dst = appendValue(append(dst, `,"max":`...), figures.Max, "null")
	return append(appendValue(append(dst, `,"sum":`...), figures.Sum, "null"), '}')
}
