//go:build !amd64

package vector

// Wide is false, so none of the functions below is called.
var Wide = false

func first[T ~int64 | ~uint64]([]T) *uint64                  { return nil }
func extremes(*uint64, int) (least, greatest int64)          { return 0, 0 }
func unpack(*uint64, int, *byte, uint, uint, uint64)         {}
func packBits(*byte, *uint64, int, uint, uint64)             {}
func packBytes(*byte, *uint64, int, uint, uint64, *[64]byte) {}
func above(*uint64, *uint64, int, uint64, uint64) int        { return 0 }
