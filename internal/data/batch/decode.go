package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

var (
	errTruncated = errors.New("batch: a segment is malformed or cut short")
	errLength    = errors.New("batch: a meter id has an impossible length")
	errMeter     = errors.New("batch: a meter id is not UTF-8")
	errValues    = errors.New("batch: a point has no value, or one that is not finite or not in its canonical form")
)

// Decode replaces the contents of p with the points of data, which is any number of segments end to end.
// It accepts only valid points with the given number of fields, and keeps no reference to data. After an
// error p is empty.
func (p *Points) Decode(data []byte, fields int) (err error) {
	for p.Reset(fields); len(data) > 0 && err == nil; {
		data, err = p.AddSegment(data)
	}
	if err == nil {
		err = p.validate()
	}
	if err != nil {
		p.Reset(fields)
	}
	return err
}

func (p *Points) validate() error {
	if !isASCII(p.IDs) {
		// With every id starting a character, one check of all the ids together covers each of them.
		for _, start := range p.IDEnds[:p.Len()-1] {
			if !utf8.RuneStart(p.IDs[start]) {
				return errMeter
			}
		}
		if !utf8.Valid(p.IDs) {
			return errMeter
		}
	}
	if p.Fields == 0 && p.Len() > 0 {
		return errValues
	}
	return p.validateValues()
}

func isASCII(text []byte) bool {
	var seen uint64
	for ; len(text) >= 32; text = text[32:] {
		seen |= binary.LittleEndian.Uint64(text) | binary.LittleEndian.Uint64(text[8:]) | binary.LittleEndian.Uint64(text[16:]) | binary.LittleEndian.Uint64(text[24:])
	}
	for _, b := range text {
		seen |= uint64(b)
	}
	return seen&0x8080808080808080 == 0
}

func (p *Points) validateValues() error {
	unreduced, gaps := 0, false
	for _, v := range p.Values {
		if mantissa, scale, ok := v.Decimal(); ok && mantissa == int64(int32(mantissa)) && scale <= point.MaxScale {
			unreduced |= bit(int32(mantissa)%10 == 0) & bit(scale > 0)
		} else if v == point.Missing {
			gaps = true
		} else if !canonical(v) {
			return errValues
		}
	}
	for i := 0; gaps && i < p.Len(); i++ {
		if !slices.ContainsFunc(p.ValuesOf(i), func(v point.Value) bool { return v != point.Missing }) {
			return errValues
		}
	}
	if unreduced != 0 {
		return errValues
	}
	return nil
}

// AddSegment appends the points of data's first segment, and returns what follows it. It checks the layout, but
// not that the ids and values are valid, so it is for bytes that Decode has accepted, such as an entry of a log.
func (p *Points) AddSegment(data []byte) ([]byte, error) {
	switch {
	case len(data) < headerLen:
		return nil, errTruncated
	case data[0] < oldestVersion || data[0] > version:
		return nil, fmt.Errorf("batch: unknown version %d", data[0])
	case int(data[1]) != p.Fields || p.Fields > point.MaxFields:
		return nil, fmt.Errorf("batch: a segment has %d fields, not %d", data[1], p.Fields)
	}
	rows, prefixLen, first := int(data[2])+1, int(data[3]), p.Len()
	if p.scratch == nil {
		p.scratch = new(scratch)
	}
	p.Extend(rows, 0)
	numbers := p.scratch.numbers[:rows]
	_, data = readColumn(numbers, data[headerLen:])
	partitions := p.Partitions[first:][:len(numbers)]
	for i, n := range numbers {
		partitions[i] = uint32(n)
	}
	times := p.Times[first:]
	millis, data := readColumn(times, data)
	for i := 0; millis && i < len(times); i++ {
		times[i] *= millisecond
	}
	for field := range p.Fields {
		data = p.scratch.readValues(data, rows, p.Values[first*p.Fields+field:], p.Fields)
	}
	packed, data := readColumn(numbers, data)
	if data == nil {
		return nil, errTruncated
	}
	return p.decodeMeters(data, prefixLen, numbers, packed)
}

// scratch is what decoding keeps from one segment to the next.
type scratch struct {
	numbers [maxSegmentPoints]int64
	text    []byte // the rests of a segment's ids
}

// readValues reads a column into every stride-th value.
func (s *scratch) readValues(data []byte, rows int, values []point.Value, stride int) []byte {
	numbers := s.numbers[:rows]
	decimals, rest := readColumn(numbers, data)
	if decimals {
		bulk.FromCodes(values, stride, numbers)
		return rest
	}
	for i, n := range numbers {
		values[i*stride] = point.Value(n)
	}
	return rest
}

// decodeMeters sets the last ids, which have the given lengths, and returns what follows the segment.
func (p *Points) decodeMeters(data []byte, prefixLen int, lengths []int64, packed bool) ([]byte, error) {
	shortest, longest := bulk.Extremes(lengths)
	if shortest < int64(max(1, prefixLen)) || longest > point.MaxMeterLen {
		return nil, errLength
	}
	ends, end := p.IDEnds[p.Len()-len(lengths):][:len(lengths)], uint32(len(p.IDs))
	for i, length := range lengths {
		end += uint32(length)
		ends[i] = end
	}
	textLen := int(end) - len(p.IDs) - len(lengths)*prefixLen
	size := prefixLen + textLen
	if packed {
		size = prefixLen + packedLen(textLen)
	}
	if len(data) < size+padLen {
		return nil, errTruncated
	}
	prefix, text, s := data[:prefixLen], data[prefixLen:size], p.scratch
	switch {
	case prefixLen == 0 && packed:
		p.IDs = appendUnpacked(p.IDs, text, textLen)
	case prefixLen == 0:
		p.IDs = append(p.IDs, text...)
	case packed:
		s.text = appendUnpacked(s.text[:0], text, textLen)
		p.IDs = s.appendPrefixed(p.IDs, prefix, ends, int(longest))
	default:
		s.text = append(s.text[:0], text...)
		p.IDs = s.appendPrefixed(p.IDs, prefix, ends, int(longest))
	}
	return data[size+padLen:], nil
}

// appendPrefixed appends the ids with the given ends, each of which is the prefix and then the next part of the text.
func (s *scratch) appendPrefixed(ids, prefix []byte, ends []uint32, longest int) []byte {
	at := len(ids)
	ids = extend(ids, int(ends[len(ends)-1])-at)
	if len(prefix) <= shortLen && longest-len(prefix) <= shortLen {
		var head [shortLen]byte
		joinShort(withSlack(&ids), at, ends, &head, copy(head[:], prefix), withSlack(&s.text))
		return ids
	}
	text := s.text
	for _, end := range ends {
		at += copy(ids[at:], prefix)
		text, at = text[copy(ids[at:end], text):], int(end)
	}
	return ids
}

//go:noinline
func joinShort(ids unsafe.Pointer, at int, ends []uint32, prefix *[shortLen]byte, prefixLen int, text unsafe.Pointer) {
	skipped := at // the bytes before an id that are not in the text
	for _, end := range ends {
		moveShort(ids, at, unsafe.Pointer(prefix), 0)
		moveShort(ids, at+prefixLen, text, at-skipped)
		at, skipped = int(end), skipped+prefixLen
	}
}

// canonical reports whether v is finite, and the one Value that stands for its float.
func canonical(v point.Value) bool {
	if mantissa, scale, ok := v.Decimal(); ok {
		return scale <= point.MaxScale && mantissa > -point.MantissaLimit && point.FromDecimal(mantissa, scale) == v
	}
	f := math.Float64frombits(uint64(v))
	return math.Abs(f) <= math.MaxFloat64 && point.FromFloat(f) == v
}
