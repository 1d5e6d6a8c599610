package backup

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// copyOf puts an object into group 1's folder, for a block with a point and a byte at each time.
func copyOf(r *coldtest.Rig, name string, from, to int64) catalog.Copy {
	c := catalog.Copy{Block: catalog.Block{Name: name, From: from, To: to, Points: to - from, Bytes: to - from}}
	c.Object = objstore.SegmentName(coldtest.ClusterID+"/1", catalog.Stamp{Revision: 1, Writer: r.Rand()}, to)
	r.PutObject(objstore.FileOfCopy(c).Stripe(0), make([]byte, c.Bytes))
	return c
}

func putManifest(r *coldtest.Rig, group timeline.GroupID, m *catalog.Manifest, losses ...cluster.KnownLoss) {
	r.Commits++
	m.Revision, m.Unsigned = uint64(r.Commits), uint64(r.Commits)
	m.Cluster = &cluster.Portrait{Revision: m.Revision, Settings: r.Config}
	m.Cluster.AddLosses(group, losses...)
	r.PutObject(objstore.ManifestName(objstore.Folder(coldtest.ClusterID, group), m.Stamp(), 0), m.Encode())
}

func planOf(r *coldtest.Rig) *Plan {
	r.T.Helper()
	plan, err := NewArchive(r, r.Objects).PlanRestore("", "", math.MaxInt64)
	if err != nil {
		r.T.Fatal(err)
	}
	return plan
}

func TestARestoreFromTheColdStoreTakesOrDeclaresEachPointOfSealedTime(t *testing.T) {
	const added = "block" + catalog.AddedSuffix + ".1"
	for name, c := range map[string]struct {
		fill   func(*coldtest.Rig, *catalog.Catalog)
		blocks string
		losses []point.Span
		until  int64
	}{
		"stranded copies": {func(r *coldtest.Rig, c *catalog.Catalog) {
			c.Stranded = []catalog.Copy{copyOf(r, "before", 5, 10), copyOf(r, "after", 90, 120)}
		}, "before own after", nil, 100},
		"a stranded copy that overlaps a block": {func(r *coldtest.Rig, c *catalog.Catalog) {
			c.Stranded = []catalog.Copy{copyOf(r, "wide", 5, 50)}
		}, "wide", []point.Span{{From: 20, To: 30}}, 20},
		"stranded copies of two histories": {func(r *coldtest.Rig, c *catalog.Catalog) {
			c.Stranded = []catalog.Copy{copyOf(r, "one", 40, 60), copyOf(r, "other", 45, 50)}
		}, "own one", []point.Span{{From: 45, To: 50}}, 45},
		"an added layer with no copy": {func(_ *coldtest.Rig, c *catalog.Catalog) {
			c.Blocks = append(c.Blocks, catalog.Block{Name: added, From: 25, To: 26, Points: 1, Late: true})
		}, "own", []point.Span{{From: 25, To: 26}}, 25},
		"a merge of such a layer": {func(_ *coldtest.Rig, c *catalog.Catalog) {
			c.Blocks[0].Name, c.Blocks[0].Points = "merged", 11
		}, "own", []point.Span{{From: 20, To: 30}}, 20},
		"a block whose points have gained fields": {func(_ *coldtest.Rig, c *catalog.Catalog) {
			c.Blocks[0].Name, c.Blocks[0].Reclaimed, c.AddedFrom, c.AddedUnder = "amended", true, 20, 100
		}, "own", []point.Span{{From: 20, To: 30}}, 20},
		"a layer that is partly cold, and a merge that goes on past the mirror": {func(_ *coldtest.Rig, c *catalog.Catalog) {
			c.Below, c.Mirrored = 10, 30
			c.Blocks[0].Name, c.Blocks[0].To, c.Blocks[0].Points = "merged", 40, 20
			c.Blocks = slices.Insert(c.Blocks, 0, catalog.Block{Name: "layer", From: 5, To: 35, Points: 1, Late: true})
		}, "own", nil, 30},
		"a merge of copied blocks": {func(_ *coldtest.Rig, c *catalog.Catalog) { c.Blocks[0].Name = "merged" }, "own", nil, 100},
	} {
		r := coldtest.New(t, time.Second)
		own := copyOf(r, "own", 20, 30)
		m := &catalog.Manifest{Catalog: catalog.Catalog{Sealed: 100, Mirrored: 100, Blocks: []catalog.Block{own.Block}, Copies: []catalog.Copy{own}}}
		c.fill(r, &m.Catalog)
		putManifest(r, 1, m)
		plan := planOf(r)
		first, err := m.Restored(plan.Origins[1])
		var losses []point.Span
		for _, loss := range plan.Portrait.Losses[1] {
			losses = append(losses, point.Span{From: loss.From, To: loss.Until})
		}
		if blocks := strings.Join(catalog.Names(first.Blocks), " "); err != nil || blocks != c.blocks || !slices.Equal(losses, c.losses) || plan.Until != c.until {
			t.Errorf("with %s, a restore has the blocks %q and the gaps %v, and claims all before %d: %v", name, blocks, losses, plan.Until, err)
		}
	}
}

func TestABackupKeepsTheGapsOfEachGroupsOwnPart(t *testing.T) {
	r := coldtest.New(t, time.Second)
	part := func() *catalog.Manifest {
		return &catalog.Manifest{Backup: &catalog.Backup{Began: 5, Groups: []timeline.GroupID{1, 2}}}
	}
	putManifest(r, 2, part(), cluster.KnownLoss{ID: 9, From: 1, Until: 3})
	putManifest(r, 1, part())
	if losses := planOf(r).Portrait.Losses; len(losses[2]) != 1 {
		t.Errorf("the restored cluster has the gaps %v", losses)
	}
}

func TestADamagedManifestCostsOnlyWhatNoOtherNames(t *testing.T) {
	r := coldtest.New(t, time.Second)
	own := copyOf(r, "own", 20, 30)
	putManifest(r, 1, &catalog.Manifest{Catalog: catalog.Catalog{Sealed: 40, Mirrored: 40, Blocks: []catalog.Block{own.Block}, Copies: []catalog.Copy{own}}})
	r.PutObject(objstore.ManifestName(coldtest.ClusterID+"/1", catalog.Stamp{Revision: 8}, 0), []byte("garbled"))
	r.PutObject(objstore.ManifestName(coldtest.ClusterID+"/2", catalog.Stamp{Revision: 8}, 0), []byte("garbled"))
	plan := planOf(r)
	if plan.Until != 40 || len(plan.Origins) != 1 || len(plan.Portrait.Losses[2]) != 1 || plan.Portrait.Groups != 3 || len(plan.Lacks) == 0 {
		t.Errorf("the plan is %+v, with %+v", plan, plan.Portrait)
	}
}

func TestACheckFailsOnTwoHistoriesThatARestoreCannotChooseBetween(t *testing.T) {
	r := coldtest.New(t, time.Second)
	for _, writer := range []uint64{1, 3} {
		m := &catalog.Manifest{Cluster: &cluster.Portrait{Settings: r.Config}}
		m.Revision, m.Lineage = 1, []catalog.Era{{Writer: writer, First: 1, Last: 1}}
		r.PutObject(objstore.ManifestName(coldtest.ClusterID+"/1", m.Stamp(), 0), m.Encode())
	}
	archive := NewArchive(r, r.Objects)
	_, refusal := archive.PlanRestore("", "", math.MaxInt64)
	if reports, err := archive.Check(false); refusal == nil || err != nil || len(reports[0].Problems) != 1 {
		t.Errorf("a restore says %v, and the check gives %+v and %v", refusal, reports, err)
	}
}

func TestAnOldBackupOfAGroupThatMayHaveBeenReclaimingIsCalledShort(t *testing.T) {
	for name, c := range map[string]struct {
		id       string
		survived *catalog.Stamp
		below    int64
		lost     []point.Span
	}{
		"before the search":           {"", &catalog.Stamp{}, 2, []point.Span{{To: 5}}},
		"after it":                    {"", nil, 2, []point.Span{{From: 2, To: 5}}},
		"once that time is cold":      {"", nil, 6, nil},
		"by a program that does wait": {"id", nil, 2, nil},
	} {
		r := coldtest.New(t, time.Second)
		r.Config.ColdURL = "cold"
		m := &catalog.Manifest{Backup: &catalog.Backup{ID: c.id, Began: 9, Groups: []timeline.GroupID{1}}}
		m.RebuiltAt, m.Survived, m.Below, m.Sealed = 5, c.survived, c.below, c.below
		putManifest(r, 1, m)
		var lost []point.Span
		for _, loss := range planOf(r).Portrait.Losses[1] {
			lost = append(lost, point.Span{From: loss.From, To: loss.Until})
		}
		if reports, err := NewArchive(r, r.Objects).Check(false); !slices.Equal(lost, c.lost) || err != nil || len(reports[0].Problems) != len(c.lost) {
			t.Errorf("of a backup made %s, a restore declares %v, and the check gives %+v and %v", name, lost, reports, err)
		}
	}
}

func TestABackupDoesNotPassForAManifestOfTheClustersOwn(t *testing.T) {
	r := coldtest.New(t, time.Second)
	backingUpTo(r, membucket.New()).backUp()
	if c := r.Applied; c.Revision == 0 || c.Written != 0 || c.Receipt != (catalog.Receipt{}) {
		t.Errorf("a backup has left the catalog as %+v", c)
	}
}

func TestABackupWaitsForAGroupThatReclaims(t *testing.T) {
	for name, c := range map[string]*catalog.Catalog{
		"has not looked for its lost history": {},
		"has stranded copies":                 {RebuiltAt: 1, Stranded: []catalog.Copy{{Block: catalog.Block{From: 1, To: 2}}}},
	} {
		r := coldtest.New(t, time.Second)
		r.Applied, r.Rebuilt, r.Config.ColdURL = c, 1, "cold"
		l := r.Lead()
		b := &Job{Group: l, Own: opening(l, r.Objects), Editor: catalog.NewEditor(l, r.Rand()), Snapshot: l.SealedSnapshot, Stopped: func() error { return nil }}
		b.Portrait = func() (*cluster.Portrait, error) { return &cluster.Portrait{Settings: r.Config}, nil }
		if err := b.Copy(); !errors.Is(err, errReclaiming) {
			t.Errorf("the backup of a group that %s gave %v", name, err)
		}
	}
}

func TestADeepCheckFindsDamageInAnyByteOfABlock(t *testing.T) {
	r := coldtest.New(t, time.Second)
	r.Meters, r.Clock = 3000, coldtest.Origin+int64(time.Minute)
	var file bytes.Buffer
	info, err := objstore.WriteAll(r.Written(0, r.Clock), 1)(&file)
	if err != nil {
		t.Fatal(err)
	}
	var summaries bytes.Buffer
	rows, err := blocktest.WriteLegacy(&summaries, blocktest.Summarize(r.Written(0, r.Clock), int64(r.Config.ColdBucket)), point.KeyRange{})
	if err != nil {
		t.Fatal(err)
	}
	l := &objstore.Labour{Store: objstore.New(r, r.Objects)}
	data := file.Bytes()
	copied := catalog.Copy{Block: catalog.Block{Name: disk.NameOf("block", data), Bytes: info.Size}, Object: "copy"}
	tail := catalog.Copy{Block: catalog.Block{Bytes: info.Size}, Object: "copy"}
	s := catalog.Segment{Name: "segment", From: math.MinInt64, To: math.MaxInt64, Points: info.Rows, RawBytes: info.Size, Rows: rows.Rows, SummaryBytes: rows.Size}
	r.PutObject(objstore.FileOf[point.Summaries](s).Stripe(0), summaries.Bytes())
	check := func() []error {
		r.PutObject(objstore.FileOfCopy(copied).Stripe(0), data)
		r.PutObject(objstore.FileOf[point.Series](s).Stripe(0), data)
		return []error{l.VerifyCopy(copied), l.VerifyCopy(tail), l.Verify(s)}
	}
	if err := errors.Join(check()...); err != nil {
		t.Fatal(err)
	}
	// The totals, the root of the index and the footer are at the end.
	for at := len(data) - 1; at > len(data)-1500; at -= 23 {
		data[at] ^= 1
		if found := check(); slices.ContainsFunc(found, func(err error) bool { return !errors.Is(err, objstore.ErrDamaged) }) {
			t.Fatalf("with damage at byte %d of %d, the checks gave %v", at, len(data), found)
		}
		data[at] ^= 1
	}
	r.PutObject(objstore.FileOfCopy(copied).Stripe(0), data)
	copied.Name = disk.NameOf("block", []byte("another"))
	if err := l.VerifyCopy(copied); !errors.Is(err, objstore.ErrDamaged) {
		t.Errorf("a sound block in the place of another gave %v", err)
	}
}

func TestARestoreWatchesItsSourceWhateverTheClocksSay(t *testing.T) {
	r := coldtest.New(t, time.Hour)
	period, rivals := objstore.ManifestPeriod(&r.Config), objstore.RivalWait(&r.Config)
	// Its cluster time has stood still since 0, as without control.
	putManifest(r, 1, &catalog.Manifest{Catalog: catalog.Catalog{Format: cluster.Format2, Receipt: catalog.Receipt{Clock: r.Clock}}})
	for ahead, watches := range map[time.Duration]bool{0: true, time.Hour: true, rivals + time.Second: false} {
		if wait := planOf(r).Silence(r.Clock + int64(ahead)); wait > period != watches {
			t.Errorf("by a clock that is %v past the last manifest, a restore waits %v", ahead, wait)
		}
	}
}
