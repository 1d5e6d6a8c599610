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

// waited needs the lock.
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

// timedReader reads the bodies of frames, and counts the time as transit.
type timedReader struct {
	io.Reader
	*transit
}

func (r timedReader) Read(p []byte) (int, error) {
	r.mark(time.Now())
	defer r.mark(time.Time{})
	return r.Reader.Read(p)
}
