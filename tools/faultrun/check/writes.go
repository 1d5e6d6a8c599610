package check

import (
	"net/http"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	answerLimit = int64(4 * time.Second)
	// stallSlack is how long a running load may take to send a request or read an answer.
	stallSlack = int64(500 * time.Millisecond)
	// startLimit is how long a process that was started may take to listen.
	startLimit = int64(10 * time.Second)
)

func (c *checker) checkWrites() {
	for i := range c.Writes {
		c.checkWriteAnswer(&c.Writes[i])
	}
	c.ledger = newLedger(c.Writes)
	c.checkLosses()
	for _, meter := range c.ledger.meters {
		for _, p := range c.ledger.points[meter] {
			for _, a := range p.attempts {
				c.Seen["lines "+a.outcome]++
				c.checkOutcome(p, a)
			}
		}
	}
}

// stalledWithin returns how much of a call the load itself stood still, while it may have had yet to send or already had an answer to read.
func (c *checker) stalledWithin(start, end int64) (stalled int64) {
	for _, stall := range c.Stalls {
		if stall.Start < start+stallSlack || end < stall.End+stallSlack {
			stalled += max(0, min(end, stall.End)-max(start, stall.Start))
		}
	}
	return stalled
}

func (c *checker) checkWriteAnswer(w *record.Write) {
	if w.Sampled {
		return
	}
	if w.Via != "" {
		c.checkCarried(w)
		return
	}
	excuses := func(f record.Fault) bool {
		return slices.Contains(f.Frozen, w.URL) && f.Start < w.End && w.Start < f.End
	}
	due := max(w.Start, w.Due)
	stalled := c.stalledWithin(due, w.End)
	if w.End-due-max(stalled, w.Own) > answerLimit && (w.Status != 0 || c.Supervised) && !slices.ContainsFunc(c.Faults, excuses) {
		c.fail(Prompt, "%s: %s", describe(w.Call), w.Error)
	}
	if w.CutOff {
		if w.Status != 0 && w.Status < http.StatusBadRequest {
			c.fail(WellFormed, "%s answers %d to a request that was cut off", describe(w.Call), w.Status)
		}
		return
	}
	if w.Status == 0 {
		ended := func(f record.Fault) bool {
			return slices.Contains(f.Ended, w.URL) && f.Start < w.End && w.Start < f.End+startLimit
		}
		// A stall can use up the time for which the load waits.
		timedOut := stalled > 0 && w.End-due >= int64(record.CallTimeout)
		if c.Supervised && !w.Dropped && !timedOut && !slices.ContainsFunc(c.Faults, excuses) && !slices.ContainsFunc(c.Faults, ended) {
			c.fail(WellFormed, "%s got no answer from a router that was left alone: %s", describe(w.Call), w.Error)
		}
		return
	}
	status, accepted := http.StatusNoContent, 0
	for _, outcome := range w.OutcomesWithRepeats() {
		switch {
		case outcome == record.Acknowledged:
			accepted++
		case record.Final(outcome):
			status = max(status, http.StatusUnprocessableEntity)
		default:
			status = http.StatusServiceUnavailable
		}
	}
	if w.JSON {
		c.Seen["lines acknowledged as JSON"] += accepted
	}
	mislabelled := func(r record.Refusal) bool { return r.Retryable == record.Final(r.Reason) }
	if w.Status != status || status != http.StatusNoContent && (w.Accepted != accepted || len(w.Refused) == 0) || slices.ContainsFunc(w.Refused, mislabelled) {
		c.fail(WellFormed, "%s for %d lines: %d %s", describe(w.Call), len(w.Lines), w.Status, w.Error)
	}
}

// checkCarried holds a write that went by a proxy or a program to what these promise: success means that all is stored.
func (c *checker) checkCarried(w *record.Write) {
	accepted := 0
	for _, outcome := range w.Outcomes() {
		if outcome == record.Acknowledged {
			accepted++
		}
	}
	c.Seen["lines acknowledged through "+w.Via] += accepted
	if len(w.Refused) > 0 && (w.Status == http.StatusNoContent || w.Accepted != accepted) {
		c.fail(WellFormed, "%s counts %d of %d lines with the status %d and %+v", describe(w.Call), w.Accepted, len(w.Lines), w.Status, w.Refused)
		// Its word binds no read, so that one fault is not reported as many.
		w.Status, w.Refused = 0, nil
	}
}

// futureLimit is how far ahead a line that the call stored may be. Only control can say that a line is from the
// future, so while it is away, or its clocks are wrong, the limit is the horizon.
func (c *checker) futureLimit(call *record.Call) time.Duration {
	lead, away := c.Settings.Lead, !c.Supervised
	var ahead time.Duration
	for _, f := range c.Faults {
		if f.Start >= call.End {
			break
		}
		recent := call.Start < f.End+startLimit
		away = away || f.Control && recent
		// The horizon that a longer lead has set stays for a while.
		if f.Lead > lead || f.Lead != 0 && !recent {
			lead = f.Lead
		}
		// So does one that wrong clocks have set, and the cluster is slow to follow them back.
		if call.Start < f.End+cureLag {
			ahead = max(ahead, f.Ahead)
		}
	}
	if !away {
		return c.Settings.MaxFuture + ahead
	}
	// Control renews the horizon eight times in a lead, and sets it far enough to cover max-future over two renewals.
	return max(c.Settings.MaxFuture+2*min(lead/8, time.Second), lead) + ahead
}

func (c *checker) checkOutcome(p *point, a attempt) {
	just := true
	switch a.outcome {
	case record.Acknowledged:
		for field, value := range a.values {
			if value != 0 && !p.learn(field, value, a.End) {
				c.fail(FirstStands, "two values were acknowledged for %v", p)
			}
		}
		if p.time < a.Start-int64(c.Settings.LateWindow) {
			c.Seen["lines acknowledged after the late window"]++
		}
		just = p.time < a.End+int64(c.futureLimit(a.Call))+clockSlack
	case "conflict":
		just = slices.ContainsFunc(p.attempts, func(clashing attempt) bool {
			return clashing.mayBeStored() && clashing.Start < a.End && disagree(clashing.values, a.values)
		})
	case "too_old":
		just = p.time < a.End-int64(c.Settings.MaxAge)+clockSlack
	case "future":
		just = p.time > a.Start+int64(c.Settings.MaxFuture)-clockSlack
	case "invalid":
		just = false
	}
	if !just {
		c.fail(JustRefusals, "%s is not the right outcome for %v", a.outcome, p)
	}
}
