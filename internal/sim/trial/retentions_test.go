package trial

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func summariesOnly(s *cluster.Settings) { s.KeepRaw = false }

func (p *poster) retainHot(retention time.Duration) {
	p.run("changing the hot retention", func(h *host) error {
		from := h.node.Agent.View().Settings
		to := from
		to.HotRetention, to.MaxAge = retention, retention
		return h.node.Agent.Configure(from, to)
	})
	p.Sleep(2 * time.Second)
}

func (p *poster) awaitCatalog(what string, ready func(*catalog.Catalog) bool) {
	p.run(what, func(h *host) error {
		encoded, err := h.node.Agent.CallGroup(1, rpc.KindCatalog, readTimeout)
		if c, _ := catalog.Decode(encoded); err == nil && !ready(c) {
			return errors.New("the catalog has not got there")
		}
		return err
	})
}

// putWithinAge is put for a point that must never be refused for good.
func (p *poster) putWithinAge(at int64) {
	p.run("writing", func(h *host) error {
		outcome := p.offer(h, at, loadField, 1)
		if p.require(outcome == point.Stored || outcome.Retryable(), "the point is %v", outcome); outcome != point.Stored {
			return fmt.Errorf("the point is %v", outcome)
		}
		return nil
	})
	p.want[at] = [3]float64{loadField: 1}
}

func TestALongerHotRetentionOpensTimeThatNeverHadAPoint(t *testing.T) {
	inPoster(t, 6*time.Minute, posterURL, func(p *poster) {
		p.live(15)
		p.retainHot(time.Hour)
		p.putWithinAge(p.stamp(20 * time.Minute))
		piece, at := importer.PieceID{Edit: p.beginImport()}, p.stamp(30*time.Minute)
		p.run("importing", func(h *host) error {
			staged, err := h.importer.StageLines(piece, fmt.Appendf(nil, "r,meter=a load=1 %d\n", at), time.Nanosecond)
			p.require(err != nil || staged.Accepted == 1, "the row is not taken as hot: %+v", staged)
			return err
		})
		p.want[at] = [3]float64{loadField: 1}
		p.holds()
	}, summariesOnly)
}

func TestALongerHotRetentionCallsOffAHandover(t *testing.T) {
	for name, spoil := range map[string]func(*poster){
		"the cold store is away": func(p *poster) { p.cold.Failure = 1 },
		"the cold store is slow": func(p *poster) { p.cold.MaxDelay = 8 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			inPoster(t, time.Hour, posterURL, func(p *poster) {
				p.live(15)
				at, delay := p.post(20*time.Minute), p.cold.MaxDelay
				for round := range int64(2) {
					spoil(p)
					p.retainHot(6 * time.Minute)
					p.awaitCatalog("shutting", func(c *catalog.Catalog) bool { return c.Shut > at })
					// The order needs the bucket, so from here on only the groups' uploads are held up.
					held := true
					p.cold.Gateway = func(name string, _ func() error) bool {
						for held && !strings.HasPrefix(name, "wattshed-orders-") {
							p.Sleep(100 * time.Millisecond)
						}
						return false
					}
					p.cold.Failure, p.cold.MaxDelay = 0, delay
					p.retainHot(time.Hour)
					held = false
					p.putWithinAge(at + 1 + round)
					p.Sleep(time.Minute)
					p.holds()
				}
			}, summariesOnly)
		})
	}
}

func TestNoGroupsExpiredTimeHidesAnothersHistory(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, want := t.with(cluster.Router)[0], importedLoads{}
		retain := func(retention time.Duration) {
			t.check(router.Name, t.ask(router, func() error {
				from := router.node.Agent.View().Settings
				to := from
				to.ColdRetention = retention
				return router.node.Agent.Configure(from, to)
			}))
			t.Sleep(5 * time.Second)
		}
		store := func(meter int64, age time.Duration) bool {
			piece := importedLoads{{meter, t.Now() - int64(age)}: meter}
			id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, fmt.Sprint(t.Rand())), Piece: 1}
			stored := t.importPiece(router, id, piece.lines()) == 0
			if stored {
				maps.Copy(want, piece)
			}
			return stored
		}
		store(0, 3000*time.Hour)
		retain(2000 * time.Hour)
		clear(want)
		retain(20000 * time.Hour)
		stored := 0
		for month := range int64(12) {
			store(month, 1000*time.Hour)
			if store(month, time.Duration(6+month)*768*time.Hour) {
				stored++
			}
		}
		if stored == 0 || stored == 12 {
			t.Fail(fmt.Errorf("%d of the older points were stored, and just one group has given their time up", stored))
		}
		t.check(router.Name, t.readImported(router, want))
	})
}
