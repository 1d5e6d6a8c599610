package labelling

import (
	"maps"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// recentFor is how long after its last use a version can still be asked for.
const recentFor = time.Hour

// recent has the versions that a leader has named of late, so that a reader who has begun with one can go on with it. The catalog
// has only the current one, but the files of others stay until they are swept.
type recent struct {
	mu     sync.Mutex
	byLast map[uint64]recentVersion
}

type recentVersion struct {
	Listing
	kept sched.Deadline
}

// choose returns the listing whose Last is wanted if it still has that, and otherwise the current one. Neither has rows.
func (r *recent) choose(rt sched.Runtime, current Listing, wanted uint64) Listing {
	r.mu.Lock()
	defer r.mu.Unlock()
	if earlier, has := r.byLast[wanted]; has && wanted != 0 && wanted < current.Current.Last && earlier.kept.Left() > 0 {
		current = earlier.Listing
	}
	if _, has := r.byLast[current.Current.Last]; !has {
		maps.DeleteFunc(r.byLast, func(_ uint64, v recentVersion) bool { return v.kept.Left() <= 0 })
	}
	r.byLast[current.Current.Last] = recentVersion{current, sched.After(rt, recentFor)}
	return current
}
