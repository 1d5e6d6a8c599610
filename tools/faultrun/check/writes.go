package check

import (
	"net/http"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	answerLimit = int64(4 * time.Second)
	// startLimit is how long a process that was started may take to listen.
	startLimit = int64(10 * time.Second)
)

func (c *checker) checkWrites() {
	for i := range c.Writes {
		c.checkWriteAnswer(&c.Writes[i])
	}
	c.ledger = newLedger(c.Writes)
	for _, meter := range c.ledger.meters {
		for _, p := range c.ledger.points[meter] {
			for _, a := range p.attempts {
				c.Seen["lines "+a.outcome]++
				c.checkOutcome(p, a)
			}
		}
	}
}

func (c *checker) checkWriteAnswer(w *record.Write) {
	excuses := func(f record.Fault) bool {
		return slices.Contains(f.Frozen, w.URL) && f.Start < w.End && w.Start < f.End
	}
	if w.End-max(w.Start, w.Due) > answerLimit && (w.Status != 0 || c.Supervised) && !slices.ContainsFunc(c.Faults, excuses) {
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
		if c.Supervised && !w.Dropped && !slices.ContainsFunc(c.Faults, excuses) && !slices.ContainsFunc(c.Faults, ended) {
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
	mislabelled := func(r record.Refusal) bool { return r.Retryable == record.Final(r.Reason) }
	if w.Status != status || status != http.StatusNoContent && (w.Accepted != accepted || len(w.Refused) == 0) || slices.ContainsFunc(w.Refused, mislabelled) {
		c.fail(WellFormed, "%s for %d lines: %d %s", describe(w.Call), len(w.Lines), w.Status, w.Error)
	}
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
		ahead := func(f record.Fault) bool { return f.Ahead && f.Start < a.End && a.Start < f.End }
		just = p.time < a.End+int64(c.Settings.MaxFuture)+clockSlack || slices.ContainsFunc(c.Faults, ahead)
	case "conflict":
		just = slices.ContainsFunc(p.attempts, func(rival attempt) bool {
			return rival.mayBeStored() && rival.Start < a.End && disagree(rival.values, a.values)
		})
	case "too_old":
		just = p.time < a.End-int64(c.Settings.LateWindow)+clockSlack
	case "future":
		just = p.time > a.Start+int64(c.Settings.MaxFuture)-clockSlack
	case "invalid":
		just = false
	}
	if !just {
		c.fail(JustRefusals, "%s is not the right outcome for %v", a.outcome, p)
	}
}
