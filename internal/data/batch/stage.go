package batch

import (
	"math"
	"math/bits"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// StageLen is the most records in a Stage.
	StageLen = 256
	// A Stage is also full with stageBytes, so that it stays in the processor's first cache.
	stageBytes = 16 << 10
	// ShortRecordLen is how many bytes are moved at once where a record is no longer.
	ShortRecordLen = 2 * shortLen
)

// A Room is where a record is written. Bytes after the record's end may be overwritten.
type Room [MaxRecordLen + ShortRecordLen]byte

// A Stage is the few records that a router places and sorts together.
type Stage struct {
	count  int
	starts [StageLen + 1]uint16 // of each record, and then the end of the last
	data   [stageBytes + len(Room{})]byte
}

// Len returns the number of records.
func (s *Stage) Len() int { return s.count }

// Full reports whether s must be Reset before it takes another record.
func (s *Stage) Full() bool { return s.count >= StageLen || s.starts[s.count] >= stageBytes }

// Reset empties s.
func (s *Stage) Reset() { s.count = 0 }

// At returns record i.
func (s *Stage) At(i int) Record { return s.Bytes(i, i+1) }

// Bytes returns the records from one place up to another, end to end.
func (s *Stage) Bytes(from, to int) []byte { return s.data[s.starts[from]:s.starts[to]] }

// Room returns where the next record goes. It becomes part of s with Commit.
func (s *Stage) Room() *Room { return (*Room)(s.data[s.starts[s.count]:]) }

// Commit adds the record of the given size that has been written in the Room.
func (s *Stage) Commit(size int) {
	s.starts[s.count+1] = s.starts[s.count] + uint16(size)
	s.count++
}

// Add adds a valid point, which has values[n] for each n in fields.
func (s *Stage) Add(meter []byte, time int64, fields uint64, values []point.Value) {
	s.Commit(len(appendRecord(s.Room()[:0], 0, meter, time, fields, values)))
}

// AddRecord adds a copy of a record.
func (s *Stage) AddRecord(r Record) { s.Commit(copy(s.Room()[:], r)) }

// Time returns the timestamp of record i.
func (s *Stage) Time(i uint8) int64 {
	return int64(wordAt(unsafe.Pointer(&s.data), int(s.starts[i])+timeAt))
}

// Place gives record i its partition.
func (s *Stage) Place(i uint8, partition uint32) {
	Record((*[sizeAt]byte)(unsafe.Add(unsafe.Pointer(&s.data), s.starts[i]))[:]).SetPartition(partition)
}

// AppendShort appends record i to dst if it has at most ShortRecordLen bytes, and dst has that much spare capacity, all of which it may
// overwrite. It reports whether it did.
func (s *Stage) AppendShort(dst *[]byte, i uint8) bool {
	at, size := len(*dst), int(s.starts[int(i)+1]-s.starts[i])
	if size > ShortRecordLen || cap(*dst)-at < ShortRecordLen {
		return false
	}
	to, from := unsafe.Add(unsafe.Pointer(unsafe.SliceData(*dst)), at), unsafe.Add(unsafe.Pointer(&s.data), s.starts[i])
	moveShort(to, 0, from, 0)
	moveShort(to, shortLen, from, shortLen)
	*dst = (*dst)[:at+size]
	return true
}

// meterOf returns where record i has its id, and the id's length. At least ShortRecordLen bytes follow.
func (s *Stage) meterOf(i int) (unsafe.Pointer, int) {
	length := int(s.data[int(s.starts[i])+meterLenAt])
	return unsafe.Add(unsafe.Pointer(&s.data), int(s.starts[i+1])-length), length
}

// LeadKeys sets keys to the point.LeadKey of what the ids from the first on have after depth bytes, which they must reach.
// It returns the bits in which any two differ.
func (s *Stage) LeadKeys(keys []uint64, first, depth int) (differing uint64) {
	all := ^uint64(0)
	for i := range keys {
		id, length := s.meterOf(first + i)
		rest := min(uint(length-depth), point.LeadBytes+1)
		key := bits.ReverseBytes64(wordAt(id, depth))&leadMasks[rest] | uint64(rest)
		keys[i], differing, all = key, differing|key, all&key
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

// SharedPrefix returns what all the ids begin with. There must be at least one.
func (s *Stage) SharedPrefix() []byte {
	prefix := s.At(0).Meter()
	prefix = prefix[:point.SharedPrefix(prefix, s.At(s.count-1).Meter())]
	for i := 1; len(prefix) > 0; prefix = prefix[:point.SharedPrefix(prefix, s.At(i).Meter())] {
		if i = s.firstWithout(prefix, i); i == s.count {
			break
		}
	}
	return prefix
}

// firstWithout returns the first record from i on whose id lacks a prefix of the first id, or else their number.
func (s *Stage) firstWithout(prefix []byte, i int) int {
	// Words are compared from the prefix's end. The one that reaches back beyond its start is shifted.
	want, rest := unsafe.Pointer(&prefix[0]), (len(prefix)-1)%8+1
	for ; i < s.count; i++ {
		id, length := s.meterOf(i)
		if length < len(prefix) {
			break
		}
		differing := (wordAt(id, rest-8) ^ wordAt(want, rest-8)) >> (-8 * rest & 63)
		for at := rest; at < len(prefix); at += 8 {
			differing |= wordAt(id, at) ^ wordAt(want, at)
		}
		if differing != 0 {
			break
		}
	}
	return i
}
