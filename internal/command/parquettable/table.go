// Package parquettable reads a Parquet file as a csvimport.Table.
package parquettable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
)

// Signature begins every Parquet file: its magic number, and the first byte of a page's header or of the footer.
const Signature = "PAR1\x15"

// batchValues is how many values of a column are decoded at a time.
const batchValues = 512

// Table has the file's columns that hold one value in each row.
type Table struct {
	columns []*column
	// groups are the row groups that have not begun, and left counts the rows of the one that has.
	groups  []parquet.RowGroup
	left    int64
	err     error
	stopped func() error

	text []byte
	ends []int
}

type column struct {
	name   string
	index  int
	spell  speller
	isText bool
	wanted bool

	pages  parquet.Pages
	page   parquet.Page
	reader parquet.ValueReader
	buffer []parquet.Value
	values []parquet.Value // those of the buffer that have not been taken
}

// guard turns a panic into an error, since the library panics at some damaged files.
func guard(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%v", cause)
	}
	if *err != nil && *err != io.EOF { //nolint:errorlint // A wrapped EOF is a file that is cut short.
		*err = fmt.Errorf("the Parquet file is damaged or cut short: %.200s", (*err).Error()) // It must not pass for io.EOF.
	}
}

// Open reads a file's footer. The Table gives no more rows once the context has ended.
func Open(ctx context.Context, file io.ReaderAt, size int64) (_ *Table, err error) {
	defer guard(&err)
	f, err := parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(256<<10))
	if err != nil {
		return nil, err
	}
	t := &Table{stopped: func() error { return context.Cause(ctx) }, groups: f.RowGroups()}
	for _, c := range f.Root().Columns() {
		if c.Leaf() && !c.Repeated() {
			spell, isText := spellerOf(c.Type())
			t.columns = append(t.columns, &column{name: c.Name(), index: c.Index(), spell: spell, isText: isText})
		}
	}
	return t, nil
}

// Names implements csvimport.Table.
func (t *Table) Names() (names []string) {
	for _, c := range t.columns {
		names = append(names, c.name)
	}
	return names
}

// Want implements csvimport.Table.
func (t *Table) Want(columns []int) {
	for i, c := range t.columns {
		c.wanted = c.isText || slices.Contains(columns, i)
	}
}

// Next implements csvimport.Table. Its errors are final.
func (t *Table) Next(cells []string) ([]string, error) {
	if t.err == nil && t.left%batchValues == 0 {
		t.err = t.stopped()
	}
	if t.err == nil {
		t.err = t.spellRow()
	}
	if t.err != nil {
		return cells, t.err
	}
	text, from := string(t.text), 0
	for _, end := range t.ends {
		cells, from = append(cells, text[from:end]), end
	}
	return cells, nil
}

func (t *Table) spellRow() (err error) {
	defer guard(&err)
	for ; t.left <= 0; t.groups = t.groups[1:] {
		if len(t.groups) == 0 {
			return io.EOF
		}
		t.left = t.groups[0].NumRows()
		for _, c := range t.columns {
			if c.wanted {
				c.begin(t.groups[0].ColumnChunks()[c.index])
			}
		}
	}
	t.left, t.text, t.ends = t.left-1, t.text[:0], t.ends[:0]
	for _, c := range t.columns {
		if c.wanted {
			if err := c.fill(); err != nil {
				return fmt.Errorf("column %s: %w", c.name, err)
			}
			if !c.values[0].IsNull() {
				t.text = c.spell(t.text, c.values[0])
			}
			c.values = c.values[1:]
		}
		t.ends = append(t.ends, len(t.text))
	}
	return nil
}

func (c *column) begin(chunk parquet.ColumnChunk) {
	if c.pages != nil {
		_ = c.pages.Close() // It only gives buffers back.
	} else {
		c.buffer = make([]parquet.Value, batchValues)
	}
	c.pages, c.reader, c.values = chunk.Pages(), nil, nil
}

// fill makes sure that the column has a value to take.
func (c *column) fill() (err error) {
	for len(c.values) == 0 {
		if c.reader == nil {
			parquet.Release(c.page)
			if c.page, err = c.pages.ReadPage(); err != nil {
				return err
			}
			c.reader = c.page.Values()
		}
		n, err := c.reader.ReadValues(c.buffer)
		if c.values = c.buffer[:n]; errors.Is(err, io.EOF) {
			c.reader = nil
		} else if err != nil || n == 0 {
			return cmp.Or(err, io.ErrNoProgress)
		}
	}
	return nil
}
