package cluster

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// FloorStep is how far a group's floor rises at a time.
func (s *Settings) FloorStep() time.Duration { return s.LateWindow / 30 }

// FeedLag is how long time stays hot past the hot retention, because the newest position of the change feed is that old. It is 0 for a
// late window of seconds, which is for demos and tests that want to see time go cold promptly.
func (s *Settings) FeedLag() time.Duration {
	if s.LateWindow < time.Minute {
		return 0
	}
	return s.LateWindow + s.FloorStep() + s.Pulse()
}

// DueFloor returns the floor that closes the time which has left the late window. It follows cluster time alone, so floors
// wait while control is away, and no store's own clock can make a point late.
func (v *View) DueFloor() int64 { return point.AlignDown(v.Oldest(), int64(v.Settings.FloorStep())) }

// DueFloorOf is DueFloor for one group, which may have closed more in a lost history.
func (v *View) DueFloorOf(group timeline.GroupID) int64 {
	if int(group) >= len(v.Groups) {
		return v.DueFloor()
	}
	return max(v.DueFloor(), v.Groups[group].ClosedBelow)
}
