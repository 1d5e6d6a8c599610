package api

import (
	"iter"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func askChanges(f *readForm) plan.Plan {
	q := f.chosen(f.time("from"), f.timeOr("to", math.MaxInt64))
	feed := plan.Changes{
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
	return q.Reduced(feed)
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

// rereadsIn yields an answer's ranges in whole units of a precision. Since that widens them, a unit that an erased one has only a part of
// must be read afresh.
func rereadsIn(answer *query.Answer, p precision) iter.Seq[catalog.Notice] {
	unit := max(1, int64(p))
	down, up := func(t int64) int64 { return point.AlignDown(t, unit) }, func(t int64) int64 { return -point.AlignDown(-t, unit) }
	return func(yield func(catalog.Notice) bool) {
		for n := range answer.Reread() {
			bounds := []int64{down(n.From), up(n.To)}
			if n.Erased && up(n.From) < down(n.To) {
				bounds = []int64{down(n.From), up(n.From), down(n.To), up(n.To)}
			}
			for i, to := range bounds[1:] {
				if n.From, n.To, n.Erased = bounds[i], to, i == 1; n.From < n.To && !yield(n) {
					return
				}
			}
		}
	}
}

// appendReread appends the key reread.
func (f *readForm) appendReread(dst []byte, answer *query.Answer) []byte {
	dst = append(dst, `,"reread":[`...)
	opening := `{"start":`
	for r := range rereadsIn(answer, f.precision) {
		dst = appendJSON(append(dst, opening...), r.Start)
		dst = appendJSON(append(dst, `,"end":`...), r.End)
		dst = f.precision.appendTime(append(dst, `,"from":`...), r.From)
		if dst = f.precision.appendTime(append(dst, `,"to":`...), r.To); r.Erased {
			dst = append(dst, `,"erased":true`...)
		}
		dst, opening = f.spill(append(dst, '}')), `,{"start":`
	}
	return append(dst, ']')
}
