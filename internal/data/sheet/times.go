package sheet

import (
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Most of a sheet's times lie close together, but one point that is minutes late would widen the column for all. So the times of such
// stragglers may have a column of their own.

// A Form says what sheets may have. Points.Decode reads them all.
type Form bool

const (
	// Plain sheets suit any cluster format.
	Plain Form = false
	// WithStragglers needs cluster.FormatStragglers.
	WithStragglers Form = true
)

const (
	// stragglersBit is added to the byte of a sheet's unit.
	stragglersBit = 4
	// stragglersBytes is about what their count and the head of their column take. They are set apart only if that saves as much again.
	stragglersBytes = 8
)

// units has those of time that a sheet may have.
var units = [stragglersBit]int64{1, 1e3, 1e6, 1e9}

func (e *encoder) appendTimes(dst []byte) []byte {
	unit, integers := byte(0), e.integers[:e.Len()]
	switch {
	case divide(integers, e.Times, 1e9):
		unit = 3
	case divide(integers, e.Times, 1e6):
		unit = 2
	case divide(integers, e.Times, 1e3):
		unit = 1
	default:
		copy(integers, e.Times)
	}
	least, greatest := bulk.Extremes(integers)
	width := bits.Len64(uint64(greatest - least))
	if e.form == WithStragglers && least >= 0 {
		if usual := usualWidth(integers, greatest, width); usual < width {
			least, width, unit = greatest-(1<<usual-1), usual, unit|stragglersBit
			return e.appendStragglers(append(dst, unit), integers, least, width)
		}
	}
	return bulk.AppendAbove(append(dst, unit), integers, least, width)
}

// divide reports whether all the times are multiples of the unit. It is inlined, and so divides by a constant.
func divide(quotients, times []int64, unit uint64) bool {
	quotients = quotients[:len(times)]
	for i, time := range times {
		n := uint64(time) / unit
		if quotients[i] = int64(n); n*unit != uint64(time) || time < 0 {
			return false
		}
	}
	return true
}

// usualWidth returns the width with which some times take the least room, if those too far below the greatest are stragglers. That is
// at most the width that suits them all.
func usualWidth(times []int64, greatest int64, widest int) int {
	// Each count is in two halves, so that neighbours need not wait for each other.
	var counts [2][65]uint8
	for i, time := range times {
		counts[i&1][bits.Len64(uint64(greatest-time))]++
	}
	best, leastBits := widest, len(times)*widest-2*8*stragglersBytes
	for width, stragglers := widest-1, 0; width >= 0; width-- {
		stragglers += int(counts[0][width+1]) + int(counts[1][width+1])
		if size := len(times)*width + stragglers*(8+widest); size < leastBits {
			best, leastBits = width, size
		}
	}
	return best
}

// appendStragglers appends the column of the times from a base on, in which the others have the base, and then those others.
func (e *encoder) appendStragglers(dst []byte, times []int64, base int64, width int) []byte {
	places, stragglers := e.places[:0], e.codes[:0]
	for i, time := range times {
		if time < base {
			places, stragglers, times[i] = append(places, uint8(i)), append(stragglers, time), base
		}
	}
	dst = append(bulk.AppendAbove(dst, times, base, width), byte(len(places)-1))
	return bulk.AppendColumn(append(dst, places...), stragglers)
}

// readTimes sets a sheet's times, and what it says of them.
func (p *Points) readTimes(d *varint.Reader, s *Sheet) {
	head, times := d.Below(2*stragglersBit), p.Times[s.From:s.To]
	s.Unit, s.Oldest = units[head%stragglersBit], math.MaxInt64
	s.readTimes(d, times)
	if head < stragglersBit {
		return
	}
	places := d.Take(readCount(d))
	stragglers := p.integers[:len(places)]
	s.readTimes(d, stragglers)
	for i, place := range places {
		if int(place) >= len(times) {
			d.Fail()
			return
		}
		times[place] = stragglers[i]
	}
}

// readTimes reads one column, and widens the sheet's bounds for it.
func (s *Sheet) readTimes(d *varint.Reader, times []int64) {
	var column bulk.Column
	if column.Read(d, len(times)); !d.Bad {
		s.Newest = max(s.Newest, column.Multiples(times, s.Unit))
	}
	s.Oldest, s.mayOverflow = min(s.Oldest, column.Least*s.Unit), s.mayOverflow || !column.Within(0, math.MaxInt64/s.Unit)
}
