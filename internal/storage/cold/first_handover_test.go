package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

func TestNoTimeGoesColdBeforeTheFirstPointIsDue(t *testing.T) {
	r := coldtest.New(t, time.Second)
	_, k := newLeader(r)
	k.coldWanted.Store(false)
	if r.MustRun(k, 60*time.Second, k.Pause()); r.Applied.Below != 0 {
		t.Fatalf("empty time has gone cold: %+v", r.Applied)
	}
	if r.MustRun(k, 30*time.Second, k.Pause()); len(r.Applied.Segments) == 0 {
		t.Fatalf("the first points have not gone cold: %+v", r.Applied)
	}
	audit(r, r.Applied)
}
