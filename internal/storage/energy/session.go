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
	// followsOne is set if the counter fell from the end of another, and rested at 0.
	// Only if that was small is the story likely enough to change a rise.
	followsOne, followsSmall bool
	// isFirst is set if the counter has shown nothing but 0 before it.
	isFirst bool
	// assumed is set if none of that has been seen, and it is only the most that earlier readings could show.
	assumed bool
}

// longestSession bounds how far back a range must look for the start of one.
const longestSession = int64(14 * 24 * time.Hour)

// mayEndSession reports whether a reading is above 0, by no more than is plausible in a day. A higher one is an old meter's.
func (r *rule) mayEndSession(at point.Reading) bool {
	return 0 < at.Value.Float() && at.Value.Float() <= r.steepest(int64(24*time.Hour))
}

// rested reports whether there was more than one zero between two readings. A register that is reset by the clock shows just one.
func rested(before, zero, next point.Reading) bool {
	return (next.Time-before.Time)/5 > (next.Time-zero.Time)/2
}

// doubts reports whether the zeros that an outcome rises across may be the session's end.
func (s *session) doubts(flow *point.Flow, o outcome, next point.Reading) bool {
	before := beforeLast(flow)
	return o.mayOpen && !isZero(s.first) && before.Time-s.first.Time <= longestSession &&
		(s.followsOne || s.stoodStill(before) || s.isFirst && rested(before, *flow.Last(), next))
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
	case o.opens && (isZero(before) || r.mayEndSession(before)):
		*s = session{first: next, followsOne: !isZero(before) && rested(before, last, next), followsSmall: r.isSmall(before), isFirst: isZero(before)}
	case o.opens:
		*s = session{}
	case s.doubts(flow, *o, next):
		// An idle register has the same reading on both sides of a false zero.
		idle := s.stoodStill(next) && !rested(before, last, next)
		if o.unsure, reopened = true, s.followsOne && s.followsSmall && s.stoodStill(before) && !idle; reopened {
			o.rise, _ = r.step(last, next)
			o.since, s.first = last.Time, next
		} else if o.rise.Float() <= 0 && rested(before, last, next) {
			// Equal sessions may go on for ever, and show no other reset.
			s.first.Time = next.Time
		}
	}
	return reopened
}
