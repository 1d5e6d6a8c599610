//go:build !amd64

package vector

import "github.com/veltra-grid/wattshed/internal/data/point"

// Wide is false, so none of the functions below is called.
var Wide = false

const narrow = "this processor has no vectors"

func first[T ~int64 | ~uint64]([]T) *uint64 { panic(narrow) }

func extremes(numbers *uint64, count int) (least, greatest int64) { panic(narrow) }

func unpack(numbers *uint64, count int, packed *byte, bit, width uint, base uint64) { panic(narrow) }

func packBits(packed *byte, numbers *uint64, count int, width uint, base uint64) { panic(narrow) }

func packBytes(packed *byte, numbers *uint64, count int, bytes uint, base uint64, places *[64]byte) {
	panic(narrow)
}

func above(places, numbers *uint64, count int, base, limit uint64) int { panic(narrow) }

func toCodes(codes *int64, count int, values *point.Value, stride int) bool { panic(narrow) }

func fromCodes(values *point.Value, stride int, codes *int64, count int) bool { panic(narrow) }

func insert(words *uint64, misfit *bool, count int, values *point.Value, stride int, f *Field, s *Scaler) {
	panic(narrow)
}

func extract(values *point.Value, count int, words *uint64, f *Field, zero point.Value) {
	panic(narrow)
}

func integers(list *int64, count int, values *point.Value, s *Scaler, f *Figures) { panic(narrow) }

func reduce(values *point.Value, count int) {
	panic(narrow)
}

func nibbles(packed, text *byte, length int, places *[256]byte) bool { panic(narrow) }

func fromNibbles(text, packed *byte, length int, letters *[16]byte) { panic(narrow) }

func split(firsts, steps *uint64, values *point.Value, count int, starts *byte) (unlike point.Value, used uint64) {
	panic(narrow)
}

func join(rows *uint64, count int, firsts, steps *uint64, starts *byte, zero, mask uint64) {
	panic(narrow)
}
