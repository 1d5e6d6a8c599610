package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

const (
	// maxRowBytes is far above the size of a row with a 128-byte id and 16 summaries.
	maxRowBytes = 16 << 10
	windowBytes = 8 * maxRowBytes
)

var windows = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// Rows streams an answer. Call Next until it returns false, then check Err.
type Rows struct {
	body    io.ReadCloser
	window  *[windowBytes]byte
	readErr error
	scan    scanner
	started bool
	feed    bool // the rows are those of the change feed
	names   []string
	row     Row
	extent  Extent
	err     error

	// silent is set for that question, and labelled for any by labels. labels are the last row's, with their text.
	silent, labelled bool
	labels           map[string]string
	spelledLabels    []byte
	// These are the current row's, in a report.
	estimated bool
	verdict   string
}

func newRows(body io.ReadCloser) *Rows {
	return &Rows{body: body, window: windows.Get().(*[windowBytes]byte)}
}

// Next moves to the next row. It closes the answer when there is none.
func (r *Rows) Next() bool {
	if r.window == nil {
		return false
	}
	r.fill()
	if !r.started {
		r.scan.expect('{')
		if string(r.scan.key()) != "rows" {
			r.scan.broken = true
		}
		r.scan.expect('[')
	}
	if r.scan.take(']') {
		r.finish(r.parseEnd())
		return false
	}
	if r.started {
		r.scan.expect(',')
	}
	r.started = true
	r.parseRow()
	if r.scan.broken {
		r.finish(fmt.Errorf("%w: it breaks off in a row%s", ErrIncomplete, r.cause()))
		return false
	}
	return true
}

// Row returns the current row. Next overwrites it and its Fields.
func (r *Rows) Row() *Row { return &r.row }

// HasPosted reports whether the rows are those of the change feed, and so have Posted.
func (r *Rows) HasPosted() bool { return r.feed }

// Err is nil after the last row only if the answer was complete.
func (r *Rows) Err() error { return r.err }

// Extent is known once Next has returned false and Err is nil.
func (r *Rows) Extent() Extent { return r.extent }

// Close abandons the answer. It does nothing after the last row.
func (r *Rows) Close() {
	if r.window != nil {
		r.finish(fmt.Errorf("%w: it was closed early", ErrIncomplete))
	}
}

func (r *Rows) finish(err error) {
	_ = r.body.Close()
	windows.Put(r.window)
	r.window, r.scan.rest, r.err = nil, nil, err
}

func (r *Rows) cause() string {
	if r.readErr == nil || errors.Is(r.readErr, io.EOF) {
		return ""
	}
	return ": " + r.readErr.Error()
}

// fill makes sure that the scanner holds a whole row, or all that is left.
func (r *Rows) fill() {
	if len(r.scan.rest) >= maxRowBytes || r.readErr != nil {
		return
	}
	held := copy(r.window[:], r.scan.rest)
	for held < maxRowBytes && r.readErr == nil {
		var n int
		n, r.readErr = r.body.Read(r.window[held:])
		held += n
	}
	r.scan.rest = r.window[:held]
}

func (r *Rows) parseEnd() (err error) {
	if r.scan.broken {
		return fmt.Errorf("%w: it has no rows%s", ErrIncomplete, r.cause())
	}
	r.extent, err = readEnding(io.MultiReader(strings.NewReader(`{"rows":[]`), bytes.NewReader(r.scan.rest), r.body), Nanoseconds)
	return err
}

func (r *Rows) parseRow() {
	s, row := &r.scan, &r.row
	previousMeter := row.Meter
	*row = Row{Count: 1, Fields: row.Fields[:0]}
	r.estimated = false
	for s.expect('{'); !s.broken; {
		switch key := s.key(); string(key) {
		case "meter":
			if id := s.text(); string(id) == previousMeter {
				row.Meter = previousMeter
			} else {
				row.Meter = string(id)
			}
		case "time":
			row.Time = time.Unix(0, s.integer())
		case "end":
			row.End = time.Unix(0, s.integer())
		case "count":
			row.Count = s.integer()
		case "posted", "edit":
			r.parseFeedKey(key)
		case "labels", "estimated", "verdict":
			r.parseReportKey(key)
		default:
			row.Fields = append(row.Fields, parseField(s, r.intern(key)))
		}
		if !s.take(',') {
			break
		}
	}
	if s.expect('}'); r.silent && row.Time.IsZero() {
		row.Count = 0
	}
}

// parseFeedKey reads one of the change feed's own keys, which in any other answer names a field.
func (r *Rows) parseFeedKey(key []byte) {
	switch {
	case !r.feed:
		r.row.Fields = append(r.row.Fields, parseField(&r.scan, r.intern(key)))
	case string(key) == "posted":
		r.row.Posted = time.Unix(0, r.scan.integer())
	default:
		r.row.Edit = uint64(r.scan.integer())
	}
}

func parseField(s *scanner, name string) Field {
	if !s.take('{') {
		value := s.float()
		return Field{Name: name, Count: 1, Min: value, Max: value, Sum: value}
	}
	field := Field{Name: name}
	for more := true; more && !s.broken; more = s.take(',') {
		switch string(s.key()) {
		case "count":
			field.Count = s.integer()
		case "min":
			field.Min = s.float()
		case "max":
			field.Max = s.float()
		case "sum":
			field.Sum = s.float()
		default:
			s.number()
		}
	}
	s.expect('}')
	return field
}

// intern returns a field's name without allocating it for each row.
func (r *Rows) intern(name []byte) string {
	for _, known := range r.names {
		if known == string(name) {
			return known
		}
	}
	// The change feed adds this suffix to a field that has the name of one of its own keys.
	if bare, suffixed := bytes.CutSuffix(name, []byte(".value")); suffixed {
		return r.intern(bare)
	}
	r.names = append(r.names, string(name))
	return r.names[len(r.names)-1]
}
