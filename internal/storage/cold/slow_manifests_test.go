package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Each manifest takes over a period, so the next is due as soon as it has been put.
func TestSlowManifestsLeaveTimeForTheWorkThatTheyInterrupt(t *testing.T) {
	r := coldtest.NewMerging(t)
	leader, k := newLeader(r)
	r.MustRun(k, 30*time.Second, time.Second)
	period, manifests := int64(k.ages.period), 0
	leader.Before = func(call string) error {
		if call == "put" {
			r.Clock, manifests = r.Clock+2*period, manifests+1
		}
		return nil
	}
	err := k.labour(0, func(l *objstore.Labour) (err error) {
		for read := 0; read < 40 && err == nil; read++ {
			err = l.Aside(func() error {
				r.Clock += period / 10
				return nil
			})
		}
		return err
	})
	if err != nil || manifests < 3 || manifests > 5 {
		t.Errorf("reads of four periods in all were interrupted by %d manifests (%v)", manifests, err)
	}
}
