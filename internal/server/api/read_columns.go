package api

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/http"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// Spelling a number and reading it again is most of what a long answer in JSON costs, on both sides. So a program can ask for each run
// of rows as columns of 8-byte numbers. The answer ends with a JSON one that has no rows, and so says itself whether it is whole.
// docs/formats/columns.md draws it.

const columnsMagic = "WSCOLS1\n"

// The byte that begins each part.
const (
	partOfPoints    = 'P'
	partOfSummaries = 'S'
	partOfFigures   = 'F'
	partOfNews      = 'W'
	partOfEnding    = 'E'
)

type columnsFormat struct {
	ending jsonFormat
	// news is the last such part. The answer then had so many pages and remarks.
	news    []byte
	pages   int64
	remarks int
}

// checkColumns refuses the plans whose rows format=columns cannot hold.
func (f *readForm) checkColumns(p *plan.Plan) {
	if f.format != "columns" {
		return
	}
	switch p.Reduce.(type) {
	case nil, plan.Summary, plan.Last, plan.Energy:
		if f.endMark != "" {
			f.fail("format=columns marks its own end, so leave out end_mark")
		}
	default:
		f.fail("format=columns is only for readings, aggregate, energy, total, band, top, latest, and silent without by")
	}
}

func (c *columnsFormat) begin(dst []byte, header http.Header) []byte {
	header.Set("Content-Type", "application/vnd.wattshed.columns")
	answer := c.ending.answer
	names := map[string]any{"fields": answer.Fields, "labels": append([]string{}, answer.By...)}
	if answer.Figures != nil {
		names["fields"] = (&plan.Table{Columns: answer.Figures.Columns}).Names()
	}
	if basis := answer.Basis(); len(basis) > 0 {
		names["basis"] = basis
	}
	return c.appendNews(append(appendJSON(append(dst, columnsMagic...), names), '\n'))
}

// appendNews appends the answer's range, warnings, doubts and losses, unless it has said just that before. A reader that needs only
// some of the rows never sees the end, so it must learn of these before the rows that they concern.
func (c *columnsFormat) appendNews(dst []byte) []byte {
	answer := c.ending.answer
	if c.news != nil && c.pages == answer.Pages() && c.remarks == len(answer.Remarks()) {
		return dst
	}
	c.pages, c.remarks = answer.Pages(), len(answer.Remarks())
	news := c.ending.appendState([]byte(`{"rows":[]`), answer.Losses(), false)
	if bytes.Equal(news, c.news) {
		return dst
	}
	c.news = news
	return append(binary.LittleEndian.AppendUint32(append(dst, partOfNews), uint32(len(news))), news...)
}

func (c *columnsFormat) fork() rowFormat { return c }

func appendShortText(dst, text []byte) []byte { return append(append(dst, byte(len(text))), text...) }

func (c *columnsFormat) appendRows(dst []byte, r *query.Rows) []byte {
	answer, kind, own := c.ending.answer, byte(partOfSummaries), r.OwnFields()
	if answer.Figures != nil {
		kind = partOfFigures
	} else if r.Raw() {
		kind = partOfPoints
	}
	start := len(dst)
	dst = append(dst, kind, 0, 0, 0, 0)
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(dst, uint32(len(r.Times))), uint64(own))
	meter, key := r.Key(answer.HasMeters())
	dst = appendShortText(dst, meter)
	for _, value := range query.LabelValues(key) {
		dst = appendShortText(dst, value)
	}
	if dst = appendIntegers(dst, r.Times); kind != partOfPoints {
		for i := range r.Times {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(answer.EndOf(r, i)))
		}
	}
	if r.Raw() {
		for f := range own.All() {
			dst = appendFloats(dst, r.Values[f])
		}
	} else {
		dst = appendIntegers(dst, r.Counts)
		for f := range own.All() {
			dst = appendSummaries(dst, &r.Fields[f])
		}
	}
	binary.LittleEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-5))
	return dst
}

// withWords returns the text with room for so many more words, and that room.
func withWords(dst []byte, words int) (all, room []byte) {
	all = slices.Grow(dst, 8*words)[:len(dst)+8*words]
	return all, all[len(dst):]
}

func appendIntegers(dst []byte, integers []int64) []byte {
	dst, room := withWords(dst, len(integers))
	for i, n := range integers {
		binary.LittleEndian.PutUint64(room[8*i:], uint64(n))
	}
	return dst
}

func appendFloats(dst []byte, values []point.Value) []byte {
	dst, room := withWords(dst, len(values))
	for i, v := range values {
		binary.LittleEndian.PutUint64(room[8*i:], math.Float64bits(v.Float()))
	}
	return dst
}

// appendSummaries gives a row that lacks the field NaN for its figures.
func appendSummaries(dst []byte, f *point.FieldSummaries) []byte {
	dst = appendIntegers(dst, f.Counts)
	for _, values := range [...][]point.Value{f.Min, f.Max, f.Sum} {
		start := len(dst)
		dst = appendFloats(dst, values)
		for i, count := range f.Counts {
			if count == 0 {
				binary.LittleEndian.PutUint64(dst[start+8*i:], math.Float64bits(math.NaN()))
			}
		}
	}
	return dst
}

func (c *columnsFormat) end(dst []byte, err error) []byte {
	return c.ending.end(append(append(dst, partOfEnding), `{"rows":[`...), err)
}
