package check

import (
	"net/http"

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

// checkSurge leaves out the time of the answer, which a router may delay for a sender that floods.
func (c *checker) checkSurge(s record.Surge) {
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
