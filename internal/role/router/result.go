package router

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/lineproto"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Result is the outcome of every line of a request. A point that Refused does not cover is durable.
type Result struct {
	Accepted int       // repeats included
	Refused  []Refusal // one for each reason
	// GroupsFull says that what needs a retry was refused only because its groups are full.
	GroupsFull bool
	// Unconfirmed is set if lines are invalid or too old by settings that may be outdated. The Result must then go through Confirm.
	Unconfirmed *cluster.Settings
	confirmBy   time.Duration // until when Confirm may wait for control
}

// Refusal is the lines that were refused for one reason.
type Refusal struct {
	Reason point.Outcome
	Lines  LineSet // counted from 1; nil if the request was refused whole
	// Detail names each cause with the first line that had it. It quotes the request only if no line needs a
	// retry, since some clients drop a batch when they find certain phrases in a retryable answer.
	Detail string
}

// Retryable reports whether some line needs a retry.
func (r Result) Retryable() bool {
	return slices.ContainsFunc(r.Refused, func(refusal Refusal) bool { return refusal.Reason.Retryable() })
}

// A failure is a cause for which lines are refused.
type failure struct {
	reason point.Outcome
	text   string
}

var (
	noAnswer      = &failure{point.Unavailable, "the replicas did not answer in time; the point may or may not be stored"}
	outsidePrefix = &failure{point.Forbidden, OutsidePrefix}

	// groupFailures explains each outcome that a group can give a point.
	groupFailures = [point.Outcomes]*failure{
		point.Invalid:      {point.Invalid, "the replicas cannot take such a point"},
		point.Conflict:     {point.Conflict, "the meter already has another value at that timestamp, and the first value stands, or an edit has replaced or erased it"},
		point.TooOld:       {point.TooOld, "the replicas have closed that time; an earlier attempt may have been stored"},
		point.Future:       {point.Future, "the replicas take the timestamp to be in the future"},
		point.SchemeUnsure: {point.SchemeUnsure, "the replicas are not yet sure of the scheme at that timestamp, or have other settings for fields, tags or measurements than this router"},
		point.Unavailable:  {point.Unavailable, "the replicas cannot store the point now, as just after a change of leader, or when its meter is new and their store has as many meters as its memory allows; it may or may not be stored"},
		point.Overloaded:   {point.Overloaded, "the replicas have more to do than they can"},
	}
)

// OutsidePrefix is why a line is forbidden.
const OutsidePrefix = "the meter's id lacks the prefix to which the token is limited"

// Miscounted is the Detail of a request that a fault in the router has left with lines that have no outcome.
const Miscounted = "this router lost count of the lines, which may or may not be stored; please report this"

// maxNotes bounds how many causes one reason's Detail names.
const maxNotes = 8

// refusals gathers refused lines by reason. It is nil until there is one.
type refusals []struct {
	lines LineSet
	count int // which would differ if a line were refused twice
	notes []note
}

// A note is the first line that was refused for some cause.
type note struct {
	line        uint32
	cause, more string
	quote       string // from the request
}

// record refuses lines. If the cause is new it returns the note, for the caller to add to.
func (r *refusals) record(reason point.Outcome, cause string, lines ...uint32) *note {
	if *r == nil {
		*r = make(refusals, point.Outcomes)
	}
	of := &(*r)[reason]
	for _, line := range lines {
		of.lines.Add(line)
	}
	of.count += len(lines)
	if len(of.notes) == maxNotes || slices.ContainsFunc(of.notes, func(n note) bool { return n.cause == cause }) {
		return nil
	}
	of.notes = append(of.notes, note{line: lines[0], cause: cause})
	return &of.notes[len(of.notes)-1]
}

func (r *refusals) add(f *failure, lines []uint32) {
	if len(lines) > 0 {
		r.record(f.reason, f.text, lines...)
	}
}

// result makes the Result of a request with the given numbers of points. If the accepted and the refused do not add
// up to all, there is no telling which lines are stored, so all are unavailable.
func (r refusals) result(points, accepted int) Result {
	result, counted := Result{Accepted: accepted}, accepted
	for reason, of := range r {
		if of.count > 0 {
			counted += of.count
			result.Refused = append(result.Refused, Refusal{Reason: point.Outcome(reason), Lines: of.lines})
		}
	}
	if counted != points {
		return Result{Refused: []Refusal{{Reason: point.Unavailable, Detail: Miscounted}}}
	}
	for i, refusal := range result.Refused {
		result.Refused[i].Detail = describe(r[refusal.Reason].notes, !result.Retryable())
	}
	result.GroupsFull = result.Retryable() && r.blameOnlyGroups()
	return result
}

func (r refusals) blameOnlyGroups() bool {
	isOther := func(n note) bool { return n.cause != groupFull.text && n.cause != groupFailures[point.Overloaded].text }
	for reason, of := range r {
		if point.Outcome(reason).Retryable() && slices.ContainsFunc(of.notes, isOther) {
			return false
		}
	}
	return true
}

func describe(notes []note, quoting bool) string {
	texts := make([]string, len(notes))
	for i, n := range notes {
		texts[i] = fmt.Sprintf("line %d: %s%s", n.line, n.cause, n.more)
		if quoting && n.quote != "" {
			texts[i] = fmt.Sprintf("line %d, at %s: %s%s", n.line, n.quote, n.cause, n.more)
		}
	}
	return strings.Join(texts, ". ")
}

func (q *request) refuse(f *failure, lines []uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.refusals.add(f, lines)
}

func (q *request) refuseInvalid(line *lineproto.Parser, settings *cluster.Settings) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.router.series.invalid[line.Fault].Add(1)
	if line.BySettings() {
		q.ruledBy = settings
	}
	n := q.refusals.record(point.Invalid, line.Fault.String(), uint32(line.Line))
	if n == nil {
		return
	}
	if len(line.Culprit) > 0 {
		n.quote = fmt.Sprintf("%.48q", line.Culprit)
	}
	n.more = Advice(line, settings)
}

// refuseTime refuses a line as too old or from the future.
func (q *request) refuseTime(reason point.Outcome, line uint32, stamp int64, view *cluster.View) {
	q.mu.Lock()
	defer q.mu.Unlock()
	cause, limit := "the timestamp is behind cluster time by more than ", view.Settings.AgeLimit()
	judged := view.TooOldBelow() + int64(limit)
	if reason == point.Future {
		cause, limit = "the timestamp is ahead of cluster time by more than ", view.Settings.FutureLimit()
		judged = max(view.Present, view.Clock.Now())
	} else if q.ruledBy == nil {
		q.ruledBy = &view.Settings
	}
	if reason == point.TooOld && stamp >= max(0, view.TooOldBelow()) {
		q.refusals.record(reason, "the schemes of that time were folded under a shorter hot retention, so only an import can add to it", line)
	} else if n := q.refusals.record(reason, cause, line); n != nil {
		n.quote = time.Unix(0, stamp).UTC().Format(time.RFC3339Nano)
		n.more = fmt.Sprintf("%v (cluster time is %s)%s", limit, time.Unix(0, judged).UTC().Format(time.RFC3339), unitHint(stamp/int64(q.unit), q.unit, judged))
	}
}

// unitHint suggests the precision under which a timestamp's count would be near the present.
func unitHint(count int64, given time.Duration, now int64) string {
	for i, unit := 0, time.Nanosecond; unit <= time.Second; i, unit = i+1, unit*1000 {
		if present := now / int64(unit); unit != given && count > present/2 && count/2 < present {
			return fmt.Sprintf("; it seems to be in another unit, so try precision=%s", []string{"ns", "us", "ms", "s"}[i])
		}
	}
	return ""
}
