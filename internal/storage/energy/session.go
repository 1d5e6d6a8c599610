package energy

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A session is what a register has counted since it left 0. Some counters go back to 0 after each, and the first reading of the
// next may be above the last of a small one. Only the counter's past tells those zeros from false ones.
type session struct {
	// first is its first reading, or else 0.
	first point.Reading
	// followsOne is set if the counter fell from a small reading before it, and rested at 0.
	followsOne bool
	// assumed is set if none of that has been seen, and it is only the most that earlier readings could show.
	assumed bool
}

// longestSession bounds how far back a range must look for the start of one.
const longestSession = int64(24 * time.Hour)

// doubts reports whether the zeros that an outcome rises across may be the session's end.
func (s *session) doubts(flow *point.Flow, o outcome) bool {
	before := beforeLast(flow)
	return o.mayOpen && !isZero(s.first) && before.Time-s.first.Time <= longestSession && (s.followsOne || s.stoodStill(before))
}

func (s *session) stoodStill(until point.Reading) bool {
	return until.Value.Float() == s.first.Value.Float()
}

// follow notes a plausible outcome. It makes that the rise from 0 if the zeros have likely ended the session, and reports so.
func (s *session) follow(r *rule, flow *point.Flow, o *outcome, next point.Reading) (reopened bool) {
	before, last := beforeLast(flow), *flow.Last()
	switch {
	case o.opens && s.assumed && isZero(before):
		s.first = next
	case o.opens && (isZero(before) || r.isSmall(before)):
		// A register that is reset by the clock shows one zero, and so takes two steps.
		*s = session{first: next, followsOne: !isZero(before) && (next.Time-before.Time)/5 > (next.Time-last.Time)/2}
	case o.opens:
		*s = session{}
	case s.doubts(flow, *o):
		if o.unsure, reopened = true, s.followsOne && s.stoodStill(before); reopened {
			o.rise, _ = r.step(last, next)
			o.since, s.first = last.Time, next
		}
	}
	return reopened
}
