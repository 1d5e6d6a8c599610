package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/server/parquetfile"
)

// parquetFormat spells an answer with the columns of csvFormat. One that fails has no footer, so no reader takes it.
type parquetFormat struct {
	form     *readForm
	answer   *query.Answer
	writer   *parquetfile.Writer
	out      appender
	reserved int // of the answer's memory
	err      error
}

// appender is a writer that appends to a slice.
type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

func newParquetFormat(form *readForm, answer *query.Answer) *parquetFormat {
	p := &parquetFormat{form: form, answer: answer}
	p.writer = parquetfile.NewWriter(&p.out, parquetfile.Columns{
		NoMeters: !answer.HasMeters(), Keys: answer.KeyNames(), Figures: answer.Figures,
		Fields: answer.Fields, IDsOnly: form.idsOnly, Posted: answer.IsFeed(),
	})
	p.reserve()
	return p
}

func (p *parquetFormat) reserve() {
	more := p.writer.Memory() - p.reserved
	p.err, p.reserved = cmp.Or(p.err, p.answer.Reserve(more)), p.reserved+more
}

// next is the answer's Next, but fails once the file cannot be written.
func (p *parquetFormat) next() (*query.Rows, error) {
	if p.err != nil {
		return nil, p.err
	}
	return p.answer.Next()
}

func (p *parquetFormat) begin(dst []byte, header http.Header) []byte {
	header.Set("Content-Type", "application/vnd.apache.parquet")
	setExtentHeaders(header, p.form, p.answer)
	return dst
}

func (*parquetFormat) fork() rowFormat { return nil }

func (p *parquetFormat) appendRows(dst []byte, r *query.Rows) []byte {
	p.out = dst
	p.err = p.writer.Add(r, len(r.Times), p.answer.EndOf)
	p.reserve()
	return p.out
}

func (p *parquetFormat) end(dst []byte, err error) []byte {
	p.out = dst
	extent := http.Header{}
	if setExtentHeaders(extent, p.form, p.answer); p.answer.Figures != nil {
		warnOfUnplaced(extent, p.answer)
	}
	for _, name := range slices.Sorted(maps.Keys(extent)) {
		p.writer.SetMetadata(name, strings.Join(extent[name], " "))
	}
	if err == nil && p.writer.Close() != nil {
		panic(http.ErrAbortHandler)
	}
	return p.out
}
