package csvimport

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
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
	if !r.checkedSpare || !r.shape.surveyed || r.First.IsZero() || r.doubt != nil ||
		len(r.ahead)+len(r.spills)+len(r.text.ahead) > 0 || r.text.awaited != nil || r.widths.short*shortShare >= r.widths.rows {
		return
	}
	if r.table != nil {
		r.readPlainTable(take)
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
			if row := &p.rows[end]; !p.passes(row, p.linesBefore+end+1) {
				break
			} else if row.fields == 0 {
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
	// hashes has those of each row's watched cells.
	hashes []uint32

	*Reader
	cells []string
	// isValue is set for each cell in which any short decimal is a field's value. cellValues has those of the last row, or else 0.
	isValue      []bool
	cellValues   []point.Value
	named        int // the Reader's width
	timeName     string
	fieldNumbers map[string]int
	ownFields    []point.FieldSet // for each of the header's fields
	clock        plainTimes
	ownDates     namedDays
	bare         bareLayout
	// lastMeter is where the last id begins among the meters.
	lastMeter int
}

type plainRow struct {
	time   int64
	fields point.FieldSet
	// named is the field that the row names, if rows do.
	named point.FieldSet
	// These are where it begins in the share, where its id is, and where its values begin.
	at, meterFrom, meterTo, value int32
	// hash is where the hashes of its watched cells begin, if any are watched.
	keys  rowKeys
	hash  int32
	plain bool
}

// passes compares a plain row with those before it, in their order, and reports whether it still is plain.
func (p *plainReader) passes(row *plainRow, line int) bool {
	if len(p.watches) > 0 && row.fields != 0 && !p.agreesPlainly(row.keys, p.hashes[row.hash:][:len(p.watches)], line) {
		return false
	}
	return p.passesPlainly(p.meters[row.meterFrom:row.meterTo], row)
}

func (p *plainReader) read(r *Reader, share []byte) {
	p.learnFrom(r)
	p.rows, p.values, p.meters, p.lastMeter = p.rows[:0], p.values[:0], append(p.meters[:0], r.options.Meter...), 0
	p.hashes = p.hashes[:0]
	// No string of the share outlasts this call, unless it is copied.
	text := unsafe.String(unsafe.SliceData(share), len(share))
	for at := 0; at < len(text); {
		p.rows = append(p.rows, plainRow{})
		row := &p.rows[len(p.rows)-1]
		row.at, row.value = int32(at), int32(len(p.values))
		at += p.readLine(row, text[at:])
	}
	p.rows = append(p.rows, plainRow{at: int32(len(text)), value: int32(len(p.values))})
}

// readLine reads the first line of a text into a row, and returns its length with its end.
func (p *plainReader) readLine(row *plainRow, text string) (length int) {
	if p.bare.roles != nil {
		if length = p.readBare(row, text); length > 0 {
			return length
		}
	}
	if length = p.split(text); length == 0 {
		return strings.IndexByte(text, '\n') + 1
	}
	row.plain = p.fitsHabits() && p.readRow(row, p.cells[p.shape.rowNames:])
	return length
}

func (p *plainReader) learnFrom(r *Reader) {
	if h := &r.header; p.Reader == nil {
		p.Reader, p.fieldNumbers, p.cells = r, map[string]int{}, make([]string, r.shape.rowNames+len(r.header.names)+r.shape.padding)
		for number, name := range r.options.Fields {
			p.fieldNumbers[name] = number
		}
		p.isValue, p.cellValues = make([]bool, len(p.cells)), make([]point.Value, len(p.cells))
		p.named, p.timeName = r.width(), r.header.names[max(r.header.time, r.header.date)]
		for _, column := range r.header.fields {
			hasOtherRole := slices.Contains([]int{h.meter, h.time, h.date, h.field, h.unit, h.end}, column.index)
			p.isValue[r.shape.rowNames+column.index] = len(r.numbers.missing) == 0 && !hasOtherRole
			p.ownFields = append(p.ownFields, 1<<p.fieldNumbers[column.field])
		}
	}
	p.bare = p.bareLayout()
	p.clock.learnFrom(r)
}

// split cuts the first line of a text into the cells, and reads the short decimals among them on the way. It returns the line's length
// with its end, or 0 unless it has as many cells as it should and they need no more than that.
func (p *plainReader) split(text string) (length int) {
	cells, values, delimiter, mark := p.cells, p.cellValues[:len(p.cells)], p.header.delimiter, p.numbers.mark
	for i := range cells {
		rest, end := text[length:], 0
		if i == len(cells)-1 {
			delimiter = '\n'
		}
		if p.isValue[i] {
			if values[i], end = shortDecimal(rest, mark); end > 0 && rest[end] == delimiter {
				cells[i], length = rest[:end], length+end+1
				continue
			} else if rest[0] == '"' {
				if values[i], end = shortDecimal(rest[1:], mark); end > 0 && rest[1+end] == '"' && rest[2+end] == delimiter {
					cells[i], length = rest[1:1+end], length+end+3
					continue
				}
			}
			values[i] = 0
		}
		if end = 0; rest[0] == '"' { // A delimiter before the next quote is text.
			end = 1 + cellEnd(rest[1:], '"')
		}
		var ok bool
		if end += cellEnd(rest[end:], p.header.delimiter); rest[end] != delimiter {
			return 0
		} else if cells[i] = rest[:end]; end > 0 && (unusual[rest[0]] || unusual[rest[end-1]]) {
			if cells[i], ok = unwrapped(cells[i]); !ok || i == 0 && p.header.isOwn() && len(cells[i]) < end {
				return 0
			}
		}
		if length += end + 1; cells[i] == p.timeName {
			return 0
		}
	}
	return length
}

// cellEnd returns the index of the first delimiter or LF in a text that ends in an LF. It looks at eight bytes at a time.
func cellEnd(text string, delimiter byte) (end int) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; end+8 <= len(text); end += 8 {
		word := binary.LittleEndian.Uint64([]byte(text[end : end+8]))
		a, b := word^ones*uint64(delimiter), word^ones*'\n'
		if zeros := ((a-ones)&^a | (b-ones)&^b) & highs; zeros != 0 {
			return end + bits.TrailingZeros64(zeros)/8
		}
	}
	for text[end] != delimiter && text[end] != '\n' {
		end++
	}
	return end
}

// shortDecimal reads the decimal of up to 13 digits with which a text begins, which must end in an LF. Its length is 0 if there is none.
func shortDecimal(text string, mark byte) (_ point.Value, length int) {
	const longest = 13
	var mantissa int64
	first, scale := 0, 0
	if text[0] == '-' {
		first = 1
	}
	for length = first; isDigit(text[length]); length++ {
		mantissa = 10*mantissa + int64(text[length]-'0')
	}
	if text[length] == mark && mark != 0 && length > first && isDigit(text[length+1]) {
		for length++; isDigit(text[length]); length, scale = length+1, scale+1 {
			mantissa = 10*mantissa + int64(text[length]-'0')
		}
	}
	if length == first || length > longest || scale > point.MaxScale || first == 1 && mantissa == 0 {
		return 0, 0
	}
	return point.FromDecimal(mantissa*int64(1-2*first), scale), length
}

// fitsHabits reports whether the cells show nothing new about the file's widths.
func (p *plainReader) fitsHabits() bool {
	for i := p.named - 1; i > p.widths.lastNumber; i-- {
		if startsLikeNumber(p.cells[i]) {
			return false
		}
	}
	if p.cells[len(p.cells)-1] != "" {
		return len(p.cells) == p.shape.rowNames+p.named
	}
	return p.widths.keepsEmpty && filled(p.cells) <= p.shape.rowNames+p.named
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
	if (min(h.date, h.time) >= 0 || p.timeHints.halves != nil || p.timeHints.offsets != nil) && p.checkBeside(cells, time.Unix(0, row.time), true, &p.ownDates) != nil {
		return false
	}
	if len(p.watches) > 0 {
		row.keys, row.hash = p.keysOf(cells), int32(len(p.hashes))
		for i := range p.watches {
			p.hashes = append(p.hashes, p.watches[i].hash(cells[p.watches[i].index]))
		}
	}
	for i, column := range h.fields {
		name, field := column.field, p.ownFields[i]
		if h.field >= 0 {
			name = p.namedFields[cells[h.field]]
			field = 1 << p.fieldNumbers[name]
			row.named = field
		}
		value, ok := p.cellValues[p.shape.rowNames+column.index], true
		if value == 0 {
			value, ok = p.value(cells[column.index], column.index)
		}
		if !ok || name == "" || h.unit >= 0 && cells[h.unit] != p.spare.units[name] {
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

// value reads a cell of a field that is no bare short decimal.
func (p *plainReader) value(cell string, column int) (_ point.Value, ok bool) {
	own := *p.numbersOf(column)
	number, present, err := own.read(cell, p.header.delimiter)
	ok = err == nil && own.mark == p.numbersOf(column).mark
	if !present || !ok {
		return point.Missing, ok
	}
	return point.FromFloat(number), true
}
