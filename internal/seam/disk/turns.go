package disk

import (
	"path"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// turnBytes leaves room for one sync of a large file, and for a few small files beside it.
	turnBytes = sealedSyncBytes * 3 / 2
	// A large turn that takes longer than slowTurn is kept unused for restFactor times the excess, and for longestRest at most.
	slowTurn, restFactor, longestRest = 20 * time.Millisecond, 4, time.Second
)

// TakingTurns returns an FS on which the files with chosen names take turns to be synced and removed. A disk serves its requests
// roughly in order, so a sync of the log then waits for at most turnBytes of theirs, however many tasks write them. They leave a slow
// disk idle for most of the time. See journal/backlog-and-the-disk.md.
func TakingTurns(rt sched.Runtime, fsys FS, chosen func(name string) bool) FS {
	return turnFS{fsys, rt, sched.NewSemaphore(rt, turnBytes), chosen}
}

type turnFS struct {
	FS
	rt     sched.Runtime
	free   *sched.Semaphore // in bytes
	chosen func(name string) bool
}

// inTurn runs an operation that loads the disk as much as writing so many bytes does.
func (t turnFS) inTurn(bytes int64, operation func() error) error {
	bytes = min(bytes, sealedSyncBytes)
	t.free.Acquire(bytes, sched.Forever)
	defer t.free.Release(bytes)
	began := t.rt.Elapsed()
	err := operation()
	if excess := t.rt.Elapsed() - began - slowTurn; excess > 0 {
		sched.Sleep(t.rt, min(restFactor*excess, longestRest)*time.Duration(bytes)/sealedSyncBytes)
	}
	return err
}

func (t turnFS) Create(file string) (File, error) {
	f, err := t.FS.Create(file)
	if err != nil || !t.chosen(path.Base(file)) {
		return f, err
	}
	return &turnFile{File: f, fs: t}, nil
}

func (t turnFS) RemoveAll(file string) error {
	if !t.chosen(path.Base(file)) {
		return t.FS.RemoveAll(file)
	}
	return t.inTurn(sealedSyncBytes, func() error { return t.FS.RemoveAll(file) })
}

// A turnFile must be written and synced by one task at a time.
type turnFile struct {
	File
	fs       turnFS
	unsynced int64
}

func (f *turnFile) WriteAt(p []byte, offset int64) (int, error) {
	f.unsynced += int64(len(p))
	return f.File.WriteAt(p, offset)
}

func (f *turnFile) Sync() error {
	bytes := f.unsynced
	f.unsynced = 0
	return f.fs.inTurn(bytes, f.File.Sync)
}
