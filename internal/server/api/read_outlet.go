package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/front"
)

// heldBytes are enough to probe a client throughout a stall of the default timeout.
const heldBytes = 4 << 10

// outlet writes the parts of an answer. It holds back the end of each, since only sending a byte shows whether a client that has
// ended its stream has left or is still listening, and the next part may be far off.
type outlet struct {
	w       http.ResponseWriter
	request context.Context
	holds   bool

	mu     sync.Mutex
	held   []byte
	closed bool
}

func newOutlet(request context.Context, w http.ResponseWriter) *outlet {
	o := &outlet{w: w, request: request}
	o.holds = front.SetFiller(request, o.probe)
	return o
}

// sendPart sends a part that is not the last.
func (o *outlet) sendPart(part []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	// HTTP/2 ends a stream at its deadline even if nothing is being written.
	defer o.setDeadline(time.Time{})
	end := len(part)
	if o.holds {
		end = max(0, end-heldBytes)
	}
	err := o.write(o.held, part[:end])
	o.held = append(o.held[:0], part[end:]...)
	return err
}

// sendWhole sends all of a short answer, and reports whether it was that.
func (o *outlet) sendWhole(answer []byte) bool {
	o.setDeadline(time.Now().Add(stallTimeout))
	return front.SendWhole(o.request, o.w, answer)
}

// probe sends one byte, unless a part is being sent. A failure ends the request's context.
func (o *outlet) probe() {
	if !o.mu.TryLock() {
		return
	}
	defer o.mu.Unlock()
	if !o.closed && len(o.held) > 0 && o.write(o.held[:1]) == nil {
		o.held = o.held[1:]
		_ = http.NewResponseController(o.w).Flush()
		o.setDeadline(time.Time{})
	}
}

// close ends the probes. The caller may then use the writer and what is held.
func (o *outlet) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
}

// write gives each piece its own deadline, since a format may add megabytes at once.
func (o *outlet) write(parts ...[]byte) error {
	for _, part := range parts {
		for piece := range slices.Chunk(part, stallBytes) {
			o.setDeadline(time.Now().Add(stallTimeout))
			if _, err := o.w.Write(piece); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *outlet) setDeadline(t time.Time) {
	// A writer that has no deadlines cannot stall either.
	_ = http.NewResponseController(o.w).SetWriteDeadline(t)
}
