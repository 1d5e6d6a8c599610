package window

import (
	"encoding/binary"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// An entry is one point in a memtable: its time, partition and values as numbers. A number
// takes 1 to 7 bytes, with that length in its lowest three bits, so that it is written and read without a
// loop. A length of 0 is followed by 8 raw bytes.
const (
	rawBytes      = 9
	numberLimit   = 1 << 53
	missingNumber = 15 // a scale that no decimal has
	millisecond   = 1e6
	maxEntryBytes = (2 + point.MaxFields) * rawBytes
	numberSlack   = 7
)

// putNumber may overwrite up to numberSlack bytes beyond the place that it returns.
func putNumber(entries []byte, at int, number uint64) int {
	length := (bits.Len64(number) + 10) / 8
	binary.LittleEndian.PutUint64(entries[at:], number<<3|uint64(length))
	return at + length
}

func putRaw(entries []byte, at int, raw uint64) int {
	entries[at] = 0
	binary.LittleEndian.PutUint64(entries[at+1:], raw)
	return at + rawBytes
}

func getNumber(entries []byte, at int) (number uint64, raw bool, next int) {
	word := binary.LittleEndian.Uint64(entries[at:])
	length := word & 7
	if length == 0 {
		return binary.LittleEndian.Uint64(entries[at+1:]), true, at + rawBytes
	}
	return word & (1<<(8*length) - 1) >> 3, false, at + int(length)
}

// putTime writes a time as its distance from the memtable's first, in milliseconds if it can.
func putTime(entries []byte, at int, distance int64) int {
	if distance%millisecond == 0 {
		return putNumber(entries, at, varint.Zigzag(distance/millisecond)<<1)
	}
	if number := varint.Zigzag(distance); number < numberLimit/2 {
		return putNumber(entries, at, number<<1|1)
	}
	return putRaw(entries, at, uint64(distance))
}

// getHead reads the start of an entry, and returns where its values are.
func getHead(entries []byte, at int) (distance int64, partition uint32, values int) {
	number, raw, at := getNumber(entries, at)
	if distance = varint.Unzigzag(number >> 1); raw {
		distance = int64(number)
	} else if number&1 == 0 {
		distance *= millisecond
	}
	number, _, at = getNumber(entries, at)
	return distance, uint32(number), at
}

// putEntry returns the length of the entry.
func putEntry(entries []byte, distance int64, partition uint32, values []point.Value) int {
	at := putNumber(entries, putTime(entries, 0, distance), uint64(partition))
	for _, value := range values {
		switch mantissa, scale, ok := value.Decimal(); {
		case ok:
			at = putNumber(entries, at, varint.Zigzag(mantissa)<<4|uint64(scale))
		case value == point.Missing:
			at = putNumber(entries, at, missingNumber)
		default:
			at = putRaw(entries, at, uint64(value))
		}
	}
	return at
}

func getValues(entries []byte, at int, values []point.Value) int {
	for field := range values {
		number, raw, next := getNumber(entries, at)
		switch at = next; {
		case raw:
			values[field] = point.Value(number)
		case number == missingNumber:
			values[field] = point.Missing
		default:
			values[field] = point.FromReduced(varint.Unzigzag(number>>4), int(number&15))
		}
	}
	return at
}

func skipValues(entries []byte, at, fields int) int {
	for range fields {
		_, _, at = getNumber(entries, at)
	}
	return at
}
