package cold

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

// storied is a group of a cluster with a long timeline.
type storied struct {
	*coldtest.Rig
	line *timeline.Timeline
}

// extend adds schemes of 4 kB each, and folds as control would.
func (s *storied) extend(schemes int) {
	for range schemes {
		version := s.line.Version() + 1
		next := timeline.Scheme{Version: version, Reason: strings.Repeat("why ", 1000), Begins: []timeline.Partition{{ID: s.line.NextID(), Group: 1}}}
		if version > 1 {
			next.Effective, next.Ends = int64(version)*int64(time.Second), []timeline.PartitionID{s.line.NextID() - 1}
		}
		var err error
		if s.line, err = s.line.Append(next); err == nil && len(s.line.Schemes()) > 2*timeline.FoldStep {
			s.line, _, err = s.line.Fold()
		}
		if err != nil {
			s.T.Fatal(err)
		}
	}
	s.View.Past, s.View.Schemes = s.line.Past(), s.line.Schemes()
}

func (s *storied) timelines() []string {
	return slices.DeleteFunc(s.Names(), func(name string) bool { return !strings.Contains(name, "/timeline-") })
}

func (s *storied) restorable() error {
	plan, err := backup.NewArchive(s, s.Objects).PlanRestore("", "", math.MaxInt64)
	if err != nil {
		return err
	}
	line, err := plan.Portrait.Timeline()
	if err == nil && (len(plan.Lacks) > 0 || line.Hash() != s.line.Hash() || !reflect.DeepEqual(line.Past().Coarse, s.line.Past().Coarse)) {
		err = fmt.Errorf("a restore has scheme %d of %d, and lacks %q", line.Version(), s.line.Version(), plan.Lacks)
	}
	return err
}

func newStoried(t *testing.T) (*storied, *Keeper) {
	s := &storied{coldtest.NewMerging(t), new(timeline.Timeline)}
	s.extend(300)
	_, k := newLeader(s.Rig)
	s.MustRun(k, 30*time.Second, time.Second)
	return s, k
}

func TestManifestsStaySmallAndRestoreAllOfALongTimeline(t *testing.T) {
	t.Parallel()
	s, k := newStoried(t)
	stored := map[string]bool{}
	for round := range 30 {
		if s.extend(5); round == 20 {
			_, k = newLeader(s.Rig)
		}
		s.MustRun(k, 3*time.Second, time.Second)
		if err := s.restorable(); err != nil {
			t.Fatal(err)
		}
		manifests, _ := k.tier.ListManifests(k.folder)
		if _, err := k.tier.ReadWithTimeline(manifests[0]); err != nil || manifests[0].Size > maxCarriedTimeline+10<<10 {
			t.Fatalf("the oldest manifest has %d bytes, and gives %v", manifests[0].Size, err)
		}
		for _, name := range s.timelines() {
			stored[name] = true
		}
	}
	if s.MustRun(k, time.Minute, time.Second); len(stored) > 10 || len(s.timelines()) != 2 {
		t.Errorf("%d copies of timelines were stored, and %q are left", len(stored), s.timelines())
	}
	s.QuietFrom = s.Clock
	if s.MustRun(k, 6*time.Minute, time.Second); len(s.Names()) > 0 {
		t.Errorf("%q outlive the data", s.Names())
	}
}

func TestATimelineSurvivesADamagedCopyAndIsStoredAgainOnceItIsGone(t *testing.T) {
	t.Parallel()
	s, k := newStoried(t)
	copies := s.timelines()
	s.PutObject(copies[0], make([]byte, k.timeline.Bytes))
	if err := s.restorable(); err != nil {
		t.Fatal(err)
	}
	if _ = s.Objects.Delete(copies[1]); s.restorable() == nil {
		t.Fatal("a restore needs no timeline")
	}
	if reports, err := backup.NewArchive(s, s.Objects).Check(false); err != nil || len(reports[0].Problems) == 0 {
		t.Errorf("the check gave %+v and %v", reports, err)
	}
	s.MustRun(k, 3*time.Second, time.Second)
	if err := s.restorable(); err != nil {
		t.Error(err)
	}
}
