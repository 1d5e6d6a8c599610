package trial

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// forget writes points that only the bucket will remember, and then puts every disk back.
func (s *saver) forget() {
	s.writeFor(12)
	images := map[*host]sim.Image{}
	for _, h := range s.hosts {
		images[h] = h.machine.Disk.Copy()
	}
	s.writeFor(6)
	for _, h := range s.hosts {
		h.machine.CutPower()
		h.machine.Disk.Restore(images[h])
	}
}

func TestTheFirstReadAfterARollbackOfAllDisksSaysWhatItLacks(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.forget()
		s.cold.MaxDelay = 200 * time.Millisecond
		stamps, lost := s.read("a", 0)
		s.require(len(lost) > 0, "%d of %d points pass for all", len(stamps), len(s.acked))
	})
}

func TestABackupAfterARollbackOutwaitsManifestsThatCannotBeRead(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.forget()
		mended := s.Elapsed() + 15*time.Second
		guard(s.cold).hides = func(name string) bool { return strings.Contains(name, "manifest-") && s.Elapsed() < mended }
		s.writeFor(2)
		parts := s.backUp(0).Parts
		s.require(len(parts[1].Lacks) > 0 && len(parts[2].Lacks) > 0, "the parts are %+v", parts)
	})
}

func TestAColdStoreThatHangsOrFailsAtAStartRefusesNoHotRead(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		inSaver(t, time.Hour, func(s *saver) {
			s.writeFor(12)
			s.Sleep(5 * time.Second)
			for _, h := range s.hosts {
				h.machine.CutPower()
			}
			if hangs {
				s.cold.MaxDelay = time.Hour
			} else {
				s.cold.Objects = unlisted{s.cold.Objects}
			}
			s.writeFor(1)
			began := s.Elapsed()
			s.read("a", s.acked[0])
			s.require(s.Elapsed()-began < 4*time.Second, "a hot read took %v", s.Elapsed()-began)
		})
	}
}

// unlisted is a bucket whose listings fail.
type unlisted struct{ bucket.Bucket }

func (unlisted) List(string, func(string, int64) error) error {
	return errors.New("the bucket cannot be listed")
}
