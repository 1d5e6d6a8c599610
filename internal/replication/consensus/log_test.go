package consensus

import (
	"path"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// slowReader is a node's disk and clock. The simulator cannot wait under a lock, so a read moves the clock on instead.
type slowReader struct {
	sched.Runtime
	disk.FS
	perByte, spent time.Duration
	failure        error // of every read of the log
}

func (s *slowReader) Elapsed() time.Duration { return s.Runtime.Elapsed() + s.spent }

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
	if f.reader.failure != nil && path.Dir(f.name) == durable.LogDir {
		return 0, f.reader.failure
	}
	f.reader.spent += time.Duration(len(p)) * f.reader.perByte
	return f.File.ReadAt(p, offset)
}

func TestALeaderRestsAsLongAsItReadsItsLogForALaggingFollower(t *testing.T) {
	const entryBytes, perByte = 64 << 10, 100 * time.Nanosecond
	runTrio(t, 1, func(g *trio) {
		mend := g.w.Cut("a", "c")
		for range 5 * cacheBytes / entryBytes {
			if _, err := g.replica(0).Commit(make([]byte, entryBytes), time.Second); err != nil {
				t.Fatal(err)
			}
		}
		leader, missed, start := &g.readers[0], g.replica(0).Report().LastIndex, g.w.Elapsed()
		leader.perByte = perByte
		mend()
		for g.replica(2).Report().LastIndex < missed && g.w.Elapsed() < start+time.Minute {
			g.w.Sleep(time.Millisecond)
			if free := g.w.Elapsed() - start; leader.spent > free+2*diskReadBytes*perByte {
				t.Fatalf("the leader has read for %v, and was free for only %v", leader.spent, free)
			}
		}
		if reached := g.replica(2).Report().LastIndex; reached < missed || leader.spent < cacheBytes*perByte {
			t.Errorf("the follower has %d entries of %d, after %v of reading", reached, missed, leader.spent)
		}
		t.Logf("it caught up in %v, beside %v of reading", g.w.Elapsed()-start, leader.spent)
	})
}

func TestALeaderWithNoRoomLetsAFollowerGainSlowly(t *testing.T) {
	const entryBytes, period = 64 << 10, 10 * time.Millisecond
	runTrio(t, 1, func(g *trio) {
		var writes int64
		leader := g.hosts[0]
		leader.Scheduler = admit.NewScheduler(leader.Runtime, admit.Machine{
			Cores: 1, Idle: func() time.Duration { return 0 },
		})
		write := func() {
			next := g.w.Elapsed() + period
			if _, err := g.replica(0).Commit(make([]byte, entryBytes), time.Second); err != nil {
				t.Fatal(err)
			}
			writes++
			leader.Scheduler.Busy()
			g.w.Sleep(next - g.w.Elapsed())
		}
		mend := g.w.Cut("a", "c")
		const missed = 5 * cacheBytes / entryBytes
		for range missed {
			write()
		}
		mend()
		for g.replica(2).Report().LastIndex+2 < g.replica(0).Report().LastIndex && writes < 3*missed {
			write()
		}
		// It gains one entry for each new one, and little more, even among those that are still in memory.
		if took := writes - missed; took < missed*9/10 || took > missed {
			t.Errorf("the follower made up for %d entries beside %d new ones", missed, took)
		}

		mend = g.w.Cut("a", "c")
		for range missed / 5 {
			write()
		}
		mend()
		for limit := g.w.Elapsed() + 10*time.Second; g.replica(2).Report().LastIndex < g.replica(0).Report().LastIndex; g.w.Sleep(period) {
			if writes++; g.w.Elapsed() > limit {
				t.Fatal("the follower does not catch up while only the node's other groups take writes")
			}
		}
	})
}
