// Package csvimport reads meter readings from CSV as people and their programs
// save it. Where a file can be read in two ways it stops and says so.
package csvimport

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// maxLookAhead bounds the rows that are held while a later one may yet show how to read them.
const maxLookAhead = 200_000

// Options say what a file does not. Only Fields is required.
type Options struct {
	// Fields are the cluster's. Each is taken from the column of its name, if there is one.
	Fields []string
	// Columns gives other names to look for: by field, or by "meter", "time" or "date".
	Columns map[string]string
	// Meter is the id of every row, for a file that has no column of ids.
	Meter string
	// Zone is that of times with no offset of their own.
	Zone *time.Location
	// DateOrder and Decimal are learnt from the file if they are zero.
	DateOrder DateOrder
	Decimal   byte
	// Missing adds to the usual marks of a missing value, such as ? and NA.
	Missing []string
}

// RowError is a row that cannot be read. The rows after it still can.
type RowError struct {
	Line int
	Err  error
}

func (e *RowError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// An undecided error is about the whole file, and ends the reading unless a later row settles it.
type undecided struct {
	error
	settled func() bool
}

type record struct {
	line  int
	cells []string
	err   error
}

// Reader turns rows into points.
type Reader struct {
	// Blank counts the rows so far in which every value was missing.
	Blank int

	options Options
	header  header
	csv     *csv.Reader
	ahead   []record
	// skip is 1 if rows begin with a name that the header has no cell for, and -1 until the first row.
	skip    int
	times   timeReader
	numbers numberReader
	values  []client.Value
}

// NewReader finds the header in UTF-8 text.
func NewReader(text io.Reader, options Options) (*Reader, error) {
	lines := bufio.NewReaderSize(text, maxHeaderBytes)
	h, err := findHeader(lines, options)
	if err != nil {
		return nil, err
	}
	r := &Reader{options: options, header: h, csv: newCSV(lines, h.delimiter), skip: -1}
	r.csv.ReuseRecord = true
	r.times = timeReader{zone: options.Zone, order: options.DateOrder}
	r.numbers = numberReader{mark: options.Decimal, stated: options.Decimal != 0, missing: options.Missing}
	return r, nil
}

func newCSV(text io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	return reader
}

// Unused lists the columns that are not imported.
func (r *Reader) Unused() []string { return r.header.unused() }

// Next returns the next point, whose Values are valid until the next call, and
// its line. After a *RowError reading can go on; any other error, io.EOF among them, is final.
func (r *Reader) Next() (client.Point, int, error) {
	for {
		row := r.take()
		if row.err != nil {
			return client.Point{}, row.line, row.err
		}
		p, err := r.point(row.cells)
		if open, ok := errors.AsType[undecided](err); ok {
			if row.cells = slices.Clone(row.cells); !r.lookAhead(row, open.settled) {
				return p, row.line, fmt.Errorf("line %d: %w", row.line, err)
			}
			continue
		}
		if err != nil {
			return p, row.line, &RowError{row.line, err}
		}
		if len(p.Values) > 0 {
			return p, row.line, nil
		}
		r.Blank++
	}
}

func (r *Reader) take() record {
	if len(r.ahead) == 0 {
		return r.read()
	}
	row := r.ahead[0]
	r.ahead = r.ahead[1:]
	return row
}

// lookAhead puts a row back, and learns from it and those after it until a question is settled.
func (r *Reader) lookAhead(row record, settled func() bool) bool {
	r.ahead = slices.Insert(r.ahead, 0, row)
	for i := 0; settled != nil && i < maxLookAhead; i++ {
		if i == len(r.ahead) {
			next := r.read()
			next.cells = slices.Clone(next.cells)
			r.ahead = append(r.ahead, next)
		}
		if next := r.ahead[i]; next.err == nil {
			r.learn(next.cells)
		} else if !errors.As(next.err, new(*RowError)) {
			return false
		}
		if settled() {
			return true
		}
	}
	return false
}

func (r *Reader) learn(cells []string) {
	// Reading a date that has only one meaning settles the order.
	_, _ = r.times.read(r.header.timeText(cells))
	r.learnDecimalMark(cells)
}

func (r *Reader) learnDecimalMark(cells []string) {
	for i, cell := range cells {
		if i != r.header.meter && i != r.header.time && i != r.header.date {
			r.numbers.learn(cell)
		}
	}
}

// read returns the next row that holds anything, cut to the header's columns.
func (r *Reader) read() record {
	for {
		cells, err := r.csv.Read()
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			line := r.header.line + syntax.StartLine
			return record{line: line, err: &RowError{line, fmt.Errorf("%w; the row runs to line %d", syntax.Err, r.header.line+syntax.Line)}}
		} else if err != nil {
			return record{err: err}
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		if filled(cells) == 0 || slices.Equal(cells, r.header.names) {
			continue
		}
		line, _ := r.csv.FieldPos(0)
		row := record{line: r.header.line + line}
		if row.cells, err = r.fit(cells); err != nil {
			row.err = &RowError{row.line, err}
		}
		return row
	}
}

// filled is the number of cells, not counting empty ones at the end.
func filled(cells []string) int {
	n := len(cells)
	for n > 0 && cells[n-1] == "" {
		n--
	}
	return n
}

func (r *Reader) fit(cells []string) ([]string, error) {
	width := filled(r.header.names)
	if r.skip < 0 && len(cells) >= width {
		// R writes a row's name first, and no header for it.
		if r.skip = 0; len(cells) > width && !looksLikeTime(r.header.timeText(cells)) && looksLikeTime(r.header.timeText(cells[1:])) {
			r.skip = 1
		}
	}
	own := cells[max(r.skip, 0):]
	if len(own) < width || filled(own) > len(r.header.names) {
		return nil, fmt.Errorf("the row has %d cells separated by %q, but the header has %d", len(own), r.header.delimiter, width)
	}
	return own[:width], nil
}

func (r *Reader) point(cells []string) (p client.Point, err error) {
	if r.header.end >= 0 && cells[r.header.end] != "" {
		return p, errors.New("the row has an end and a count, so it is a summary and not a reading")
	}
	if p.Time, err = r.times.read(r.header.timeText(cells)); err != nil {
		return p, err
	}
	if p.Meter = r.options.Meter; r.header.meter >= 0 {
		if p.Meter, err = meterID(cells[r.header.meter]); err != nil {
			return p, err
		}
	}
	if r.numbers.mark == 0 {
		r.learnDecimalMark(cells)
	}
	r.values = r.values[:0]
	for _, column := range r.header.fields {
		value, present, err := r.numbers.read(cells[column.index], r.header.delimiter)
		if err != nil {
			return p, fmt.Errorf("column %s: %w", r.header.names[column.index], err)
		}
		if present {
			r.values = append(r.values, client.Value{Field: column.field, Value: value})
		}
	}
	p.Values = r.values
	return p, nil
}

var roundedID = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d\d$`)

func meterID(cell string) (string, error) {
	switch {
	case cell == "":
		return "", errors.New("the meter id is empty")
	case len(cell) > 3 && strings.HasPrefix(cell, `="`) && strings.HasSuffix(cell, `"`):
		// This is how an id is kept as text for a spreadsheet.
		return strings.ReplaceAll(cell[2:len(cell)-1], `""`, `"`), nil
	case strings.Contains(cell, "+") && roundedID.MatchString(cell):
		return "", fmt.Errorf("the meter id %s has been rounded by a spreadsheet; save that column as text", cell)
	}
	return cell, nil
}
