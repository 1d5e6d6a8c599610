package trial

import (
	"slices"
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
		heir, _ := s.restored(s.buckets[backupURL])
		heir.holdsAll(0)
	})
}
