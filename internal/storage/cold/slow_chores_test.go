package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

// The other chores take a whole width in each Step, so one handover for each Step would never gain on the backlog.
func TestABacklogGoesColdBesideSlowChores(t *testing.T) {
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, r.Config.HotRetention, time.Second)
	width := k.ages.widths[0]
	r.Clock += 12 * width
	k.chores = append(k.chores, chore{run: func() (bool, error) {
		r.Clock += width
		return true, nil
	}})
	for range 6 {
		r.Seal()
		if _, err := k.Step(); err != nil {
			t.Fatal(err)
		}
	}
	r.Seal()
	k.renew()
	if due := (k.dueBelow() - r.Applied.Below) / width; due > 1 {
		t.Errorf("%d widths are still due to go cold", due)
	}
	audit(r, r.Applied)
}
