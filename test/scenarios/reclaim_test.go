package scenarios_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

func TestAGroupThatLosesEveryDiskGetsItsHotBlocksBackFromTheBucket(t *testing.T) {
	own := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 3, Controls: 1}, "--lead=500ms", "--late-window=3s", "--cold-url="+own.url)
	r.writeFor(r.api, 2*time.Second)
	r.awaitMirrored(own.url, time.Now())
	r.wipe("s1", "s2", "s3")
	own.hung.Lock()
	answer := sync.OnceFunc(own.hung.Unlock)
	defer answer()
	r.restart("s1", "s2", "s3")
	r.recoverAll()
	r.awaitProblem("reclaiming", true)
	r.awaitStates("up")
	answer()
	r.awaitSurvey(func(missing int, lost []lostSpan) bool { return missing == 0 && len(lost) > 0 })
	r.command("recover", "--accept-loss")
	r.awaitProblem("reclaiming", false)
	r.checkReadings()
	held := 0
	for _, p := range r.partitions() {
		held += len(r.raw(r.api.Node(r.Process(p.Leader).HTTP).ReplicaReadings(t.Context(), p.ID)))
	}
	if held != len(r.acked) {
		t.Errorf("the leaders' audits have %d of %d points", held, len(r.acked))
	}
}

// awaitMirrored waits until a restore from a cold URL would have all points before a time.
func (r *rig) awaitMirrored(url string, until time.Time) {
	r.Helper()
	objects, err := bucket.OpenS3(url, nil)
	r.must(err)
	localtest.Eventually(r.T, func() error {
		plan, err := backup.NewArchive(sched.Real{}, objects).PlanRestore(url, "", math.MaxInt64)
		if err == nil && (plan.Until < until.UnixNano() || len(plan.Unknown) > 0) {
			err = fmt.Errorf("the bucket has all before %v, but for the groups %v", time.Unix(0, plan.Until), plan.Unknown)
		}
		return err
	})
}
