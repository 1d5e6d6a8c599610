package trial

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// postingSlack allows for a posted time to be ahead of the true one, since each posting takes a millisecond of its own.
const postingSlack = time.Second

// consumer has what the change feed has given for the posted time [from, to): each point, with its optional fields.
type consumer struct {
	from, to int64
	given    map[*entry]uint64
}

// keepFollowing reads the change feed through any router. It starts afresh if its position has gone cold.
func (t *trial) keepFollowing() {
	c := consumer{from: t.Now(), to: t.Now()}
	for ; !t.quiet; t.Sleep(t.Between(0, 2*time.Second)) {
		h := pick(t.World, t.with(cluster.Router)...)
		// The call may outlast the wait for it, so it works on a copy.
		next := consumer{c.from, c.to, map[*entry]uint64{}}
		maps.Copy(next.given, c.given)
		err := t.ask(h, func() error { return t.follow(h, &next) })
		if _, cold := errors.AsType[*query.ColdError](err); cold {
			if c.to > t.ago(t.settings.HotRetention) {
				t.check(h.Name, fmt.Errorf("refused: the feed calls %s cold", clock(c.to)))
			}
			c = consumer{from: t.ago(t.settings.LateWindow), to: t.ago(t.settings.LateWindow)}
		} else if err == nil {
			c = next
			t.check(h.Name, c.lacks(t.ledger))
		}
	}
}

// follow takes all that has become final. A wrong row fails the run.
func (t *trial) follow(h *host, c *consumer) error {
	q := plan.Plan{Scan: point.Selector{From: c.to, To: math.MaxInt64}, Terms: plan.Terms{Timeout: readTimeout}}
	answer, err := h.reader.Run(context.Background(), q.Reduced(plan.Changes{UpToFinal: true}))
	if err != nil {
		return err
	}
	defer answer.Close()
	// A row is the point as it was when it was posted, so it owes no field that came later.
	tally := t.ledger.newTally(t)
	tally.began = 0
	for {
		rows, err := answer.Next()
		if rows == nil {
			c.to = answer.To
			return err
		}
		if isEdited(rows.Meter) {
			continue
		}
		for i, at := range rows.Times {
			clear(tally.found)
			e, err := tally.rawRow(identity{string(rows.Meter), at}, rows.Values, i)
			t.check(h.Name, err)
			had, again := c.given[e]
			has := fieldsOf(rows.Values, i)
			if again && (had&^has != 0 || had == has) || rows.Posted[i] < c.to || rows.Posted[i] >= answer.To {
				t.check(h.Name, fmt.Errorf("doubled: the feed from %s gives %v, posted at %s, again or out of turn",
					clock(c.to), identity{string(rows.Meter), at}, clock(rows.Posted[i])))
			}
			c.given[e] = has
			t.counts["rows of the feed"]++
		}
	}
}

// lacks returns an error for a point that is stamped in the consumer's time and was stored before its end, but has not come whole.
// One that may have gained a field since is owed only with that, since the feed may skip an earlier version.
func (c *consumer) lacks(l *ledger) error {
	end := time.Duration(c.to-sim.Epoch.UnixNano()) - postingSlack
	for _, e := range l.all {
		if e.time < c.from || e.time >= c.to || e.stored >= end {
			continue
		}
		owed := e.owed(end)
		if has, given := c.given[e]; (!given || has != owed) && owed == e.offeredWithin(math.MaxUint64) {
			return fmt.Errorf("lost: the feed from %s to %s lacks %v, or some of its fields %b", clock(c.from), clock(c.to), e.identity, owed)
		}
	}
	return nil
}
