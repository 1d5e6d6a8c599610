package trial

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestTheFeedTellsOfLatePointsThatARebuiltGroupGotBackCold(t *testing.T) {
	const hot = 4 * time.Minute
	inPoster(t, hot, posterURL, func(p *poster) {
		p.live(10)
		position, late := p.stamp(0), int64(0)
		p.salvage(func() {
			p.Sleep(5 * time.Second)
			late = p.post(hot - 3*posterWindow)
			p.Sleep(90 * time.Second)
		}, func() {})
		p.run("following the feed", func(h *host) error {
			given := false
			answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{From: position, To: p.stamp(0)}}.Reduced(plan.Changes{UpToFinal: true}))
			if _, err = rowsOf(answer, err, func(rows *query.Rows, i int) { given = given || rows.Times[i] == late }); err != nil {
				return err
			}
			p.require(given || slices.ContainsFunc(slices.Collect(answer.Reread()), func(n catalog.Notice) bool { return n.From <= late && late < n.To }), "the feed skips the late point")
			return nil
		})
	})
}

func TestARebuiltGroupVouchesForNoColdTimeUntilItHasSearchedTheBucket(t *testing.T) {
	inPoster(t, time.Minute, posterURL, func(p *poster) {
		stores := p.with(cluster.Store)
		p.live(3)
		p.Sleep(2 * time.Minute)
		p.stop(stores[2])
		p.live(8)
		p.cold.Failure = 1
		p.stop(stores[:2]...)
		p.start(stores[2])
		p.recoverGroups()
		p.live(10)
		p.run("reading time that an import may have filled", func(h *host) error {
			p.require(len(h.node.Agent.View().Lost(everything())) > 0, "no loss is declared")
			answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{From: p.stamp(48 * time.Hour), To: p.stamp(24 * time.Hour)}})
			lost, err := rowsOf(answer, err, func(*query.Rows, int) {})
			p.require(err != nil || len(lost) > 0, "the answer is complete")
			return nil
		})
	})
}
