package query_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAPanicWhileAPageIsFetchedFailsOnlyItsAnswer(t *testing.T) {
	rng, ids := rand.New(rand.NewPCG(1, 1)), []string{"a", "b"}
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rng, 1, ids), querytest.Points(rng, ids, 0, 60e9, time.Second))
	c.BeforePage = func(timeline.GroupID, *querytest.Tiers) error { panic("a bug") }
	reader := query.NewReader(sched.Real{}, c)
	if _, err := reader.Run(t.Context(), plan.Plan{Scan: point.Selector{To: 60e9}}); err == nil || !strings.Contains(err.Error(), "a bug") {
		t.Errorf("the query ended with %v", err)
	}
	if used := reader.Memory.Used(); used != 0 {
		t.Errorf("it has kept %d bytes", used)
	}
}
