package trial

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPartThatIsDroppedBeforeItsRecordIsMadeAgain(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(5)
		dropped := false
		s.vault.changed = func() {
			if drafts := named(s.vault, "/1/draft-"); !dropped && len(named(s.vault, "/1/manifest-")) > 0 {
				dropped = true
				for _, name := range slices.Concat(drafts, named(s.vault, "/1/000000000000-")) {
					s.must(s.vault.Bucket.Delete(name))
				}
			}
		}
		run := s.backUp(time.Hour)
		s.require(run.Attempt == 1 && len(named(s.vault, "/draft-")) == 0, "the backup took attempt %d, and left %v", run.Attempt, named(s.vault, "/draft-"))
		target, _ := s.restored(s.buckets[backupURL])
		target.holdsAll(0)
	})
}

// A group's manifest arrives after a pruning has revoked its draft, and has deleted the objects that no manifest named.
func TestAManifestThatArrivesAfterItsPartWasPrunedMakesNoBackupWhole(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(5)
		whole, saved := s.backUp(time.Hour), s.acked
		before := named(s.vault, "/1/")
		s.writeFor(5)
		s.vault.refuses = func(name string) bool { return strings.Contains(name, "/closing-") }
		_, err := s.runBackup(time.Hour, 3*time.Second)
		s.require(err != nil && len(named(s.vault, "/1/manifest-")) == 2, "the second backup gives %v, and leaves %v", err, named(s.vault, "/1/"))
		for _, name := range named(s.vault, "/1/") {
			if !slices.Contains(before, name) && !strings.Contains(name, "/manifest-") {
				s.must(s.vault.Bucket.Delete(name))
			}
		}
		s.acked = saved
		target, plan := s.restored(s.buckets[backupURL])
		s.require(plan.Until == whole.Began && plan.Unfinished != 0, "a restore takes the backup of %s, and lacks %v", clock(plan.Until), plan.Lacks)
		target.holdsAll(0)
	})
}

// Any upload may arrive late, and then overwrites the copy that a later attempt has read back.
func TestABackupUploadsNoBytesThatWereGarbledOnTheirWay(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(2)
		s.Sleep(25 * time.Second)
		originals := slices.Collect(maps.Values(contentsOf(s.cold.Objects)))
		s.vault.changed = func() {
			for _, name := range slices.Concat(named(s.vault, ".sum."), named(s.vault, ".raw.")) {
				copied := contentsOf(s.vault)[name]
				s.require(slices.ContainsFunc(originals, func(original []byte) bool { return slices.Equal(original, copied) }), "%s is garbled", name)
			}
		}
		s.cold.Garble = 0.5
		_, _ = s.runBackup(0, 10*time.Second) // It may or may not get through.
		s.cold.Garble = 0
		s.Sleep(5 * time.Second)
		s.backUp(0)
		s.require(len(named(s.vault, ".sum.")) > 0, "no segment was copied")
	})
}
