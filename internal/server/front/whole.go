package front

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// wholeBytes is the longest answer that is worth copying to save a packet.
const wholeBytes = 64 << 10

// gathered is the bytes that net/http has written to a stream, and that have yet to be sent.
type gathered struct {
	stream net.Conn
	bytes  []byte
}

var gatherings = sync.Pool{New: func() any { return new(gathered) }}

// SendWhole sends a short answer whose Content-Length is set, head and body, in one write. net/http would send its first 4 KiB by
// themselves. It reports false, and does nothing, if the answer is long or the request did not come through a Server.
func SendWhole(request context.Context, w http.ResponseWriter, body []byte) bool {
	e, lent := request.Value(earlyKey{}).(*earlyAnswer)
	if !lent || len(body) > wholeBytes {
		return false
	}
	g := gatherings.Get().(*gathered)
	e.gatherIn(g)
	_, _ = w.Write(body) // There is no one to tell of a failure.
	_ = http.NewResponseController(w).Flush()
	e.gatherIn(nil)
	if g.stream != nil {
		if _, err := g.stream.Write(g.bytes); err != nil {
			// net/http would go on to the next request.
			g.stream.Close()
		}
	}
	*g = gathered{bytes: g.bytes[:0]}
	gatherings.Put(g)
	return true
}

func (e *earlyAnswer) gatherIn(g *gathered) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.gathered = g
}
