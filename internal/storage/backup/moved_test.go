package backup

import (
	"testing"
	"time"
)

func TestTheBucketOfAClusterThatHasMovedPassesItsCheck(t *testing.T) {
	r := steadyRig(t)
	r.Site = 5
	r.MakeHome()
	r.MustRun(newKeeper(r), 15*time.Second, time.Second)
	if reports, err := NewArchive(r, r.Objects).Check(false); err != nil || len(reports) != 1 || len(reports[0].Problems) > 0 {
		t.Errorf("a check gives %+v and %v", reports, err)
	}
}
