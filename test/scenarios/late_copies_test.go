package scenarios_test

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

// awaitLateMirrored waits until a restore from a cold URL would have all the late points that have been acknowledged so far.
func (r *rig) awaitLateMirrored(url string) {
	r.Helper()
	now := time.Now()
	objects, err := bucket.OpenS3(url, nil)
	r.must(err)
	localtest.Eventually(r.T, func() error {
		plan, err := backup.NewArchive(sched.Real{}, objects).PlanRestore(url, "", math.MaxInt64)
		if err == nil && plan.LateUntil < now.UnixNano() {
			err = fmt.Errorf("the bucket has the late points from before %v", time.Unix(0, plan.LateUntil))
		}
		return err
	})
}

func TestTheNextBackupHasTheLatePointsOfTimeThatTheLastOneHeld(t *testing.T) {
	backups := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 3}, "--lead=500ms", "--late-window=3s")
	began := time.Now()
	r.write(spread(began)[:10])
	r.command("backup", "--to", backups.url+"/grid")
	time.Sleep(time.Until(began.Add(5 * time.Second)))
	r.write([]key{{"a", began.UnixNano() - 1}, {"z", began.Add(-30 * time.Minute).UnixNano()}})
	r.command("backup", "--to", backups.url+"/grid", "--keep=1ms")
	r.Close()
	r.checkCold("", "--cold-url", backups.url+"/grid")

	target, _ := r.restored(backups.url + "/grid")
	target.acked = maps.Clone(r.acked)
	if len(target.acked) != 12 {
		t.Fatalf("%d points were acknowledged", len(target.acked))
	}
	target.checkReadings()
	target.awaitProblem("restoring", false)
	backups.serve(backups.emptyDir())
	target.Close()
	target.resume()
	target.checkReadings()
}

func TestAGroupThatLosesEveryDiskGetsItsLatePointsBackFromTheBucket(t *testing.T) {
	own := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 3, Controls: 1}, "--lead=500ms", "--late-window=3s", "--cold-url="+own.url)
	r.writeFor(r.api, time.Second)
	onTimeUntil := time.Now()
	for minutes := range time.Duration(40) {
		r.write(spread(time.Now().Add(-(1 + minutes) * time.Minute)))
	}
	r.awaitMirrored(own.url, onTimeUntil)
	r.awaitLateMirrored(own.url)
	r.wipe("s1", "s2", "s3")
	r.restart("s1", "s2", "s3")
	r.recoverAll()
	r.awaitSurvey(func(missing int, lost []lostSpan) bool { return missing == 0 && len(lost) > 0 })
	r.command("recover", "--accept-loss")
	r.awaitProblem("reclaiming", false)
	r.checkReadings()
}

func TestARestoreFromTheColdStoreAloneHasItsLatePointsAndDeclaresAnyOther(t *testing.T) {
	own := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 3}, "--lead=500ms", "--late-window=3s", "--cold-url="+own.url)
	r.write(spread(time.Now().Add(-10 * time.Minute)))
	r.awaitLateMirrored(own.url)
	kept, unmirrored := own.dir, spread(time.Now().Add(-50*time.Minute))
	own.serve(own.emptyDir())
	r.write(unmirrored)
	r.Close()
	own.serve(kept)

	target, _ := r.restored(own.url)
	target.acked = maps.Clone(r.acked)
	target.awaitSurvey(func(missing int, lost []lostSpan) bool { return missing == len(unmirrored) && len(lost) > 0 })
	for k := range r.acked {
		target.write([]key{k})
	}
	target.command("recover", "--accept-loss")
	target.checkReadings()
}
