package trial

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// Control goes back too, and there is no cold store, so only the router knows of the edit.
func TestARollbackThatUndoesAnImportIsDeclared(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		others := p.hosts
		router, images := p.addHost("", cluster.Router), map[*host]sim.Image{}
		p.live(5)
		edit, at := p.beginImport(), p.stamp(time.Minute)
		p.Sleep(2 * time.Second)
		p.stop(others[0]) // The router then has no newer view than the copy of control's disk.
		for _, h := range others {
			images[h] = h.machine.Disk.Copy()
		}
		p.must(p.ask(router, func() error {
			staged, err := router.importer.StageLines(importer.PieceID{Edit: edit}, fmt.Appendf(nil, "r,meter=a load=1 %d\n", at), time.Nanosecond)
			p.require(staged.Accepted == 1, "the line gets %+v", staged)
			return err
		}))
		for _, h := range others[1:] {
			h.machine.CutPower()
			h.machine.Disk.Restore(images[h])
		}
		p.start(others[0])
		p.Sleep(20 * time.Second)
		p.await("reading", time.Minute, func() error {
			return p.ask(router, func() error {
				answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{Meters: []string{"a"}, From: at, To: at + 1}})
				lost, err := rowsOf(answer, err, func(*query.Rows, int) {})
				p.require(err != nil || len(lost) > 0, "the read lacks the imported point, and passes for whole")
				return err
			})
		})
	})
}
