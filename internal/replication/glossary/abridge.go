// Package glossary keeps ids off the link from a leader to its followers. Serial numbers are over half of an entry's bytes, and a
// sheet names each meter by its number too. So a follower notes which id goes with which number, the leader leaves out the ids that it
// has sent before, and the follower puts them back before it logs the entry.
//
// Nothing durable rests on this. Every log has the same whole entries, and one that cannot be restored counts as lost on the way.
// docs/formats/sheets.md draws the form, and journal/bytes-sent.md has the gains and costs.
package glossary

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

const (
	// Ids that take under dearBytes a point, as those of neighbours do, cost less to send than to look up.
	dearBytes = 6
	// Only meters with numbers below maxNumber are noted.
	maxNumber = 1 << 26
	// Only entries of up to maxBytes are abridged.
	maxBytes = 16 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// scratch is the space in which an entry is abridged or restored.
type scratch struct {
	sheet.Points
	room  [sheet.MaxPoints]uint32
	fresh []uint32 // the numbers of the sheets that go whole
	head  [3 * binary.MaxVarintLen64]byte
	bytes []byte
	whole [][]byte // the sheets that came whole
	ids   batch.Points
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Record is a leader's record of the ids that it has sent to one follower. The zero Record has none.
type Record struct {
	identity uint64
	sent     []uint64 // a bit for each number
}

// Abridge returns the form of an entry from which the follower's Glossary restores it, if that has had all the earlier results.
// It returns nil if the entry should go as it is.
func (r *Record) Abridge(data []byte) []byte {
	e, _ := entry.Decode(data[:min(len(data), entry.HeadBytes)])
	if _, isPoints := e.(entry.Points); !isPoints || len(data) > maxBytes {
		return nil
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.bytes, s.fresh = s.bytes[:0], s.fresh[:0]
	var identity uint64 // that of the first sheet which has one
	for rest := data[entry.HeadBytes:]; len(rest) > 0; {
		parts, err := s.DecodeFirst(rest)
		if err != nil || len(s.bytes) == 0 && len(parts.IDs) < dearBytes*s.Len() {
			return nil
		}
		if identity == 0 {
			identity = parts.Identity
		}
		piece, cut := rest[:parts.Size()], uint64(0)
		switch rest = rest[len(piece):]; {
		case parts.Identity != identity || identity == 0:
		case identity == r.identity && r.hasAll(s.Numbers):
			piece, cut = parts.Head, 1
		default:
			s.fresh = append(s.fresh, s.Numbers...)
		}
		s.bytes = append(binary.AppendUvarint(s.bytes, uint64(len(piece))<<1|cut), piece...)
	}
	if identity == 0 {
		return nil
	}
	r.note(identity, s.fresh)
	head := binary.AppendUvarint(binary.AppendUvarint(s.head[:0], identity), uint64(len(data)))
	return slices.Concat(binary.AppendUvarint(head, uint64(crc32.Checksum(data, castagnoli))), s.bytes)
}

func (r *Record) hasAll(numbers []uint32) bool {
	sent, all := r.sent, uint64(1)
	for _, number := range numbers {
		if int(number/64) >= len(sent) {
			return false
		}
		all &= sent[number/64] >> (number % 64)
	}
	return all != 0
}

func (r *Record) note(identity uint64, numbers []uint32) {
	if identity != r.identity {
		*r = Record{identity: identity}
	}
	for _, number := range numbers {
		if number < maxNumber {
			r.sent = append(r.sent, make([]uint64, max(int(number/64)+1-len(r.sent), 0))...)
			r.sent[number/64] |= 1 << (number % 64)
		}
	}
}
