package member

import (
	"bytes"
	"encoding/json"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A long stretch of timeline is left out of its update, and fetched in pages. The pages are cut from one text, with a
// line of JSON for each scheme, which is the same on every node. So a transfer goes on where it broke off, from any
// source, and the source keeps nothing for it.

const (
	maxInlineBytes = 64 << 10
	pageBytes      = 256 << 10
	// pageTimeout allows for a link of 256 kbit/s.
	pageTimeout = 10 * time.Second
)

// Delivery is an update as it travels.
type Delivery struct {
	*cluster.Update
	// Paged means that the update lacks its Schemes, and its Past if the receiver needs one.
	Paged bool `json:",omitempty"`
	// Answered repeats the field of the sender's Past, if the update is paged.
	Answered timeline.Version `json:",omitempty"`
	// Expected tells a node with no cluster that it is meant for this one.
	Expected bool   `json:",omitempty"`
	Site     uint64 `json:",omitempty"` // the sender's
	// Stored means that the horizon may come from some node's disk, so it is no sign of a working control.
	Stored bool `json:",omitempty"`
	// Following means that the sender's process has seen control at work.
	Following bool `json:",omitempty"`
	// Present is set by control when it confirms the view.
	Present int64 `json:",omitempty"`
}

// Deliver returns the update that brings a node at the position have up to view.
func Deliver(view *cluster.View, have cluster.Position) Delivery {
	d := Delivery{Update: view.Since(have)}
	for i, size := 0, 0; i < len(d.Schemes) && !d.Paged; i++ {
		size += d.Schemes[i].Bytes()
		d.Paged = size > maxInlineBytes
	}
	d.Paged = d.Paged || d.Past != nil
	if d.Paged {
		d.Schemes, d.Past, d.Answered = nil, nil, view.Timeline.Past().Answered
	}
	return d
}

// line names one line of the text: a scheme, or the past that ends with it.
type line struct {
	Version timeline.Version
	Past    bool `json:",omitempty"`
	// Answered tells apart the texts of one past, so that a transfer never joins pieces of two.
	Answered timeline.Version `json:",omitempty"`
}

// pageRequest asks for the text from Offset in the line From, up to the end of the scheme Last.
type pageRequest struct {
	From   line
	Offset int
	Last   timeline.Version
}

// pager cuts pages. It keeps the last line that it encoded, since one can fill many pages.
type pager struct {
	mu   sync.Mutex
	line line
	text []byte
}

func (a *Agent) servePage(r *rpc.Request) ([]byte, error) {
	var req pageRequest
	if err := json.Unmarshal(r.Body, &req); err != nil || req.Offset < 0 {
		return nil, rpc.Errorf(rpc.Invalid, "a request for the timeline is malformed")
	}
	p, schemes := &a.pager, a.View().Timeline
	p.mu.Lock()
	defer p.mu.Unlock()
	var page []byte
	for at, offset := req.From, req.Offset; at.Version <= req.Last && len(page) < pageBytes; at, offset = (line{Version: at.Version + 1}), 0 {
		text := p.encode(schemes, at)
		if offset >= len(text) {
			return nil, rpc.Errorf(rpc.NotFound, "%s does not hold scheme %d as it was asked for", a.Identity.Name, at.Version)
		}
		page = append(page, text[offset:min(len(text), offset+pageBytes-len(page))]...)
	}
	return page, nil
}

// encode returns nil for a line that the timeline does not hold.
func (p *pager) encode(schemes *timeline.Timeline, at line) []byte {
	var value any
	switch folded := schemes.Past().Version; {
	case at == p.line:
		return p.text
	case at.Past && at.Version == folded && at.Answered == schemes.Past().Answered:
		value = schemes.Past()
	case !at.Past && at.Version > folded && at.Version <= schemes.Version():
		value = &schemes.After(at.Version - 1)[0]
	default:
		return nil
	}
	text, _ := json.Marshal(value) // it holds only numbers and strings
	text = append(text, '\n')
	p.line, p.text = at, text
	return p.text
}

// transfer holds the part of a paged timeline that has arrived so far.
type transfer struct {
	first, next line
	past        *timeline.Past
	schemes     []timeline.Scheme
	partial     []byte // of the line next
}

// receive adopts a delivery from addr. It waits up to patience for another transfer to end, and then takes as long
// as its pages keep coming.
func (a *Agent) receive(addr string, d Delivery, patience time.Duration, followed bool) error {
	if !d.Paged {
		return a.adopt(d.Update, followed)
	}
	if !a.transferTurn.Acquire(1, patience) {
		return rpc.Errorf(rpc.Unavailable, "this node is still fetching the timeline")
	}
	defer a.transferTurn.Release(1)
	t, first := &a.transfer, line{Version: a.View().Timeline.Version() + 1}
	if first.Version <= d.Folded {
		first = line{d.Folded, true, d.Answered}
	}
	if t.first != first {
		*t = transfer{first: first, next: first}
	}
	for t.next.Version <= d.Clock.Version {
		request, _ := json.Marshal(pageRequest{t.next, len(t.partial), d.Clock.Version})
		page, err := a.Endpoint.Call(addr, rpc.KindTimeline, pageTimeout, request)
		if err != nil {
			return err
		}
		if err := t.add(page); err != nil {
			*t = transfer{}
			return err
		}
	}
	d.Past = t.past
	for _, scheme := range t.schemes {
		if scheme.Version <= d.Clock.Version {
			d.Schemes = append(d.Schemes, scheme)
		}
	}
	*t = transfer{}
	return a.adopt(d.Update, followed)
}

// add decodes the lines that a page completes.
func (t *transfer) add(page []byte) error {
	for part := range bytes.Lines(page) {
		t.partial = append(t.partial, part...)
		if !bytes.HasSuffix(part, []byte{'\n'}) {
			break
		}
		var value any = &t.past
		if !t.next.Past {
			t.schemes = append(t.schemes, timeline.Scheme{})
			value = &t.schemes[len(t.schemes)-1]
		}
		if err := json.Unmarshal(t.partial, value); err != nil {
			return err
		}
		t.next, t.partial = line{Version: t.next.Version + 1}, t.partial[:0]
	}
	return nil
}
