package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A file of which worthRetrying chunks have come is not given up until each source has had chunkTries at the next.
const worthRetrying, chunkTries = 64, 3

// reader gives the chunks of one file in order, and reads ahead from several sources. Each chunk is asked of the source
// that is likely to give it first. A chunk that is overdue is asked of a second source too.
// The copy's lock guards its fields.
type reader struct {
	*copying
	name  string
	feeds []*feed // those that are not known to lack the file, in order of preference
	lack  error   // of the last source that lacks it

	given  int64    // how many chunks next has returned
	ahead  []*chunk // those that follow
	closed bool
}

type chunk struct {
	index    int64
	asked    []*feed // the sources that are reading it
	first    *feed   // the one that was asked first
	askedAt  time.Duration
	failures int
	err      error // of the last failure
	data     []byte
	from     *feed // nil until it has come
}

func isUp(f *feed) bool { return f.down == nil }

// next waits for the next chunk. It fails once the copy is stopped, or every source is down or lacks the file.
func (r *reader) next() (first *chunk, err error) {
	for first == nil && err == nil {
		r.answered.Await(r.Pace.Runtime, queueLimit/2, func() bool {
			first, err = r.take()
			return first != nil || err != nil
		})
		err = cmp.Or(r.stopped(), err)
	}
	return first, err
}

func (r *reader) take() (first *chunk, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case len(r.ahead) > 0 && r.ahead[0].from != nil:
		first, r.given = r.ahead[0], r.given+1
		r.ahead, r.closed = slices.Delete(r.ahead, 0, 1), len(first.data) < ChunkBytes
	case len(r.feeds) == 0:
		return nil, cmp.Or(r.lack, rpc.Errorf(rpc.NotFound, "there is no source for %s", r.name))
	case !slices.ContainsFunc(r.feeds, isUp) && r.given < worthRetrying:
		return nil, r.feeds[0].down
	case len(r.ahead) > 0 && r.ahead[0].failures >= chunkTries*len(r.feeds):
		return nil, r.ahead[0].err
	}
	r.dispatch()
	return first, nil
}

// close ends the reading ahead. It does not wait for the reads that are under way.
func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
}

// dispatch gives work to each source that is ready. The file's size is unknown, so it looks ahead only twice as far as it has come.
func (r *reader) dispatch() {
	if r.closed {
		return
	}
	for n := int64(len(r.ahead)); n < min(1+2*r.given, maxAhead); n++ {
		r.ahead = append(r.ahead, &chunk{index: r.given + n})
	}
	now := r.Pace.Runtime.Elapsed()
	for i, c := range r.ahead {
		if c.from != nil && len(c.data) < ChunkBytes {
			return
		}
		for f := r.choose(c, i == 0, now); f != nil; f = r.choose(c, i == 0, now) {
			f.open, f.askedAt, c.asked, c.askedAt = f.open+1, now, append(c.asked, f), now
			c.first = cmp.Or(c.first, f)
			depth := f.open
			r.Pace.Runtime.Go(func() { r.read(f, c, depth, now) })
		}
	}
}

// choose returns the source that should be asked for a chunk now, or nil. awaited says that the file's writer needs this one next.
func (r *reader) choose(c *chunk, awaited bool, now time.Duration) (best *feed) {
	for _, f := range r.feeds {
		if len(c.asked) == 0 && r.wary(f, now) {
			continue
		}
		wanted := !slices.ContainsFunc(c.asked, isUp) || awaited && now-c.askedAt >= f.patience()
		if c.from == nil && wanted && f.ready(now) && !slices.Contains(c.asked, f) && (best == nil || f.delay(now) < best.delay(now)) {
			best = f
		}
	}
	return best
}

// wary reports whether a source should not be asked for a further chunk yet. While no source is quick, the bottleneck
// may be this node's own link, which a write crosses several times. So once a source has met a queue, each chunk is
// followed by a pause as long as the chunk took.
func (c *copying) wary(of *feed, now time.Duration) bool {
	if slices.ContainsFunc(c.feeds, func(f *feed) bool { return f.last < farthest }) {
		return false
	}
	if slices.ContainsFunc(c.feeds, func(f *feed) bool { return isUp(f) && f.slow }) {
		return slices.ContainsFunc(c.feeds, func(f *feed) bool { return isUp(f) && (f.open > 0 || now < f.gapUntil) })
	}
	return of.open == 0 && slices.ContainsFunc(c.feeds, func(f *feed) bool { return isUp(f) && f.open > 0 && now < f.askedAt+farthest })
}

func (r *reader) read(f *feed, c *chunk, depth int, began time.Duration) {
	data, idle, err := f.source.Read(r.name, c.index*ChunkBytes, ChunkBytes)
	defer r.answered.Changed()
	r.mu.Lock()
	defer r.mu.Unlock()
	now, same := r.Pace.Runtime.Elapsed(), func(other *feed) bool { return other == f }
	f.note(answer{depth: depth, took: now - began, idle: min(idle, now-began), full: len(data) == ChunkBytes, wasted: c.from != nil && c.first == f, err: err}, now)
	c.asked = slices.DeleteFunc(c.asked, same)
	switch {
	case rpc.CodeOf(err) == rpc.NotFound:
		r.feeds, r.lack = slices.DeleteFunc(r.feeds, same), err
	case err == nil && c.from == nil:
		c.data, c.from = data, f
	case err != nil:
		c.failures, c.err = c.failures+1, err
	}
	if len(data) == ChunkBytes {
		f.shareLink(r.feeds, now)
	}
	r.dispatch()
}
