package disk_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// syncsBeside returns the sorted times of a log's syncs on a simulated disk of 32 MiB a second, while eight tasks write large files.
func syncsBeside(t *testing.T, label string) (waits []time.Duration) {
	var writing, logging error
	err := sim.Run(1, func(w *sim.World) {
		machine := w.NewMachine("store")
		machine.Disk.BytesPerSecond = 32 << 20
		p, done := machine.Boot(), false
		fsys := disk.TakingTurns(p, p.FS(), func(name string) bool { return strings.HasPrefix(name, "chosen") })
		p.Go(func() {
			writing = sched.Parallel(p, 8, 8, func(i int) error {
				file, err := disk.CreateSealed(fsys, ".", fmt.Sprint(label, i))
				for n := 0; err == nil && n < 4; n++ {
					_, err = file.Write(make([]byte, 1<<20))
				}
				if err == nil {
					_, err = file.Seal()
				}
				return err
			})
			done = true
		})
		for ; !done && logging == nil; w.Sleep(10 * time.Millisecond) {
			began := w.Elapsed()
			logging = disk.WriteFile(fsys, "log", []byte("entry"))
			waits = append(waits, w.Elapsed()-began)
		}
	})
	if err = errors.Join(err, writing, logging); err != nil {
		t.Fatal(err)
	}
	slices.Sort(waits)
	return waits
}

func TestTheLogWaitsForOneSyncOfTheFilesThatTakeTurns(t *testing.T) {
	const oneSync = 70 * time.Millisecond
	if waits := syncsBeside(t, "chosen"); slices.Max(waits) > oneSync || waits[len(waits)/2] > oneSync/10 {
		t.Errorf("beside files that take turns, the log's syncs took %v", waits)
	}
	if waits := syncsBeside(t, "other"); slices.Max(waits) < 4*oneSync {
		t.Errorf("other files should take no turns, but the log's syncs took only %v", waits)
	}
}
