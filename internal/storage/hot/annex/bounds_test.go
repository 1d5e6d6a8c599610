package annex

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// postUntil gives a Set postings of 2 MiB until a condition holds, and returns how many MiB that took. The catalog keeps only the last
// unmerged of them, as if merges had replaced the others.
func postUntil(t *testing.T, unmerged int, reached func(*Set, *catalog.Catalog) bool) int {
	s, err := OpenSet(Config{Runtime: sched.Real{}, Limits: DefaultLimits(15*time.Minute, 7*24*time.Hour)}, State{})
	if err != nil {
		t.Fatal(err)
	}
	body, c, postings := make([]byte, 2<<20), new(catalog.Catalog), 0
	for ; !reached(s, c) && postings < 1000; postings++ {
		f := &File{body: body}
		f.Bytes, f.PostedFrom, f.PostedTo, f.Free = int64(len(body)), int64(postings), int64(postings+1), func() {}
		f.Retain()
		s.Receive(f)
		c = &catalog.Catalog{Annexes: append(slices.Clone(c.Annexes[max(0, len(c.Annexes)+1-unmerged):]), f.Annex)}
		s.Follow(c)()
	}
	return 2 * postings
}

func TestALeaderStopsPostingBeforeLivePointsHaveToWait(t *testing.T) {
	const inFlight = 16 // MiB that a leader may have proposed and not applied
	crowded := postUntil(t, 1000, func(s *Set, _ *catalog.Catalog) bool { return s.Crowded() })
	if stops := postUntil(t, 1000, (*Set).Backlogged); stops+inFlight >= crowded {
		t.Errorf("a leader posts %d MiB, and Apply waits from %d MiB on", stops, crowded)
	}
}

func TestPostingsThatMergesKeepUpWithCallForFewCheckpoints(t *testing.T) {
	for unmerged, want := range map[int]int{16: 256, 1000: 96} {
		if got := postUntil(t, unmerged, func(s *Set, _ *catalog.Catalog) bool { return s.Full() }); got != want {
			t.Errorf("with up to %d postings unmerged, a checkpoint is wanted after %d MiB, and should be after %d", unmerged, got, want)
		}
	}
}
