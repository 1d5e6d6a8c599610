package check

import (
	"net/http"
	"slices"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// stream is what consecutive answers of the change feed have given, for the posted time [from, to).
type stream struct {
	from, to int64
	given    map[*point]record.Values
}

// checkFeed requires the change feed to give each point once, and again only with more fields.
func (c *checker) checkFeed() {
	var s stream
	for i := range c.Feed {
		page := &c.Feed[i]
		switch {
		case page.Status == http.StatusGone && page.Asked.From > page.End-int64(c.Settings.HotRetention)+clockSlack:
			c.fail(Retention, "%s is refused as cold", about(page))
		case !slices.Contains([]int{0, http.StatusOK, http.StatusGone, http.StatusServiceUnavailable}, page.Status):
			c.fail(WellFormed, "%s: %s", about(page), page.Error)
		case page.Complete && (page.From != page.Asked.From || page.To < page.From):
			c.fail(WellFormed, "%s states the range %d to %d", about(page), page.From, page.To)
		case page.Complete:
			if page.From != s.to {
				c.checkStream(s)
				s = stream{from: page.From, given: map[*point]record.Values{}}
			}
			s.to = page.To
			for _, row := range page.Rows {
				c.checkChange(&s, page, row)
			}
		}
	}
	c.checkStream(s)
}

func (c *checker) checkChange(s *stream, page *record.Read, row record.Row) {
	if c.Seen["rows of the feed"]++; row.Posted != row.Time {
		c.Seen["rows of the feed that came late"]++
	}
	if row.Posted < page.From || row.Posted >= page.To {
		c.fail(Once, "%+v is outside %s", row, about(page))
	}
	points := c.ledger.between(row.Meter, row.Time, row.Time+1)
	if len(points) == 0 {
		c.fail(OnlySent, "%+v was never sent, and is in %s", row, about(page))
		return
	}
	p := points[0]
	earlier, again := s.given[p]
	var values record.Values
	for field, cell := range row.Cells() {
		if values[field] = cell.Value; cell.Value != 0 && !slices.Contains(p.mayShow(field, page.End), cell.Value) {
			c.fail(OnlySent, "%v has the %s %v in %s", p, record.Fields[field], cell.Value, about(page))
		}
	}
	if again && values == earlier && len(p.ruins) == 0 {
		c.fail(Once, "%v comes again, unchanged, in %s", p, about(page))
	}
	s.given[p] = values
}

// checkStream requires the last row of each point to have every field that was stored before the stream's end. A point that is
// stamped within the stream cannot have been posted before it.
func (c *checker) checkStream(s stream) {
	for _, p := range c.pointsOf(c.Prefix, s.from, s.to) {
		// The feed may skip a version that a later line has superseded.
		if p.doubted || slices.ContainsFunc(p.attempts, func(a attempt) bool { return a.mayBeStored() && a.End >= s.to-clockSlack }) {
			continue
		}
		for field, value := range p.known {
			if value != 0 && p.since[field] < s.to-clockSlack && s.given[p][field] != value {
				c.fail(Durable, "the feed from %s to %s lacks the %s of %v", clock(s.from), clock(s.to), record.Fields[field], p)
			}
		}
	}
}
