package editlog

import (
	"maps"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	// ReportPause is the least time between two of a router's reports that one edit is getting calls.
	ReportPause = time.Minute
	// abandonedAfter is how long an import or a replace may go without a call.
	abandonedAfter  = time.Hour
	abandonedReason = "it got no call for an hour; what it stored stays, and a new edit can store the rest"
)

// Activity records when a leader of control last heard of each running edit. Its times are the leader's elapsed time, so neither
// a jump of the clocks nor a time without control can end an edit. The zero Activity is ready, and any task may use it.
type Activity struct {
	mu    sync.Mutex
	heard map[uint64]time.Duration
}

// Note records that an edit has had a call.
func (a *Activity) Note(number uint64, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.note(number, now)
}

func (a *Activity) note(number uint64, now time.Duration) {
	if a.heard == nil {
		a.heard = map[uint64]time.Duration{}
	}
	a.heard[number] = now
}

// FailAbandoned returns the changes that end the running edits of which nothing has been heard for too long. An edit that it sees
// for the first time counts as heard of now.
func (a *Activity) FailAbandoned(view *cluster.View, now time.Duration) (changes cluster.Edits) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.heard, func(number uint64, _ time.Duration) bool {
		_, ended := Running(view, number)
		return ended != nil
	})
	for _, edit := range view.Edits.Records {
		switch heard, known := a.heard[edit.Number]; {
		case edit.State != cluster.EditRunning:
		case !known:
			a.note(edit.Number, now)
		case now-heard > abandonedAfter+ReportPause:
			edit.State, edit.Reason = cluster.EditFailed, abandonedReason
			changes.Records = append(changes.Records, edit)
		}
	}
	return changes
}
