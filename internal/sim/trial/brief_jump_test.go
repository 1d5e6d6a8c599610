package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestTheHorizonIgnoresABriefJumpAsControlResumesLate(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		members := t.with(cluster.Control)
		mend := t.sever(members, members)
		t.restart(t.hosts, time.Second)
		t.Sleep(cluster.HorizonPatience)
		setClocks(members, time.Hour)
		mend()
		t.Sleep(3 * time.Second)
		setClocks(members, 0)
		t.await("writing", recoveryLimit, t.writeEverywhere)
		if ahead := time.Duration(t.routersView().Clock.Horizon - t.Now()); ahead > time.Minute {
			test.Errorf("the horizon is %v ahead", ahead)
		}
	})
}
