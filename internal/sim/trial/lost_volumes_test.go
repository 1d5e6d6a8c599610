package trial

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// folding is a cluster that folds its schemes soon. early is a time of its first volume.
type folding struct {
	*trial
	router *host
	early  int64
}

func playFolding(test *testing.T, members int, coldURL string, script func(*folding)) {
	test.Parallel()
	layout := slices.Concat(nodes(members, cluster.Control), nodes(3, cluster.Store), nodes(1, cluster.Router))
	play(test, layout, func(t *trial) {
		script(&folding{t, t.with(cluster.Router)[0], t.Now()})
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket, s.Autopilot, s.ColdURL = 5*time.Second, 5*time.Second, time.Second, false, coldURL
	})
}

func (f *folding) moveUntil(done func(*timeline.Timeline) bool) {
	for !done(f.routersView().Timeline) {
		_ = f.move(f.router, importedPrefix+"0")
	}
}

// fold makes schemes until there are some volumes, and returns those.
func (f *folding) fold(volumes timeline.Version) (folded timeline.Volume) {
	// The view keeps so many, and any others until they are older than the hot retention.
	const kept = 1024
	f.moveUntil(func(line *timeline.Timeline) bool { return line.Version() >= kept+volumes*timeline.FoldStep })
	f.await("folding", time.Minute, func() error {
		if past := f.routersView().Timeline.Past().Version; past < volumes*timeline.FoldStep {
			return fmt.Errorf("%d schemes are folded", past)
		}
		return nil
	})
	f.Sleep(5 * time.Second)
	folded, err := f.folded()
	if err != nil || len(folded.Schemes) != int(volumes)*timeline.FoldStep {
		f.Fail(errors.Join(err, fmt.Errorf("%d folded schemes are listed", len(folded.Schemes))))
	}
	return folded
}

func (f *folding) folded() (folded timeline.Volume, err error) {
	err = f.ask(f.router, func() (err error) {
		folded, err = f.router.node.Agent.History(f.routersView().Timeline, 0, timeline.Open)
		return err
	})
	return folded, err
}

func (f *folding) recoverWithout(lost []*host) {
	for _, h := range lost {
		f.takeDown(h, true)
		h.machine.Disk.Wipe()
		h.keptDown--
	}
	f.Sleep(8 * time.Second)
	f.check(f.router.Name, f.askRecovery(f.router, cluster.ControlGroup))
}

func (f *folding) requireVolumes(want timeline.Volume) {
	f.await("getting the folded schemes back", time.Minute, func() error {
		if got, err := f.folded(); err != nil || !reflect.DeepEqual(got, want) {
			return errors.Join(err, fmt.Errorf("%d schemes are listed, or others, in place of %d", len(got.Schemes), len(want.Schemes)))
		}
		return nil
	})
}

func TestFoldedSchemesComeBackFromTheColdStore(test *testing.T) {
	playFolding(test, 3, "simulated", func(f *folding) {
		folded := f.fold(2)
		f.recoverWithout(f.with(cluster.Control))
		f.requireVolumes(folded)
		want := importedLoads{{0, f.early}: 1}
		f.importPiece(f.router, importer.PieceID{Edit: f.beginEdit(f.router, cluster.EditImport, "a"), Piece: 1}, want.lines())
		f.check(f.router.Name, f.readImported(f.router, want))
	})
}

func TestFoldedSchemesComeBackFromASurvivorsDisk(test *testing.T) {
	playFolding(test, 3, "", func(f *folding) {
		folded := f.fold(1)
		f.recoverWithout(f.with(cluster.Control)[:2])
		f.requireVolumes(folded)
	})
}

func TestFoldedSchemesComeBackFromTheViewOnAnOldDisk(test *testing.T) {
	playFolding(test, 1, "", func(f *folding) {
		control := f.with(cluster.Control)[0]
		f.moveUntil(func(line *timeline.Timeline) bool { return line.Version() > 2*timeline.FoldStep })
		image := control.machine.Disk.Copy()
		folded := f.fold(1)
		f.onEvent = func(*host) { clear(f.elected) }
		f.alter(control, func(d *sim.Disk) { d.Restore(image) })
		f.Sleep(10 * time.Second)
		f.requireVolumes(folded)
	})
}

func TestFoldedSchemesThatControlLacksRefuseNoImportForGood(test *testing.T) {
	playFolding(test, 3, "", func(f *folding) {
		f.fold(1)
		f.recoverWithout(f.with(cluster.Control))
		f.giveUp(f.router)
		id := importer.PieceID{Edit: f.beginEdit(f.router, cluster.EditImport, "a")}
		f.insist(f.router, "offering a point", func() error {
			staged, err := f.router.importer.StageLines(id, importedLoads{{0, f.early}: 1}.lines(), time.Nanosecond)
			if err == nil && !staged.Retryable() {
				test.Errorf("the point gets %+v", staged)
			}
			return err
		})
	})
}
