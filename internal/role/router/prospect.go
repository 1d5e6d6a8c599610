package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Unformed is the Detail of a request that comes before the cluster has formed.
const Unformed = "this router has no scheme yet; the cluster may still need `wattshed init`"

// The Details of a request that is refused whole for overload.
const (
	RouterBehind = "requests arrive faster than this router can take them in"
	groupsBehind = "points arrive faster than the cluster stores them"
	memoryFull   = "this router holds as many unanswered points as it may"
)

// Prospect returns Stored if live points would be taken now, and otherwise why they would wait or be refused whole.
func (r *Router) Prospect() (reason point.Outcome, detail string) {
	if reason, detail = r.obstacle(); reason != point.Stored {
		return reason, detail
	}
	if detail = r.whyShut(live); detail != "" {
		return point.Overloaded, detail
	}
	return point.Stored, ""
}

// whyShut returns why writes of a class have to wait unparsed, or "".
func (r *Router) whyShut(c class) string {
	switch {
	case !r.points.fits(c):
		return memoryFull
	case r.door.mostFull(c):
		return groupsBehind
	}
	return ""
}

// obstacle returns why a write is refused whole without a wait, or Stored.
func (r *Router) obstacle() (reason point.Outcome, detail string) {
	switch view, layout := r.current(); {
	case !view.Formed():
		return point.SchemeUnsure, Unformed
	case !layout.answers() || r.CutOffFor != nil && r.CutOffFor() >= AnswerWithin:
		return point.Unavailable, "no replica group answers"
	}
	return point.Stored, ""
}

// Shed counts a request that is refused whole, and returns its Result.
func (r *Router) Shed(reason point.Outcome, detail string) Result {
	r.shed.Add(1)
	r.askedAt.Store(int64(r.rt.Elapsed()))
	return Result{Refused: []Refusal{{Reason: reason, Detail: detail}}, GroupsFull: detail == groupsBehind}
}

// Names returns the cluster's meter tag and fields, or none until the cluster has formed.
func (r *Router) Names() (meterTag string, fields []string) {
	if view := r.agent.View(); view.Formed() {
		return view.Settings.MeterTag, view.Settings.Fields
	}
	return "", nil
}

// CountInvalid counts lines that were refused before they reached the router.
func (r *Router) CountInvalid(lines int) { r.refused[point.Invalid].Add(int64(lines)) }

// NextSending returns the time until the router next sends, and its step from then on. Both are 0 if it sends each
// request at once. Otherwise requests lose nothing by being read in rounds, if one round ends just before each sending.
func (r *Router) NextSending() (until, step time.Duration) {
	step = time.Duration(r.step.Load())
	if step == 0 {
		return 0, 0
	}
	return r.agent.Beat().UntilStep(step), step
}
