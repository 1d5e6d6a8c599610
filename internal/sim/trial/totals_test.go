package trial

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// amount is a number of points and the sum of their loads.
type amount struct {
	points int64
	load   float64
}

func (a amount) plus(e *entry) amount { return amount{a.points + 1, a.load + e.load} }

func (a amount) below(b amount) bool { return a.points < b.points || a.load < b.load*(1-1e-12) }

// scope returns whether an answer to a selector may have a point, and whether it then must.
func (t *trial) scope(sel point.Selector, answer *query.Answer, before expiries) (asked, owed func(*entry) bool) {
	retains := t.retentionOf(answer, before)
	asked = func(e *entry) bool {
		may, _ := retains(e.meter, e.time)
		return may && e.time < answer.To && (slices.Contains(sel.Meters, e.meter) || len(sel.Meters) == 0 && within(sel.Keys, e.meter))
	}
	return asked, func(e *entry) bool {
		_, must := retains(e.meter, e.time)
		return must && t.disaster.owes(e)
	}
}

// readTotals asks for sums over all the chosen meters, which stores may take from stored totals. Each step must have
// the points that were known to be stored, and at most those that may be.
func (t *trial) readTotals(h *host, sel point.Selector, step time.Duration) {
	began, expired := min(t.Elapsed(), t.disaster.owedBefore()), t.observeCatalogs()
	answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: readTimeout}}.Grouped(plan.Group{Step: step}, plan.Summary{}))
	if err != nil {
		return
	}
	defer answer.Close()
	got, least, most := map[int64]amount{}, map[int64]amount{}, map[int64]amount{}
	rows, err := answer.Next()
	for ; rows != nil; rows, err = answer.Next() {
		for i, at := range rows.Times {
			points := rows.Counts[i]
			if t.editing {
				points = rows.Fields[loadField].Counts[i] // The edited meters have no load.
			}
			if points > 0 {
				got[at] = amount{got[at].points + points, got[at].load + rows.Fields[loadField].Sum[i].Float()}
				most[at] = amount{}
			}
		}
	}
	if err != nil {
		return
	}
	t.counts["totals answered"]++
	asked, owed := t.scope(sel, answer, expired)
	for _, e := range t.ledger.all {
		if at := e.time - e.time%int64(step); asked(e) && e.open[0]+e.open[1] > 0 {
			if most[at] = most[at].plus(e); e.stored < began && owed(e) {
				least[at] = least[at].plus(e)
			}
		}
	}
	for _, at := range slices.Sorted(maps.Keys(most)) {
		if got[at].below(least[at]) {
			t.check(h.Name, fmt.Errorf("lost: the total of %v from %s is %v, and should be at least %v", step, clock(at), got[at], least[at]))
		} else if most[at].below(got[at]) {
			t.check(h.Name, fmt.Errorf("doubled: the total of %v from %s is %v, and should be at most %v", step, clock(at), got[at], most[at]))
		}
	}
}

// readLatest asks for each meter's last row, after which no point may be known to be stored.
func (t *trial) readLatest(h *host, sel point.Selector) {
	tally, expired := t.ledger.newTally(t), t.observeCatalogs()
	tally.began = min(tally.began, t.disaster.owedBefore())
	answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: readTimeout}}.Reduced(plan.Last{}))
	if err != nil {
		return
	}
	defer answer.Close()
	if t.readRows(h, answer, tally, false) != nil {
		return
	}
	t.counts["latest answered"]++
	last := map[string]int64{}
	asked, owed := t.scope(sel, answer, expired)
	for e := range tally.found {
		last[e.meter] = max(last[e.meter], e.time)
	}
	t.check(h.Name, tally.finish(asked, func(e *entry) bool { return e.time > last[e.meter] && owed(e) }))
}
