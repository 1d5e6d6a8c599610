package cold

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// strandedRig has a stranded copy of its first 30 points, and blocks of its own in that time.
func strandedRig(t *testing.T) (r *coldtest.Rig, l *coldtest.Leader, mirror *Keeper, stranded catalog.Copy) {
	r = coldtest.New(t, time.Second)
	r.Clock += int64(time.Minute)
	var file bytes.Buffer
	info, err := objstore.WriteAll(r.Written(coldtest.Origin, coldtest.Origin+10*r.Interval), 1)(&file)
	stranded = catalog.Copy{Block: catalog.Block{Name: disk.NameOf("lost", file.Bytes()), From: info.From, To: info.To, Points: info.Rows, Bytes: info.Size}, Object: "copy"}
	if err == nil {
		err = r.Objects.Put(objstore.FileOfCopy(stranded).Stripe(0), &file, info.Size)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.Rebuilt = r.Clock
	r.Applied = &catalog.Catalog{Format: cluster.Format2, RebuiltAt: r.Rebuilt, Stranded: []catalog.Copy{stranded}}
	l, k := newLeader(r)
	return r, l, k.tier.NewMirror(l, k.editor, nil), stranded
}

func TestTimeDoesNotGoColdWithoutItsStrandedBlocks(t *testing.T) {
	r, _, _, _ := strandedRig(t)
	_, k := newLeader(r)
	if r.MustRun(k, 3*time.Hour, time.Minute); r.Applied.Below > coldtest.Origin || len(r.Applied.Stranded) == 0 {
		t.Fatalf("the block was given up: %+v", r.Applied)
	}
}

func TestAStrandedCopyThatOverlapsABlockGivesAllItsPoints(t *testing.T) {
	r, l, mirror, stranded := strandedRig(t)
	_ = r.Run(mirror, time.Second, time.Second) // The rig has no block to mirror.
	if l.Added != stranded.Points || len(r.Applied.Stranded) > 0 || l.Asked.ID != 0 {
		t.Fatalf("%d points were added, with the gap %+v, to %+v", l.Added, l.Asked, r.Applied)
	}
}

func TestAStrandedCopyStaysUntilWhatItCannotGiveIsDeclared(t *testing.T) {
	for _, missing := range []bool{false, true} {
		r, l, mirror, stranded := strandedRig(t)
		l.ClashAt = coldtest.Origin + r.Interval
		want := [2]int64{l.ClashAt, l.ClashAt + 1}
		if missing {
			want = [2]int64{stranded.From, stranded.To}
			_ = r.Objects.Delete(objstore.FileOfCopy(stranded).Stripe(0))
		}
		_ = r.Run(mirror, 5*time.Second, time.Second)
		if got := [2]int64{l.Asked.From, l.Asked.Until}; got != want || !slices.Contains(r.Applied.Stranded, stranded) {
			t.Fatalf("the gap is %v, not %v, and the catalog %+v", got, want, r.Applied)
		}
		l.Declares = true
		if _ = r.Run(mirror, time.Second, time.Second); len(r.Applied.Stranded) > 0 {
			t.Fatalf("the copy is still stranded in %+v", r.Applied)
		}
	}
}
