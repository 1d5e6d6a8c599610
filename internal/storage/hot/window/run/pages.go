package run

import (
	"io"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	pagesMagic = "WSPG"
	// maxPlainPageBytes bounds a page of a file of plain pages.
	maxPlainPageBytes = 1 << 20
)

// PageWriter writes a file of pages that are read only in sequence.
type PageWriter struct{ file fileWriter }

// NewPageWriter starts such a file.
func NewPageWriter(out io.Writer) *PageWriter {
	return &PageWriter{newFileWriter(out)}
}

// Add appends a page. It may write to the page's spare capacity.
func (w *PageWriter) Add(page []byte) error {
	w.file.addPage(page, 0)
	return w.file.err
}

// Close writes the rest of the file. It does not close the io.Writer.
func (w *PageWriter) Close() error { return w.file.close(pagesMagic, nil) }

// Pages reads what a PageWriter wrote.
type Pages struct{ file }

// OpenPages reads the index of such a file. The name is for errors.
func OpenPages(source io.ReaderAt, size int64, name string) (*Pages, error) {
	p := &Pages{file{source: source, name: name}}
	return p, p.open(size, pagesMagic, maxPlainPageBytes, func(*varint.Reader) {}, func(*varint.Reader) bool { return true })
}

// Memory returns about how many bytes the Pages hold.
func (p *Pages) Memory() int64 { return p.memory() }

// Len returns the number of pages.
func (p *Pages) Len() int { return p.pages() }

// Each passes every page to visit, which must not keep it.
func (p *Pages) Each(visit func(page []byte) error) error {
	var reader pageReader
	for index := range p.pages() {
		page, err := reader.read(&p.file, index)
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
