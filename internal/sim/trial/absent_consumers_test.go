package trial

import (
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestAConsumerHearsOfADeleteWhoseTimeHasPassedToOtherGroups(t *testing.T) {
	inFedSite(t, 1, func(*sim.World, *cluster.Settings) {}, func(f *fedSite) {
		c := f.newConsumer(client.Feed{}, rowTable{})
		start := f.fill(f.meters...)
		f.catchUp(c)
		f.erase(point.Selector{Meters: f.meters, To: f.Now()})
		f.Sleep(20 * time.Second)
		var history []rowKey
		for _, meter := range f.meters {
			history = append(history, rowKey{meter, start - fedBucket})
		}
		f.load(cluster.EditImport, "load=1", history...)
		if f.hosts[0].node.Agent.View().Timeline.Backdating().Until <= start {
			f.Fail(errors.New("the erased time has not been dealt out"))
		}
		f.catchUp(c)
		f.requireCopies(c.table)
	})
}

func TestNoRowFollowsTheNoticeOfItsCorrection(t *testing.T) {
	inFedSite(t, 1, func(_ *sim.World, s *cluster.Settings) { s.MaxFuture = time.Minute }, func(f *fedSite) {
		c, late := f.newConsumer(client.Feed{}, rowTable{}), rowKey{"a1", f.ago(25 * time.Second)}
		f.load(cluster.EditImport, "load=1", rowKey{"a2", f.ago(-40 * time.Second)})
		f.write("load=1", late)
		for i := range 9 {
			if f.catchUp(c); i == 3 {
				f.load(cluster.EditReplace, "load=2", late)
			}
		}
		if corrected := f.readAll()[bucketOfRow(late)]; !corrected.IsSummary() || corrected.Fields[0].Sum != 2 {
			f.Fail(errors.New("the cold bucket has not been corrected"))
		}
		f.requireCopies(c.table)
	})
}
