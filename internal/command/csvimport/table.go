package csvimport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A Table is rows whose cells have types, so that their layout is not in doubt. Its text is checked as that of CSV is.
type Table interface {
	// Names returns those of the columns.
	Names() []string
	// Nested returns the names of further columns, whose cells are lists or groups and cannot be read.
	Nested() []string
	// IsText reports whether a column holds text, in which a number may be spelt in any way.
	IsText(column int) bool
	// Want is called before the first row. The cells of other columns may then be left empty.
	Want(columns []int)
	// Next appends the cells of a row, or returns io.EOF. Numbers have a decimal point, and times are spelt as in ISO 8601.
	Next(cells []string) ([]string, error)
	// Peek sets the cells to those of the next row without passing it, and reports whether there is one. Where isNumber is set,
	// it may set the value that a number's text would be read as, in place of the cell. Otherwise it sets that value to 0.
	Peek(cells []string, isNumber []bool, values []point.Value) bool
	// Skip passes the row that Peek has given.
	Skip()
}

// NewTableReader returns a Reader that finds its columns and reads its times as it would in CSV. Its lines are the rows, from 1.
func NewTableReader(table Table, options Options) (*Reader, error) {
	options.Stream = false
	r, err := newReader(nil, options)
	if err != nil {
		return nil, err
	}
	h := matchHeader(table.Names(), '\t', options)
	if nested := table.Nested(); nested != nil && (!h.hasTimeAndValue() || h.meter < 0 && options.Meter == "") {
		return nil, fmt.Errorf("the columns %.40q do not name a meter, a time and a field, and %.40q hold lists or groups, which are not read; flatten those, or give --column or --meter", h.names, nested)
	} else if !h.hasTimeAndValue() {
		return nil, fmt.Errorf("the columns %.40q do not name both a time and one of the fields %s; give --column time=NAME,FIELD=NAME", h.names, strings.Join(options.Fields, ", "))
	} else if h.problem != nil {
		return nil, h.problem
	}
	table.Want(slices.Concat(h.used(), h.unexplained(len(h.names))))
	r.typedNumbers = r.numbers
	r.typedNumbers.mark, r.typedNumbers.stated = '.', true
	r.table, r.header, r.lastUsed, r.shape.surveyed = table, h, slices.Max(h.used()), true
	r.times.head(h.timeText(h.names), r.options.Columns)
	return r, nil
}

// nested returns the names of a Table's columns of lists and groups, unless they are ignored.
func (r *Reader) nested() []string {
	if r.table == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.table.Nested()), func(name string) bool { return isNamed(name, r.options.Ignore) })
}

// readTableRow is readRecord for a Table.
func (r *Reader) readTableRow() {
	r.widths.rows++
	cells, err := r.table.Next(r.cells)
	r.ahead, r.cells = append(r.ahead, record{line: r.widths.rows, cells: cells, err: err}), nil
}

// readPlainTable is ReadPlain for a Table.
func (r *Reader) readPlainTable(take PlainRow) {
	if r.stretch.readers == nil {
		r.stretch.readers = []*plainReader{{}}
	}
	p := r.stretch.readers[0]
	for p.learnFrom(r); r.table.Peek(p.cells, p.isValue, p.cellValues); r.table.Skip() {
		var row plainRow
		p.hashes = p.hashes[:0]
		p.values, p.meters, p.lastMeter = p.values[:0], append(p.meters[:0], r.options.Meter...), 0
		if !p.readRow(&row, p.cells) || !p.passes(&row, r.widths.rows+1) {
			return
		}
		if r.widths.rows++; row.fields == 0 {
			r.Blank++
		} else {
			take(p.meters[row.meterFrom:row.meterTo], row.time, row.fields, p.values, r.widths.rows)
		}
	}
}

// isTyped reports whether a column's numbers were spelt by a Table, and so have a decimal point whatever its text has.
func (r *Reader) isTyped(column int) bool { return r.table != nil && !r.table.IsText(column) }

func (r *Reader) numbersOf(column int) *numberReader {
	if r.isTyped(column) {
		return &r.typedNumbers
	}
	return &r.numbers
}

// checkID is the function of that name, but takes the ids of Wattshed's own Table as they are.
func (r *Reader) checkID(id string) error {
	if r.table != nil && id != "" && r.header.isOwn() && r.table.IsText(r.header.meter) {
		return nil
	}
	return checkID(id)
}
