package front

import (
	"sync"

	"github.com/veltra-grid/wattshed/internal/server/intake"
)

// headBlowUp is how much more memory than its bytes a head can take, if its lines are very short.
const headBlowUp = 8

// A longHead gets a grant for the head that net/http is reading, once that is no longer small. A read that lists
// thousands of meters has such a head, and so may thousands of connections that stall.
type longHead struct {
	mu      sync.Mutex
	handled bool // a handler has the request, so what is read is its body
	bytes   int
	release func()
}

// count takes note of bytes that were read, and may wait for memory.
func (h *longHead) count(c *conn, bytes int) {
	h.mu.Lock()
	before := h.bytes
	if !h.handled {
		h.bytes += bytes
	}
	long := before <= intake.SmallBytes && h.bytes > intake.SmallBytes
	h.mu.Unlock()
	if !long {
		return
	}
	release := c.reserve(headBlowUp * c.server.HTTP.MaxHeaderBytes)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.release = release
	if h.bytes == 0 { // the connection has ended meanwhile
		h.endLocked()
	}
}

// end gives the grant back, because a handler begins or ends, or the connection does.
func (h *longHead) end(handled bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.handled = handled
	h.endLocked()
}

func (h *longHead) endLocked() {
	if h.release != nil {
		h.release()
	}
	h.bytes, h.release = 0, nil
}
