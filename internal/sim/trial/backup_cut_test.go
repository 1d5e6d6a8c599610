package trial

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// delaying is a bucket that calls before with the name of each upload.
type delaying struct {
	bucket.Bucket
	before func(name string)
}

func (d delaying) Put(name string, data io.Reader, size int64) error {
	d.before(name)
	return d.Bucket.Put(name, data, size)
}

func (d delaying) PutNew(name string, data []byte) error {
	d.before(name)
	return d.Bucket.PutNew(name, data)
}

// writeAt has both meters report some fields.
func (s *saver) writeAt(at int64, more string) {
	s.run("writing", func(h *host) error {
		if result := h.router.Write(fmt.Appendf(nil, "r,meter=a load=1%s %d\nr,meter=z load=2%[1]s %d\n", more, at), time.Nanosecond); result.Accepted != 2 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	if i, found := slices.BinarySearch(s.acked, at); !found {
		s.acked = slices.Insert(slices.Clone(s.acked), i, at)
	}
}

// backUpAround makes a backup, and calls meanwhile after the groups have taken their snapshots and before they copy their open windows.
func (s *saver) backUpAround(meanwhile func()) {
	pass, held, whole := 0, 0, false
	s.buckets[backupURL].Objects = delaying{s.vault, func(name string) {
		if own := pass; own < 2 && strings.Contains(name, ".block") {
			for held++; pass == own; {
				s.Sleep(10 * time.Millisecond)
			}
		}
	}}
	// Each of the two passes over a group's files has a new annex to copy.
	postLate := func() { s.writeAt(s.Now()-int64(30*time.Minute), "") }
	postLate()
	s.Go(func() { whole = s.backUp(0).Whole })
	for _, step := range []func(){postLate, meanwhile} {
		for held < 2 {
			s.require(!whole, "the backup was not held")
			s.Sleep(100 * time.Millisecond)
		}
		step()
		pass, held = pass+1, 0
	}
	for !whole {
		s.Sleep(100 * time.Millisecond)
	}
}

// inEitherBackup restores a backup during which change ran. It does so again with the parts describing the view from before that, as
// those of cluster format 3 do.
func inEitherBackup(t *testing.T, change, check func(*saver), prepare ...func(*saver)) {
	for _, format := range []cluster.Format{3, cluster.Format4} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			inSaver(t, time.Hour, func(s *saver) {
				s.writeFor(1)
				before := s.hosts[0].node.Agent.View().Portrait()
				s.backUpAround(func() { change(s) })
				for name, m := range contentsOf(s.vault).manifests() {
					if m.Cluster = before; format == 3 {
						data := m.Encode()
						s.must(s.vault.Put(name, bytes.NewReader(data), int64(len(data))))
					}
				}
				target, _ := s.restored(s.buckets[backupURL], prepare...)
				check(target)
			}, func(s *cluster.Settings) { s.LateWindow = 10 * time.Minute })
		})
	}
}

func TestABackupDuringAMoveRestoresEachPointOnce(t *testing.T) {
	inEitherBackup(t, func(s *saver) {
		s.run("moving both meters into one group", func(h *host) error {
			_, err := h.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Merge: []timeline.PartitionID{1, 2}}}})
			return err
		})
		s.writeFor(8)
	}, func(restored *saver) {
		for _, at := range restored.acked {
			restored.writeAt(at, "")
		}
		restored.run("reading", func(h *host) error {
			stamps, _, err := readStamps(h, point.Selector{To: restored.Now()})
			restored.require(err != nil || len(stamps) == 2*len(restored.acked), "%d points are read, and %d were sent", len(stamps), 2*len(restored.acked))
			return err
		})
	})
}

func (s *saver) addField(name string) {
	s.run("adding a field", func(h *host) error {
		from := h.node.Agent.View().Settings
		to := from
		to.Fields = append(slices.Clip(from.Fields), name)
		return h.node.Agent.Configure(from, to)
	})
}

// loadLast keeps the last store of a restore from loading the backup until the cluster has formed, and meanwhile has run.
func (s *saver) loadLast(meanwhile func()) {
	first, last, vault := s.hosts[0], s.hosts[2], guard(s.buckets[backupURL])
	vault.hides = func(name string) bool { return strings.Contains(name, ".block") && last.keptDown == 0 }
	s.Go(func() {
		for !first.up() || len(first.node.Agent.View().Groups) < 2 {
			s.Sleep(10 * time.Millisecond)
		}
		last.keptDown++
		last.machine.CutPower()
		for !first.node.Agent.View().Formed() {
			s.Sleep(10 * time.Millisecond)
		}
		meanwhile()
		vault.hides = func(string) bool { return false }
		last.keptDown--
	})
}

func TestAFieldAddedDuringABackupIsNeverRestoredAsAnother(t *testing.T) {
	inEitherBackup(t, func(s *saver) {
		s.addField("kwh")
		s.writeAt(s.Now(), ",kwh=12345")
	}, func(restored *saver) {
		current := slices.Index(restored.hosts[0].node.Agent.View().Settings.Fields, "current")
		for _, h := range restored.hosts {
			for _, p := range h.node.Agent.View().Timeline.Partitions() {
				restored.must(restored.ask(h, func() error {
					cursor, err := h.node.Store.ReplicaScan(p.ID, 10*time.Second)
					if err != nil {
						return err
					}
					return block.Each(cursor, func(series *point.Series) error {
						if current < len(series.Values) && slices.ContainsFunc(series.Values[current], func(v point.Value) bool { return v != point.Missing }) {
							return fmt.Errorf("%s has a current of %s, which was never sent", h.Name, series.Meter)
						}
						return nil
					})
				}))
			}
		}
	}, func(target *saver) { target.loadLast(func() { target.addField("current") }) })
}

// replaceAt corrects both meters' points of a time, and returns the edit's number once it is done.
func (s *saver) replaceAt(at int64) uint64 { return s.finishReplace(s.beginReplace(), at) }

func (s *saver) beginReplace() (number uint64) {
	s.run("beginning a replace", func(h *host) (err error) {
		number, err = h.node.Edits.Begin(cluster.EditRequest{RequestID: fmt.Sprint(s.Now()), Kind: cluster.EditReplace})
		return err
	})
	return number
}

func (s *saver) finishReplace(number uint64, at int64) uint64 {
	s.run("replacing", func(h *host) error {
		piece := importer.PieceID{Edit: number, Piece: 1}
		staged, err := h.importer.StageLines(piece, fmt.Appendf(nil, "r,meter=a load=7 %d\nr,meter=z load=7 %[1]d\n", at), time.Nanosecond)
		for committed := (importer.Committed{}); err == nil && !committed.Done; {
			committed, err = h.importer.Commit(piece, staged.Staged, true)
		}
		return err
	})
	return number
}

func (s *saver) requireEdit(number uint64, state cluster.EditState) {
	edit := s.hosts[0].node.Agent.View().Edits.Find(number)
	s.require(edit != nil && edit.State == state, "edit %d should be %s, and is %+v", number, state, edit)
}

func TestARestoredClusterCallsOnlyThoseEditsDoneThatItHasWhole(t *testing.T) {
	t.Run("from a backup", func(t *testing.T) {
		inSaver(t, time.Hour, func(s *saver) {
			s.writeFor(2)
			whole, half := s.replaceAt(s.acked[0]), uint64(0)
			s.buckets[backupURL].Objects = delaying{s.vault, func(name string) {
				if half == 0 && strings.Contains(name, "/2/") {
					s.Sleep(2 * time.Second)
					half = s.replaceAt(s.acked[1])
				}
			}}
			s.backUp(0)
			target, _ := s.restored(s.buckets[backupURL])
			target.requireEdit(whole, cluster.EditDone)
			target.requireEdit(half, cluster.EditFailed)
		})
	})
	t.Run("from a backup whose snapshots all came first", func(t *testing.T) {
		inSaver(t, time.Hour, func(s *saver) {
			var missed uint64
			s.writeFor(1)
			s.backUpAround(func() { missed = s.replaceAt(s.acked[0]) })
			target, _ := s.restored(s.buckets[backupURL])
			target.requireEdit(missed, cluster.EditFailed)
		})
	})
	t.Run("from the cold store", func(t *testing.T) {
		inSaver(t, time.Hour, func(s *saver) {
			s.writeFor(2)
			whole, half := s.replaceAt(s.acked[0]), s.beginReplace()
			s.writeFor(30)
			guard(s.cold).refuses = func(name string) bool { return strings.Contains(name, "/2/") && strings.Contains(name, ".block") }
			s.finishReplace(half, s.acked[1])
			s.writeFor(10)
			target, _ := s.restored(s.cold)
			target.requireEdit(whole, cluster.EditDone)
			target.requireEdit(half, cluster.EditFailed)
		})
	})
}

func TestARestoreAsksBeforeItTakesTheBackupOfADrillAtTheSameAddresses(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(15)
		drill := &saver{site: newSite(s.World, nil)}
		drill.cold, drill.buckets, drill.control, drill.realm = s.cold, s.buckets, s.control, "drill: "
		for _, h := range s.hosts {
			drill.addMachine(h.Identity).machine.Disk.Restore(h.machine.Disk.Copy())
		}
		s.writeFor(15)
		own := s.backUp(0)
		for range 2 {
			drill.writeFor(2)
			drill.backUp(0)
		}
		_, err := tierOf(s.vault).PlanRestore("", "", math.MaxInt64)
		doubt, asks := errors.AsType[*backup.ChoiceError](err)
		s.require(asks, "a restore says %v", err)
		plan, err := tierOf(s.vault).PlanRestore("", "", doubt.AsOf[1])
		s.require(err == nil && plan.Until == own.Began, "the second choice gives %+v and %v", plan, err)
	})
}

// A backup from before cluster format 5 could take a delete in. The test makes one, by having control list it again after the delete.
func TestARestoreNamesADeleteThatPartOfAnOlderBackupHasTakenIn(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(1)
		run, erased := &backup.Run{}, false
		s.buckets[backupURL].Objects = delaying{s.vault, func(name string) {
			if !erased && strings.Contains(name, "/2/") {
				s.Sleep(2 * time.Second)
				s.run("abandoning", func(h *host) error { return h.node.Agent.As("").AbandonBackup(run.ID) })
				(&poster{saver: s}).erase("z", 0, math.MaxInt64)
				s.run("listing the backup again", func(h *host) error {
					_, err := h.node.Agent.As("").BeginBackup(run.ID, time.Second)
					return err
				})
				erased = true
			}
		}}
		for !run.Whole {
			s.run("backing up", func(h *host) error { return s.advanceBackup(h, run, 0) })
		}
		later := s.plan(s.buckets[backupURL]).LaterDeletes
		s.require(slices.Equal(later, []uint64{1}), "a restore names the deletes %v", later)
	})
}
