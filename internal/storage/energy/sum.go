package energy

import (
	"encoding/binary"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Sum is the energy of some meters over some time. The zero Sum is empty.
type Sum struct {
	Parts
	// Covered adds up the seconds over which they are spread.
	Covered Amount
	// Breaks counts a total's breaks. In the Sum of what is unplaced, it counts the times that lack readings.
	Breaks int64
	// Estimated is set if some of it is in doubt. For a total, InDoubt is how much of the import plus export that is.
	Estimated bool
	InDoubt   Amount
}

// hold adds a power that lasts so many nanoseconds.
func (s *Sum) hold(power point.Value, nanoseconds int64) {
	s.cover(nanoseconds)
	if units, ok := shortPower(power); ok && nanoseconds <= longestStretch && nanoseconds%millisecond == 0 {
		if area := units * (nanoseconds / millisecond); units < 0 {
			s.Loss.addUnits(area)
		} else {
			s.Gain.addUnits(area)
		}
		return
	}
	area := &s.Gain
	if mantissa, _, decimal := power.Decimal(); decimal && mantissa < 0 || !decimal && power.Float() < 0 {
		area = &s.Loss
	}
	area.add(power, nanoseconds)
}

func (s *Sum) cover(nanoseconds int64) { s.Covered.addUnits(nanoseconds) }

// Join adds another Sum.
func (s *Sum) Join(other *Sum) {
	s.add(other.Parts)
	s.InDoubt.join(other.InDoubt)
	s.Covered.join(other.Covered)
	s.Breaks, s.Estimated = s.Breaks+other.Breaks, s.Estimated || other.Estimated
}

// An encoded Sum begins with its breaks, shifted past these flags.
const (
	flagEstimated = 1 << iota
	flagInexact
	flagBits = iota
	// flagInDoubt lies above the breaks.
	flagInDoubt = 1 << 62
)

// amounts returns those that are encoded after a head.
func (s *Sum) amounts(head uint64) ([4]*Amount, int) {
	return [...]*Amount{&s.Gain, &s.Loss, &s.Covered, &s.InDoubt}, 3 + int(head/flagInDoubt&1)
}

// Append appends the bytes that ReadSum takes.
func (s *Sum) Append(dst []byte) []byte {
	head := uint64(s.Breaks) << flagBits
	if s.Estimated {
		head |= flagEstimated
	}
	if s.Gain.rest != 0 || s.Loss.rest != 0 || s.Covered.rest != 0 || s.InDoubt.rest != 0 {
		head |= flagInexact
	}
	if s.InDoubt != (Amount{}) {
		head |= flagInDoubt
	}
	dst = binary.AppendUvarint(dst, head)
	amounts, n := s.amounts(head)
	for _, a := range amounts[:n] {
		if dst = binary.AppendVarint(dst, a.units); head&flagInexact != 0 {
			dst = binary.AppendUvarint(dst, math.Float64bits(a.rest))
		}
	}
	return dst
}

// ReadSum returns a Sum that Append wrote.
func ReadSum(r *varint.Reader) Sum {
	head := r.Uint()
	s := Sum{Breaks: int64(head % flagInDoubt >> flagBits), Estimated: head&flagEstimated != 0}
	amounts, n := s.amounts(head)
	for _, a := range amounts[:n] {
		if a.units = r.Int(); head&flagInexact != 0 {
			a.rest = math.Float64frombits(r.Uint())
		}
	}
	return s
}
