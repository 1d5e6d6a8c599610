package editlog

import (
	"maps"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// ReportPause is the least time between two of a router's reports that one edit is getting calls.
	ReportPause = time.Minute
	// A replace keeps those of other tokens waiting until it has gone yieldsAfter without a call. That allows for a lost report.
	yieldsAfter = 3 * ReportPause
	// abandonedAfter is how long an import or a replace may go without a call.
	abandonedAfter  = time.Hour
	abandonedReason = "it got no call for an hour; what it stored stays, and a new edit can store the rest"
)

// errReplacing names neither the edit nor its token, since a limited token may not list them.
var errReplacing = rpc.Errorf(rpc.Overloaded, "another token's replace is running, and only one can; ask again once it has ended, or has had no call for %.0f minutes",
	yieldsAfter.Minutes())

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

// Admit refuses a new replace for now if it would end one that another token is still sending.
func (a *Activity) Admit(view *cluster.View, req *cluster.EditRequest, now time.Duration) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range view.Edits.Records {
		edit := &view.Edits.Records[i]
		if req.Kind != cluster.EditReplace || edit.Kind != cluster.EditReplace || edit.State != cluster.EditRunning || edit.Token == req.Token {
			continue
		}
		if heard, known := a.heard[edit.Number]; !known || now-heard < yieldsAfter {
			return errReplacing
		}
	}
	return nil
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
