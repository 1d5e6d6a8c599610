package batch

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The logs of earlier releases hold points as segments, which docs/formats/batch.md draws.
const (
	// Version 2 differs only in that it never packs its ids.
	version, oldestVersion = 3, 2
	headerLen              = 4 // version, fields, rows less one, and the length of the ids' common prefix
	// padLen bytes end a segment, so that a whole word can be read at any number in it.
	padLen = 7
	// flagBit is the flag in a column's first byte.
	flagBit = 1
	// Packed ids begin with an alphabet, and each of their bytes is its place in that.
	alphabetLen = 16
	millisecond = 1_000_000
)

var errTruncated = errors.New("batch: a segment is malformed or cut short")

// Decode replaces the contents of p with the points of data, which is any number of segments end to end.
// It checks their layout and their number of fields, but not that the ids and values are valid, and keeps no reference to data. After an
// error p is empty.
func (p *Points) Decode(data []byte, fields int) (err error) {
	for p.Reset(fields); len(data) > 0 && err == nil; {
		data, err = p.addSegment(data)
	}
	if err != nil {
		p.Reset(fields)
	}
	return err
}

// addSegment appends the points of data's first segment, and returns what follows it.
func (p *Points) addSegment(data []byte) ([]byte, error) {
	switch {
	case len(data) < headerLen:
		return nil, errTruncated
	case data[0] < oldestVersion || data[0] > version:
		return nil, fmt.Errorf("batch: unknown version %d", data[0])
	case int(data[1]) != p.Fields || p.Fields > point.MaxFields:
		return nil, fmt.Errorf("batch: a segment has %d fields, not %d", data[1], p.Fields)
	}
	rows, prefixLen, first := int(data[2])+1, int(data[3]), p.Len()
	p.Extend(rows, 0)
	numbers := p.room().numbers[:rows]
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
		size = prefixLen + alphabetLen + (textLen+1)/2
	}
	if len(data) < size+padLen {
		return nil, errTruncated
	}
	prefix, text := data[:prefixLen], data[prefixLen:size]
	if packed {
		p.scratch.text = extend(p.scratch.text[:0], 2*(len(text)-alphabetLen))
		bulk.FromNibbles(p.scratch.text, text[alphabetLen:], (*[alphabetLen]byte)(text))
		text = p.scratch.text
	}
	for _, length := range lengths {
		rest := int(length) - prefixLen
		p.IDs, text = appendShort(appendShort(p.IDs, prefix), text[:rest]), text[rest:]
	}
	return data[size+padLen:], nil
}

// readColumn sets numbers to the column that data starts with. The rest is nil if that is malformed, or is not followed by
// at least the padding.
func readColumn(numbers []int64, data []byte) (flag bool, rest []byte) {
	if len(data) == 0 {
		return false, nil
	}
	width, flag := int(data[0]>>1), data[0]&flagBit != 0
	lowest, n := binary.Varint(data[1:])
	if n <= 0 || width > 8 || len(data) < 1+n+len(numbers)*width+padLen {
		return false, nil
	}
	// Numbers that take no bytes are read from one byte earlier, so that a whole word lies there.
	bulk.Unpack(numbers, data[n+min(width, 1):], 0, uint(8*width), lowest)
	return flag, data[1+n+len(numbers)*width:]
}
