package csvimport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A Table is rows whose cells have types, so that nothing about their layout, their ids or their numbers is in doubt.
type Table interface {
	// Names returns those of the columns.
	Names() []string
	// Want is called before the first row. The cells of other columns may then be left empty, unless they are text.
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
	options.Decimal, options.Stream = '.', false
	r, err := newReader(nil, options)
	if err != nil {
		return nil, err
	}
	h := matchHeader(table.Names(), '\t', options)
	if !h.hasTimeAndValue() {
		return nil, fmt.Errorf("the columns %.40q do not name both a time and one of the fields %s; give --column time=NAME,FIELD=NAME", h.names, strings.Join(options.Fields, ", "))
	} else if h.problem != nil {
		return nil, h.problem
	}
	table.Want(append(h.used(), h.end))
	r.table, r.header, r.lastUsed, r.shape.surveyed, r.times.column = table, h, slices.Max(h.used()), true, h.timeText(h.names)
	return r, nil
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
		p.values, p.meters, p.lastMeter = p.values[:0], append(p.meters[:0], r.options.Meter...), 0
		if !p.readRow(&row, p.cells) {
			return
		}
		if r.widths.rows++; row.fields == 0 {
			r.Blank++
		} else {
			take(p.meters[row.meterFrom:row.meterTo], row.time, row.fields, p.values, r.widths.rows)
		}
	}
}

// checkID is the function of that name, but takes a Table's ids as they are, unless one was too long for its column of floats.
func (r *Reader) checkID(id string) error {
	if r.table != nil && id != "" && (!strings.Contains(id, "e+") || !roundedID.MatchString(id)) {
		return nil
	}
	return checkID(id)
}
