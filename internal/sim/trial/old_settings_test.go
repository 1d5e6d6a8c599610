package trial

import (
	"fmt"
	"slices"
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

func (p *poster) configure(change func(*cluster.Settings)) error {
	h := p.hosts[0]
	return p.ask(h, func() error {
		from := h.node.Agent.View().Settings
		to := from
		change(&to)
		return h.node.Agent.Configure(from, to)
	})
}

func TestATagChoosesFieldsOnlyOnceTheStoresCanHearOfThat(t *testing.T) {
	for _, cutFor := range []time.Duration{0, 5 * time.Second} {
		inPoster(t, time.Hour, "", func(p *poster) {
			byPhase := func(s *cluster.Settings) { s.FieldTags = cluster.Names{"phase"} }
			p.live(3)
			mend := (&trial{site: p.site}).sever(p.hosts[:1], p.hosts[1:])
			p.Sleep(cutFor)
			p.require(p.configure(byPhase) != nil, "the change succeeded, and no store knows of it")
			p.require(cutFor == 0 || len(p.hosts[0].node.Agent.View().Settings.FieldTags) == 0, "the change was made though the stores were down")
			p.must(p.configure(func(s *cluster.Settings) { s.IgnoreTags = cluster.Names{"host", "phase"} }))
			mend()
			p.await("changing the tags", time.Minute, func() error { return p.configure(byPhase) })
		}, func(s *cluster.Settings) { s.IgnoreTags = cluster.Names{"phase"} })
	}
}

func TestALeaderWithoutControlRefusesNothingForGoodByItsAgeLimit(t *testing.T) {
	raiseTheAgeLimitUnheard(t, func(s *cluster.Settings) { s.MaxAge = time.Minute })
}

func TestALeaderWithoutControlRefusesNothingForGoodByALimitAtTheLateWindow(t *testing.T) {
	raiseTheAgeLimitUnheard(t, func(s *cluster.Settings) { s.MaxAge = s.LateWindow })
}

func raiseTheAgeLimitUnheard(t *testing.T, oldLimit func(*cluster.Settings)) {
	inPoster(t, time.Hour, "", func(p *poster) {
		stores, router := p.hosts[1:4], p.addHost("", cluster.Router)
		p.live(5)
		(&trial{site: p.site}).sever(p.hosts[:1], stores)
		p.Sleep(2 * time.Second)
		p.must(p.configure(func(s *cluster.Settings) { s.MaxAge = 30 * time.Minute }))
		p.Sleep(100 * time.Millisecond)
		p.must(p.ask(router, func() error {
			outcome := p.offer(router, p.stamp(10*time.Minute), loadField, 1)
			p.require(outcome == point.Stored || outcome.Retryable(), "the point is %v", outcome)
			return nil
		}))
	}, oldLimit)
}

func TestAnImportThroughARouterThatWasCutOffGoesByTheNewSettings(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		router, piece := p.addHost("", cluster.Router), importer.PieceID{Edit: p.beginImport()}
		p.live(5)
		mend := (&trial{site: p.site}).sever([]*host{router}, p.hosts[:len(p.hosts)-1])
		p.must(p.configure(func(s *cluster.Settings) { s.Fields = append(slices.Clone(s.Fields), "added") }))
		p.Sleep(3 * time.Second)
		mend()
		p.await("importing", time.Minute, func() error {
			return p.ask(router, func() error {
				staged, err := router.importer.StageLines(piece, fmt.Appendf(nil, "r,meter=b added=1 %d\n", p.stamp(time.Minute)), time.Nanosecond)
				p.require(err != nil || staged.Accepted == 1, "the line gets %+v", staged)
				return err
			})
		})
	})
}

func TestAnImportGoesOnWithoutControlAndAnotherGroupsStore(test *testing.T) {
	play(test, controlApart(6), func(t *trial) {
		router, view := t.with(cluster.Router)[0], t.routersView()
		id, at := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}, view.Clock.Time-int64(time.Hour)
		t.importPiece(router, id, importedLoads{{0, at}: 1}.lines())
		own := view.Groups[view.Timeline.Place([]byte(importedPrefix+"0"), at).Group].Members
		for _, h := range t.hosts {
			if h != router && !slices.ContainsFunc(own, func(m cluster.Member) bool { return m.Node == h.Name }) {
				t.takeDown(h, true)
			}
		}
		t.Sleep(10 * time.Second)
		t.check(router.Name, t.ask(router, func() error {
			staged, err := router.importer.StageLines(id, importedLoads{{0, at + 1}: 1}.lines(), time.Nanosecond)
			if err == nil && staged.Accepted != 1 {
				err = fmt.Errorf("the line gets %+v", staged)
			}
			return err
		}))
	})
}
