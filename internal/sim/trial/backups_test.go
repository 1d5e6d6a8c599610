package trial

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

func TestBackupsThatFailDeleteNothingOfTheLastWholeOne(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(5)
		whole := s.backUp(time.Nanosecond)
		saved, owed := named(s.vault, "/"), s.acked
		s.vault.refuses = func(name string) bool { return strings.Contains(name, "/2/manifest-") }
		for range 3 {
			s.writeFor(10)
			_, err := s.runBackup(time.Nanosecond, 2*time.Second)
			s.require(err != nil, "a backup without one of its groups was called whole")
		}
		left := named(s.vault, "/")
		s.require(!slices.ContainsFunc(saved, func(name string) bool { return !slices.Contains(left, name) }), "of %v, there are %v", saved, left)
		s.acked = owed
		target, plan := s.restored(s.buckets[backupURL])
		s.require(plan.Until == whole.Began && plan.Unfinished > whole.Began, "the plan is %+v", plan)
		target.holdsAll(0)
	})
}

// A cluster may be lost after any write or deletion of a backup or of its pruning.
func TestTheLastWholeBackupIsSoundAtEveryStepOfTheNext(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(3)
		last, steps := s.backUp(time.Nanosecond), 0
		first := named(s.vault, "manifest-")
		s.vault.changed = func() {
			plan, problems := s.plan(s.buckets[backupURL]), problemsIn(s.vault)
			s.require(plan.Until >= last.Began && len(plan.Lacks)+len(problems) == 0, "the plan is %+v, and the check finds %v", plan, problems)
			steps++
		}
		for round := range 3 {
			s.writeFor(12)
			if round == 0 { // Groups that the first backup lacks get data.
				s.addHost("", cluster.Store)
				s.Sleep(10 * time.Second)
				s.run("moving", func(h *host) error {
					_, err := h.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: 1, To: s.hosts[3].Name}}})
					return err
				})
				s.writeFor(20)
			}
			last = s.backUp(time.Nanosecond)
		}
		left := named(s.vault, "manifest-")
		s.require(steps > 50 && len(left) == 2*len(last.Groups) && !slices.Contains(left, first[0]), "%d steps have left %v", steps, left)
		target, _ := s.restored(s.buckets[backupURL])
		target.holdsAll(0)
	})
}

func TestABackupThatNeverFinishedFailsItsCheck(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(1)
		s.vault.refuses = func(name string) bool { return strings.Contains(name, "/2/") }
		_, failure := s.runBackup(0, 2*time.Second)
		_, refusal := tierOf(s.vault).PlanRestore("", "", math.MaxInt64)
		s.require(failure != nil && refusal != nil && slices.Equal(problemsIn(s.vault), []string{refusal.Error()}),
			"a restore says %v, and the check %v", refusal, problemsIn(s.vault))
	})
}

func TestTheLastBackupIsRestoredAndCheckedThoughTimeAndRevisionsWentBack(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(2)
		images, owed := map[*host]sim.Image{}, s.acked
		for _, h := range s.hosts {
			images[h] = h.machine.Disk.Copy()
			h.machine.ClockError = 5 * time.Minute
		}
		s.Sleep(40 * time.Second)
		abandoned := s.backUp(0)
		for _, h := range s.hosts {
			h.machine.CutPower()
			h.machine.Disk.Restore(images[h])
			h.machine.ClockError = 0
		}
		s.await("starting again", time.Minute, s.whole)
		s.acked = owed
		s.writeFor(2)
		before := named(s.vault, ".block")
		last := s.backUp(0)
		s.require(last.Began < abandoned.Began, "time did not go back")
		target, plan := s.restored(s.buckets[backupURL])
		s.require(plan.Until == last.Began, "the backup of %d was restored, and the last began at %d", plan.Until, last.Began)
		stamps, _ := target.read("a", 0)
		s.require(slices.Equal(stamps, s.acked), "%d of %d points were restored", len(stamps), len(s.acked))

		s.require(len(problemsIn(s.vault)) == 0, "the check finds %v", problemsIn(s.vault))
		s.must(s.vault.Delete(slices.DeleteFunc(named(s.vault, ".block"), func(name string) bool { return slices.Contains(before, name) })[0]))
		s.require(len(problemsIn(s.vault)) == 1, "the last backup has lost an object, and the check finds %v", problemsIn(s.vault))
	})
}

func TestABackupAfterARollbackOfAllDisksNamesTheLoss(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.forget()
		s.Sleep(time.Second)
		s.writeFor(2)
		parts := s.backUp(0).Parts
		s.require(len(parts[1].Lacks) > 0 && len(parts[2].Lacks) > 0, "the parts are %+v", parts)
	})
}

func TestALostColdObjectEndsNoBackupAndTheLastOneWithItsPointsStays(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(2)
		earlier := s.backUp(time.Nanosecond)
		s.Sleep(25 * time.Second)
		for _, name := range named(s.cold.Objects, ".sum.") {
			s.must(s.cold.Objects.Delete(name))
		}
		since := s.Now()
		for range 3 {
			s.writeFor(1)
			parts := slices.Collect(maps.Values(s.backUp(time.Nanosecond).Parts))
			s.require(slices.ContainsFunc(parts, func(p cluster.BackupPart) bool { return len(p.Lacks) > 0 }), "the backup names no loss: %+v", parts)
		}
		plan, err := tierOf(s.vault).PlanRestore("", "", earlier.Began)
		s.require(err == nil && len(plan.Lacks) == 0, "the backup from before the loss gives %+v and %v", plan, err)
		s.require(len(named(s.vault, "/backup-")) == 3, "the records are %v", named(s.vault, "/backup-"))
		// One group loads slowly, while the others already know what they lack.
		target, plan := s.restored(s.buckets[backupURL], func(target *saver) {
			slow := sched.After(s, 20*time.Second)
			s.vault.hides = func(name string) bool {
				return slow.Left() > 0 && strings.Contains(name, "/2/") && strings.Contains(name, ".block")
			}
			s.Go(func() {
				for ; slow.Left() > 0; s.Sleep(time.Second) {
					for _, h := range target.where((*host).up) {
						var status *cluster.Status
						if target.ask(h, func() (err error) { status, err = h.node.Agent.Status(); return err }) == nil {
							s.require(!slices.ContainsFunc(status.Problems, func(p cluster.Problem) bool { return p.Kind == "cold_damaged" }), "the restore would end")
						}
					}
				}
			})
		})
		s.require(len(plan.Unreadable) > 0, "the restore names no loss")
		s.Sleep(2 * time.Second) // for the next reports
		target.await("copying the rest", time.Minute, target.independent)
		s.require(target.hasProblem("cold_damaged"), "status hides the loss")
		s.buckets[backupURL].Failure, target.buckets[backupURL] = 1, s.NewBucket()
		target.holdsAll(since - since%int64(time.Second))
		target.backUp(0)
	})
}

func TestBackupsThatOverlapStillPrune(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		const other = "other"
		s.buckets[other] = s.NewBucket()
		// The groups finish their parts at different times, and each then turns to the other backup.
		s.buckets[other].MaxDelay, s.buckets[backupURL].MaxDelay = 300*time.Millisecond, 300*time.Millisecond
		for range 4 {
			s.writeFor(1)
			runs := []*backup.Run{{}, {}}
			runs[1].URL = other
			for limit := sched.After(s, 2*time.Minute); !runs[0].Whole || !runs[1].Whole; {
				s.require(limit.Left() > 0, "the backups do not end: %+v and %+v", runs[0], runs[1])
				for _, run := range slices.DeleteFunc(slices.Clone(runs), func(run *backup.Run) bool { return run.Whole }) {
					s.run("backing up", func(h *host) error { return s.advanceBackup(h, run, time.Nanosecond) })
				}
			}
		}
		for _, target := range []bucket.Bucket{s.vault, s.buckets[other].Objects} {
			s.require(len(named(target, "/backup-")) == 2 && len(unnamedIn(target)) == 0, "%v are left, and no manifest names %v", named(target, "/backup-"), unnamedIn(target))
		}
	})
}

// unnamedIn returns the blocks that no manifest names.
func unnamedIn(b bucket.Bucket) []string {
	all := contentsOf(b)
	return slices.DeleteFunc(named(b, ".block"), func(name string) bool {
		owner, _, _ := strings.Cut(name, ".")
		return slices.ContainsFunc(named(b, "manifest-"), func(manifest string) bool { return strings.Contains(string(all[manifest]), owner) })
	})
}

func TestABackupCallsASegmentLostOnlyIfItsBytesAreWrongInTheBucket(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(2)
		s.Sleep(25 * time.Second)
		s.cold.Garble = 1
		run, err := s.runBackup(0, 5*time.Second)
		s.require(err != nil, "reads are garbled on their way, and the backup ends with %+v", run.Parts)
		s.cold.Garble = 0
		for name, data := range contentsOf(s.cold.Objects) {
			if strings.Contains(name, "/1/") && strings.Contains(name, ".raw.") {
				data[0] ^= 1
				contents{name: data}.putInto(s.cold.Objects)
			}
		}
		s.Sleep(5 * time.Second)
		parts := s.backUp(0).Parts
		s.require(len(parts[1].Lacks) > 0 && len(parts[2].Lacks) == 0, "group 1 has damaged segments, and the parts are %+v", parts)
	})
}

func TestABackupOverwritesNoSoundSegmentWithADamagedOne(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(1)
		s.Sleep(25 * time.Second)
		s.backUp(0)
		saved := contentsOf(s.vault)
		for name, data := range contentsOf(s.cold.Objects) {
			if strings.Contains(name, ".raw.") {
				data[0] ^= 1
				contents{name: data}.putInto(s.cold.Objects)
			}
		}
		// The next backup cannot tell for a while that its bucket's segments are sound.
		s.buckets[backupURL].Garble = 1
		_, _ = s.runBackup(0, 3*time.Second)
		for _, name := range named(s.vault, ".raw.") {
			s.require(saved[name] == nil || slices.Equal(contentsOf(s.vault)[name], saved[name]), "%s was overwritten", name)
		}
	})
}

func TestABackupTakesNoOtherBucketForOneThatHasLostAll(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(2)
		s.Sleep(25 * time.Second)
		s.cold.Objects = s.NewBucket().Objects
		_, err := s.runBackup(0, 5*time.Second)
		s.require(err != nil, "the backup was called whole")
	})
}

// The saved backup is of cluster format 1. Three later ones failed in one group, and the other groups then deleted their parts of it.
func TestASavedBackupRestores(t *testing.T) {
	files, err := unpack("testdata/backups/1.tar.zst")
	if err != nil {
		t.Fatal(err)
	}
	inSavedSite(t, func(lost *site) error {
		objects := contents{}
		for name, file := range files {
			objects[name] = file.Data
		}
		objects.putInto(lost.cold.Objects)
		// The new clocks are behind its newest points.
		end := savedFrom.Add(savedSeconds * time.Second).UnixNano()
		lost.Sleep(time.Duration(end-lost.Now()) - 30*time.Second)
		s := &saver{site: lost}
		target, plan := s.restored(lost.cold)
		problems, horizon := problemsIn(lost.cold.Objects), target.hosts[0].node.Agent.View().Clock.Horizon
		s.require(len(plan.Lacks)+len(problems) == 0 && plan.Until > end-int64(2*time.Second), "the plan is %+v, and the check finds %v", plan, problems)
		_, newest, _ := savedPoint(savedMeters-1, savedSeconds-1)
		s.require(s.Now() < newest && horizon > newest, "at %d the horizon is %d, and the newest point is of %d", s.Now(), horizon, newest)
		s.require(target.history().Partial && plan.LacksRevocations, "the folded schemes or the revocations are missing with no word")
		s.Sleep(time.Minute)
		return target.ask(target.hosts[0], func() error { return checkSavedPoints(target.hosts[0]) })
	})
}

func TestABackupThatIsRefusedPrunesAsTheLastWholeOneWould(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		var whole *backup.Run
		for range 4 {
			s.writeFor(10)
			whole = s.backUp(time.Hour)
		}
		owed, objects := s.acked, named(s.vault, ".block.")
		s.writeFor(10)
		s.vault.refuses = func(string) bool { return true }
		s.vault.changed = func() {
			s.require(len(problemsIn(s.vault.Bucket)) == 0, "the backup has %v", problemsIn(s.vault.Bucket))
		}
		_, err := s.runBackup(time.Second, 5*time.Second)
		records, left := named(s.vault, "/backup-"), named(s.vault, ".block.")
		s.require(err != nil && len(records) == 2 && len(left) < len(objects), "after %v there are %v, and %d of %d blocks", err, records, len(left), len(objects))
		s.acked, s.vault.changed, s.vault.refuses = owed, func() {}, func(string) bool { return false }
		target, plan := s.restored(s.buckets[backupURL])
		s.require(plan.Until == whole.Began, "the plan is %+v", plan)
		target.holdsAll(0)
	})
}

func TestAGroupThatIsNotRefusedMakesRoomForOneThatIs(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		for range 4 {
			s.writeFor(10)
			s.backUp(time.Hour)
		}
		s.writeFor(1)
		// The room is in the folder of group 1, whose own part fits.
		manifests, blocks := named(s.vault, "/1/manifest-"), named(s.vault, "/1/000000000000-")
		left := func(names []string) int {
			return len(slices.DeleteFunc(named(s.vault, "/1/"), func(name string) bool { return !slices.Contains(names, name) }))
		}
		s.vault.refuses = func(name string) bool {
			return strings.Contains(name, "/2/") && (left(manifests) > 2 || left(blocks) == len(blocks))
		}
		s.vault.changed = func() {
			s.require(len(problemsIn(s.vault.Bucket)) == 0, "the backup has %v", problemsIn(s.vault.Bucket))
		}
		s.backUp(time.Second)
		target, _ := s.restored(s.buckets[backupURL])
		target.holdsAll(0)
	})
}
