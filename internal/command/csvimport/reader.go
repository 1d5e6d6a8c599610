// Package csvimport reads meter readings from CSV as people and their programs
// save it. Where a file can be read in two ways it stops and says so.
package csvimport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/lines"
)

// maxLookAhead bounds the rows that are held while a later one may yet show how to read them.
const maxLookAhead = 200_000

// Options say what a file does not. Only Fields is required.
type Options struct {
	// Fields are the cluster's. Each is taken from the column of its name, if there is one.
	Fields []string
	// Columns gives other names to look for, or positions from 1: by field, or by "meter", "time" or "date".
	Columns map[string]string
	// Meter is the id of every row, for a file that has no column of ids.
	Meter string
	// Zone is that of times with no offset of their own.
	Zone *time.Location
	// DateOrder, Dash, TimeFormat and Decimal are learnt from the file if they are zero.
	DateOrder  DateOrder
	Dash       Dash
	TimeFormat TimeFormat
	Decimal    byte
	// Relative means that only the gaps between times matter, so that they may count seconds from anything.
	Relative bool
	// Missing adds to the usual marks of a missing value, such as ? and NA.
	Missing []string
}

// RowError is a row that cannot be read. The rows after it still can.
type RowError struct {
	Line int
	Err  error
}

func (e *RowError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// An undecided error is about the whole file, and ends the reading unless later rows settle it.
type undecided struct {
	error
	// settled is nil if no row can. If none does, otherwise settles it, unless that is nil.
	settled   func() bool
	otherwise func()
}

// Reader turns rows into points.
type Reader struct {
	// Blank counts the rows so far in which every value was missing.
	Blank int

	options  Options
	text     source
	header   header
	lastUsed int // the last column that is imported
	shape    shape
	// ahead begins with the row that is being read.
	ahead   []record
	cells   []string
	goodID  string // the last that was checked
	times   timeReader
	courses map[string]course
	// datesSuffice is set once the file has shown that its bare dates lack no time of day.
	datesSuffice bool
	numbers      numberReader
	values       []client.Value
}

// NewReader finds the header in UTF-8 text.
func NewReader(text io.Reader, options Options) (r *Reader, err error) {
	r = &Reader{options: options, text: source{lines: lines.NewReader(text)}, courses: map[string]course{}}
	r.header, err = findHeader(&r.text, options)
	if err != nil {
		return nil, err
	}
	r.lastUsed = slices.Max(r.header.used())
	r.times = newTimeReader(options, r.header.timeText(r.header.names))
	r.numbers = newNumberReader(options)
	return r, nil
}

// Unused lists the columns that are not imported.
func (r *Reader) Unused() (names []string) {
	for _, i := range r.header.unused() {
		names = append(names, r.header.names[i])
	}
	return names
}

// Next returns the next point, whose Values are valid until the next call, and
// its line. After a *RowError reading can go on; any other error, io.EOF among them, is final.
func (r *Reader) Next() (client.Point, int, error) {
	for {
		line := r.peek(0).line
		if r.peek(0).final() {
			return client.Point{}, line, r.peek(0).err
		}
		if !r.shape.surveyed {
			if err := r.survey(); err != nil {
				return client.Point{}, line, err
			}
		}
		p, err := r.point()
		if err != nil {
			if open, ok := errors.AsType[undecided](err); ok && r.settle(open) {
				continue
			} else if ok {
				return p, line, fmt.Errorf("line %d: %w", line, err)
			}
			if !utf8.ValidString(strings.Join(r.peek(0).cells, ",")) {
				err = fmt.Errorf("%w. The row %s", err, notUTF8)
			}
			err = &RowError{line, err}
		}
		if len(r.ahead) == 1 {
			r.cells, r.ahead = r.ahead[0].cells[:0], r.ahead[:0]
		} else {
			r.ahead = r.ahead[1:]
		}
		if err != nil || len(p.Values) > 0 {
			return p, line, err
		}
		r.Blank++
	}
}

// final reports whether the record stands for the end of the text, or a failure to read it.
func (row *record) final() bool {
	return row.err != nil && !errors.Is(row.err, errOpenQuote) && !errors.Is(row.err, lines.ErrTooLong)
}

// peek returns the row that is being read, or one after it. It is valid until the next call.
func (r *Reader) peek(i int) *record {
	for len(r.ahead) <= i {
		row, length := r.text.peekRecord(r.cells, r.header.delimiter, r.isRow)
		r.text.skip(length)
		if row.err != nil || filled(row.cells) > 0 && !slices.Equal(row.cells, r.header.names) {
			r.ahead, r.cells = append(r.ahead, row), nil
		}
	}
	return &r.ahead[i]
}

// isRow reports whether a line could stand alone.
func (r *Reader) isRow(cells []string) bool {
	if len(cells) <= r.shape.rowNames+r.lastUsed {
		return false
	}
	text := r.header.timeText(cells[r.shape.rowNames:])
	return looksLikeTime(text) || looksLikeNumber(text)
}

// following yields the current row and those after it that fit the header, up to a limit on all rows.
func (r *Reader) following(limit int) func(yield func(int, []string) bool) {
	return func(yield func(int, []string) bool) {
		for i := 0; i < limit && !r.peek(i).final(); i++ {
			if cells, err := r.fit(r.peek(i)); err == nil && !yield(i, cells) {
				return
			}
		}
	}
}

// settle learns from the following rows until a question is settled, and reports whether it is.
func (r *Reader) settle(question undecided) bool {
	if question.settled == nil {
		return false
	}
	for _, cells := range r.following(maxLookAhead) {
		// Reading a time that has only one meaning settles how others are read.
		_, _ = r.times.read(r.header.timeText(cells))
		for _, column := range r.header.fields {
			r.numbers.learn(cells[column.index])
		}
		if question.settled() {
			return true
		}
	}
	if question.otherwise != nil {
		question.otherwise()
	}
	return question.settled()
}

func (r *Reader) meterOf(cells []string) string {
	if r.header.meter < 0 {
		return r.options.Meter
	}
	return cells[r.header.meter]
}

func (r *Reader) point() (p client.Point, err error) {
	cells, err := r.fit(r.peek(0))
	if err != nil {
		return p, err
	}
	if r.header.end >= 0 && cells[r.header.end] != "" {
		return p, errors.New("the row has an end and a count, so it is a summary and not a reading")
	}
	p.Meter = r.meterOf(cells)
	p.Time, err = r.instant(p.Meter, cells)
	if err != nil {
		return p, err
	}
	if r.header.meter >= 0 {
		if slices.Contains(r.peek(0).garbled, r.shape.rowNames+r.header.meter) {
			return p, fmt.Errorf("the meter id %.140s goes on after its closing quote", p.Meter)
		}
		if p.Meter != r.goodID || p.Meter == "" {
			if err := checkID(p.Meter); err != nil {
				return p, err
			}
			r.goodID = p.Meter
		}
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
