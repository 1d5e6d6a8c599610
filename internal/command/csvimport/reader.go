// Package csvimport reads meter readings from CSV as people and their programs
// save it. Where a file can be read in two ways it stops and says so.
package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/lines"
)

// maxLookAhead bounds the rows that are held while a later row may yet show how to read them, and
// maxWait the wait for those of a stream.
const maxLookAhead, maxWait = 200_000, 30 * time.Second

// Options say what a file does not. Only Fields is required.
type Options struct {
	// Fields are the cluster's. Each is taken from the column of its name, if there is one.
	Fields []string
	// Columns gives other names to look for, or positions from 1: by field, or by "meter", "time" or "date". In a file
	// with a row for each field, "field" and "value" give those two columns, and a field's entry is what the file calls it.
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
	// Relative means that only the intervals between times matter, so that they may count seconds from
	// any origin.
	Relative bool
	// Missing adds to the usual marks of a missing value, such as ? and NA.
	Missing []string
	// OneHeader means that the text is not several exports joined, so a line that merely could be a
	// header is not taken for one.
	OneHeader bool
	// ShortRows means that a row with too few cells lacks only empty ones at its end.
	ShortRows bool
	// Stream means that the text comes as another program writes it, which may pause, or die within a line.
	Stream bool
	// Checked means that the reader returns an error if the text is cut short, so a stream's last line
	// needs no line end.
	Checked bool
	// Ignore has the names or positions of columns that are left out, whatever they hold.
	Ignore []string
	// Labels has the names of columns that are labels, although they hold dates.
	Labels []string
	// IDSpaces says what becomes of spaces inside the quotes of an id, in a table about meters.
	IDSpaces Spaces
	// Spare is shared by the inputs of one command. It may be nil.
	Spare *Spare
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
	// settled reports whether later rows have answered the question, and is nil if no row
	// can. If none does, otherwise applies a default, unless it is nil.
	settled   func() bool
	otherwise func()
}

// Reader turns rows into points.
type Reader struct {
	// Blank counts the rows so far in which every value was missing.
	Blank int
	// Titles counts the lines so far that were passed over as titles or repeated headers.
	Titles int
	// First is the time of the first row that has one, even if that row was blank or refused.
	First time.Time

	options  Options
	text     source
	header   header
	lastUsed int // the last column that is imported
	shape    shape
	// ahead begins with the row that is being read.
	ahead []record
	// spills have the records that follow those, beginning with the last spill.
	spills []*spill
	// titles has the place of each line before the first row, by its key. begun is set at that row.
	titles map[string]place
	begun  bool
	widths widths
	// watches are chosen at the first row that fits the header, after which watching is set.
	watches      []watch
	watching     bool
	spare        *Spare
	checkedSpare bool
	// namedFields holds the field for each text in the column that names it.
	namedFields map[string]string
	// subheads are the header's further rows, and any annotations above it.
	subheads [][]string
	// titledUnit is the unit that a title gives the values.
	titledUnit string
	timeHints  timeHints
	dates      namedDays
	trails     trails
	// padded is set if the last row that fitted the header ended in spare separators.
	padded bool
	// doubt is set while the next row may be under another header.
	doubt error
	// mayBeNarrower is set while a short row may be under another header.
	mayBeNarrower bool
	// gaveUp is set if the last look ahead ended because a stream kept it waiting.
	gaveUp  bool
	cells   []string
	goodID  string // the last that was checked
	times   timeReader
	courses map[string]course
	order   orderTally
	// numberedDays are the days of change, by their starts. endsByOldClock is by the instant at which the clocks went forward.
	numberedDays   map[int64]numberedDay
	endsByOldClock map[int64]bool
	// cadences says whether the file's rows keep each. lastEnds has each series' last row at the end of an hour that came twice.
	cadences map[cadence]bool
	lastEnds map[string][]string
	// judged has the stretches of each series up to the line judgedThrough.
	judged        map[string][]*stretch
	judgedThrough int
	// datesSuffice is set once the file has shown that its bare dates lack no time of day.
	datesSuffice bool
	numbers      numberReader
	values       []client.Value
	// table stands in for the text, if it is set.
	table        Table
	typedNumbers numberReader
	stretch      stretchReading
}

// NewReader finds the header in UTF-8 text.
func NewReader(text io.Reader, options Options) (*Reader, error) {
	r, err := newReader(text, options)
	if err != nil {
		return nil, err
	}
	start, err := r.findStart()
	if err == nil {
		err = r.begin(start)
	}
	if err != nil {
		return nil, err
	}
	r.times.head(r.headingOfTimes(), options.Columns)
	return r, nil
}

func newReader(text io.Reader, options Options) (*Reader, error) {
	for role, given := range options.Columns {
		if usualNames[role] == nil && !slices.Contains(options.Fields, role) && (role != "zone" || given != noColumn) {
			return nil, fmt.Errorf("--column %s is not meter, time, date, field, value or one of the fields %s", role, strings.Join(options.Fields, ","))
		}
	}
	return &Reader{
		options: options, text: source{lines: lines.NewReader(text), stream: options.Stream, checked: options.Checked}, courses: map[string]course{},
		times: newTimeReader(options), numbers: newNumberReader(options), trails: trails{zone: options.Zone},
		numberedDays: map[int64]numberedDay{}, endsByOldClock: map[int64]bool{}, cadences: map[cadence]bool{}, lastEnds: map[string][]string{},
		judged: map[string][]*stretch{}, titles: map[string]place{}, namedFields: map[string]string{}, spare: cmp.Or(options.Spare, new(Spare)),
	}, nil
}

// Unused lists the columns that are neither imported nor ignored.
func (r *Reader) Unused() (names []string) {
	for _, i := range slices.DeleteFunc(r.header.unused(), r.header.ignores) {
		names = append(names, r.header.names[i])
	}
	return append(names, r.nested()...)
}

// Next returns the next point, whose Values are valid until the next call, and
// its line. After a *RowError reading can go on; any other error, io.EOF among them, is final.
func (r *Reader) Next() (client.Point, int, error) {
	for {
		line := r.peek(0).line
		if err := r.peek(0).err; errors.Is(err, errOtherHeader) || errors.Is(err, errMayBeHeader) {
			return client.Point{}, line, fmt.Errorf("line %d: %w", line, err)
		} else if r.peek(0).final() {
			return client.Point{}, line, r.peek(0).err
		}
		if err := r.inspect(); err != nil {
			return client.Point{}, line, err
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
		} else if len(p.Values) > 0 {
			cells, _ := r.fit(r.peek(0)) // It has fitted once.
			if err := r.checkSpare(cells); err != nil {
				return client.Point{}, line, err
			}
		}
		if len(r.ahead) == 1 {
			r.cells, r.ahead = r.ahead[0].cells[:0], r.ahead[:0]
		} else if r.ahead = r.ahead[1:]; len(r.ahead) == 1 {
			r.ahead = slices.Clone(r.ahead) // That frees the rows of a long look ahead.
		}
		if err != nil || len(p.Values) > 0 {
			return p, line, err
		}
		r.Blank++
	}
}

// inspect surveys the rows around the current one, to learn how to read it. Its
// errors are final.
func (r *Reader) inspect() error {
	if !r.shape.surveyed {
		if err := r.survey(); err != nil {
			return err
		}
	}
	r.surveyShortRows()
	if r.watching {
		return nil
	}
	cells, unfit := r.fit(r.peek(0))
	if unfit != nil || !r.hasTime(r.peek(0).cells) {
		return nil //nolint:nilerr // The row is refused when it is read.
	}
	r.watching, cells = true, r.sample(cells)
	r.takeFieldColumn()
	if err := cmp.Or(r.checkHeadedUnits(), r.surveyTimes(cells)); err != nil {
		return err
	}
	r.watchSpare(len(cells))
	return nil
}

var rowErrors = []error{errOpenQuote, errUnended, errBeforeHeader, errMayBeNarrower, lines.ErrTooLong}

// final reports whether the record stands for the end of the text, or a failure to read it.
func (row *record) final() bool {
	return row.err != nil && !slices.Contains(rowErrors, row.err)
}

// peek returns the row that is being read, or one after it. It is valid until the next call.
func (r *Reader) peek(i int) *record {
	for len(r.ahead) <= i {
		r.readRecord()
	}
	return &r.ahead[i]
}

// await reports whether there is a row to peek at, before the end and within the patience.
func (r *Reader) await(i int, patience *time.Duration) bool {
	for r.gaveUp = false; len(r.ahead) <= i; r.readRecord() {
		if r.gaveUp = len(r.spills) == 0 && !r.text.await(patience); r.gaveUp {
			return false
		}
	}
	return !r.ahead[i].final()
}

// readRecord adds the next record to those ahead, unless it is empty or repeats the header.
func (r *Reader) readRecord() {
	if last := len(r.spills) - 1; last >= 0 {
		if r.ahead = append(r.ahead, r.spills[last].take()); r.spills[last].left == 0 {
			r.ahead, r.spills = append(r.ahead, r.spills[last].after...), r.spills[:last]
		}
		return
	}
	if r.table != nil {
		r.readTableRow()
		return
	}
	row, length := r.text.peekRecord(0, r.cells, r.header.delimiter, r.standsAlone)
	text := r.text.peek(0).text
	r.text.skip(length)
	switch {
	case row.err != nil:
	case r.isRow(text, row.cells):
		if row.err = r.doubt; row.err == nil && r.mayBeNarrower && len(row.cells) < r.width() {
			row.err = errMayBeNarrower
		}
		r.weighGlued(row.line, row.cells)
		r.weighWidth(row.cells, true)
		r.widths.count(&row, r.width())
		r.noteLength(row.cells)
		r.header.keepOwnID(text, row.cells)
		r.begun = true
		if width := r.shape.rowNames + len(r.header.names); filled(row.cells) <= width {
			r.padded = len(row.cells) > width
		}
	case filled(row.cells) == 0:
		return
	case r.repeatsHeader(row.cells) || r.titles[titleKey(row.cells)] == atHeader:
		r.Titles, r.doubt, r.mayBeNarrower = r.Titles+1, nil, false
		return
	case r.titles[titleKey(row.cells)] != 0:
		r.weighTitle(row.line, row.cells)
		r.Titles++
		return
	case r.isOtherHeader(text, row.cells):
		row.err = errOtherHeader
	default:
		row.err = r.weigh(row.line, row.cells)
		r.weighGlued(row.line, row.cells)
		r.weighWidth(row.cells, false)
	}
	r.ahead, r.cells = append(r.ahead, row), nil
}

// isRow reports whether a line has a time in its place, and no header beside it.
func (r *Reader) isRow(text string, cells []string) bool {
	if !r.hasTime(cells) || r.hasTimesName(cells) && !r.holdsTime(cells) {
		return false
	}
	return len(cells) <= r.shape.rowNames+len(r.header.names)+r.shape.padding || !r.isOtherHeader(text, cells)
}

func (r *Reader) hasTime(cells []string) bool {
	return len(cells) > r.shape.rowNames+max(r.header.time, r.header.date, 1) && r.times.recognises(r.header.timeText(cells[r.shape.rowNames:]))
}

// standsAlone reports whether a line could be a row or a header, and so is no part of a cell above it.
func (r *Reader) standsAlone(cells []string) bool {
	closesCell := slices.ContainsFunc(cells, func(cell string) bool { return strings.HasSuffix(cell, `"`) })
	return (len(cells) > r.shape.rowNames+r.lastUsed || r.widths.short > 0) && r.hasTime(cells) ||
		!closesCell && len(cells) > r.lastUsed && r.namesTime(cells) && r.countNames(cells) >= 2
}

// following yields the current row and those after it that fit the header, as far as it may look
// ahead. For a stream's rows it waits at most patience in all.
func (r *Reader) following(patience time.Duration) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		for i := 0; i < maxLookAhead && r.await(i, &patience); i++ {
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
	for _, cells := range r.following(maxWait) {
		// Reading a time that has only one meaning settles how others are read.
		_, _ = r.times.read(r.header.timeText(cells))
		for _, column := range r.header.fields {
			if _, err := r.fieldOf(column, cells); err == nil {
				r.numbersOf(column.index).learn(cells[column.index])
			}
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

// seriesOf returns the key of a row's series, within which no time should come
// twice.
func (r *Reader) seriesOf(cells []string) string {
	if r.header.field < 0 {
		return r.meterOf(cells)
	}
	return r.meterOf(cells) + "\x00" + cells[r.header.field]
}

// isBlankRow reports whether a row has no value, and a time or nothing in the time's place. Such a row loses nothing if it is skipped.
func (r *Reader) isBlankRow(cells []string) bool {
	h := &r.header
	if slices.ContainsFunc(h.fields, func(c fieldColumn) bool { return !r.numbers.isMissing(cells[c.index]) }) {
		return false
	}
	when := strings.TrimSpace(h.timeText(cells))
	return r.numbers.isMissing(when) || r.times.recognises(when)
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
	isBlank := r.isBlankRow(cells)
	p.Time, err = r.instant(cells)
	if _, ofFile := errors.AsType[undecided](err); err != nil && (ofFile || !isBlank) {
		return p, err
	}
	if r.First.IsZero() && err == nil {
		r.First = p.Time
	}
	if isBlank {
		return p, nil
	}
	if r.header.meter >= 0 {
		if slices.Contains(r.peek(0).garbled, r.shape.rowNames+r.header.meter) {
			return p, fmt.Errorf("the meter id %.140s goes on after its closing quote", p.Meter)
		}
		if p.Meter != r.goodID || p.Meter == "" {
			if err := r.checkID(p.Meter); err != nil {
				return p, err
			}
			r.goodID = p.Meter
		}
	}
	r.values = r.values[:0]
	for _, column := range r.header.fields {
		field, err := r.fieldOf(column, cells)
		if err != nil {
			return p, err
		}
		value, present, err := r.numbersOf(column.index).read(cells[column.index], r.header.delimiter)
		if err != nil {
			return p, fmt.Errorf("column %s: %w", r.header.names[column.index], err)
		}
		if present {
			r.values = append(r.values, client.Value{Field: field, Value: value})
		}
	}
	p.Values = r.values
	return p, nil
}
