package annex

import (
	"hash/maphash"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A backlog that is sent again in order of time has one point of each meter in a batch, and looking that up decodes a whole chunk. So
// once a meter has repeated points twice in a row, the leader keeps a digest of each of its next stored points.

const expectedRows = 16

// An expectation holds the digests of some points of one meter that the group has. An unused place holds 0.
type expectation [expectedRows]uint64

// digestSeed never leaves the process, so no sender can make two points collide on purpose. By chance, one wrong point in 2⁶⁰ does.
var digestSeed = maphash.MakeSeed()

// digestOf returns the digest of a point, given its values of so many fields.
func digestOf(time int64, fields int, value func(field int) point.Value) uint64 {
	digest := maphash.Comparable(digestSeed, time)
	for field := range fields {
		if v := value(field); v != point.Missing {
			digest = maphash.Comparable(digestSeed, [3]uint64{digest, uint64(field), uint64(v)})
		}
	}
	return digest
}

// expected returns a meter's expectation, or nil.
func (v *Vacancies) expected(of *vacancy) *expectation {
	if of.expectation == 0 {
		return nil
	}
	return &v.expectations[of.expectation-1]
}

// expectAnew gives a meter an empty expectation, and reports whether there was room for it.
func (v *Vacancies) expectAnew(of *vacancy) bool {
	const size = 8 * expectedRows
	if e := v.expected(of); e != nil {
		*e = expectation{}
	} else if v.room >= size {
		v.room, v.expectations = v.room-size, append(v.expectations, expectation{})
		of.expectation = int32(len(v.expectations))
	}
	return of.expectation != 0
}

// learn takes the stored rows that follow a time, at about a step from each other. A row's place follows from its timestamp, so a
// point's latest version, which comes first, keeps the earlier ones out.
func (e *expectation) learn(rows *point.Series, after, step int64) {
	row, _ := slices.BinarySearch(rows.Times, after+1)
	for ; row < len(rows.Times); row++ {
		place := (rows.Times[row] - after - 1 - step/2) / step
		if place >= expectedRows {
			return
		}
		if e[place] == 0 {
			e[place] = digestOf(rows.Times[row], len(rows.Values), func(field int) point.Value { return rows.Values[field][row] })
		}
	}
}

// takeExpected reports whether all the points of meter m are in an expectation, which may be nil. If so it notes them as stored.
func (c *comparison) takeExpected(m int, e *expectation) bool {
	if e == nil {
		return false
	}
	for at := c.firsts[m]; at < c.firsts[m+1]; at++ {
		values := c.points.ValuesOf(at)
		if !slices.Contains(e[:], digestOf(c.points.Times[at], len(values), func(field int) point.Value { return values[field] })) {
			return false
		}
	}
	for at, n := c.firsts[m], c.starts[m]; at < c.firsts[m+1]; at++ {
		if c.points.Times[at] != c.times[n] {
			n++
		}
		copy(c.row(n), c.points.ValuesOf(at))
	}
	return true
}
