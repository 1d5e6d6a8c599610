package cold

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// AddClosed counts the points, and finds a clash at one time.
func (l *leader) AddClosed(points *batch.Points) (outcomes []point.Outcome, _ error) {
	for _, stamp := range points.Times {
		if stamp == l.clashAt {
			outcomes = append(outcomes, point.Conflict)
		} else {
			outcomes, l.added = append(outcomes, point.Stored), l.added+1
		}
	}
	return outcomes, nil
}

func (l *leader) Declare(gap cluster.Gap) bool {
	l.asked = gap
	return l.declares
}

// strandedRig has a stranded copy of its first 30 points, and blocks of its own in that time.
func strandedRig(t *testing.T) (r *rig, l *leader, mirror *Keeper, stranded catalog.Copy) {
	r = newRig(t, time.Second)
	r.now += int64(time.Minute)
	var file bytes.Buffer
	info, err := writeAll(r.written(origin, origin+10*r.interval), 1)(&file)
	stranded = catalog.Copy{Block: catalog.Block{Name: disk.NameOf("lost", file.Bytes()), From: info.From, To: info.To, Points: info.Rows, Bytes: info.Size}, Object: "copy"}
	if err == nil {
		err = r.bucket.Put(fileOfCopy(stranded).stripe(0), &file, info.Size)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.rebuiltAt = r.now
	r.catalog = &catalog.Catalog{Format: cluster.Format2, RebuiltAt: r.rebuiltAt, Stranded: []catalog.Copy{stranded}}
	l, k := r.newLeader()
	return r, l, k.tier.NewMirror(l, k.editor, nil), stranded
}

func TestTimeDoesNotGoColdWithoutItsStrandedBlocks(t *testing.T) {
	r, _, _, _ := strandedRig(t)
	_, k := r.newLeader()
	if r.mustRun(k, 3*time.Hour, time.Minute); r.catalog.Below > origin || len(r.catalog.Stranded) == 0 {
		t.Fatalf("the block was given up: %+v", r.catalog)
	}
}

func TestAStrandedCopyThatOverlapsABlockGivesAllItsPoints(t *testing.T) {
	r, l, mirror, stranded := strandedRig(t)
	_ = r.run(mirror, time.Second, time.Second) // The rig has no block to mirror.
	if l.added != stranded.Points || len(r.catalog.Stranded) > 0 || l.asked.ID != 0 {
		t.Fatalf("%d points were added, with the gap %+v, to %+v", l.added, l.asked, r.catalog)
	}
}

func TestAStrandedCopyStaysUntilWhatItCannotGiveIsDeclared(t *testing.T) {
	for _, missing := range []bool{false, true} {
		r, l, mirror, stranded := strandedRig(t)
		l.clashAt = origin + r.interval
		want := [2]int64{l.clashAt, l.clashAt + 1}
		if missing {
			want = [2]int64{stranded.From, stranded.To}
			_ = r.bucket.Delete(fileOfCopy(stranded).stripe(0))
		}
		_ = r.run(mirror, 5*time.Second, time.Second)
		if got := [2]int64{l.asked.From, l.asked.Until}; got != want || !slices.Contains(r.catalog.Stranded, stranded) {
			t.Fatalf("the gap is %v, not %v, and the catalog %+v", got, want, r.catalog)
		}
		l.declares = true
		if _ = r.run(mirror, time.Second, time.Second); len(r.catalog.Stranded) > 0 {
			t.Fatalf("the copy is still stranded in %+v", r.catalog)
		}
	}
}

func TestUnderFormat1AStrandedCopyThatIsGoneIsDeclaredAndLetGo(t *testing.T) {
	r, l, mirror, stranded := strandedRig(t)
	r.format, r.quietFrom, l.declares = 1, origin, true
	r.catalog.Format = 0
	mirror.tier.suspect(stranded.Object)
	if r.mustRun(mirror, time.Second, time.Second); len(r.catalog.Stranded) == 0 || l.added > 0 {
		t.Fatalf("a sound copy gave %d points to %+v", l.added, r.catalog)
	}
	_ = r.bucket.Delete(fileOfCopy(stranded).stripe(0))
	if r.mustRun(mirror, time.Second, time.Second); len(r.catalog.Stranded) > 0 || l.asked.From != stranded.From {
		t.Fatalf("the gap is %+v, and the catalog %+v", l.asked, r.catalog)
	}
}
