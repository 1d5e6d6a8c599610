package editors

import (
	"fmt"
	"slices"
)

// mirror is the copy that a consumer has made from the feed's posted time [from, to).
type mirror struct {
	from, to int64
	// since is when the feed had first passed from, so that any later change is posted after that.
	since  int64
	digits sighting
}

func (page Page) String() string {
	return fmt.Sprintf("the feed from %s to %s, answered at %.12s", clock(page.From), clock(page.To), clock(page.End))
}

// checkFeed requires a consumer that stores the rows, and reads afresh what it is told to, to end with what the cluster has.
func (c *checker) checkFeed() {
	var m mirror
	for _, page := range c.Pages {
		if page.From != m.to {
			m = mirror{from: page.From, since: never, digits: sighting{}}
		}
		if m.to = page.To; page.To > page.From {
			m.since = min(m.since, page.End)
			c.apply(&m, page)
			c.checkMirror(&m, page)
		}
	}
}

func (c *checker) apply(m *mirror, page Page) {
	for i, row := range page.Rows {
		seen := c.decode(page.Rows[i:i+1], page)
		for _, p := range c.between(row.Meter, row.Time, row.Time+1) {
			m.digits[p] = seen[p]
			for field, digit := range seen[p] {
				// A row may be of a version that has been corrected since, but not of one that has been erased.
				if !p.fields[field].mayRemain(digit, page.Start) {
					c.fail("changed: %v has %s=%d in %v", p, Fields[field], digit, page)
				}
			}
		}
	}
	for _, read := range page.Reread {
		c.Seen["edits: spans that the feed had read afresh"]++
		seen := c.decode(read.Rows, read)
		for _, meter := range read.Asked.Meters {
			for _, p := range c.covered(read, meter) {
				m.digits[p] = seen[p]
			}
		}
	}
}

func (c *checker) checkMirror(m *mirror, page Page) {
	last := func(vs versions) *version { return vs[len(vs)-1] }
	unsettled := func(vs versions) bool {
		return last(vs).known >= m.to-int64(c.Slack) || slices.ContainsFunc(vs, (*version).floats)
	}
	for _, meter := range c.Meters {
		for _, p := range c.between(meter, 0, m.to) {
			// The feed may skip a version that a later one has superseded.
			if slices.ContainsFunc(p.fields[:], unsettled) || c.mayBeAsOld(p.time, c.ColdRetention, page.End) {
				continue
			}
			for field, vs := range p.fields {
				v := last(vs)
				if p.time < m.from && v.sent <= m.since {
					continue
				}
				if c.Seen["edits: values compared with the feed's"]++; m.digits[p][field] != v.digit {
					c.fail("lost: a consumer that began at %s has %s=%d for %v, after %v", clock(m.from), Fields[field], m.digits[p][field], p, page)
				}
			}
		}
	}
}
