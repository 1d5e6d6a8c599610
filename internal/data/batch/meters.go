package batch

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Ids are cut only if the first sharingPoints have at least two bytes each in common with the one before.
const sharingPoints = 4

// minEnding is the shortest ending that is worth cutting off.
const minEnding = 8

// AppendMeters appends the ids of 1 to MaxTransposed points: any ending that they all have, their lengths without it, how much each
// shares with the one before, and the rest of each. It may cut that ending off the ids of p.
func (p *Points) AppendMeters(dst []byte) []byte {
	s, ending := p.room(), p.sharedEnding()
	if dst = append(append(dst, byte(len(ending))), ending...); len(ending) > 0 {
		p.changeEndings(len(ending), nil)
	}
	numbers, start := s.numbers[:len(p.IDEnds)], uint32(0)
	var used int64
	for i, end := range p.IDEnds {
		numbers[i], start = int64(end-start), end
		used |= numbers[i] ^ numbers[0]
	}
	if used == 0 {
		dst = bulk.AppendAbove(dst, numbers, numbers[0], 0)
	} else {
		dst = bulk.AppendColumn(dst, numbers)
	}
	text, shared := p.IDs, 0
	for i := 1; i < min(len(numbers), 1+sharingPoints); i++ {
		shared += point.SharedPrefix(p.Meter(i-1), p.Meter(i)) - 2
	}
	if used = 0; shared > 0 {
		s.text, used = p.cutShared(s.text, numbers)
		text = s.text
	}
	return appendText(bulk.AppendAbove(dst, numbers, 0, bits.Len64(uint64(used))), text)
}

// sharedEnding returns what all of several ids end with, after at least one byte, unless that is shorter than minEnding.
func (p *Points) sharedEnding() []byte {
	ending := p.Meter(0)[1:]
	for i := 1; i < len(p.IDEnds) && len(ending) >= minEnding; i++ {
		id := p.Meter(i)[1:]
		if !bytes.HasSuffix(id, ending) {
			same := 0
			for same < len(id) && id[len(id)-1-same] == ending[len(ending)-1-same] {
				same++
			}
			ending = ending[len(ending)-same:]
		}
	}
	if len(ending) < minEnding || len(p.IDEnds) == 1 {
		return nil
	}
	return ending
}

// changeEndings replaces the last so many bytes of each id.
func (p *Points) changeEndings(cut int, ending []byte) {
	changed, start := p.room().text[:0], 0
	for i, end := range p.IDEnds {
		changed = append(append(changed, p.IDs[start:int(end)-cut]...), ending...)
		p.IDEnds[i], start = uint32(len(changed)), int(end)
	}
	p.IDs, p.scratch.text = changed, p.IDs
}

// cutShared sets how many bytes each id shares with the one before. It returns the rests of the ids, in the memory of a buffer,
// and the bits that any of those numbers has.
func (p *Points) cutShared(buffer []byte, shared []int64) (rests []byte, used int64) {
	rests = extend(buffer[:0], len(p.IDs))
	to, ids, ends := withSlack(&rests), withSlack(&p.IDs), p.IDEnds[:len(shared)]
	at, previous, start := 0, 0, 0
	for i, end := range ends {
		same, limit := 0, min(start-previous, int(end)-start)
		differing := wordAt(ids, previous) ^ wordAt(ids, start)
		for ; differing == 0 && same < limit; differing = wordAt(ids, previous+same) ^ wordAt(ids, start+same) {
			same += 8
		}
		same = min(same+bits.TrailingZeros64(differing)/8, limit)
		moveShort(to, at, ids, start+same)
		for moved := same + shortLen; start+moved < int(end); moved += shortLen {
			moveShort(to, at+moved-same, ids, start+moved)
		}
		shared[i], used, at, previous, start = int64(same), used|int64(same), at+int(end)-start-same, start, int(end)
	}
	return rests[:at], used
}

// scratch is the space in which ids and segments are worked out.
type scratch struct {
	numbers, shared [MaxTransposed]int64
	text            []byte // the rests of the ids
}

func (p *Points) room() *scratch {
	if p.scratch == nil {
		p.scratch = new(scratch)
	}
	return p.scratch
}

// CodedMeters is what AppendMeters wrote.
type CodedMeters struct {
	count           int
	ending          []byte
	lengths, shared bulk.Column
	text            codedText
}

// Read takes the ids of so many points from a reader, and looks at none of them.
func (c *CodedMeters) Read(d *varint.Reader, count int) {
	c.count, c.ending = count, d.Take(d.Below(point.MaxMeterLen))
	c.lengths.Read(d, count)
	c.shared.Read(d, count)
	c.text.read(d)
}

// SetMeters replaces the ids of p, and leaves the rest of it as it is. If the bytes are malformed, the ids are arbitrary.
func (p *Points) SetMeters(c *CodedMeters) {
	if p.setStems(c); len(c.ending) > 0 {
		p.changeEndings(0, c.ending)
	}
}

// setStems sets the ids without their ending.
func (p *Points) setStems(c *CodedMeters) {
	s := p.room()
	lengths, shared := s.numbers[:c.count], s.shared[:c.count]
	bulk.UnpackColumn(lengths, &c.lengths, 0)
	bulk.UnpackColumn(shared, &c.shared, 0)
	p.IDEnds = extend(p.IDEnds[:0], c.count)
	total := uint32(0)
	for i, length := range lengths {
		total += uint32(min(max(length, 1), int64(point.MaxMeterLen-len(c.ending))))
		p.IDEnds[i] = total
	}
	s.text = slices.Grow(c.text.appendTo(s.text[:0]), int(total))[:total]
	if c.shared.Width == 0 {
		p.IDs, s.text = s.text, p.IDs
		return
	}
	p.IDs = extend(p.IDs[:0], int(total))
	ids, text := withSlack(&p.IDs), withSlack(&s.text)
	at, previous, start := 0, 0, 0
	for i, end := range p.IDEnds {
		same := int(min(uint(shared[i]), uint(start-previous), uint(int(end)-start)))
		for moved := 0; moved < same; moved += 8 {
			binary.LittleEndian.PutUint64(p.IDs[start+moved:start+moved+8], wordAt(ids, previous+moved))
		}
		for moved := same; start+moved < int(end); moved += shortLen {
			moveShort(ids, start+moved, text, at+moved-same)
		}
		at, previous, start = at+int(end)-start-same, start, int(end)
	}
}
