package disk

import (
	"syscall"
	"testing"
)

func TestADiskThatRunsOutOfInodesCountsAsFull(t *testing.T) {
	const blocks = 1 << 20
	for _, c := range []struct {
		files, filesFree uint64
		want             int64
	}{{1e6, 1e5, blocks * BlockBytes}, {0, 0, blocks * BlockBytes}, {1e6, 16, 1 << 20}, {1e6, 0, 0}} {
		if got := freeBytes(&syscall.Statfs_t{Bsize: BlockBytes, Bavail: blocks, Files: c.files, Ffree: c.filesFree}); got != c.want {
			t.Errorf("with %d of %d inodes free, %d bytes are, want %d", c.filesFree, c.files, got, c.want)
		}
	}
}
