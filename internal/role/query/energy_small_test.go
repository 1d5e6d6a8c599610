package query_test

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

func TestOneMetersBillNeedsNoMemoryThatLargeReportsHold(t *testing.T) {
	for _, kind := range []string{"power", "register"} {
		c := energyCluster(kindOf(t, kind), alternating(t), steadyPoints("d", longBegin-3*oneDay, longBegin+4*oneDay, oneHour/2))
		coolBelow(c, longBegin-9*oneDay)
		reader, q := query.NewReader(querytest.Unhurried{}, c), energyBetween(longBegin, longBegin+oneDay, 0, time.Hour)
		q.Meters, q.Timeout = []string{"d"}, time.Second
		reader.TakeGrowth()
		a := must(reader.Run(t.Context(), q))
		if rows, err := a.Next(); rows == nil || len(a.Remarks()) > 0 {
			t.Errorf("a %s gives %v, with the warnings %q", kind, err, a.Remarks())
		}
		a.Close()
	}
}
