package trial

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestADeadGroupHoldsUpTheFeedOfFormerMetersOnlyIfItMayHaveNews(t *testing.T) {
	inFedSite(t, 1, func(_ *sim.World, s *cluster.Settings) { s.Replicas = 1 }, func(f *fedSite) {
		p, router, meters := &poster{saver: &saver{site: f.site}}, f.hosts[0], []string{"a2"}
		holder := func() *host {
			view := router.node.Agent.View()
			name := view.Groups[view.Timeline.Place([]byte(meters[0]), math.MaxInt64-1).Group].Members[0].Node
			return f.hosts[slices.IndexFunc(f.hosts, func(h *host) bool { return h.Name == name })]
		}
		c, former := f.newConsumer(client.Feed{Meters: meters}, rowTable{}), holder()
		start := f.fill(meters...)
		for ; holder() == former; f.catchUp(c) {
			p.must((&trial{site: f.site}).move(router, meters[0]))
		}
		for range 12 {
			f.catchUp(c)
		}
		for _, edit := range []func(){
			func() { f.erase(point.Selector{Meters: meters, From: start, To: start + fedBucket}) },
			func() { f.load(cluster.EditImport, "load=1", rowKey{meters[0], start + 3*fedBucket}) },
		} {
			f.erase(point.Selector{Meters: []string{"a3"}, To: start + fedBucket})
			p.stop(former)
			f.write("load=2", rowKey{meters[0], f.Now()})
			c.given = nil
			f.requireGiven(c, "a2=2")
			p.start(former)
			f.catchUp(c)

			edit()
			p.stop(former)
			f.Sleep(2 * f.settings.LateWindow)
			if f.ask(router, func() error {
				sel := point.Selector{Meters: meters, From: c.at.From.UnixNano(), To: math.MaxInt64}
				_, err := router.reader.Run(context.Background(), plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: time.Second}}.Reduced(plan.Changes{UpToFinal: true}))
				return err
			}) == nil {
				f.Fail(errors.New("the feed passes an edit of which only the dead group can tell"))
			}
			p.start(former)
			f.Sleep(3 * f.settings.LateWindow) // The group's next lull must not hide the edit from a consumer that lags.
			for range 3 {
				f.catchUp(c)
			}
			f.requireCopies(c.table)
		}
	})
}
