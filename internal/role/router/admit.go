package router

import (
	"bytes"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Under overload it is far better to refuse some requests whole than a part of each. It costs no parsing, and
// most clients resend whole requests.

const (
	// A body of at least sampledBytes is judged by sampleLines of its lines before the rest is parsed.
	sampledBytes = 32 << 10
	sampleLines  = 16

	tooFast = "points arrive faster than the cluster stores them"
)

// Admit reports whether a request is worth reading at all, and if not, returns its Result.
func (r *Router) Admit() (Result, bool) {
	if reason, detail := r.Prospect(); reason != point.Stored {
		return r.Shed(reason, detail), false
	}
	return Result{}, true
}

// Prospect returns Stored if a request would be admitted now, and otherwise why it would be refused whole.
func (r *Router) Prospect() (reason point.Outcome, detail string) {
	view, layout := r.current()
	switch prospect := layout.prospect(r.rt.Elapsed()); {
	case !view.Formed():
		return point.SchemeUnsure, "this router has no scheme yet; the cluster may still need `wattshed init`"
	case r.parcelBytes.Load() > maxParcelBytes:
		return point.Overloaded, "this router holds as many unanswered points as it may"
	case prospect == point.Unavailable:
		return prospect, "no replica group answers"
	case prospect == point.Overloaded:
		return prospect, tooFast
	}
	return point.Stored, ""
}

// Shed counts a request that is refused whole, and returns its Result.
func (r *Router) Shed(reason point.Outcome, detail string) Result {
	r.shed.Add(1)
	return Result{Refused: []Refusal{{Reason: reason, Detail: detail}}}
}

// hopeless reports whether half of a large body's points, going by a sample, are for lanes that are overloaded.
// A dead group does not count, or the body's other points would be refused for as long as it stayed dead.
// Nor does one that is changing its leader.
func (p *pass) hopeless(body []byte, unit time.Duration) bool {
	if len(body) < sampledBytes {
		return false
	}
	now, settings, overloaded := p.request.router.rt.Elapsed(), &p.view.Settings, 0
	for i := range sampleLines {
		_, rest, _ := bytes.Cut(body[i*len(body)/sampleLines:], []byte{'\n'})
		line := &p.parser
		if line.Reset(rest, unit, settings); !line.Next() || line.Fault != 0 || line.Time < p.oldest() {
			continue
		}
		to := p.rewind(*p.layout.index.find(line.Meter, &p.trail), line.Meter, line.Time)
		if l := p.lane(p.layout.groups[to.group], line.Time); l.prospect(now) == point.Overloaded && !l.interrupted(now) {
			overloaded++
		}
	}
	return 2*overloaded >= sampleLines
}
