package batch

import (
	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// AppendMeters appends the ids of 1 to MaxTransposed points: their lengths, the prefix that they share, and the rest of each.
func (p *Points) AppendMeters(dst []byte) []byte {
	s := p.room()
	lengths, start := s.numbers[:len(p.IDEnds)], uint32(0)
	for i, end := range p.IDEnds {
		lengths[i], start = int64(end-start), end
	}
	shortest, longest := bulk.Extremes(lengths)
	prefixLen, text := p.sharedPrefix(int(shortest)), p.IDs
	if prefixLen > 0 {
		s.text = p.appendRests(s.text[:0], prefixLen, int(longest))
		text = s.text
	}
	dst = append(binary.AppendUvarint(bulk.AppendColumn(dst, lengths), uint64(prefixLen)), p.IDs[:prefixLen]...)
	flagAt := len(dst)
	dst, packed := appendText(append(dst, 0), text)
	dst[flagAt] = byte(bit(packed))
	return dst
}

func (p *Points) room() *scratch {
	if p.scratch == nil {
		p.scratch = new(scratch)
	}
	return p.scratch
}

// CodedMeters is what AppendMeters wrote, once its layout has been checked.
type CodedMeters struct {
	count, textLen int
	lengths        bulk.Column
	prefix, text   []byte
	packed         bool
}

// Read takes the ids of so many points from a reader. That takes no time for each if they are equally long.
func (c *CodedMeters) Read(d *varint.Reader, count int) {
	c.lengths.Read(d, count)
	c.count, c.prefix, c.packed = count, d.Take(d.Below(point.MaxMeterLen+1)), d.Below(2) == 1
	shortest, longest, total := c.lengths.Least, c.lengths.Least, int64(count)*c.lengths.Least
	for i := 0; c.lengths.Width > 0 && !d.Bad && i < count; i++ {
		length := c.lengths.At(i)
		shortest, longest, total = min(shortest, length), max(longest, length), total+length-c.lengths.Least
	}
	if shortest < int64(max(1, len(c.prefix))) || longest > point.MaxMeterLen {
		d.Fail()
	}
	c.textLen = int(total) - count*len(c.prefix)
	if c.packed {
		c.text = d.Take(packedLen(c.textLen))
	} else {
		c.text = d.Take(c.textLen)
	}
}

// SetMeters replaces the ids of p, and leaves the rest of it as it is.
func (p *Points) SetMeters(c *CodedMeters) {
	s, end := p.room(), uint32(0)
	lengths := s.numbers[:c.count]
	bulk.UnpackColumn(lengths, &c.lengths, 0)
	p.IDEnds = extend(p.IDEnds[:0], c.count)
	for i, length := range lengths {
		end += uint32(length)
		p.IDEnds[i] = end
	}
	if c.packed {
		s.text = appendUnpacked(s.text[:0], c.text, c.textLen)
	} else {
		s.text = append(s.text[:0], c.text...)
	}
	if len(c.prefix) == 0 {
		p.IDs, s.text = s.text, p.IDs
		return
	}
	_, longest := bulk.Extremes(lengths)
	p.IDs = s.appendPrefixed(p.IDs[:0], c.prefix, p.IDEnds, int(longest))
}
