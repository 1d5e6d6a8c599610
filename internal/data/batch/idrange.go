package batch

import (
	"encoding/binary"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// An IDRange is a range of ids, in a form that an id can be held against in a few instructions. It leaves out the ids that
// share their lead with one of its bounds.
type IDRange struct{ start, end lead }

// NewIDRange returns the IDRange of some keys.
func NewIDRange(keys point.KeyRange) IDRange {
	if keys.End == "" {
		return IDRange{leadOfBound(keys.Start), lengthMasks[leadLen]}
	}
	return IDRange{leadOfBound(keys.Start), leadOfBound(keys.End)}
}

// Holds reports true only for an id of the range. It may read the bytes after the id, within its capacity.
func (r *IDRange) Holds(id []byte) bool {
	if cap(id) < leadLen {
		return false
	}
	l := leadOfText((*[leadLen]byte)(id[:leadLen])).and(&lengthMasks[min(len(id), leadLen)])
	return r.start.below(l)&l.below(r.end) != 0
}

// A lead is an id's first leadLen bytes, filled up with zeros. If one is below another, so is its id.
type lead struct{ a, b, c, d uint64 }

const leadLen = 32

func leadOfText(text *[leadLen]byte) lead {
	return lead{binary.BigEndian.Uint64(text[:]), binary.BigEndian.Uint64(text[8:]), binary.BigEndian.Uint64(text[16:]), binary.BigEndian.Uint64(text[24:])}
}

func leadOfBound(id string) lead {
	var text [leadLen]byte
	copy(text[:], id)
	return leadOfText(&text)
}

func (l lead) and(mask *lead) lead {
	return lead{l.a & mask.a, l.b & mask.b, l.c & mask.c, l.d & mask.d}
}

// below returns 1 if l is below other, and otherwise 0.
func (l lead) below(other lead) uint64 {
	_, borrow := bits.Sub64(l.d, other.d, 0)
	_, borrow = bits.Sub64(l.c, other.c, borrow)
	_, borrow = bits.Sub64(l.b, other.b, borrow)
	_, borrow = bits.Sub64(l.a, other.a, borrow)
	return borrow
}

// lengthMasks has the bits that an id of each length has in its lead.
var lengthMasks = func() (masks [leadLen + 1]lead) {
	var text [leadLen]byte
	for length := range text {
		text[length] = 0xff
		masks[length+1] = leadOfText(&text)
	}
	return masks
}()

// A Plot is some ids and times of a partition.
type Plot struct {
	Owner       uint64 // its meaning is the caller's
	Partition   uint32
	From, Until int64
	IDs         IDRange
}

// Plots holds each plot at the place of its partition's lowest bits.
type Plots [1 << 11]Plot

// Outside returns the first point from one on that may lie in none of an owner's plots, or the number of points.
func (plots *Plots) Outside(points *Points, owner uint64, i int) int {
	ids, ends, id := withSlack(&points.IDs), points.IDEnds, points.idBytes(i)
	for partitions, times := points.Partitions[:len(ends)], points.Times[:len(ends)]; uint(i) < uint(len(ends)); i, id = i+1, int(ends[i]) {
		p := &plots[partitions[i]%uint32(len(plots))]
		if p.Owner != owner || p.Partition != partitions[i] || times[i] < p.From || times[i] >= p.Until {
			break
		}
		// The first two words of most ids decide. What follows a shorter one is not its own, and does not count.
		a, b := bits.ReverseBytes64(wordAt(ids, id)), bits.ReverseBytes64(wordAt(ids, id+8))
		_, above := bits.Sub64(p.IDs.start.b, b, 0)
		_, above = bits.Sub64(p.IDs.start.a, a, above)
		_, below := bits.Sub64(b, p.IDs.end.b, 0)
		_, below = bits.Sub64(a, p.IDs.end.a, below)
		if (above&below == 0 || int(ends[i])-id < 16) && !p.IDs.Holds(points.IDs[id:ends[i]]) {
			break
		}
	}
	return i
}
