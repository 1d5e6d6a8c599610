package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
)

func TestARouterThatStartsWithoutControlDecidesNothingByOldSettings(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		router := p.addHost("", cluster.Router)
		p.live(5)
		p.stop(router)
		p.run("raising the limit", func(h *host) error {
			from := h.node.Agent.View().Settings
			to := from
			to.MaxAge = 30 * time.Minute
			return h.node.Agent.Configure(from, to)
		})
		p.Sleep(3 * time.Second)
		p.stop(p.hosts[0])
		p.Sleep(4 * time.Second)
		p.start(router)
		p.await("writing", time.Minute, func() error {
			return p.ask(router, func() error {
				within, beyond := p.offer(router, p.stamp(10*time.Minute), loadField, 1), p.offer(router, p.stamp(50*time.Minute), loadField, 1)
				p.require(within == point.Stored && beyond.Retryable(), "the points are %v and %v", within, beyond)
				return nil
			})
		})
	}, func(s *cluster.Settings) { s.MaxAge = time.Minute })
}

func TestAnImportFixesTheFirstMeasurement(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		piece := importer.PieceID{Edit: p.beginImport()}
		for i, name := range []string{"electricity", "gas"} {
			p.run("importing", func(h *host) error {
				staged, err := h.importer.StageLines(piece, fmt.Appendf(nil, "%s,meter=%[1]s load=1 %d\n", name, p.stamp(time.Minute)), time.Nanosecond)
				p.require(err != nil || staged.Accepted == int64(1-i), "%s gets %+v", name, staged)
				return err
			})
		}
	})
}
