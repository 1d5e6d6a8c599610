package trial

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// makeCold returns once some points are cold, and their objects have ceased to change.
func (s *saver) makeCold() {
	s.writeFor(5)
	s.Sleep(2 * time.Minute)
}

// spoil flips bytes in some objects, and leaves their sizes.
func (s *saver) spoil(text string) (mend func()) {
	sound, names := contentsOf(s.cold.Objects), named(s.cold.Objects, text)
	put := func(flip byte) {
		for _, name := range names {
			data := bytes.Clone(sound[name])
			for i := 0; i < len(data); i += 16 {
				data[i] ^= flip
			}
			s.must(s.cold.Objects.Put(name, bytes.NewReader(data), int64(len(data))))
		}
	}
	put(0xff)
	return func() { put(0) }
}

func (s *saver) failToRead() {
	h := s.hosts[0]
	err := s.ask(h, func() error {
		_, _, err := readStamps(h, point.Selector{Meters: []string{"a"}, To: s.Now()})
		return err
	})
	s.require(err != nil, "the read succeeds")
}

func (s *saver) awaitProblem(kind string, wanted bool, limit time.Duration) {
	s.await("a change of "+kind, limit, func() error {
		if s.hasProblem(kind) != wanted {
			return errors.New("status is as it was")
		}
		return nil
	})
}

func TestOneReadOfADamagedColdObjectReachesHealth(t *testing.T) {
	inSaver(t, 20*time.Second, func(s *saver) {
		s.makeCold()
		mend := s.spoil(".raw.")
		s.failToRead()
		s.awaitProblem("cold_damaged", true, 4*time.Second)
		mend()
		s.awaitProblem("cold_damaged", false, time.Minute)
		s.holdsAll(0)
	})
}

func TestOneReadOfDamagedLabelsReachesHealth(t *testing.T) {
	inSaver(t, time.Minute, func(s *saver) {
		newGrid(s).relabel()
		s.spoil(".labels.")
		h := s.hosts[0]
		err := s.ask(h, func() error { _, err := labelling.List(h.node.Agent, point.Selector{}, 10); return err })
		s.require(err != nil, "the labels are read")
		s.awaitProblem("cold_damaged", true, 4*time.Second)
	}, withKinds)
}

func TestAColdObjectThatTheBucketDoesNotGiveReachesHealthUntilItDoes(t *testing.T) {
	inSaver(t, 20*time.Second, func(s *saver) {
		s.makeCold()
		g := guard(s.cold)
		g.hides = func(name string) bool { return strings.Contains(name, ".raw.") }
		s.failToRead()
		s.awaitProblem("cold_unreadable", true, 15*time.Second)
		s.Sleep(20 * time.Second)
		s.require(s.hasProblem("cold_unreadable"), "the problem has ended before its cause")
		g.hides = func(string) bool { return false }
		s.awaitProblem("cold_unreadable", false, 15*time.Second)
	})
}

type deletingNothing struct{ bucket.Bucket }

func (deletingNothing) Delete(string) error { return errors.New("the key may not delete") }

func TestASweepThatKeepsFailingReachesHealth(t *testing.T) {
	inSaver(t, 20*time.Second, func(s *saver) {
		sound := s.cold.Objects
		s.cold.Objects = deletingNothing{sound}
		s.makeCold()
		s.awaitProblem("work_stuck", true, 2*time.Minute)
		s.cold.Objects = sound
		s.awaitProblem("work_stuck", false, time.Minute)
	}, func(s *cluster.Settings) { s.ColdRetention = 16 * time.Minute })
}

func TestNoWorkCountsAsStuckForAnOutageThatHasEnded(t *testing.T) {
	inSaver(t, 7*24*time.Hour, func(s *saver) {
		s.writeFor(5)
		s.cold.Failure = 1
		s.Sleep(200 * time.Second)
		s.cold.Failure = 0
		for range 90 {
			s.Sleep(time.Second)
			s.require(!s.hasProblem("work_stuck"), "work counts as stuck")
		}
		s.require(!s.hasProblem("cold_unreadable"), "the outage has not ended")
	})
}
