package meters

import (
	"runtime"
)

// A collector that shuffles its lines leaves no trail. But the meters of one request still report together, and so have numbers that lie
// close to each other. Once a few of them have been found, the others are sought among the tags around those. That reads a few lines
// of memory in sequence, where the index would miss the processor's cache for each meter.

const (
	// maxHuddle is how far apart the numbers of a huddle's anchors may be. Among so many tags, about one matches by chance.
	maxHuddle = 256
	// maxSought is the most tags that are searched, with those beyond the anchors.
	maxSought = 2 * maxHuddle
)

// searchHuddles resolves the points around the anchors, which have just been looked up, wherever neighbouring ones have close numbers.
func (r *resolver) searchHuddles(anchors []uint8) {
	for len(anchors) > 1 {
		low, high, count := r.numbers[anchors[0]], r.numbers[anchors[0]], 1
		trail := true
		for ; count < len(anchors); count++ {
			number, before := r.numbers[anchors[count]], r.numbers[anchors[count-1]]
			if max(high, number) == Unresolved || max(high, number)-min(low, number) > maxHuddle {
				break
			}
			passed := uint32(anchors[count] - anchors[count-1])
			low, high, trail = min(low, number), max(high, number), trail && number-before-passed+maxStrays <= maxStrays+maxSkipped
		}
		if !trail {
			// A few numbers that are drawn from a range leave out about as much at each end as lies between two of them.
			slack := min(2*(high-low)/uint32(count-1)+anchorEvery, (maxSought-maxHuddle)/2)
			from, to := int(anchors[0])-anchorEvery+1, int(anchors[count-1])+anchorEvery
			r.searchHuddle(max(from, 0), min(to, len(r.numbers)), low-min(low, slack), min(high+slack, uint32(r.Len())))
		}
		anchors = anchors[count:]
	}
}

// searchHuddle resolves those of the points in [from, to) whose meters are numbered in [low, high).
func (r *resolver) searchHuddle(from, to int, low, high uint32) {
	tags := r.tags.From(low)
	tags = tags[:min(len(tags), int(high-low), maxSought)]
	r.cacheIDs(low, high)
	// Each tag has a chain of the meters that bear it. A link is one more than a meter's place among the tags.
	var chains [1 << 8]uint16
	var next [maxSought + 1]uint16
	for at, tag := range tags {
		next[at+1], chains[tag] = chains[tag], uint16(at+1)
	}
	for place := from; place < to; place++ {
		if r.numbers[place] != Unresolved {
			continue
		}
		id := r.pts.Meter(place)
		for link := chains[byte(r.hash(id))]; link != 0; link = next[link] {
			if number := low + uint32(link) - 1; string(r.ID(number)) == string(id) {
				r.numbers[place] = number
				break
			}
		}
	}
}

// cacheIDs brings the ids of the meters in [low, high) into the processor's cache, as far as they lie together.
func (n *names) cacheIDs(low, high uint32) {
	const lineBytes = 64
	var touched uint32
	for number := low; number < high; number += lineBytes / 4 {
		touched += *n.offsets.At(number)
	}
	first := *n.offsets.At(low)
	text := n.text.From(first)
	text = text[:min(len(text), int(*n.offsets.At(high - 1)-first))]
	for at := 0; at < len(text); at += lineBytes {
		touched += uint32(text[at])
	}
	runtime.KeepAlive(touched)
}
