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
	var buffer [maxSegmentPoints]int64
	numbers, prefixLen := buffer[:int(data[2])+1], int(data[3])
	first := p.Len()
	p.Partitions, p.Times = extend(p.Partitions, len(numbers)), extend(p.Times, len(numbers))
	p.Values = extend(p.Values, len(numbers)*p.Fields)

	data, _ = readColumn(data[headerLen:], numbers)
	for i, partition := range numbers {
		p.Partitions[first+i] = uint32(partition)
	}
	data, millis := readColumn(data, p.Times[first:])
	if millis {
		for i := first; i < len(p.Times); i++ {
			p.Times[i] *= millisecond
		}
	}
	for field := range p.Fields {
		data = readValues(data, p.Values[first*p.Fields+field:], p.Fields, numbers)
	}
	data, packed := readColumn(data, numbers)
	if data == nil {
		return nil, errTruncated
	}
	return p.decodeMeters(data, prefixLen, numbers, packed)
}

// readValues reads a column into every stride-th value.
func readValues(data []byte, values []point.Value, stride int, numbers []int64) []byte {
	data, decimals := readColumn(data, numbers)
	for i, n := range numbers {
		v := point.Value(n)
		if decimals {
			if v = point.FromReduced(n>>scaleBits, int(n&missingScale)); n == missingScale {
				v = point.Missing
			}
		}
		values[i*stride] = v
	}
	return data
}

// decodeMeters appends the ids of the given lengths, and returns what follows the segment.
func (p *Points) decodeMeters(data []byte, prefixLen int, lengths []int64, packed bool) ([]byte, error) {
	first, start := len(p.IDEnds), len(p.IDs)
	p.IDEnds = extend(p.IDEnds, len(lengths))
	end := start
	for i, length := range lengths {
		if length < int64(max(1, prefixLen)) || length > point.MaxMeterLen {
			return nil, errLength
		}
		end += int(length)
		p.IDEnds[first+i] = uint32(end)
	}
	textLen := end - start - len(lengths)*prefixLen
	size := prefixLen + textLen
	if packed {
		size = prefixLen + packedLen(textLen)
	}
	if len(data) < size+padLen {
		return nil, errTruncated
	}
	prefix, text := data[:prefixLen], data[prefixLen:size]
	switch {
	case prefixLen == 0 && packed:
		p.IDs = appendUnpacked(p.IDs, text, textLen)
	case prefixLen == 0:
		p.IDs = append(p.IDs, text...)
	case packed:
		p.text = appendUnpacked(p.text[:0], text, textLen)
		p.IDs = appendPrefixed(p.IDs, prefix, p.text, lengths)
	default:
		p.IDs = appendPrefixed(p.IDs, prefix, text, lengths)
	}
	return data[size+padLen:], nil
}

// appendPrefixed appends ids of the given lengths, each of which is the prefix and then the next part of text.
func appendPrefixed(ids, prefix, text []byte, lengths []int64) []byte {
	for _, length := range lengths {
		n := int(length) - len(prefix)
		ids, text = appendShort(appendShort(ids, prefix), text[:n]), text[n:]
	}
	return ids
}

// canonical reports whether v is finite, and the one Value that stands for its float.
func canonical(v point.Value) bool {
	if mantissa, scale, ok := v.Decimal(); ok {
		return scale <= point.MaxScale && mantissa > -point.MantissaLimit && point.FromDecimal(mantissa, scale) == v
	}
	f := math.Float64frombits(uint64(v))
	return math.Abs(f) <= math.MaxFloat64 && point.FromFloat(f) == v
}
