package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

func TestWhatGoesColdAfterAKindIsDeclaredKeepsItsFlowsThroughMerges(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		r := coldtest.NewMerging(t)
		r.Interval = 3e8
		_, k := newLeader(r)
		if r.MustRun(k, 22*time.Second, time.Second); upgraded {
			untile(r)
		}
		declared := r.Applied.Below
		r.Config.FieldKinds = cluster.FieldKinds{"load": {Quantity: point.Power}}
		r.MustRun(k, 40*time.Second, time.Second)
		if first := r.Applied.Segments[0]; first.From >= declared || first.To <= declared {
			t.Fatalf("no merge joined the time before %d with that after: %+v", declared, first)
		}
		sel := everything
		sel.Parts, sel.Flows = true, true
		err := block.Each(k.tier.Summaries(r.Applied, sel), func(s *point.Summaries) error {
			for i, at := range s.Times {
				var flow point.Flow
				if flows := s.Fields[0].Flows; len(flows) > 0 {
					flow = flows[i]
				}
				if at < declared && flow.Known != 0 || at >= declared && (flow.Known == 0 || flow.Ends[flow.Known-1].Time-flow.Ends[0].Time != (s.Counts[i]-1)*r.Interval) {
					t.Fatalf("%d points at %d from the declaration have the flow %+v", s.Counts[i], at-declared, flow)
				}
			}
			return nil
		})
		if audit(r, r.Applied); err != nil {
			t.Fatal(err)
		}
	}
}
