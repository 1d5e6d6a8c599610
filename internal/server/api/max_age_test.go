package api

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// allHot is the control of a cluster that has no cold time.
type allHot struct{ Control }

func (allHot) Status() (*cluster.Status, error) { return &cluster.Status{}, nil }

func TestAMaxAgeThatReachesFoldedTimeIsRefused(t *testing.T) {
	view := cluster.EmptyView()
	view.Settings.HotRetention, view.Clock.Time = time.Minute, int64(100*time.Hour)
	view.Timeline = timeline.Restore(&timeline.Past{Version: timeline.FoldStep, Effective: int64(98 * time.Hour)})
	for age, refused := range map[time.Duration]bool{time.Hour: false, 3 * time.Hour: true} {
		err := manager{allHot{}}.checkMaxAge(SettingsChange{HotRetention: &age, MaxAge: &age}, view)
		if refused != (err != nil) || refused && rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("a max-age of %v gets %v", age, err)
		}
	}
}
