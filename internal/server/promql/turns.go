package promql

import (
	"context"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// Nothing paces Prometheus's engine, so only a few queries run it at once. One takes its turn when it has loaded all its series,
// and ends it before its answer is sent. So no turn waits for a group, the cold store, memory or a client.
const (
	// A router has maxRunning turns, or one for each core. Of each maxRunning, maxBulk may be long ones.
	maxRunning, maxBulk = 8, 5
	// bulkWork takes the engine about a tenth of a second.
	bulkWork = 30_000_000
)

type turns struct{ all, bulk query.Turns }

func newTurns(reader *query.Reader) turns {
	n := max(maxRunning, reader.Cores())
	return turns{reader.NewTurns(n), reader.NewTurns(n * maxBulk / maxRunning)}
}

// take waits for a turn, and returns what ends it.
func (t turns) take(ctx context.Context, bulk bool) (give func(), _ error) {
	if !bulk {
		return func() { t.all.Give(ctx) }, t.all.Take(ctx)
	}
	if err := t.bulk.Take(ctx); err != nil {
		return nil, err
	}
	if err := t.all.Take(ctx); err != nil {
		t.bulk.Give(ctx)
		return nil, err
	}
	return func() {
		t.all.Give(ctx)
		t.bulk.Give(ctx)
	}, nil
}

// awaitTurn follows the loading of all the query's series.
func (q *querier) awaitTurn(ctx context.Context) error {
	if err := q.budget.reserve(); err != nil {
		return err
	}
	q.rest = q.budget.hold.Busy()
	give, err := q.engine.turns.take(ctx, q.batch != nil || q.budget.work > bulkWork || q.budget.size() > batchSamples)
	if err == nil {
		q.giveTurn = give
	}
	return err
}

// endTurn may be called at any time.
func (q *querier) endTurn() {
	if q.giveTurn != nil {
		q.giveTurn()
		q.giveTurn = nil
	}
}

// close follows the use of the query's result.
func (q *querier) close() {
	if q.endTurn(); q.rest != nil {
		q.rest()
	}
	q.budget.hold.Release()
}
