// Package word holds points as rows of machine words. A usual meter's point, with its time and all its values, is one word.
// The open window packs a point once, and then only copies it until it is read or sealed.
package word

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	// MaxRowWords is the length of the longest row.
	MaxRowWords = 1 + point.MaxFields
	// Whole is the scale of a bit field that takes a word, and holds a point.Value as it is.
	Whole = sheet.Whole
)

// BitField describes the bits of a row that hold one field. They store the value's integer minus Base, or 0 if the value is
// missing.
type BitField struct {
	Field, Word, Shift, Width, Scale uint8
	Base                             int64
}

func (l *BitField) mask() uint64 { return 1<<l.Width - 1 }

// bitsOf returns the bit field's part of a word for a value, and whether it can hold that.
func (l *BitField) bitsOf(value point.Value) (_ uint64, fits bool) {
	mantissa, scale := value.Parts()
	switch {
	case l.Scale == Whole:
		return uint64(value), true
	case scale > uint64(l.Scale):
		return 0, value == point.Missing
	}
	factor := point.Pow10[uint64(l.Scale)-scale]
	overflow, _ := bits.Mul64(uint64(max(mantissa, -mantissa))<<2, uint64(factor))
	code := uint64(mantissa*factor - l.Base)
	return code << (l.Shift % 64), code-1 < l.mask() && overflow == 0
}

// Value returns the bit field's value in a row.
func (l *BitField) Value(row []uint64) point.Value {
	if l.Scale == Whole {
		return point.Value(row[l.Word])
	}
	if code := row[l.Word] >> (l.Shift % 64) & l.mask(); code != 0 {
		return point.FromDecimal(int64(code)+l.Base, int(l.Scale))
	}
	return point.Missing
}

// Layout says how the points with some set of fields are packed into rows. The lowest bits of a row's first word are its time,
// counted from the base of a Frame. A Layout never changes.
type Layout struct {
	Fields    point.FieldSet
	Words     int   // in a row
	Unit      int64 // of time, in nanoseconds
	TimeMask  uint64
	BitFields []BitField       // by rising field
	FieldsIn  []point.FieldSet // by word
	// Cuts has, for each word, the bits at which its bit fields begin, from 0 up, and then 64.
	Cuts    [][]uint8
	perUnit Divisor
	encoded string
}

// newLayout returns the Layout with the given parts, which must make sense.
func newLayout(words int, unit int64, timeWidth int, bitFields []BitField) *Layout {
	encoded := binary.AppendUvarint([]byte{byte(words), byte(timeWidth)}, uint64(unit))
	for _, l := range bitFields {
		encoded = binary.AppendVarint(append(encoded, l.Field, l.Word, l.Shift, l.Width, l.Scale), l.Base)
	}
	return Parse(encoded)
}

// Plain returns the layout that suits every point with no other fields than the given ones. Its frames have the base 0.
func Plain(fields point.FieldSet) *Layout {
	var bitFields []BitField
	for field := range fields.All() {
		bitFields = append(bitFields, BitField{Field: uint8(field), Word: uint8(1 + len(bitFields)), Width: 64, Scale: Whole})
	}
	return newLayout(1+len(bitFields), 1, 63, bitFields)
}

// IsPlain reports whether Plain has made the layout.
func (l *Layout) IsPlain() bool { return l.TimeMask == math.MaxInt64 }

// SameValues reports whether two rows have the same bits but for their times.
func (l *Layout) SameValues(a, b []uint64) bool {
	return (a[0]^b[0])&^l.TimeMask == 0 && slices.Equal(a[1:l.Words], b[1:l.Words])
}

// Encoded returns what Parse takes.
func (l *Layout) Encoded() string { return l.encoded }

// parsed holds layouts by a hash of their bytes. Every page of a run repeats its layouts, so this spares most of the parsing, and
// makes equal layouts nearly always the same pointer.
var parsed [1 << 10]atomic.Pointer[Layout]

// Parse returns the Layout that some bytes encode, or nil if they make no sense.
func Parse(encoded []byte) *Layout {
	slot := &parsed[xxhash.Sum64(encoded)%uint64(len(parsed))]
	if l := slot.Load(); l != nil && l.encoded == string(encoded) {
		return l
	}
	l := parse(encoded)
	if l != nil {
		slot.Store(l)
	}
	return l
}

func parse(encoded []byte) *Layout {
	d := varint.Reader{Rest: encoded}
	l := &Layout{Words: d.Below(MaxRowWords + 1), TimeMask: 1<<d.Below(64) - 1, Unit: int64(d.Below(1e9 + 1)), encoded: string(encoded)}
	l.Cuts, l.FieldsIn = make([][]uint8, l.Words), make([]point.FieldSet, l.Words)
	for len(d.Rest) > 0 {
		bitField := BitField{
			Field: uint8(d.Below(point.MaxFields)), Word: uint8(d.Below(l.Words)), Shift: uint8(d.Below(64)), Width: uint8(d.Below(65)),
			Scale: uint8(d.Below(Whole + 1)), Base: d.Int(),
		}
		if d.Bad || l.Fields>>bitField.Field != 0 || bitField.Shift+bitField.Width > 64 || bitField.Scale > point.MaxScale && bitField.Scale != Whole {
			return nil
		}
		l.FieldsIn[bitField.Word] = l.FieldsIn[bitField.Word].With(int(bitField.Field))
		l.Fields, l.BitFields, l.Cuts[bitField.Word] = l.Fields.With(int(bitField.Field)), append(l.BitFields, bitField), append(l.Cuts[bitField.Word], bitField.Shift)
	}
	if d.Bad || l.Words == 0 || l.Unit == 0 {
		return nil
	}
	l.perUnit = DivisorOf(uint64(l.Unit))
	for word, cuts := range l.Cuts {
		l.Cuts[word] = slices.Compact(slices.Sorted(slices.Values(append(cuts, 0, 64))))
	}
	return l
}

// Frame is a Layout with the time from which its rows count theirs.
type Frame struct {
	*Layout
	Base int64
}

// Time returns the time of a row, given its first word.
func (f Frame) Time(first uint64) int64 { return f.Base + int64(first&f.TimeMask)*f.Unit }

// Covers reports whether the times from oldest to newest lie within the frame's range.
func (f Frame) Covers(oldest, newest int64) bool {
	return oldest >= f.Base && uint64(newest-f.Base) <= f.TimeMask*uint64(f.Unit)
}

// Search returns the place of the first of some rows, which are in order, that is stamped at a time or later.
func (f Frame) Search(rows []uint64, time int64) int {
	// Most searches are for the latest time.
	switch last := len(rows) - f.Words; {
	case last < 0 || f.Time(rows[last]) < time:
		return len(rows)
	case f.Time(rows[last]) == time:
		return last
	}
	low, high := 0, len(rows)/f.Words-1
	for low < high {
		if middle := (low + high) / 2; f.Time(rows[middle*f.Words]) < time {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low * f.Words
}
