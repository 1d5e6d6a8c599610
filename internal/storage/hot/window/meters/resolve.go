package meters

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

// A collector tends to keep its order, and meters are numbered in that order. So most points are resolved by
// following a trail of rising numbers, which reads memory in sequence. The index finds where trails begin.
const (
	// One point in firstAnchorEvery is looked up in the hope of a trail, and then one in anchorEvery of those that are left.
	firstAnchorEvery, anchorEvery = 64, 8
	// maxSkipped is how many meters that did not report a trail may pass over.
	maxSkipped = 16
	// maxStrays is how many points in a row, such as late ones, may lie off a trail.
	maxStrays = 3
)

// Unresolved stands for the number of a meter that is yet to be looked up.
const Unresolved = None - 1

// resolver finds the numbers of at most a Group of points.
type resolver struct {
	*Table
	pts     *batch.Points
	numbers []uint32
	hashes  [Group]uint32 // of the places that were looked up last
	touched uint64        // takes the results of loads that are made only to fill the cache
}

// Resolve sets those of at most a Group of numbers that are Unresolved to the meters of the points at their places, and adds the
// meters that are new.
func (t *Table) Resolve(pts *batch.Points, numbers []uint32) error {
	r := resolver{Table: t, pts: pts, numbers: numbers}
	var buffer [Group]uint8
	var places []uint8
	if t.growing {
		places = r.open(buffer[:0], 1)
		r.hashAll(places)
	} else {
		places = r.find(buffer[:0])
	}
	before := t.Len()
	for i, place := range places {
		if numbers[place] == Unresolved {
			number, err := t.intern(pts.Meter(int(place)), r.hashes[i])
			if err != nil {
				return err
			}
			numbers[place] = number
		}
	}
	t.growing = 4*(t.Len()-before) > 3*len(numbers)
	t.listIfDue()
	return nil
}

// Growing reports whether most meters of the last Resolve were new.
func (t *Table) Growing() bool { return t.growing }

// Number sets at most a Group of numbers to the meters of the points, or to None for those that the table lacks. It changes nothing.
// The first number is a guess when it is called.
func (t *Table) Number(pts *batch.Points, numbers []uint32) {
	guess := numbers[0]
	for i := range numbers {
		numbers[i] = Unresolved
	}
	r := resolver{Table: t, pts: pts, numbers: numbers}
	if t.is(guess, pts.Meter(0)) {
		r.follow(0, guess)
	}
	var buffer [Group]uint8
	for i, place := range r.find(buffer[:0]) {
		if numbers[place] == Unresolved {
			numbers[place], _ = t.search(pts.Meter(int(place)), r.hashes[i], t.index.home(r.hashes[i]))
		}
	}
}

// find resolves all the points but those whose meters are new or share their hash. Those are among the places that it returns.
func (r *resolver) find(places []uint8) []uint8 {
	for _, stride := range [...]int{firstAnchorEvery, anchorEvery} {
		places = r.open(places[:0], stride)
		if r.lookUp(places); stride == anchorEvery {
			r.searchHuddles(places)
		}
		for _, place := range places {
			if number := r.numbers[place]; number != Unresolved {
				r.followBack(int(place)-1, number-1)
				r.follow(int(place)+1, number+1)
			}
		}
	}
	places = r.open(places[:0], 1)
	r.lookUp(places)
	return places
}

// open appends the places of the unresolved points among those at a stride.
func (r *resolver) open(places []uint8, stride int) []uint8 {
	for i := 0; i < len(r.numbers); i += stride {
		if r.numbers[i] == Unresolved {
			places = append(places, uint8(i))
		}
	}
	return places
}

// follow resolves the points from a place on for as long as they keep to a trail.
func (r *resolver) follow(place int, expected uint32) {
	for strays := maxStrays; ; place++ {
		if count := r.inSequence(place, expected); count > 0 {
			place, expected, strays = place+count, expected+uint32(count), 0
		}
		if place >= len(r.numbers) || r.numbers[place] != Unresolved {
			return
		}
		number := r.near(expected, r.pts.Meter(place))
		switch {
		case number != None:
			r.numbers[place], expected, strays = number, number+1, 0
		case strays == maxStrays:
			return
		default:
			strays++
		}
	}
}

// inSequence resolves the points from a place on for as long as they have consecutive meters, and returns how many.
func (r *resolver) inSequence(place int, number uint32) int {
	if int(number) >= r.Len() || place >= len(r.numbers) {
		return 0
	}
	// The ids lie end to end, and after the last of a chunk or of the table comes a length of 0.
	return matchIDs(r.numbers[place:], number, r.text.From(*r.offsets.At(number)), r.pts.IDs, r.pts.IDEnds[place:], len(r.pts.Meter(place)))
}

// matchIDs numbers the unresolved points as long as their ids are the next of a table's text, and returns how many it has.
// The first id has the given length.
func matchIDs(numbers []uint32, number uint32, text, ids []byte, ends []uint32, length int) int {
	ends = ends[:len(numbers)]
	at, start := 0, int(ends[0])-length
	for i, end := range ends {
		length := int(end) - start
		if numbers[i] != Unresolved || at+length >= len(text) || int(text[at]) != length || int(end) > len(ids) {
			return i
		}
		// Three words cover most ids, and need no call.
		ours, theirs, last := unsafe.Add(unsafe.Pointer(&text[at]), 1), unsafe.Add(unsafe.Pointer(unsafe.SliceData(ids)), start), length-8
		if uint(last) > 16 {
			return i + matchOther(numbers[i:], number+uint32(i), text[at:], ids, ends[i:], start)
		}
		if differing(ours, theirs, 0)|differing(ours, theirs, last>>1)|differing(ours, theirs, last) != 0 {
			return i
		}
		numbers[i], at, start = number+uint32(i), at+1+length, int(end)
	}
	return len(numbers)
}

// differing returns the bits in which two words differ, which the caller knows to be in bounds.
func differing(a, b unsafe.Pointer, offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(a, offset))[:]) ^ binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(b, offset))[:])
}

// matchOther is matchIDs for ids of any length, given where the first starts.
func matchOther(numbers []uint32, number uint32, text, ids []byte, ends []uint32, start int) int {
	for i, end := range ends {
		length := int(end) - start
		if numbers[i] != Unresolved || len(text) <= length || int(text[0]) != length || string(text[1:1+length]) != string(ids[start:end]) {
			return i
		}
		numbers[i], text, start = number+uint32(i), text[1+length:], int(end)
	}
	return len(ends)
}

func (r *resolver) followBack(place int, expected uint32) {
	for ; place >= 0 && r.numbers[place] == Unresolved && r.is(expected, r.pts.Meter(place)); place, expected = place-1, expected-1 {
		r.numbers[place] = expected
	}
}

// near returns a meter's number if it is the one before the expected one or comes soon after, and otherwise None.
func (t *Table) near(expected uint32, id []byte) uint32 {
	if t.is(expected-1, id) {
		return expected - 1
	}
	if int(expected) >= t.Len() {
		return None
	}
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	tags, wanted := t.tags.From(expected), uint64(byte(t.hash(id)))*ones
	for at := 0; at < maxSkipped && at+8 <= len(tags); at += 8 {
		differing := binary.LittleEndian.Uint64(tags[at:]) ^ wanted
		for alike := (differing - ones) &^ differing & highs; alike != 0; alike &= alike - 1 {
			if number := expected + uint32(at+bits.TrailingZeros64(alike)/8); t.is(number, id) {
				return number
			}
		}
	}
	return None
}

// hashAll sets the hashes of the points at some places, and brings their slots into the processor's cache.
func (r *resolver) hashAll(places []uint8) {
	for i, place := range places {
		r.hashes[i] = r.hash(r.pts.Meter(int(place)))
	}
	r.index.cache(r.hashes[:len(places)])
}

// lookUp resolves the points at some places by the index, unless they are new or share their hash.
func (r *resolver) lookUp(places []uint8) {
	if len(places) == 0 {
		return
	}
	var found, offsets [Group]uint32
	r.hashAll(places)
	for i, hash := range r.hashes[:len(places)] {
		found[i], _ = r.index.probe(r.index.home(hash), hash)
	}
	for i, number := range found[:len(places)] {
		if number != None {
			offsets[i] = *r.offsets.At(number)
		}
	}
	touched, reach := byte(0), len(r.pts.IDs)/len(r.numbers)
	for i, number := range found[:len(places)] {
		if number != None {
			text := r.text.From(offsets[i])
			touched += text[0] + text[min(reach, len(text)-1)]
		}
	}
	r.touched += uint64(touched)
	for i, place := range places {
		if found[i] != None && string(r.idAt(offsets[i])) == string(r.pts.Meter(int(place))) {
			r.numbers[place] = found[i]
		}
	}
}
