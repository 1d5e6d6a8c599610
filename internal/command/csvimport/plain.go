package csvimport

import (
	"bytes"
	"runtime"
	"strings"
	"sync"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/command/lines"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Nearly all the rows of a large file are plain: they fit the header, have one meaning, and teach the Reader nothing. Those are read
// here, a stretch of text at a time and on several cores. Any other line is left to Next, so the two ways give the same points.

const (
	// A stretch has firstStretch bytes at first, while the Reader is still learning, and twice as many each time after that.
	firstStretch = 4 << 10
	// shareBytes is the least that is worth a core of its own.
	shareBytes = 128 << 10
)

// A PlainRow takes a point, with a value for each of its fields, and its line. Fields are numbered as in Options.Fields. It must keep
// neither slice.
type PlainRow = func(meter []byte, time int64, fields point.FieldSet, values []point.Value, line int)

// stretchReading is the plain rows of the text ahead.
type stretchReading struct {
	size    int
	readers []*plainReader
	// ahead has the readers whose rows have not all been taken.
	ahead []*plainReader
}

// ReadPlain gives take the points that Next would return, for as long as their rows are plain. It may wait for a megabyte of a stream.
func (r *Reader) ReadPlain(take PlainRow) {
	if !r.labelsChosen || !r.shape.surveyed || r.First.IsZero() || r.doubt != nil || r.table != nil ||
		len(r.ahead)+len(r.text.ahead) > 0 || r.text.awaited != nil || r.widths.short*shortShare >= r.widths.rows {
		return
	}
	for s, text := &r.stretch, r.text.lines; len(s.ahead) > 0 || r.readStretch(); s.ahead = s.ahead[1:] {
		p := s.ahead[0]
		first := text.Number - p.linesBefore
		if first >= len(p.rows)-1 {
			continue
		}
		end := first
		for ; end < len(p.rows)-1 && p.rows[end].plain; end++ {
			if row := &p.rows[end]; row.fields == 0 {
				r.Blank++
			} else {
				take(p.meters[row.meterFrom:row.meterTo], row.time, row.fields, p.values[row.value:p.rows[end+1].value], p.linesBefore+end+1)
			}
		}
		if text.Skip(end-first, int(p.rows[end].at-p.rows[first].at)); end > first {
			r.widths.rows, r.padded = r.widths.rows+end-first, r.shape.padding > 0
		}
		if end < len(p.rows)-1 {
			return
		}
	}
}

// readStretch reads some of the lines ahead without passing them, and reports whether there were any.
func (r *Reader) readStretch() bool {
	s := &r.stretch
	s.size = min(max(firstStretch, 2*s.size), lines.MaxBytes)
	text := r.text.lines.Ahead(s.size)
	shares := max(1, min(runtime.GOMAXPROCS(0), len(text)/shareBytes))
	for len(s.readers) < shares {
		s.readers = append(s.readers, new(plainReader))
	}
	var working sync.WaitGroup
	for i, p := range s.readers[:shares] {
		share := text[:bytes.LastIndexByte(text[:len(text)/(shares-i)], '\n')+1]
		if text = text[len(share):]; i < shares-1 {
			working.Go(func() { p.read(r, share) })
		} else {
			p.read(r, share)
		}
	}
	working.Wait()
	s.ahead = s.readers[:shares]
	number := r.text.lines.Number
	for _, p := range s.ahead {
		p.linesBefore, number = number, number+len(p.rows)-1
	}
	return number > r.text.lines.Number
}

// A plainReader reads one share of a stretch. It only looks at the Reader.
type plainReader struct {
	linesBefore int
	// rows has one for each line, and one more that marks their end.
	rows   []plainRow
	meters []byte
	values []point.Value

	*Reader
	cells        []string
	fieldNumbers map[string]int
	ownFields    []point.FieldSet // for each of the header's fields
	ownNumbers   numberReader
	clock        plainTimes
	// lastMeter is where the last id begins among the meters.
	lastMeter int
}

type plainRow struct {
	time   int64
	fields point.FieldSet
	// These are where it begins in the share, where its id is, and where its values begin.
	at, meterFrom, meterTo, value int32
	plain                         bool
}

func (p *plainReader) read(r *Reader, share []byte) {
	p.learnFrom(r)
	p.rows, p.values, p.meters, p.lastMeter = p.rows[:0], p.values[:0], append(p.meters[:0], r.options.Meter...), 0
	// No string of the share outlasts this call, unless it is copied.
	text := unsafe.String(unsafe.SliceData(share), len(share))
	for at := 0; at < len(text); {
		line := text[at : at+strings.IndexByte(text[at:], '\n')]
		p.rows = append(p.rows, plainRow{at: int32(at), value: int32(len(p.values))})
		row := &p.rows[len(p.rows)-1]
		row.plain, at = p.split(line) && p.readRow(row, p.cells[p.shape.rowNames:]), at+len(line)+1
	}
	p.rows = append(p.rows, plainRow{at: int32(len(text)), value: int32(len(p.values))})
}

func (p *plainReader) learnFrom(r *Reader) {
	if p.Reader == nil {
		p.Reader, p.fieldNumbers, p.cells = r, map[string]int{}, make([]string, r.shape.rowNames+len(r.header.names)+r.shape.padding)
		for number, name := range r.options.Fields {
			p.fieldNumbers[name] = number
		}
		for _, column := range r.header.fields {
			p.ownFields = append(p.ownFields, 1<<p.fieldNumbers[column.field])
		}
	}
	p.ownNumbers = r.numbers
	p.clock.learnFrom(r)
}

// split cuts a line into the cells, and reports whether it has as many as it should and needs no more than that.
func (p *plainReader) split(line string) bool {
	delimiter, timeName := p.header.delimiter, p.header.names[max(p.header.time, p.header.date)]
	for i := range p.cells {
		cell, end := line, strings.IndexByte(line, delimiter)
		if (end < 0) != (i == len(p.cells)-1) {
			return false
		} else if end >= 0 {
			cell, line = line[:end], line[end+1:]
		}
		if cell != "" && (unusual[cell[0]] || unusual[cell[len(cell)-1]]) {
			var ok bool
			if cell, ok = unwrapped(cell); !ok {
				return false
			}
		}
		if p.cells[i] = cell; cell == timeName {
			return false
		}
	}
	w, width := &p.widths, p.width()
	for i := width - 1; i > w.lastNumber; i-- {
		if startsLikeNumber(p.cells[i]) {
			return false
		}
	}
	return filled(p.cells) <= p.shape.rowNames+width && (w.keepsEmpty || p.cells[len(p.cells)-1] != "")
}

// unusual has the bytes other than ASCII letters, digits, and the marks that neither a cell's end nor an id needs a look for.
var unusual = func() (table [256]bool) {
	for c := range table {
		table[c] = !isDigit(byte(c)) && (c|' ' < 'a' || c|' ' > 'z') && !strings.ContainsRune("-_/:", rune(c))
	}
	return table
}()

// unwrapped returns a cell without the spaces and the one pair of double quotes around it. It fails for other quotes.
func unwrapped(cell string) (_ string, ok bool) {
	if cell = strings.TrimSpace(cell); len(cell) >= 2 && cell[0] == '"' && strings.IndexByte(cell[1:], '"') == len(cell)-2 {
		cell = strings.TrimSpace(cell[1 : len(cell)-1])
	}
	return cell, cell == "" || cell[0] != '"' && cell[0] != '\'' && cell[0] != '=' && !strings.HasPrefix(cell, "\ufeff")
}

func (p *plainReader) readRow(row *plainRow, cells []string) (ok bool) {
	h := &p.header
	if row.time, ok = p.clock.read(h.timeText(cells)); !ok || h.end >= 0 && cells[h.end] != "" || h.meter >= 0 && !p.takeMeter(cells[h.meter]) {
		return false
	}
	row.meterFrom, row.meterTo = int32(p.lastMeter), int32(len(p.meters))
	for i := range p.labels {
		if l := &p.labels[i]; len(l.seen) < maxLabels && !l.seen[cells[l.column]] {
			return false
		}
	}
	for i, column := range h.fields {
		name, field := column.field, p.ownFields[i]
		if h.field >= 0 {
			name = p.namedFields[cells[h.field]]
			field = 1 << p.fieldNumbers[name]
		}
		value, ok := p.value(cells[column.index])
		if !ok || name == "" || h.unit >= 0 && cells[h.unit] != p.firstUnits[name] {
			return false
		} else if value != point.Missing {
			row.fields, p.values = row.fields|field, append(p.values, value)
		}
	}
	return row.meterTo-row.meterFrom <= point.MaxMeterLen
}

// takeMeter makes an id the last of the meters, and reports whether it is a good one.
func (p *plainReader) takeMeter(id string) bool {
	if id == string(p.meters[p.lastMeter:]) {
		return id != ""
	}
	doubtful := len(id) <= len("null")
	for i := range len(id) {
		doubtful = doubtful || unusual[id[i]]
	}
	if doubtful && checkID(id) != nil {
		return false
	}
	p.lastMeter, p.meters = len(p.meters), append(p.meters, id...)
	return true
}

// value reads a cell of a field. A short decimal never becomes a float.
func (p *plainReader) value(cell string) (_ point.Value, ok bool) {
	const shortDigits = 13
	mark := p.numbers.mark
	if digits := strings.TrimPrefix(cell, "-"); len(digits) > 0 && len(digits) <= shortDigits && len(p.numbers.missing) == 0 {
		var mantissa int64
		i, scale := 0, 0
		for ; i < len(digits); i++ {
			if c := digits[i]; isDigit(c) {
				mantissa = 10*mantissa + int64(c-'0')
			} else if c != mark || c == 0 || scale != 0 || i == 0 || i == len(digits)-1 {
				break
			} else {
				scale = len(digits) - 1 - i
			}
		}
		if negative := len(digits) < len(cell); i == len(digits) && scale <= point.MaxScale && (mantissa != 0 || !negative) {
			if negative {
				mantissa = -mantissa
			}
			return point.FromDecimal(mantissa, scale), true
		}
	}
	number, present, err := p.ownNumbers.read(cell, p.header.delimiter)
	ok, p.ownNumbers.mark = err == nil && p.ownNumbers.mark == mark, mark
	if !present || !ok {
		return point.Missing, ok
	}
	return point.FromFloat(number), true
}
