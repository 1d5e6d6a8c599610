package batch

import "github.com/veltra-grid/wattshed/internal/point"

// The layout of a segment, which docs/formats/batch.md draws.
const (
	version          = 1
	headerLen        = 4 // version, fields, and a 16-bit count of rows
	maxSegmentPoints = 1<<16 - 1

	// A row starts with 16 bits that say how it differs from the row before.
	sharedMask     = 1<<7 - 1 // bytes that the id shares with the last one
	newLengthShift = 7        // set if a byte with the id's length follows
	partitionShift = 8        // 3 bits: bytes of the partition id, or 0 if it is the same
	timeShift      = 11       // 4 bits: bytes of the zigzag difference in time
	millisShift    = 15       // set if that difference counts milliseconds

	// The low bits of a value say which form it has. A short value has a 0 there.
	shortLimit  = 1 << 13 // 2 bytes: scale 0 to 3, and a mantissa from 0 up to this
	mediumTag   = 0b01
	mediumLimit = 1 << 26 // 4 bytes: scale 0 to 7, and a signed mantissa of a magnitude below this
	missingTag  = 0b011
	wideTag     = 0b111 // the 8 bytes of a point.Value follow

	millisecond = 1_000_000

	// rowWindow covers the longest row that any tag can describe, and the whole words that are read or
	// written past its end.
	rowWindow = 3 + 7 + 15 + 255 + 9*point.MaxFields + 32
)

// lowBytes keeps the lowest n bytes of a word, for every n that a tag can hold.
var lowBytes = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// bit turns a condition into a number without a branch.
func bit(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
