package promql

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAListingThatStopsAtItsLimitTellsOfAKnownLoss(t *testing.T) {
	ids, rng := []string{"a", "b", "c", "d", "e"}, rand.New(rand.NewPCG(1, 1))
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rng, 1, ids), querytest.Points(rng, ids, 0, hour, time.Minute))
	c.Current.Groups = []cluster.Group{{}, {ID: 1, Losses: []cluster.KnownLoss{{Until: hour}}}}
	_, err := NewEngine(query.NewReader(sched.Real{}, c)).Meters(t.Context(), Listing{Selectors: []string{"load"}, To: hour, Limit: 1})
	if !errors.As(err, new(*query.LostError)) {
		t.Errorf("got %v", err)
	}
}
