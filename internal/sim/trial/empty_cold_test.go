package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAReadOfColdTimeWithNoPointsNeedsNoColdStore(t *testing.T) {
	inSaver(t, 30*time.Second, func(s *saver) {
		(&poster{s, readings{}, nil}).erase("b", 0, int64(time.Hour)) // Its purge makes the empty time cold.
		s.Sleep(time.Minute)
		s.requireEdit(1, cluster.EditDone)
		s.cold.MaxDelay = time.Hour
		s.writeFor(12)
		began := s.Elapsed()
		stamps, _ := s.read("a", s.Now()-int64(time.Hour))
		s.require(slices.Equal(stamps, s.acked) && s.Elapsed()-began < time.Second, "the read gave %d points after %v", len(stamps), s.Elapsed()-began)
	})
}
