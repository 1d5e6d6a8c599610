package trial

import (
	"slices"
	"testing"
	"time"
)

func TestAReadOfColdTimeWithNoPointsNeedsNoColdStore(t *testing.T) {
	inSaver(t, 30*time.Second, func(s *saver) {
		s.Sleep(time.Minute)
		s.cold.MaxDelay = time.Hour
		s.writeFor(12)
		began := s.Elapsed()
		stamps, _ := s.read("a", s.Now()-int64(time.Hour))
		s.require(slices.Equal(stamps, s.acked) && s.Elapsed()-began < time.Second, "the read gave %d points after %v", len(stamps), s.Elapsed()-began)
	})
}
