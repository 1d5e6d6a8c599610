package glossary

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

// ErrUnknown means that an earlier entry has not come, or that the glossary has been freed since. Any other failure may well recur.
var ErrUnknown = errors.New("an abridged entry has a meter that the glossary lacks")

var errGarbled = errors.New("an abridged entry is malformed, or fails its checksum")

// Glossary is a follower's list of the ids that go with its leader's numbers. The zero Glossary is empty. It has to be freed.
type Glossary struct {
	identity uint64
	places   region.Array[place] // by number
	ids      region.Array[byte]
}

// place says where an id lies. It has no length if that is not known.
type place struct {
	at     [4]byte // which needs no padding
	length uint8
}

// Restore returns the entry that Record.Abridge was given, and notes the ids that it brings.
func (g *Glossary) Restore(abridged []byte) ([]byte, error) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	d := varint.Reader{Rest: abridged}
	identity, size, checksum := d.Uint(), d.Below(maxBytes+1), d.Uint()
	if identity != g.identity {
		g.Free()
		g.identity = identity
	}
	data := append(make([]byte, 0, size), entry.Points{}.Encode()...)
	defer func() { clear(s.whole) }()
	for s.whole = s.whole[:0]; len(d.Rest) > 0 && len(data) < size; {
		n := d.Below(2*len(d.Rest) + 2)
		piece := d.Take(n >> 1)
		if data = append(data, piece...); n&1 == 0 {
			s.whole = append(s.whole, piece)
			continue
		}
		numbers, err := sheet.NumbersOf(piece, &s.room)
		if err != nil {
			return nil, err
		}
		if !g.lookUp(&s.ids, numbers) {
			return nil, ErrUnknown
		}
		s.bytes = s.ids.AppendMeters(s.bytes[:0])
		data = binary.LittleEndian.AppendUint64(append(data, s.bytes...), identity)
	}
	if d.Bad || len(data) != size || uint64(crc32.Checksum(data, castagnoli)) != checksum {
		return nil, errGarbled
	}
	for _, whole := range s.whole {
		parts, err := s.DecodeFirst(whole)
		if err == nil && parts.Identity == identity {
			err = g.note(s.Numbers, s.Meters(&s.Sheets[0]))
		}
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// lookUp replaces some ids with those of the numbers, which it overwrites. It reports whether it has them all.
func (g *Glossary) lookUp(ids *batch.Points, numbers []uint32) bool {
	ids.Reset(0)
	ends, end := slices.Grow(ids.IDEnds, len(numbers))[:len(numbers)], uint32(0)
	for i, number := range numbers {
		if int(number) >= g.places.Len() {
			return false
		}
		p := g.places.At(number)
		if p.length == 0 {
			return false
		}
		end += uint32(p.length)
		ends[i], numbers[i] = end, binary.LittleEndian.Uint32(p.at[:])
	}
	// Meters mostly come in the order in which they were noted, so one move takes many ids.
	text, starts := ids.IDs, numbers
	for i := 0; i < len(starts); {
		from, before := starts[i], uint32(len(text))
		for i++; i < len(starts) && starts[i]-from == ends[i-1]-before && starts[i]%region.ChunkBytes != 0; {
			i++
		}
		text = append(text, g.ids.From(from)[:ends[i-1]-before]...)
	}
	ids.IDs, ids.IDEnds = text, ends
	return true
}

func (g *Glossary) note(numbers []uint32, ids *batch.Points) error {
	const step = 1 << 8
	for i, number := range numbers {
		if number >= maxNumber {
			continue
		}
		for int(number) >= g.places.Len() {
			if _, err := g.places.Take(step); err != nil {
				return err
			}
		}
		if p, id := g.places.At(number), ids.Meter(i); p.length == 0 {
			at, err := g.ids.Take(len(id))
			if err != nil {
				return err
			}
			binary.LittleEndian.PutUint32(p.at[:], at)
			p.length = uint8(copy(g.ids.From(at), id))
		}
	}
	return nil
}

// Bytes returns the memory in use.
func (g *Glossary) Bytes() int64 { return g.places.Bytes() + g.ids.Bytes() }

// Free empties the glossary, and gives its memory back.
func (g *Glossary) Free() {
	g.places.Free()
	g.ids.Free()
	g.identity = 0
}
