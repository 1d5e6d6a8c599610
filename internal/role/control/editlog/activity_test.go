package editlog

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestOnlyARunningEditWithNoCallForAnHourIsAbandoned(t *testing.T) {
	const start = 100 * time.Hour // when the leader first sees the record
	for name, c := range map[string]struct {
		state           cluster.EditState
		lastCall, until time.Duration
		want            cluster.EditState
	}{
		"with a call that was not reported": {cluster.EditRunning, 0, abandonedAfter + ReportPause, cluster.EditRunning},
		"with a later call":                 {cluster.EditRunning, time.Hour, 2 * time.Hour, cluster.EditRunning},
		"with no call":                      {cluster.EditRunning, 0, 2 * time.Hour, cluster.EditFailed},
		"with an old call":                  {cluster.EditRunning, time.Hour, 3 * time.Hour, cluster.EditFailed},
		"that is done":                      {cluster.EditDone, 0, 2 * time.Hour, cluster.EditDone},
		"that is purging":                   {cluster.EditPurging, 0, 2 * time.Hour, cluster.EditPurging},
	} {
		var activity Activity
		view := &cluster.View{}
		view.Edits.Records = []cluster.Edit{{Number: 1, State: c.state}}
		view.Edits = view.Edits.With(activity.FailAbandoned(view, start))
		if c.lastCall > 0 {
			activity.Note(1, start+c.lastCall)
		}
		view.Edits = view.Edits.With(activity.FailAbandoned(view, start+c.until))
		if got := view.Edits.Find(1).State; got != c.want {
			t.Errorf("an edit %s is %s, and should be %s", name, got, c.want)
		}
	}
}
