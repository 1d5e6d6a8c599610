package check

import (
	"net/http"
	"slices"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// checkFlood holds the tallies of the flood against the same promises as single points.
func (c *checker) checkFlood() {
	for _, surge := range c.Surges {
		c.checkSurge(surge)
	}
	for _, count := range c.Counts {
		if count.Least == count.Most && count.Least.Points > 0 {
			c.Seen["flood: counts with one right answer"]++
		}
		ruined := c.ruinedBefore(&record.Read{Call: count.Call})
		switch c.Seen["flood: counts"]++; {
		case !ruined && !count.Shown.Covers(count.Least):
			c.fail(Durable, "%+v of %+v acknowledged at %s in %s, asked %+v", count.Shown, count.Least, clock(count.Bucket), describe(count.Call), count.Asked)
		case !count.Most.Covers(count.Shown):
			c.fail(OnlySent, "%+v of %+v not refused at %s in %s, asked %+v", count.Shown, count.Most, clock(count.Bucket), describe(count.Call), count.Asked)
		}
	}
}

// checkSurge only counts missing answers, since a router may leave a flood's body unread until its sender gives up.
func (c *checker) checkSurge(s record.Surge) {
	struck := func(f record.Fault) bool {
		return slices.Contains(slices.Concat(f.Frozen, f.Ended), s.URL) && f.Start < s.End && s.Start < f.End+startLimit
	}
	switch c.Seen["flood: requests"]++; {
	case slices.ContainsFunc(c.Faults, struck):
	case s.Status == 0:
		c.Seen["flood: requests with no answer from a router that was left alone"]++
	case s.End-s.Start-s.Own > answerLimit:
		c.fail(Prompt, "the flood's %s: %s", describe(s.Call), s.Error)
	}
	for outcome, lines := range s.Outcomes {
		c.Seen["flood: lines "+outcome] += lines
		isTooOld := outcome == "too_old" && s.Time < s.End-int64(c.Settings.MaxAge)+clockSlack
		if record.Final(outcome) && outcome != record.Acknowledged && !isTooOld {
			c.fail(JustRefusals, "%s is not the right outcome for %d lines at %s in %s", outcome, lines, clock(s.Time), describe(s.Call))
		}
	}
	listsRefusals := s.Status == http.StatusUnprocessableEntity || s.Status == http.StatusServiceUnavailable
	miscounts := listsRefusals && (s.Accepted != s.Outcomes[record.Acknowledged] || s.Outcomes[record.Unanswered] > 0)
	if miscounts || !listsRefusals && s.Status != 0 && s.Status != http.StatusNoContent {
		c.fail(WellFormed, "%s accepts %d lines of %v: %s", describe(s.Call), s.Accepted, s.Outcomes, s.Error)
	}
}
