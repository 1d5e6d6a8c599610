package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// importedPrefix begins the ids that these tests import, and no other.
const importedPrefix = "old-"

// importPiece sends a piece through a router until it is committed, and returns how many of its points were refused.
func (t *trial) importPiece(via *host, id importer.PieceID, lines []byte) (refused int) {
	t.await("a piece", 5*time.Minute, func() error {
		return t.ask(via, func() error {
			service := importer.New(via.node.Agent)
			staged, err := service.StageLines(id, lines, time.Nanosecond)
			if err != nil || staged.Retryable() {
				return errors.Join(err, fmt.Errorf("%+v", staged.Lines))
			}
			var committed importer.Committed
			for err == nil && !committed.Done {
				committed, err = service.Commit(id, staged.Staged, false)
			}
			refused = bytes.Count(lines, []byte{'\n'}) - int(staged.Accepted+committed.Accepted)
			return err
		})
	})
	return refused
}

func (t *trial) beginEdit(via *host, kind cluster.EditKind, id string) (number uint64) {
	t.await("an edit", 5*time.Minute, func() error {
		return t.ask(via, func() (err error) {
			number, err = via.node.Edits.Begin(cluster.EditRequest{RequestID: id, Kind: kind})
			return err
		})
	})
	return number
}

// importedLoads is the load of each imported point, by meter and time.
type importedLoads map[[2]int64]int64

func (all importedLoads) lines() (body []byte) {
	for _, at := range slices.SortedFunc(maps.Keys(all), func(a, b [2]int64) int { return slices.Compare(a[:], b[:]) }) {
		body = fmt.Appendf(body, "_,meter=%s%d load=%d %d\n", importedPrefix, at[0], all[at], at[1])
	}
	return body
}

// readImported fails the trial if a router gives another count or sum than that of some points. It returns an error if it gives none.
func (t *trial) readImported(via *host, want importedLoads) error {
	var count, sum int64
	err := t.ask(via, func() error {
		q := plan.Plan{Scan: point.Selector{Keys: point.PrefixRange(importedPrefix), To: via.node.Agent.View().Clock.Time}, Terms: plan.Terms{Timeout: readTimeout}}
		answer, err := via.reader.Run(context.Background(), q.Grouped(plan.Group{}, plan.Summary{}))
		if err != nil {
			return err
		}
		defer answer.Close()
		rows, err := answer.Next()
		if rows != nil {
			count, sum = rows.Counts[0], int64(rows.Fields[slices.Index(answer.Fields, "load")].Sum[0].Float())
		}
		return err
	})
	for _, load := range want {
		sum -= load
	}
	if err == nil && (count != int64(len(want)) || sum != 0) {
		t.Fail(fmt.Errorf("%s counts %d of %d imported points, and their sum is off by %d", via.Name, count, len(want), sum))
	}
	return err
}

func TestCommittedPiecesOutlastPowerCutsAndABadBucket(test *testing.T) {
	for _, raw := range []bool{false, true} {
		play(test, controlApart(3), func(t *trial) {
			router, want := t.with(cluster.Router)[0], importedLoads{}
			end := point.AlignDown(t.routersView().Clock.Time, int64(time.Hour)) - int64(300*time.Hour)
			t.Go(func() {
				for ; !t.calm; t.Sleep(t.Between(0, 2*time.Second)) {
					store := pick(t.World, t.with(cluster.Store)...)
					pick(t.World, t.pause, t.spoilBucket, t.crashInSync, func(h *host) { t.crash(true, h) })(store)
				}
			})
			for round := range 60 {
				kind, piece := pick(t.World, cluster.EditImport, cluster.EditReplace), importedLoads{}
				for range 40 {
					piece[[2]int64{int64(t.Between(0, 8)), end - int64(t.Between(0, 100))*int64(90*time.Hour)}] = int64(round)
				}
				refused := t.importPiece(router, importer.PieceID{Edit: t.beginEdit(router, kind, fmt.Sprint(round)), Piece: 1}, piece.lines())
				for at, load := range piece {
					if _, occupied := want[at]; occupied && kind == cluster.EditImport {
						refused--
					} else {
						want[at] = load
					}
				}
				if refused != 0 {
					t.Fail(fmt.Errorf("piece %d has %d refusals too many", round, refused))
				}
				t.await("a read", 5*time.Minute, func() error { return t.readImported(router, want) })
			}
		}, func(s *cluster.Settings) { s.KeepRaw = raw })
	}
}

func TestARouterThatLacksTheBackdatedSchemeMissesNoImportedPoint(test *testing.T) {
	play(test, append(controlApart(3), nodes(1, cluster.Router)...), func(t *trial) {
		routers, want := t.with(cluster.Router), importedLoads{}
		t.await("a read", formLimit, func() error { return t.readImported(routers[1], want) })
		mend := t.sever(routers[1:], t.with(cluster.Control))
		for month := range int64(12) {
			want[[2]int64{0, t.routersView().Clock.Time - (1+month)*int64(720*time.Hour)}] = month
		}
		t.importPiece(routers[0], importer.PieceID{Edit: t.beginEdit(routers[0], cluster.EditImport, "a"), Piece: 1}, want.lines())
		if routers[1].node.Agent.View().Timeline.Backdating().Version != 0 {
			t.Fail(errors.New("the router that is cut off has the scheme already"))
		}
		_ = t.readImported(routers[1], want) // It may fail, but must not be wrong.
		mend()
		t.await("a read", formLimit, func() error { return t.readImported(routers[1], want) })
	})
}

func TestAnImportPlacesItsPointsByFoldedSchemes(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, want, wantByGroup := t.with(cluster.Router)[0], importedLoads{}, map[timeline.GroupID]int64{}
		for t.routersView().Timeline.Past().Version == 0 {
			if line := t.routersView().Timeline; line.Version() > 1 && line.Version() < 2*timeline.FoldStep && want[[2]int64{0, line.LastThreshold()}] == 0 {
				want[[2]int64{0, line.LastThreshold()}] = int64(line.Version())
				wantByGroup[line.Place([]byte(importedPrefix+"0"), line.LastThreshold()).Group]++
			}
			_ = t.move(router, importedPrefix+"0")
		}
		t.Sleep(10 * time.Second)
		had, before := t.coldPoints(router), t.routersView().Clock.Time-int64(1000*time.Hour)
		want[[2]int64{0, before}] = 1
		t.importPiece(router, importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a"), Piece: 1}, want.lines())
		t.check(router.Name, t.readImported(router, want))
		wantByGroup[t.routersView().Timeline.Place([]byte(importedPrefix+"0"), before).Group]++
		for group, points := range t.coldPoints(router) {
			if gained := points - had[group]; gained != wantByGroup[timeline.GroupID(group+1)] {
				t.Fail(fmt.Errorf("group %d has gained %d cold points, and the groups own %v", group+1, gained, wantByGroup))
			}
		}
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket, s.Autopilot = 5*time.Second, 5*time.Second, time.Second, false
	})
}

// coldPoints returns how many each data group has, in order.
func (t *trial) coldPoints(via *host) (points []int64) {
	for _, g := range t.routersView().Groups[1:] {
		t.check(via.Name, t.ask(via, func() error {
			encoded, err := via.node.Agent.CallGroup(g.ID, rpc.KindCatalog, readTimeout)
			c, _ := catalog.Decode(encoded)
			points = append(points, c.Usage().Points)
			return err
		}))
	}
	return points
}
