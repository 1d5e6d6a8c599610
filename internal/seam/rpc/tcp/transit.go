package tcp

import (
	"io"
	"sync"
	"time"
)

// maxStall is how long a frame that has begun may bring no byte, and still count as arriving. It allows for lost packets,
// and for a queue that other links share.
const maxStall = silenceTimeout

// transit adds up the time in which a link's frames have been arriving.
type transit struct {
	mu    sync.Mutex
	past  time.Duration
	since time.Time // when the read that waits began, or zero
}

func (t *transit) total() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.past + t.waited()
}

// waited returns how long the current read has waited, up to maxStall. The caller must hold the lock.
func (t *transit) waited() time.Duration {
	if t.since.IsZero() {
		return 0
	}
	return min(time.Since(t.since), maxStall)
}

func (t *transit) mark(since time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.past, t.since = t.past+t.waited(), since
}

// A frame that takes longer than slowFrame shows a queue on the way to this node, in which other links' frames may be waiting too.
const slowFrame = 500 * time.Millisecond

// congestion adds up the time in which slow frames have been arriving on any link.
type congestion struct {
	mu    sync.Mutex
	past  time.Duration
	until time.Time
}

func (c *congestion) total() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.past
}

// cover counts the time from since until now, as far as it has not been counted.
func (c *congestion) cover(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.past, c.until = c.past+min(now.Sub(since), now.Sub(c.until)), now
}

// timedReader reads the bodies of frames, and counts the time as transit. Each read is for all that its frame lacks.
type timedReader struct {
	io.Reader
	*transit
	congestion *congestion
	began      time.Time // the frame's first read, or zero between frames
}

func (r *timedReader) Read(p []byte) (int, error) {
	asked := time.Now()
	if r.began.IsZero() {
		r.began = asked
	}
	r.mark(asked)
	n, err := r.Reader.Read(p)
	r.mark(time.Time{})
	if n > 0 && time.Since(r.began) > slowFrame {
		r.congestion.cover(asked)
	}
	if n == len(p) {
		r.began = time.Time{}
	}
	return n, err
}
