package api

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func askChanges(reader *query.Reader, f *readForm) (*query.Answer, error) {
	q := f.query(f.time("from"), f.timeOr("to", math.MaxInt64))
	feed := query.Feed{
		Cluster: f.text("cluster"), LateOnly: f.choice("late", "also", "only") == "only",
		UpToFinal: f.text("to") == "", Unit: time.Duration(f.precision),
	}
	if span := f.duration("span", "1h"); span > 0 {
		if !feed.UpToFinal || span%max(feed.Unit, time.Millisecond) != 0 {
			f.fail("span takes the place of to, and must be a whole number of milliseconds, and of the precision's unit")
		}
		if start := point.AlignDown(max(q.From, 0), int64(span)); start <= math.MaxInt64-int64(span) {
			q.To = start + int64(span)
		}
	}
	if f.err != nil {
		return nil, f.err
	}
	answer, err := reader.Changes(f.ctx, q, feed)
	if err == nil {
		answer.Fields = apartFromFeedKeys(answer.Fields)
	}
	return answer, err
}

// apartFromFeedKeys renames the fields that have the name of one of the feed's own keys. No other field has a dot in its name.
func apartFromFeedKeys(fields []string) (names []string) {
	for _, name := range fields {
		if name == "posted" || name == "edit" {
			name += ".value"
		}
		names = append(names, name)
	}
	return names
}

// appendReread appends the key reread. A coarse precision widens its ranges.
func appendReread(dst []byte, ranges []catalog.Notice, p precision) []byte {
	dst = append(dst, `,"reread":[`...)
	for i, r := range ranges {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendJSON(append(dst, `{"start":`...), r.Start)
		dst = appendJSON(append(dst, `,"end":`...), r.End)
		dst = p.appendTime(append(dst, `,"from":`...), r.From)
		dst = append(p.appendTime(append(dst, `,"to":`...), -point.AlignDown(-r.To, max(1, int64(p)))), '}')
	}
	return append(dst, ']')
}
