package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
)

func TestSalvageKeepsFieldsThatItsStoreHasNotHeardOf(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeOnce()
		const meter = "wide"
		stamps := []int64{r.Now(), r.Now() - int64(3*shortWindow)}
		values := slices.Repeat([]point.Value{point.FromFloat(1)}, len(r.settings.Fields)+1)
		p := r.routersView().Timeline.Place([]byte(meter), r.Now())
		narrow, wide := batch.Points{Fields: 1}, batch.Points{Fields: len(values)}
		for _, at := range stamps {
			narrow.Add(uint32(p.ID), []byte(meter), at-1, values[:1])
			wide.Add(uint32(p.ID), []byte(meter), at, values)
		}
		r.salvage(quarantine.Surplus{Group: p.Group}, true, entryOf(&narrow), entryOf(&wide))
		r.changeSettings(func(s *cluster.Settings) { s.Fields = append(slices.Clip(s.Fields), "added") })
		for _, at := range stamps {
			r.await("a conflict with the salvaged value", recoveryLimit, func() error {
				return r.ask(r.writer, func() error {
					result := r.writer.router.Write(fmt.Appendf(nil, "_,meter=%s added=2 %d", meter, at), time.Nanosecond)
					if len(result.Refused) != 1 || result.Refused[0].Reason != point.Conflict {
						return fmt.Errorf("got %+v", result)
					}
					return nil
				})
			})
		}
	})
}
