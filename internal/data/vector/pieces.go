package vector

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// A column may consist of pieces, each kept as its first number and the steps to the others. Starts has a bit for each row,
// lowest first, which is set if a piece starts there. The first is set.

// Split sets firsts and zigzag steps from the mantissas of values, at least one. Each list needs room for all the rows.
// It returns the bits in which any two values differ, and those that any step has.
func Split(firsts, steps []uint64, values []point.Value, starts []byte) (unlike point.Value, used uint64) {
	if _, _, _ = firsts[len(values)-1], steps[len(values)-1], starts[(len(values)-1)/8]; Wide {
		return split(&firsts[0], &steps[0], &values[0], len(values), &starts[0])
	}
	piece, before := 0, int64(0)
	for row, value := range values {
		mantissa, _ := value.Parts()
		start, step := uint64(starts[row/8]>>(row%8)&1), varint.Zigzag(mantissa-before)
		firsts[piece], steps[row-piece] = uint64(mantissa), step
		unlike, used, before, piece = unlike|(value^values[0]), used|step&(start-1), mantissa, piece+int(start)
	}
	return unlike, used
}

// Join sets each row, of at least one, to zero with the masked bits of its piece's first number plus the zigzag steps so far.
// Each list must be as long as the rows.
func Join[T ~int64 | ~uint64](rows []T, firsts, steps []uint64, starts []byte, zero, mask T) {
	if _, _, _ = firsts[len(rows)-1], steps[len(rows)-1], starts[(len(rows)-1)/8]; Wide && len(rows) >= lanes {
		join(first(rows), len(rows), &firsts[0], &steps[0], &starts[0], uint64(zero), uint64(mask))
		return
	}
	piece, sum := 0, uint64(0)
	for row := range rows {
		start := uint64(starts[row/8] >> (row % 8) & 1)
		sum = firsts[piece]&-start | (sum+uint64(varint.Unzigzag(steps[row-piece])))&(start-1)
		rows[row], piece = zero|T(sum)&mask, piece+int(start)
	}
}
