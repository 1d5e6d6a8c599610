package faults

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

// keepDroppingCaches takes the stores' files out of the page cache, so that reads go to the disk as those of a full cluster do.
func (b *breaker) keepDroppingCaches(ctx context.Context) {
	for stores := b.cluster.WithRole(cluster.Store); load.Sleep(ctx, time.Second); {
		for _, p := range stores {
			names, _ := filepath.Glob(filepath.Join(p.Dir(), "groups", "*", "*")) // The pattern is sound.
			for _, name := range names {
				// A file may go at any moment, and so may its disk.
				if file, err := os.Open(name); err == nil {
					_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
					file.Close()
				}
			}
		}
	}
}
