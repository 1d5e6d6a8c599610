package backup

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// cramped is a bucket with room for so many of the objects that hold points, and whose deletions can fail.
type cramped struct {
	bucket.Bucket
	room     int
	undelete string // it does not delete an object with this in its name
}

func (c *cramped) names(text string) (names []string) {
	_ = c.List("", func(name string, _ int64) error { // A bucket in memory does not fail.
		if strings.Contains(name, text) {
			names = append(names, name)
		}
		return nil
	})
	return names
}

func (c *cramped) Put(name string, data io.Reader, size int64) error {
	if strings.Contains(name, objstore.CopySuffix) && len(c.names(objstore.CopySuffix)) >= c.room {
		return errors.New("the bucket is full")
	}
	return c.Bucket.Put(name, data, size)
}

func (c *cramped) Delete(name string) error {
	if c.undelete != "" && strings.Contains(name, c.undelete) {
		return errors.New("the store has died")
	}
	return c.Bucket.Delete(name)
}

// finish takes the steps of a backup that follow its parts.
func finish(b *Job) error {
	b.Request.Parts = map[timeline.GroupID]cluster.BackupPart{1: b.Part}
	if err := b.Record(); err != nil {
		return err
	}
	return b.Prune()
}

// requireRestorable requires a restore to take a backup, and a check to find all its objects.
func requireRestorable(g *gapped, target bucket.Bucket, began int64) {
	g.T.Helper()
	if plan, err := NewArchive(g, target).PlanRestore("", "", began); err != nil || plan.Until != began || len(plan.Lacks) > 0 {
		g.T.Fatalf("the backup of %d gives %+v and %v", began, plan, err)
	}
}

func TestThePartsOfFailedBackupsGiveWayInAFullBucket(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		target := &cramped{Bucket: membucket.New(), room: 5}
		g := backingUpTo(coldtest.New(t, time.Second), target)
		whole := []int64{g.backUp(), g.backUp()}
		for range 3 { // The second group is away.
			b := g.nextBackup()
			if b.Request.Groups = append(b.Request.Groups, 2); b.Copy() != nil {
				t.Fatal("the part does not fit")
			}
			if earlier {
				g.rewrite(b, func(part *catalog.Backup) { part.Draft = "" })
			}
		}
		g.keep = day
		if err := g.nextBackup().Copy(); !errors.Is(err, objstore.ErrNotPut) {
			t.Fatalf("the full bucket gives %v", err)
		}
		for _, began := range append(whole, g.backUp()) {
			requireRestorable(g, target, began)
		}
	}
}

func TestWhatAnInterruptedPruningLeftGoesWithTheNext(t *testing.T) {
	target := &cramped{Bucket: membucket.New(), room: 5, undelete: objstore.CopySuffix}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	g.keep = day
	for range 5 {
		g.backUp()
	}
	g.keep = time.Second
	if err := g.nextBackup().Copy(); err == nil || len(target.names(objstore.ManifestPrefix)) != 2 {
		t.Fatalf("the full bucket gives %v, and has %v", err, target.names(objstore.ManifestPrefix))
	}
	target.undelete = ""
	_ = g.nextBackup().Copy() // It is refused, and makes room.
	requireRestorable(g, target, g.backUp())
}

// pausing lets something happen before one of its calls.
type pausing struct {
	*busy
}

func (p pausing) Put(name string, data io.Reader, size int64) error {
	p.count()
	return p.Bucket.Put(name, data, size)
}

func (p pausing) Delete(name string) error {
	p.count()
	return p.Bucket.Delete(name)
}

// Each side is paused at each of its calls in turn while the other runs. The group's segments are merged in between, so the
// paused backup counts on objects that the group no longer has.
func TestNoBackupIsRecordedWithoutWhatAnotherHasPruned(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for _, prunerPauses := range []bool{false, true} {
		for call, reached := 1, true; reached; call++ {
			r, target := coldtest.NewMerging(t), membucket.New()
			paused := pausing{&busy{Bucket: target, calls: call}}
			slow, quick := backingUpTo(r, target), backingUpTo(r, target)
			r.MustRun(quick.keeper, 25*time.Second, time.Second)
			if len(r.Applied.Segments) == 0 {
				t.Fatal("nothing is cold")
			}
			slow.own = opening(slow.Leader, paused)
			saver, pruner := slow.nextBackup(), quick.nextBackup()
			if prunerPauses {
				saver.Own, pruner.Own = pruner.Own, saver.Own
			}
			r.Clock -= int64(2 * time.Minute)
			var saved error
			merge := func() { r.MustRun(quick.keeper, 30*time.Second, time.Second) }
			if reached = false; prunerPauses {
				if saved = saver.Copy(); saved != nil {
					t.Fatal(saved)
				}
				merge()
				paused.meanwhile = func() { reached, saved = true, finish(saver) }
				_ = pruner.MakeRoom() // What it reads may have changed.
			} else {
				paused.meanwhile = func() {
					reached = true
					merge()
					_ = pruner.MakeRoom()
				}
				if saved = saver.Copy(); saved == nil {
					saved = finish(saver)
				}
			}
			if !reached {
				continue
			}
			records, err := NewArchive(r, target).listRecords(coldtest.ClusterID)
			if outcomes[len(records) > 0]++; err != nil || saved == nil && len(records) == 0 {
				t.Fatalf("paused at call %d, the backup gives %v, and has no record: %v", call, saved, err)
			}
			if len(records) > 0 {
				requireRestorable(slow, target, saver.Request.Began)
			}
		}
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("%d backups were recorded, and %d dropped", outcomes[true], outcomes[false])
	}
}
