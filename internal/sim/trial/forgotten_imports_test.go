package trial

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// forgetting is a cluster in which all nodes go back to before an import, but for the store that leads the group of the labels.
type forgetting struct {
	*trial
	router, third *host
	old           []*host
	images        []sim.Image
	wanted        string // the number of the import whose tables may be listed
}

func playForgetting(test *testing.T, script func(*forgetting), changes ...func(*cluster.Settings)) {
	test.Parallel()
	play(test, controlApart(3), func(t *trial) {
		t.awaitRecords()
		t.onEvent = func(*host) { clear(t.elected) } // The old disks count their terms anew.
		f := &forgetting{trial: t, router: t.with(cluster.Router)[0], third: t.leading(labels.Group), wanted: "2"}
		f.old = t.where(func(h *host) bool { return h != f.third })
		script(f)
	}, append(changes, func(s *cluster.Settings) { s.Autopilot = false })...)
}

func (f *forgetting) copyOld() {
	for _, h := range f.old {
		f.images = append(f.images, h.machine.Disk.Copy())
	}
}

func (f *forgetting) putOldBack() {
	for i, h := range f.old {
		f.takeDown(h, true)
		h.machine.Disk.Restore(f.images[i])
	}
	for _, h := range f.old {
		h.keptDown = 0
	}
}

// throughout repeats a check for a while.
func (f *forgetting) throughout(while time.Duration, check func()) {
	for end := f.Elapsed() + while; f.Elapsed() < end; f.Sleep(time.Second) {
		check()
	}
}

func (f *forgetting) importAt(id importer.PieceID, at int64) {
	var lines []byte
	for _, meter := range f.meters {
		lines = fmt.Appendf(lines, "_,meter=%s load=1 %d\n", meter, at)
	}
	if refused := f.importPiece(f.router, id, lines); refused > 0 {
		f.Fail(fmt.Errorf("%d points are refused", refused))
	}
}

// requireNoSilentLack fails if a read lacks a point of importAt, and says nothing of that. It returns how many reads were answered.
func (f *forgetting) requireNoSilentLack(at int64) (answered int) {
	for _, meter := range f.meters {
		_ = f.ask(f.router, func() error { // A refusal is no wrong answer.
			selector := point.Selector{Meters: []string{meter}, From: at, To: at + 1}
			answer, err := f.router.reader.Run(context.Background(), plan.Plan{Scan: selector, Terms: plan.Terms{Timeout: time.Second}})
			found := false
			lost, err := rowsOf(answer, err, func(*query.Rows, int) { found = true })
			if err != nil {
				return err
			}
			if answered++; !found && len(lost)+len(answer.Doubts()) == 0 {
				f.Fail(fmt.Errorf("lost: the imported point of %s is missing, with no doubt and no loss", meter))
			}
			return nil
		})
	}
	return answered
}

// forgetImport has the old disks forget an import of history, while the third store is cut off and runs on. It returns its time.
func (f *forgetting) forgetImport(thirdHasIt bool, meanwhile func()) (at int64, mend func()) {
	at = point.AlignDown(f.daysAgo(30), int64(24*time.Hour))
	// The import begins before the disks are copied. Control would otherwise lack its order, and doubt every read for that.
	edit := f.beginEdit(f.router, cluster.EditImport, "a")
	f.importAt(importer.PieceID{Edit: edit}, f.daysAgo(100))
	second := importer.PieceID{Edit: edit, Piece: 1}
	f.Sleep(2 * witnessTime)
	if f.copyOld(); thirdHasIt {
		f.importAt(second, at)
		f.Sleep(time.Second)
	}
	mend = f.isolate([]*host{f.third})
	if !thirdHasIt {
		f.Sleep(2 * witnessTime)
		f.importAt(second, at)
	}
	meanwhile()
	f.putOldBack()
	return at, mend
}

// loseManifests removes those that the bucket has gained since a listing.
func (f *forgetting) loseManifests(before []string) {
	for _, name := range f.manifests() {
		if !slices.Contains(before, name) {
			f.check("losing a manifest", f.cold.Objects.Delete(name))
		}
	}
}

func (f *forgetting) manifests() (names []string) {
	f.check("listing", f.cold.Objects.List("", func(name string, _ int64) error {
		if strings.Contains(name, "manifest-") {
			names = append(names, name)
		}
		return nil
	}))
	return names
}

func TestOnlyTheThirdDiskShowsAForgottenImport(test *testing.T) {
	playForgetting(test, func(f *forgetting) {
		before := f.manifests()
		at, mend := f.forgetImport(true, func() { f.loseManifests(before) })
		f.Sleep(10 * time.Second)
		mend()
		f.Sleep(30 * time.Second)
		if f.requireNoSilentLack(at) != len(f.meters) {
			test.Error("reads are refused")
		}
	})
}

// The third store has run since before the lost history's manifests, but is no witness against them.
func TestOnlyTheBucketShowsAForgottenImportToAStoreThatRanOn(test *testing.T) {
	playForgetting(test, func(f *forgetting) {
		at, mend := f.forgetImport(false, func() {})
		mend()
		f.Sleep(5 * time.Second)
		f.throughout(20*time.Second, func() { f.requireNoSilentLack(at) })
		if f.requireNoSilentLack(at) != len(f.meters) {
			test.Error("reads are refused")
		}
	})
}

func TestAForgottenImportIsDoubtedWhileNeitherTheBucketNorTheThirdDiskAnswers(test *testing.T) {
	playForgetting(test, func(f *forgetting) {
		at, _ := f.forgetImport(true, func() { f.cold.Failure = 1 })
		f.Sleep(15 * time.Second)
		if f.requireNoSilentLack(at) == 0 {
			test.Error("all reads are refused")
		}
	})
}

// importTables makes a version of the labels, and one of the exchanges.
func (f *forgetting) importTables(number int) {
	f.labelA(f.router, fmt.Sprint(number))
	f.insist(f.router, "declaring an exchange", func() error {
		job := labelling.NewExchangeImport(f.router.node.Agent, f.Rand(), "")
		defer job.Close()
		f.check("a row", job.AddExchange(labels.Exchange{Meter: fmt.Sprint(number), Field: "load", At: 1}))
		_, err := job.Commit(true)
		return err
	})
}

// listTables fails the trial if a listing shows other tables than the wanted ones.
func (f *forgetting) listTables() error {
	agent := f.router.node.Agent
	return f.ask(f.router, func() error {
		labelled, err := labelling.List(agent, point.Selector{}, 1)
		if err == nil && (len(labelled.Rows) != 1 || labelled.Rows[0].Values[0] != f.wanted) {
			f.Fail(fmt.Errorf("lost: the labels are %+v", labelled.Rows))
		}
		exchanged, failure := labelling.ListExchanges(agent, point.Selector{}, 1)
		if failure == nil && (len(exchanged.Rows) != 1 || exchanged.Rows[0].Meter != f.wanted) {
			f.Fail(fmt.Errorf("lost: the exchanges are %+v", exchanged.Rows))
		}
		return errors.Join(err, failure)
	})
}

// forgetTables has the old disks forget the second import of tables, while the third store is cut off. Control misses that import.
func (f *forgetting) forgetTables(meanwhile func()) (mend func()) {
	f.importTables(1)
	f.Sleep(2 * witnessTime)
	f.copyOld()
	for _, h := range f.with(cluster.Control) {
		f.takeDown(h, true)
	}
	f.importTables(2)
	f.Sleep(time.Second)
	mend = f.isolate([]*host{f.third})
	meanwhile()
	f.putOldBack()
	f.Sleep(10 * time.Second)
	return mend
}

// The bucket alone would take a quarter of an hour here, since it waits for a rival to show itself.
func TestForgottenTablesComeBackWithTheThirdDisk(test *testing.T) {
	playForgetting(test, func(f *forgetting) {
		earlier := point.Selector{To: f.Now()}
		mend := f.forgetTables(func() {})
		if f.listTables() == nil {
			test.Error("the tables were not forgotten")
		}
		f.check("a read of points", f.ask(f.router, func() error { return f.read(f.router, earlier, false) }))
		mend()
		f.await("the later tables", time.Minute, func() error { return f.listTables() })
	})
}

// A drill leaves the same in the bucket.
func TestForgottenTablesThatOnlyTheBucketShowsAwaitAnOperator(test *testing.T) {
	for name, drops := range map[string]bool{"taken": false, "dropped": true} {
		test.Run(name, func(test *testing.T) {
			playForgetting(test, func(f *forgetting) {
				mend := f.forgetTables(func() { f.takeDown(f.third, true); f.third.machine.Disk.Wipe() })
				mend()
				f.third.keptDown--
				f.throughout(time.Minute, func() {
					if f.listTables() == nil {
						f.Fail(errors.New("the tables are taken unasked"))
					}
				})
				f.requireProblem("orders_in_doubt")
				f.dropsOrder = func(cluster.LackedOrder) bool { return drops }
				if drops {
					f.wanted = "1"
				}
				f.giveUp(f.router)
				f.await("the tables", time.Minute, f.listTables)
				f.Sleep(time.Minute)
				if f.routersView().OrdersInDoubt() {
					test.Error("the operator is asked again")
				}
			}, func(s *cluster.Settings) { s.LateWindow = 30 * time.Second })
		})
	}
}

func TestTablesAreRefusedAtOnceWhileNeitherTheBucketNorTheThirdDiskAnswers(test *testing.T) {
	playForgetting(test, func(f *forgetting) {
		f.forgetTables(func() { f.cold.Failure = 1 })
		f.Sleep(10 * time.Second)
		began := f.Elapsed()
		if err := f.listTables(); err == nil || f.Elapsed()-began > time.Second {
			test.Errorf("after %v a listing gets %v", f.Elapsed()-began, err)
		}
	})
}

func TestForgottenTablesThatNoManifestNamesAreRefused(test *testing.T) {
	playForgetting(test, func(f *forgetting) {
		before := f.manifests()
		f.forgetTables(func() { f.loseManifests(before) })()
		f.requireProblem("cold_damaged", "labels import --replace")
		if f.listTables() == nil {
			test.Error("tables are listed")
		}
	})
}
