package consensus

import (
	"path"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// slowReader is a node's disk, whose log is slow to read or fails.
type slowReader struct {
	rt sched.Runtime
	disk.FS
	delay   time.Duration
	failure error
	reads   int
}

func (s *slowReader) Open(name string) (disk.File, error) {
	file, err := s.FS.Open(name)
	return slowFile{file, name, s}, err
}

func (s *slowReader) Create(name string) (disk.File, error) {
	file, err := s.FS.Create(name)
	return slowFile{file, name, s}, err
}

type slowFile struct {
	disk.File
	name   string
	reader *slowReader
}

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	if s := f.reader; path.Dir(f.name) == durable.LogDir {
		if s.reads++; s.failure != nil {
			return 0, s.failure
		}
		sched.Sleep(s.rt, s.delay)
	}
	return f.File.ReadAt(p, offset)
}

func TestNoWriteWaitsForALeadersReadOfItsLog(t *testing.T) {
	const entryBytes = 64 << 10
	runTrio(t, 1, func(g *trio) {
		mend := g.w.Cut("a", "c")
		for range 2 * cacheBytes / entryBytes {
			if _, err := g.replica(0).Commit(make([]byte, entryBytes), time.Second); err != nil {
				t.Fatal(err)
			}
		}
		missed := g.replica(0).Report().LastIndex
		g.readers[0].delay = 50 * time.Millisecond
		mend()
		if wait := g.write(10 * time.Second); wait > 30*time.Millisecond {
			t.Errorf("a write waited %v", wait)
		}
		if reached := g.replica(2).Report().LastIndex; reached < missed || g.readers[0].reads < cacheBytes/entryBytes {
			t.Errorf("the follower has %d entries of %d, after %d reads", reached, missed, g.readers[0].reads)
		}
	})
}
