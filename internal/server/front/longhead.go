package front

import (
	"bytes"
	"sync"

	"github.com/veltra-grid/wattshed/internal/server/intake"
)

// What net/http takes in memory for each byte and each line of a head, at most.
const headByteCost, headLineCost = 4, 128

// A longHead holds a grant for the head of the request that net/http has, once that is no longer small. A read that
// lists thousands of meters has such a head, and so may thousands of connections that stall. net/http keeps the head
// until it has skipped the body and sent the answer, which the peer can put off, so the grant lasts as long.
type longHead struct {
	mu            sync.Mutex
	whole         bool // the head has been read, so what follows is a body
	closed        bool // the connection is, though a read may still return bytes
	cost, granted int
	release       func()
}

// count takes note of bytes that were read, and may wait for memory.
func (h *longHead) count(c *conn, text []byte) {
	h.mu.Lock()
	if !h.whole {
		h.cost += headByteCost*len(text) + headLineCost*bytes.Count(text, []byte{'\n'})
	}
	cost, covered := h.cost, max(h.granted, intake.SmallBytes)
	h.mu.Unlock()
	if cost <= covered {
		return
	}
	// A grant grows in large steps, so that a trickle of bytes does not pass for progress.
	granted := cost + cost/2
	release := c.reserve(c.server.Heads, granted)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed || h.cost == 0 { // the connection or the request has ended meanwhile
		release()
		return
	}
	h.releaseLocked()
	h.granted, h.release = granted, release
}

// finish says that net/http has read the head.
func (h *longHead) finish() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.whole = true
}

func (h *longHead) finished() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.whole
}

// close gives the grant back, and any that comes later.
func (h *longHead) close() {
	h.mu.Lock()
	h.closed = true
	h.mu.Unlock()
	h.end()
}

// end gives the grant back, because net/http is done with the request.
func (h *longHead) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.releaseLocked()
	h.whole, h.cost = false, 0
}

func (h *longHead) releaseLocked() {
	if h.release != nil {
		h.release()
	}
	h.granted, h.release = 0, nil
}
