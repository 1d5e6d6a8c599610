package testbed

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

const evictEvery = 100 * time.Millisecond

// LimitPageCache returns work for bench.Config.Beside that keeps the cluster's files within so many bytes of the page cache, as a
// machine with little memory would. The files that were written last stay, except the cold store's, which a kernel would drop first
// since they are read once at most. It needs no privilege, and a folder that is on a disk.
func (t *Testbed) LimitPageCache(bytes int64) func(context.Context) {
	return func(ctx context.Context) {
		for bench.Sleep(ctx, evictEvery) {
			room := bytes
			for _, file := range newestFirst(t.Dir) {
				if strings.HasPrefix(file.path, filepath.Join(t.Dir, local.ColdStore)) {
					keepCached(file.path, file.Size(), 0)
				} else {
					room -= keepCached(file.path, file.Size(), room)
				}
			}
		}
	}
}

type listed struct {
	fs.FileInfo
	path string
}

// newestFirst lists the files under a folder. It leaves out those that go meanwhile.
func newestFirst(dir string) (files []listed) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				files = append(files, listed{info, path})
			}
		}
		return nil
	})
	slices.SortFunc(files, func(a, b listed) int { return b.ModTime().Compare(a.ModTime()) })
	return files
}

// keepCached evicts a file unless its cached bytes fit the room, and returns how many it had.
func keepCached(path string, size, room int64) (cached int64) {
	f, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	cached = size // A kernel before 6.5 cannot tell.
	var stat unix.Cachestat_t
	if unix.Cachestat(uint(f.Fd()), new(unix.CachestatRange), &stat, 0) == nil {
		cached = int64(stat.Cache) * int64(os.Getpagesize())
	}
	if cached > max(room, 0) {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return cached
}
