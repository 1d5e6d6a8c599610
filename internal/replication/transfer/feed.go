package transfer

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// maxAhead is how many chunks of one file may be on their way or in memory, and how many one source is asked for at once.
	maxAhead = 8
	// A chunk that takes queueLimit longer than the quickest did has met a queue on a link or a disk. Live writes wait in the
	// same queues, and the scheduler does not see them.
	queueLimit = 20 * time.Millisecond
	// farthest is the longest time that distance alone is taken to explain.
	farthest = 60 * time.Millisecond
	// A source whose chunk came too late to be used rests for wasteRest times as long as that took.
	wasteRest = 10
	// benchTime is how long a source rests after a failure, and at most after a wasted chunk. It is well under Timeout, after which
	// a peer would unpin its files.
	benchTime = 2 * time.Second
)

// feed is what one copy has learned of one Source's speed. It decides how many chunks to request from it, and when. It
// reads no clock and takes no lock.
type feed struct {
	source Source

	open, width    int // the chunks that are being read, and how many may be
	quickest, last time.Duration
	askedAt        time.Duration
	gapUntil       time.Duration // the end of a pause after its last answer, as long as that answer took
	restsUntil     time.Duration
	slow           bool     // its last chunk met a queue, though it was asked for no other
	down           error    // of the last read, if that failed. The source is still tried, but never waited for.
	rejected       []string // the files that it gave damaged. After one, it is asked only for those that no other source gives.
}

func newFeed(source Source, now time.Duration) *feed {
	return &feed{source: source, width: 1, quickest: farthest, last: farthest, askedAt: now - benchTime}
}

func (f *feed) ready(now time.Duration) bool { return f.open < f.width && now >= f.restsUntil }

// delay estimates how long one more chunk would take. A source that has not been asked lately is given another chance.
func (f *feed) delay(now time.Duration) time.Duration {
	if now-f.askedAt >= benchTime/2 {
		return 0
	}
	return time.Duration(f.open+1) * f.last
}

// patience is how long another source may take over a chunk before this one is asked for it too.
func (f *feed) patience() time.Duration { return 2*f.last + queueLimit }

// answer is the outcome of one Read.
type answer struct {
	took, idle time.Duration
	depth      int  // how many chunks the source was reading once it had been asked for this one
	full       bool // it brought a whole chunk
	wasted     bool // another source had given that chunk already
	err        error
}

// note records an answer that arrived at now. The source's width grows by one after a quick answer, and shrinks after a
// slow one. If even a single chunk is slow, the source rests for as long as that chunk took, which leaves live writes
// half of the link.
func (f *feed) note(a answer, now time.Duration) {
	f.open, f.down = f.open-1, nil
	if a.err != nil {
		if rpc.CodeOf(a.err) != rpc.NotFound {
			f.down, f.width, f.restsUntil = a.err, 1, now+benchTime
		}
		return
	}
	busy := a.took - a.idle
	f.quickest, f.gapUntil = min(f.quickest, busy), max(f.gapUntil, now+min(a.took, benchTime))
	switch {
	case a.wasted:
		f.width, f.restsUntil = 1, now+min(wasteRest*a.took, benchTime)
	case !a.full:
		return
	case a.depth > 1 && a.idle > longestHold/4: // more chunks would only queue at the source
		f.width = min(f.width, a.depth-1)
	case busy < f.quickest+queueLimit:
		f.width = min(max(f.width, a.depth+1), maxAhead)
	case a.depth > 1:
		f.width = min(f.width, a.depth-1)
	default:
		f.width, f.restsUntil = 1, now+busy
	}
	f.last, f.slow = a.took, a.depth == 1 && busy >= f.quickest+queueLimit
}

// shareLink lengthens the rest of a source that has just given a chunk, if no source is quick and one has met a queue.
// The bottleneck is then likely to be this node's own link, which the sources together would fill.
func (f *feed) shareLink(all []*feed, now time.Duration) {
	up := slices.DeleteFunc(slices.Clone(all), func(other *feed) bool { return !isUp(other) })
	if slices.ContainsFunc(up, func(other *feed) bool { return other.slow }) && !slices.ContainsFunc(up, func(other *feed) bool { return other.last < farthest }) {
		f.width, f.restsUntil = 1, max(f.restsUntil, now+min(time.Duration(2*len(up)-1)*f.last, benchTime))
	}
}
