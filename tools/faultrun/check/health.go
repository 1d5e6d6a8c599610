package check

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	// An outage is requests that fail through one router for outageLength, with no pause over outageGap.
	outageLength, outageGap = int64(10 * time.Second), int64(2 * time.Second)
	// Health is true within healthLag of a failure, and ok within cureLag of the cure.
	healthLag, cureLag = int64(15 * time.Second), int64(time.Minute)
)

// outage runs from the first failed answer to the last failed request.
type outage struct {
	first    record.Call
	from, to int64
}

func (c *checker) checkHealth() {
	for _, h := range c.Healths {
		c.Seen["health "+h.Health]++
		if !slices.Contains([]string{"ok", "degraded", "failing"}, h.Health) || h.Health != "ok" && len(h.Problems) == 0 {
			c.fail(WellFormed, "the health is %q with %v in %s", h.Health, h.Problems, describe(h.Call))
		}
		recent := func(f record.Fault) bool { return f.Start < h.End && h.Start < f.End+cureLag }
		cured := len(c.Faults) > 0 && c.Faults[0].Start < h.End && !slices.ContainsFunc(c.Faults, recent)
		if c.Supervised && cured && h.Health != "ok" {
			c.fail(Honest, "a minute after the cure, %s is %s: %v", describe(h.Call), h.Health, h.Problems)
		}
		c.checkBorneHealth(h)
		down := func(f record.Fault) bool { return f.Down != 0 && f.Down+healthLag < h.Start && h.End < f.End }
		if i := slices.IndexFunc(c.Faults, down); i >= 0 {
			if c.Seen["health with a node down for 15 s"]++; h.Health == "ok" {
				c.fail(Honest, "%s is ok 15 s into: %s", describe(h.Call), c.Faults[i].What)
			}
		}
	}
	failed, doubted := c.failedCalls()
	for _, o := range c.outages(doubted) {
		c.checkDoubt(o)
	}
	for _, o := range c.outages(failed) {
		c.checkOutage(o)
		c.checkPaged(o)
		c.checkBorne(o)
	}
}

// checkBorneHealth covers the groups that no client happens to need during such a fault.
func (c *checker) checkBorneHealth(h record.Health) {
	for _, f := range c.Faults {
		for _, p := range h.Problems {
			if f.Borne != 0 && f.Borne < h.Start && h.End < f.End && (p.Kind == "group_down" || p.Kind == "disk_full") {
				c.fail(Heals, "%s shows %s during: %s", describe(h.Call), p.Message, f.What)
			}
		}
	}
}

// checkBorne allows no outage during a fault that leaves every group a majority.
func (c *checker) checkBorne(o outage) {
	for _, f := range c.Faults {
		if f.Borne != 0 && min(o.to, f.End)-max(o.from, f.Borne) >= outageLength {
			c.fail(Heals, "requests fail at %s from %.12s to %.12s, during: %s: %s", o.first.URL, clock(o.from), clock(o.to), f.What, o.first.Error)
		}
	}
}

// checkPaged requires the alert to fire in time, and then for as long as the outage lasts.
func (c *checker) checkPaged(o outage) {
	var early []bool
	for _, s := range c.Scrapes {
		switch {
		case s.End < o.from:
		case s.Start <= o.from+healthLag:
			early = append(early, s.Paging)
		case s.End < o.to && !s.Paging:
			c.fail(Honest, "no alert pages at %.12s, though requests fail at %s from %.12s to %.12s", clock(s.Start), o.first.URL, clock(o.from), clock(o.to))
		}
	}
	if len(early) > 0 && !slices.Contains(early, true) {
		c.fail(Honest, "no alert pages, though requests fail at %s from %.12s to %.12s: %s", o.first.URL, clock(o.from), clock(o.to), o.first.Error)
	}
}

// checkOutage requires the router to say failing in time, and then for as long as the outage lasts.
func (c *checker) checkOutage(o outage) {
	var early []string
	for _, h := range c.Healths {
		switch {
		case h.URL != o.first.URL || h.End < o.from:
		case h.Start <= o.from+healthLag:
			early = append(early, h.Health)
		case h.End < o.to && h.Health != "failing":
			c.fail(Honest, "%s is %s, though requests fail from %.12s to %.12s: %s", describe(h.Call), h.Health, clock(o.from), clock(o.to), o.first.Error)
		}
	}
	if c.Seen["outages"]++; len(early) > 0 && !slices.Contains(early, "failing") {
		c.fail(Honest, "requests fail at %s from %.12s to %.12s, and its health is %v: %s", o.first.URL, clock(o.from), clock(o.to), early, o.first.Error)
	}
}

// checkDoubt requires a router that keeps putting off the lines of fast clocks to say that something is wrong.
func (c *checker) checkDoubt(o outage) {
	for _, h := range c.Healths {
		if h.URL == o.first.URL && h.Start > o.from+healthLag && h.End < o.to && h.Health == "ok" && !c.doubtHasEnded(h.Call) {
			c.fail(Honest, "%s is ok, though requests fail from %.12s to %.12s: %s", describe(h.Call), clock(o.from), clock(o.to), o.first.Error)
		}
	}
}

// doubtHasEnded reports whether, between the last write that a router put off and a call, it refused as future a line that was no
// further ahead. Its health is then rightly ok, however soon it puts off a line that is nearer.
func (c *checker) doubtHasEnded(call record.Call) bool {
	var last *record.Write
	for i := range c.Writes {
		w := &c.Writes[i]
		if w.URL == call.URL && w.Status == http.StatusServiceUnavailable && w.Start < call.End && (last == nil || w.End > last.End) {
			last = w
		}
	}
	if last == nil {
		return false
	}
	doubted := leadsOf(last, "scheme_unsure")
	return len(doubted) > 0 && slices.ContainsFunc(c.Writes, func(w record.Write) bool {
		return w.URL == call.URL && last.End < w.Start && w.End < call.Start &&
			slices.ContainsFunc(leadsOf(&w, "future"), func(lead int64) bool { return lead <= slices.Min(doubted) })
	})
}

// leadsOf returns how far ahead of a write's start each of its lines with some outcome was.
func leadsOf(w *record.Write, outcome string) (leads []int64) {
	for i, got := range w.Outcomes() {
		if got == outcome {
			leads = append(leads, w.Lines[i].Time-w.Start)
		}
	}
	return leads
}

// onlyDoubts reports whether every line that a write has to send again is from a fast clock, and was put off as scheme_unsure.
// The cluster does that while its own clocks are in doubt, and stores the live lines.
func (c *checker) onlyDoubts(w *record.Write) bool {
	for i, outcome := range w.Outcomes() {
		if !record.Final(outcome) && (outcome != "scheme_unsure" || w.Lines[i].Time <= w.End) {
			return false
		}
	}
	return true
}

// failedCalls returns the calls that got a 503 or a loss. It keeps apart the writes that only doubt some lines.
func (c *checker) failedCalls() (failed, doubted []record.Call) {
	for i := range c.Writes {
		switch w := &c.Writes[i]; {
		case w.Status != http.StatusServiceUnavailable || w.CutOff || w.Sampled || w.Via != "":
		case c.onlyDoubts(w) && slices.ContainsFunc(c.Faults, func(f record.Fault) bool { return f.Control && f.Start < w.End }):
			doubted = append(doubted, w.Call)
		default:
			failed = append(failed, w.Call)
		}
	}
	for _, r := range c.Reads {
		if (r.Status == http.StatusServiceUnavailable || len(r.Lost) > 0) && r.Asked.Partition == 0 {
			failed = append(failed, r.Call)
		}
	}
	return failed, doubted
}

func (c *checker) outages(failed []record.Call) (long []outage) {
	slices.SortFunc(failed, func(a, b record.Call) int { return cmp.Or(cmp.Compare(a.URL, b.URL), cmp.Compare(a.End, b.End)) })
	for i := 0; i < len(failed); {
		o := outage{first: failed[i], from: failed[i].End}
		for i++; i < len(failed) && failed[i].URL == o.first.URL && c.sameOutage(failed[i-1], failed[i]); i++ {
			o.to = max(o.to, failed[i].Start)
		}
		if o.to-o.from >= outageLength {
			long = append(long, o)
		}
	}
	return long
}

// sameOutage reports whether a failed call continues the outage of the one before. An accepted loss ends one, since
// health is rightly ok from then on, however soon the next fault comes. So does a restart of the router, which then
// has to see the failure anew.
func (c *checker) sameOutage(before, next record.Call) bool {
	accepted := func(l record.Loss) bool { return before.Start < l.End && l.End <= next.Start }
	return next.End-before.End <= outageGap && !slices.ContainsFunc(c.Losses, accepted) && !c.restartedBetween(before, next)
}

// restartedBetween reports whether a fault had the router of two calls down between them, as a write with no answer shows.
func (c *checker) restartedBetween(before, next record.Call) bool {
	ended := func(f record.Fault) bool {
		return f.Start < next.End && before.End < f.End && slices.Contains(f.Ended, next.URL)
	}
	unanswered := func(w record.Write) bool {
		return w.URL == next.URL && w.Status == 0 && !w.CutOff && before.End < w.Start && w.End < next.Start
	}
	return slices.ContainsFunc(c.Faults, ended) && slices.ContainsFunc(c.Writes, unanswered)
}
