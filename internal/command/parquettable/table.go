// Package parquettable reads a Parquet file as a csvimport.Table.
package parquettable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Signature begins every Parquet file: its magic number, and the first byte of a page's header or of the footer.
const Signature = "PAR1\x15"

// batchValues is how many values of a column are decoded at a time.
const batchValues = 512

// textBytes is how much room for cells is made at a time.
const textBytes = 4 << 10

// Table has the file's columns that hold one value in each row.
type Table struct {
	file    *parquet.File
	columns []*column
	nested  []string
	// groups are the row groups that have not begun, and left counts the rows of the present one that are not ready yet.
	groups  []parquet.RowGroup
	left    int64
	err     error
	stopped func() error

	// The wanted columns have values for so many ready rows, and row is the next of those.
	wanted     []*column
	ready, row int
	// spelt is scratch space. The cells are cut from texts, so that they take no allocation each.
	spelt []byte
	texts strings.Builder
}

type column struct {
	name     string
	index    int
	spell    speller
	number   numberer // nil unless it has numbers
	isText   bool
	optional bool
	// place is its index among the Table's columns, and cell the last text that it gave.
	place int
	cell  string

	// odd takes the place of pages, if it is set.
	odd    *oddChunk
	pages  parquet.Pages
	page   parquet.Page
	reader parquet.ValueReader
	buffer []parquet.Value
	values []parquet.Value // those of the buffer from the first ready row on
}

// guard turns a panic into an error, since the library panics at some damaged files.
func guard(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%v", cause)
	}
	if *err != nil && *err != io.EOF && !errors.Is(*err, errUnsupported) { //nolint:errorlint // A wrapped EOF is a file that is cut short.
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
	if err := checkCodecs(f); err != nil {
		return nil, err
	}
	t := &Table{file: f, stopped: func() error { return context.Cause(ctx) }, groups: f.RowGroups()}
	for _, c := range f.Root().Columns() {
		if !c.Leaf() || c.Repeated() {
			t.nested = append(t.nested, c.Name())
		} else {
			if !c.Optional() && hasNulls(f, c.Index()) {
				return nil, fmt.Errorf("the column %s may have no nulls, but has some, as fastparquet writes with has_nulls=\"infer\"", c.Name())
			}
			spell, isText := spellerOf(c.Type())
			if holdsHalves(f, c.Name()) {
				spell, isText = appendHalf, false
			}
			if c.Type().Kind() == parquet.Int96 && !holdsLocalTimes(f, c.Name()) {
				spell = inUTC(spell)
			}
			t.columns = append(t.columns, &column{name: c.Name(), index: c.Index(), spell: spell, number: numbererOf(c.Type()), isText: isText, optional: c.Optional(), place: len(t.columns)})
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

// Nested implements csvimport.Table.
func (t *Table) Nested() []string { return t.nested }

// IsText implements csvimport.Table.
func (t *Table) IsText(column int) bool { return t.columns[column].isText }

// Want implements csvimport.Table.
func (t *Table) Want(columns []int) {
	for i, c := range t.columns {
		if slices.Contains(columns, i) {
			t.wanted = append(t.wanted, c)
		}
	}
}

// Next implements csvimport.Table. Its errors are final.
func (t *Table) Next(cells []string) ([]string, error) {
	given := len(cells)
	if cells = append(cells, make([]string, len(t.columns))...); !t.Peek(cells[given:], nil, nil) {
		return cells[:given], t.err
	}
	t.Skip()
	return cells, nil
}

// Peek implements csvimport.Table.
func (t *Table) Peek(cells []string, isNumber []bool, values []point.Value) bool {
	if t.row == t.ready && t.err == nil {
		if t.err = t.stopped(); t.err == nil {
			t.err = t.decode()
		}
	}
	if t.err != nil {
		return false
	}
	t.err = t.giveRow(cells, isNumber, values)
	return t.err == nil
}

// Skip implements csvimport.Table.
func (t *Table) Skip() { t.row++ }

func (t *Table) giveRow(cells []string, isNumber []bool, values []point.Value) (err error) {
	defer guard(&err)
	for _, c := range t.wanted {
		v := c.values[t.row]
		if isNumber != nil && isNumber[c.place] {
			if values[c.place] = c.valueOf(v); values[c.place] != 0 {
				continue
			}
		}
		cells[c.place] = t.textOf(c, v)
	}
	return nil
}

func (c *column) valueOf(v parquet.Value) point.Value {
	if v.IsNull() {
		return point.Missing
	} else if c.number == nil {
		return 0
	}
	return c.number(v)
}

func (t *Table) textOf(c *column, v parquet.Value) string {
	if v.IsNull() {
		return ""
	}
	if t.spelt = c.spell(t.spelt[:0], v); string(t.spelt) != c.cell {
		if t.texts.Cap()-t.texts.Len() < len(t.spelt) {
			t.texts.Reset()
			t.texts.Grow(textBytes)
		}
		t.texts.Write(t.spelt)
		c.cell = t.texts.String()[t.texts.Len()-len(t.spelt):]
	}
	return c.cell
}

// decode drops the rows that were ready, and makes at least one more so.
func (t *Table) decode() (err error) {
	defer guard(&err)
	for _, c := range t.wanted {
		c.values = c.values[t.ready:]
	}
	for ; t.left <= 0; t.groups = t.groups[1:] {
		if len(t.groups) == 0 {
			return io.EOF
		}
		t.left = t.groups[0].NumRows()
		for _, c := range t.wanted {
			c.begin(t.groups[0].ColumnChunks()[c.index])
			all := t.file.Metadata().RowGroups
			c.odd = openOdd(t.file, &all[len(all)-len(t.groups)].Columns[c.index].MetaData, c.optional)
		}
	}
	t.row, t.ready = 0, int(min(t.left, batchValues))
	for _, c := range t.wanted {
		if err := c.fill(); err != nil {
			return fmt.Errorf("column %s: %w", c.name, err)
		}
		t.ready = min(t.ready, len(c.values))
	}
	t.left -= int64(t.ready)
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
		if c.odd != nil {
			if c.values, err = c.odd.readPage(); err != nil {
				return err
			}
			continue
		}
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
