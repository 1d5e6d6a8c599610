package query

import "time"

// On a slow link, pages that are in flight hold up those of other answers, and of other stores. So the bytes that an answer has asked
// for start low, and double with each round in which pages spend under briskPage on the link. They halve when one takes over twice that.
const (
	firstWindow = 128 << 10
	briskPage   = 400 * time.Millisecond
	// A page that is far quicker than that adds swiftGrowth times its bytes. Otherwise most of an answer of a few
	// megabytes would come from one group at a time.
	swiftGrowth = 8
	// After a page that was not brisk, the window stays as it is for calmAfter, since the streams may share one link.
	calmAfter = 3 * time.Second
)

// A window bounds the bytes that one answer has asked for and not yet got. The zero window is ready for use.
type window struct {
	bytes     int // or 0 for firstWindow
	calmAt    time.Duration
	disturbed bool
}

func (w *window) limit() int {
	if w.bytes == 0 {
		return firstWindow
	}
	return w.bytes
}

// observe adjusts the window after a page of size bytes has spent onLink on the link. inFlight is the bytes that were
// in flight when it was asked for, its own included.
func (w *window) observe(inFlight, size int, onLink, now time.Duration) {
	switch {
	case onLink < briskPage && (!w.disturbed || now >= w.calmAt):
		growth := max(size, leastPageBytes)
		if onLink < briskPage/(4*swiftGrowth) {
			growth *= swiftGrowth
		}
		w.bytes = min(w.limit()+growth, mostAhead)
	case onLink < briskPage || size < minPageBytes/2:
		// A small page that is late has waited for something else, such as an election.
	default:
		w.calmAt, w.disturbed = now+calmAfter, true
		if onLink > 2*briskPage {
			inFlight /= 2
		}
		w.bytes = min(w.limit(), max(inFlight, minPageBytes))
	}
}
