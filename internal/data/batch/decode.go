package batch

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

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
	// With every id starting a character, one check of all the ids together covers each of them.
	for _, start := range p.IDEnds[:max(0, p.Len()-1)] {
		if !utf8.RuneStart(p.IDs[start]) {
			return errMeter
		}
	}
	if !utf8.Valid(p.IDs) {
		return errMeter
	}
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
	if unreduced != 0 || p.Fields == 0 && p.Len() > 0 {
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
	p.Partitions, p.Times, p.Values = extend(p.Partitions, rows), extend(p.Times, rows), extend(p.Values, rows*p.Fields)

	partitions, _, data := openColumn(data[headerLen:], rows)
	readPartitions(partitions, p.Partitions[first:])
	times, millis, data := openColumn(data, rows)
	readTimes(times, p.Times[first:], int64(1+bit(millis)*(millisecond-1)))
	for field := range p.Fields {
		data = readValues(data, rows, p.Values[first*p.Fields+field:], p.Fields)
	}
	lengths, packed, data := openColumn(data, rows)
	if data == nil {
		return nil, errTruncated
	}
	return p.decodeMeters(data, prefixLen, lengths, rows, packed)
}

func readPartitions(c column, into []uint32) {
	for i := range into {
		into[i] = uint32(c.at(i))
	}
}

func readTimes(c column, into []int64, unit int64) {
	for i := range into {
		into[i] = c.at(i) * unit
	}
}

// readValues reads a column into every stride-th value.
func readValues(data []byte, rows int, values []point.Value, stride int) []byte {
	c, decimals, rest := openColumn(data, rows)
	if decimals {
		readDecimals(c, rows, values, stride)
		return rest
	}
	for i := range rows {
		values[i*stride] = point.Value(c.at(i))
	}
	return rest
}

func readDecimals(c column, rows int, values []point.Value, stride int) {
	for i := range rows {
		n := c.at(i)
		v := point.FromReduced(n>>scaleBits, int(n&missingScale))
		if n == missingScale {
			v = point.Missing
		}
		values[i*stride] = v
	}
}

// decodeMeters appends the ids of the given lengths, and returns what follows the segment.
func (p *Points) decodeMeters(data []byte, prefixLen int, lengths column, rows int, packed bool) ([]byte, error) {
	first, start := len(p.IDEnds), len(p.IDs)
	p.IDEnds = extend(p.IDEnds, rows)
	ends := p.IDEnds[first:]
	shortest, longest := readEnds(lengths, ends, uint32(start))
	if shortest < int64(max(1, prefixLen)) || longest > point.MaxMeterLen {
		return nil, errLength
	}
	textLen := int(ends[rows-1]) - start - rows*prefixLen
	size := prefixLen + textLen
	if packed {
		size = prefixLen + packedLen(textLen)
	}
	if len(data) < size+padLen {
		return nil, errTruncated
	}
	prefix, text := data[:prefixLen], data[prefixLen:size]
	if p.scratch == nil {
		p.scratch = new(scratch)
	}
	s := p.scratch
	switch {
	case prefixLen == 0 && packed:
		p.IDs = s.appendUnpacked(p.IDs, text, textLen)
	case prefixLen == 0:
		p.IDs = append(p.IDs, text...)
	case packed:
		s.text = s.appendUnpacked(s.text[:0], text, textLen)
		p.IDs = s.appendPrefixed(p.IDs, prefix, ends, int(longest))
	default:
		s.text = append(s.text[:0], text...)
		p.IDs = s.appendPrefixed(p.IDs, prefix, ends, int(longest))
	}
	return data[size+padLen:], nil
}

// readEnds adds up a column of lengths.
func readEnds(c column, ends []uint32, end uint32) (shortest, longest int64) {
	shortest, longest = c.at(0), c.at(0)
	for i := range ends {
		length := c.at(i)
		shortest, longest, end = min(shortest, length), max(longest, length), end+uint32(length)
		ends[i] = end
	}
	return shortest, longest
}

// scratch is what decoding keeps from one segment to the next.
type scratch struct {
	text    []byte // the rests of a segment's ids
	letters alphabet
	pairs   [256]uint16 // the two letters that each packed byte stands for
}

// appendPrefixed appends the ids with the given ends, each of which is the prefix and then the next part of the text.
func (s *scratch) appendPrefixed(ids, prefix []byte, ends []uint32, longest int) []byte {
	at, last := len(ids), int(ends[len(ends)-1])
	s.text, ids = slices.Grow(s.text, shortLen), extend(ids, last-at+shortLen)
	text := s.text[:cap(s.text)]
	if len(prefix) > shortLen || longest-len(prefix) > shortLen {
		for _, end := range ends {
			at += copy(ids[at:], prefix)
			text, at = text[copy(ids[at:end], text):], int(end)
		}
		return ids[:last]
	}
	var head [shortLen]byte
	copy(head[:], prefix)
	read := 0
	for _, end := range ends {
		moveShort(ids[at:], head[:])
		at += len(prefix)
		moveShort(ids[at:], text[read:])
		read, at = read+int(end)-at, int(end)
	}
	return ids[:last]
}

// canonical reports whether v is finite, and the one Value that stands for its float.
func canonical(v point.Value) bool {
	if mantissa, scale, ok := v.Decimal(); ok {
		return scale <= point.MaxScale && mantissa > -point.MantissaLimit && point.FromDecimal(mantissa, scale) == v
	}
	f := math.Float64frombits(uint64(v))
	return math.Abs(f) <= math.MaxFloat64 && point.FromFloat(f) == v
}
