package batch

import (
	"bytes"
	"math/bits"
	"slices"
	"unicode/utf8"
	"unsafe"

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
		p.cutEndings(len(ending))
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

// cutEndings takes the last so many bytes off each id.
func (p *Points) cutEndings(cut int) {
	stems, start := p.room().text[:0], 0
	for i, end := range p.IDEnds {
		stems = append(stems, p.IDs[start:int(end)-cut]...)
		p.IDEnds[i], start = uint32(len(stems)), int(end)
	}
	p.IDs, p.scratch.text = stems, p.IDs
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

// whole returns a possible length of an id, given what its sheet says of that without the ending.
func (c *CodedMeters) whole(stem int64) uint32 {
	return uint32(min(max(stem, 1), int64(point.MaxMeterLen-len(c.ending)))) + uint32(len(c.ending))
}

// AddMeters appends ids to those of p, and leaves the rest of it as it is. It reports false if their text is cut short, in which case they are arbitrary.
func (p *Points) AddMeters(c *CodedMeters) bool {
	s, first := p.room(), len(p.IDs)
	lengths, shared := s.numbers[:c.count], s.shared[:c.count]
	p.IDEnds = extend(p.IDEnds, c.count)
	ends, end := p.IDEnds[len(p.IDEnds)-c.count:][:len(lengths)], uint32(first)
	if length := c.whole(c.lengths.Least); c.lengths.Width == 0 {
		for i := range ends {
			end += length
			ends[i] = end
		}
	} else {
		bulk.UnpackColumn(lengths, &c.lengths, 0)
		for i, stem := range lengths {
			end += c.whole(stem)
			ends[i] = end
		}
	}
	if c.shared.Width == 0 && len(c.ending) == 0 {
		text := c.text.appendTo(p.IDs)
		p.IDs = slices.Grow(text, int(end)-first+shortLen)[:end]
		return len(text) >= int(end)
	}
	bulk.UnpackColumn(shared, &c.shared, 0)
	s.text = slices.Grow(c.text.appendTo(s.text[:0]), int(end)-first+shortLen)
	p.IDs = extend(p.IDs, int(end)-first)
	used := joinStems(withSlack(&p.IDs), unsafe.Pointer(unsafe.SliceData(s.text)), first, ends, shared, len(c.ending))
	for i := 0; len(c.ending) > 0 && i < len(ends); i++ {
		copy(p.IDs[int(ends[i])-len(c.ending):], c.ending)
	}
	return used <= len(s.text)
}

// joinStems writes ids from a place on, each from what it shares with the one before and the next bytes of a text. It leaves a gap
// at the end of each, and returns how much of the text it has used.
//
//go:noinline
func joinStems(ids, text unsafe.Pointer, start int, ends []uint32, shared []int64, gap int) (used int) {
	// The first two words of the last id stay in registers. Loading them would wait for the stores that have just made them.
	var first, second uint64
	previous, limit := start, 0
	for i, end := range ends[:len(shared)] {
		length := int(end) - start - gap
		same := int(min(uint(shared[i]), uint(limit), uint(length)))
		if same > 16 {
			for moved := 16; moved < same; moved += 8 {
				putWord(ids, start+moved, wordAt(ids, previous+moved))
			}
		} else {
			// The text has had at least as many bytes as an id can share.
			kept := &keptBytes[same]
			first = first&kept[0] | wordAt(text, used-same)&^kept[0]
			second = second&kept[1] | wordAt(text, used-same+8)&^kept[1]
		}
		putWord(ids, start, first)
		putWord(ids, start+8, second)
		moveShort(ids, start+same, text, used)
		for moved := same + shortLen; moved < length; moved += shortLen {
			moveShort(ids, start+moved, text, used+moved-same)
		}
		used, previous, start, limit = used+length-same, start, int(end), length
	}
	return used
}

// keptBytes has, for each number of bytes, the bits that so many take in two little-endian words.
var keptBytes = func() (masks [17][2]uint64) {
	for n := range masks {
		masks[n] = [2]uint64{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

// MetersAreText reports whether each id is UTF-8.
func (p *Points) MetersAreText() bool {
	var high uint64
	rest := p.IDs
	for ; len(rest) >= 32; rest = rest[32:] {
		words := unsafe.Pointer(unsafe.SliceData(rest))
		high |= wordAt(words, 0) | wordAt(words, 8) | wordAt(words, 16) | wordAt(words, 24)
	}
	for _, letter := range rest {
		high |= uint64(letter)
	}
	for i := 0; high&0x8080808080808080 != 0 && i < len(p.IDEnds); i++ {
		if !utf8.Valid(p.Meter(i)) {
			return false
		}
	}
	return true
}

// ShareMeters sets the ids of p to those of other points from one place up to another, whose bytes it refers to.
func (p *Points) ShareMeters(other *Points, from, to int) {
	start := other.idBytes(from)
	p.IDs, p.IDEnds = other.IDs[start:other.idBytes(to)], extend(p.IDEnds[:0], to-from)
	ends := p.IDEnds
	for i, end := range other.IDEnds[from:to][:len(ends)] {
		ends[i] = end - uint32(start)
	}
}
