// Package batch has the two encodings of a list of points. Records go from a router to a group's leader, and are quick to
// make, sort and join. Segments hold columns, which take a quarter of the space, and are what is stored.
package batch

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Points is a decoded batch. Its slices are reused from one batch to the next.
type Points struct {
	Fields     int // values per point
	Partitions []uint32
	Times      []int64
	Values     []point.Value // point i has Values[i*Fields : (i+1)*Fields]
	IDs        []byte        // the meter ids, end to end
	IDEnds     []uint32      // where each point's id ends in IDs
	scratch    *scratch
}

// Len returns the number of points.
func (p *Points) Len() int { return len(p.Times) }

// Meter returns the id of point i.
func (p *Points) Meter(i int) []byte {
	if i == 0 {
		return p.IDs[:p.IDEnds[0]]
	}
	return p.IDs[p.IDEnds[i-1]:p.IDEnds[i]]
}

// ValuesOf returns the values of point i.
func (p *Points) ValuesOf(i int) []point.Value { return p.Values[i*p.Fields : (i+1)*p.Fields] }

// Reset empties p for points of the given number of fields.
func (p *Points) Reset(fields int) {
	p.Fields = fields
	p.Truncate(0)
}

// Add appends one point.
func (p *Points) Add(partition uint32, meter []byte, time int64, values []point.Value) {
	p.Partitions = append(p.Partitions, partition)
	p.Times = append(p.Times, time)
	for _, v := range values { //nolint:staticcheck // A few values are moved faster without a call.
		p.Values = append(p.Values, v)
	}
	p.IDs = appendShort(p.IDs, meter)
	p.IDEnds = append(p.IDEnds, uint32(len(p.IDs)))
}

// Extend adds n points with arbitrary contents, and so many bytes of ids. The caller sets the first of them, and then calls Truncate.
func (p *Points) Extend(n, idBytes int) {
	p.Partitions, p.Times, p.Values = extend(p.Partitions, n), extend(p.Times, n), extend(p.Values, n*p.Fields)
	p.IDs, p.IDEnds = extend(p.IDs, idBytes), extend(p.IDEnds, n)
}

// idBytes returns the length of the ids of the first n points.
func (p *Points) idBytes(n int) int {
	if n == 0 {
		return 0
	}
	return int(p.IDEnds[n-1])
}

// Pick appends the points of other at some places, a column at a time.
func (p *Points) Pick(other *Points, places []uint16) {
	first, fields := p.Len(), other.Fields
	p.Fields = fields
	p.Extend(len(places), 0)
	partitions, times := p.Partitions[first:][:len(places)], p.Times[first:][:len(places)]
	for i, place := range places {
		partitions[i], times[i] = other.Partitions[place], other.Times[place]
	}
	pickValues(p.Values[first*fields:], other.Values, fields, places)
	p.pickMeters(other, places, p.IDEnds[first:])
}

func pickValues(to, from []point.Value, fields int, places []uint16) {
	const shortFields = shortLen / 8
	at := 0
	for _, place := range places {
		if start := int(place) * fields; fields <= shortFields && at+shortFields <= len(to) && start+shortFields <= len(from) {
			moveShort(unsafe.Pointer(unsafe.SliceData(to)), 8*at, unsafe.Pointer(unsafe.SliceData(from)), 8*start)
		} else {
			copy(to[at:], from[start:start+fields])
		}
		at += fields
	}
}

func (p *Points) pickMeters(other *Points, places []uint16, ends []uint32) {
	p.IDs = slices.Grow(p.IDs, len(places)*shortLen)
	from, fromEnds, ids := withSlack(&other.IDs), other.IDEnds, p.IDs
	ends = ends[:len(places)]
	for i, place := range places {
		start, end, at := 0, int(fromEnds[place]), len(ids)
		if place > 0 {
			start = int(fromEnds[place-1])
		}
		if end-start <= shortLen && at+shortLen <= cap(ids) {
			moveShort(unsafe.Pointer(unsafe.SliceData(ids)), at, from, start)
			ids = ids[:at+end-start]
		} else {
			ids = append(ids, other.IDs[start:end]...)
		}
		ends[i] = uint32(len(ids))
	}
	p.IDs = ids
}

// LeadKeys sets keys to the point.LeadKey of what the ids from the first on have after depth bytes, which they must reach.
// It returns the bits in which any two differ.
func (p *Points) LeadKeys(keys []uint64, first, depth int) (differing uint64) {
	ids, start, all := withSlack(&p.IDs), p.idBytes(first)+depth, ^uint64(0)
	for i, end := range p.IDEnds[first:][:len(keys)] {
		length := min(uint(int(end)-start), point.LeadBytes+1)
		key := bits.ReverseBytes64(wordAt(ids, start))&leadMasks[length] | uint64(length)
		keys[i], differing, all, start = key, differing|key, all&key, int(end)+depth
	}
	return differing &^ all
}

// leadMasks has, for each length, the bytes of a word that a point.LeadKey keeps.
var leadMasks = func() (masks [point.LeadBytes + 2]uint64) {
	for length := range masks {
		masks[length] = ^(math.MaxUint64 >> (8 * min(length, point.LeadBytes)))
	}
	return masks
}()

// Truncate keeps only the first n points.
func (p *Points) Truncate(n int) {
	*p = Points{p.Fields, p.Partitions[:n], p.Times[:n], p.Values[:n*p.Fields], p.IDs[:p.idBytes(n)], p.IDEnds[:n], p.scratch}
}
