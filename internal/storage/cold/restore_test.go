package cold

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
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func (r *rig) put(name string, data []byte) {
	r.t.Helper()
	if err := r.bucket.Put(name, bytes.NewReader(data), int64(len(data))); err != nil {
		r.t.Fatal(err)
	}
}

// copyOf puts an object into group 1's folder, for a block with a point and a byte at each time.
func (r *rig) copyOf(name string, from, to int64) catalog.Copy {
	c := catalog.Copy{Block: catalog.Block{Name: name, From: from, To: to, Points: to - from, Bytes: to - from}}
	c.Object = segmentName(clusterID+"/1", catalog.Stamp{Revision: 1, Writer: r.Rand()}, to)
	r.put(fileOfCopy(c).stripe(0), make([]byte, c.Bytes))
	return c
}

func (r *rig) putManifest(group timeline.GroupID, m *catalog.Manifest, gaps ...cluster.Gap) {
	r.commits++
	m.Revision, m.Unsigned = uint64(r.commits), uint64(r.commits)
	m.Cluster = &cluster.Portrait{Revision: m.Revision, Settings: r.settings}
	m.Cluster.AddGaps(group, gaps...)
	r.put(manifestName(Folder(clusterID, group), m.Stamp(), 0), m.Encode())
}

func (r *rig) plan() *Plan {
	r.t.Helper()
	plan, err := NewTier(r, r.bucket, 0).PlanRestore("", "", math.MaxInt64)
	if err != nil {
		r.t.Fatal(err)
	}
	return plan
}

func TestARestoreFromTheColdStoreTakesOrDeclaresEachPointOfSealedTime(t *testing.T) {
	const added = "block" + catalog.AddedSuffix + ".1"
	for name, c := range map[string]struct {
		fill   func(*rig, *catalog.Catalog)
		blocks string
		gaps   []point.Span
		until  int64
	}{
		"stranded copies": {func(r *rig, c *catalog.Catalog) {
			c.Stranded = []catalog.Copy{r.copyOf("before", 5, 10), r.copyOf("after", 90, 120)}
		}, "before own after", nil, 100},
		"a stranded copy that overlaps a block": {func(r *rig, c *catalog.Catalog) {
			c.Stranded = []catalog.Copy{r.copyOf("wide", 5, 50)}
		}, "wide", []point.Span{{From: 20, To: 30}}, 20},
		"stranded copies of two histories": {func(r *rig, c *catalog.Catalog) {
			c.Stranded = []catalog.Copy{r.copyOf("one", 40, 60), r.copyOf("other", 45, 50)}
		}, "own one", []point.Span{{From: 45, To: 50}}, 45},
		"an added layer with no copy": {func(_ *rig, c *catalog.Catalog) {
			c.Blocks = append(c.Blocks, catalog.Block{Name: added, From: 25, To: 26, Points: 1, Late: true})
		}, "own", []point.Span{{From: 25, To: 26}}, 25},
		"a merge of such a layer": {func(_ *rig, c *catalog.Catalog) {
			c.Blocks[0].Name, c.Blocks[0].Points = "merged", 11
		}, "own", []point.Span{{From: 20, To: 30}}, 20},
		"a block whose points have gained fields": {func(_ *rig, c *catalog.Catalog) {
			c.Blocks[0].Name, c.Blocks[0].Reclaimed, c.AddedFrom, c.AddedUnder = "amended", true, 20, 100
		}, "own", []point.Span{{From: 20, To: 30}}, 20},
		"a layer that is partly cold, and a merge that goes on past the mirror": {func(_ *rig, c *catalog.Catalog) {
			c.Below, c.Mirrored = 10, 30
			c.Blocks[0].Name, c.Blocks[0].To, c.Blocks[0].Points = "merged", 40, 20
			c.Blocks = slices.Insert(c.Blocks, 0, catalog.Block{Name: "layer", From: 5, To: 35, Points: 1, Late: true})
		}, "own", nil, 30},
		"a merge of copied blocks": {func(_ *rig, c *catalog.Catalog) { c.Blocks[0].Name = "merged" }, "own", nil, 100},
	} {
		r := newRig(t, time.Second)
		own := r.copyOf("own", 20, 30)
		m := &catalog.Manifest{Catalog: catalog.Catalog{Sealed: 100, Mirrored: 100, Blocks: []catalog.Block{own.Block}, Copies: []catalog.Copy{own}}}
		c.fill(r, &m.Catalog)
		r.putManifest(1, m)
		plan := r.plan()
		first, err := m.Restored(plan.Origins[1])
		var gaps []point.Span
		for _, gap := range plan.Portrait.Gaps[1] {
			gaps = append(gaps, point.Span{From: gap.From, To: gap.Until})
		}
		if blocks := strings.Join(catalog.Names(first.Blocks), " "); err != nil || blocks != c.blocks || !slices.Equal(gaps, c.gaps) || plan.Until != c.until {
			t.Errorf("with %s, a restore has the blocks %q and the gaps %v, and claims all before %d: %v", name, blocks, gaps, plan.Until, err)
		}
	}
}

func TestABackupKeepsTheGapsOfEachGroupsOwnPart(t *testing.T) {
	r := newRig(t, time.Second)
	part := func() *catalog.Manifest {
		return &catalog.Manifest{Backup: &catalog.Backup{Began: 5, Groups: []timeline.GroupID{1, 2}}}
	}
	r.putManifest(2, part(), cluster.Gap{ID: 9, From: 1, Until: 3})
	r.putManifest(1, part())
	if gaps := r.plan().Portrait.Gaps; len(gaps[2]) != 1 {
		t.Errorf("the restored cluster has the gaps %v", gaps)
	}
}

func TestADamagedManifestCostsOnlyWhatNoOtherNames(t *testing.T) {
	r := newRig(t, time.Second)
	own := r.copyOf("own", 20, 30)
	r.putManifest(1, &catalog.Manifest{Catalog: catalog.Catalog{Sealed: 40, Mirrored: 40, Blocks: []catalog.Block{own.Block}, Copies: []catalog.Copy{own}}})
	r.put(manifestName(clusterID+"/1", catalog.Stamp{Revision: 8}, 0), []byte("garbled"))
	r.put(manifestName(clusterID+"/2", catalog.Stamp{Revision: 8}, 0), []byte("garbled"))
	plan := r.plan()
	if plan.Until != 40 || len(plan.Origins) != 1 || len(plan.Portrait.Gaps[2]) != 1 || plan.Portrait.Groups != 3 || len(plan.Lacks) == 0 {
		t.Errorf("the plan is %+v, with %+v", plan, plan.Portrait)
	}
}

func TestACheckFailsOnTwoHistoriesThatARestoreCannotChooseBetween(t *testing.T) {
	r := newRig(t, time.Second)
	for _, writer := range []uint64{1, 3} {
		m := &catalog.Manifest{Cluster: &cluster.Portrait{Settings: r.settings}}
		m.Revision, m.Lineage = 1, []catalog.Era{{Writer: writer, First: 1, Last: 1}}
		r.put(manifestName(clusterID+"/1", m.Stamp(), 0), m.Encode())
	}
	tier := NewTier(r, r.bucket, 0)
	_, refusal := tier.PlanRestore("", "", math.MaxInt64)
	if reports, err := tier.Check(false); refusal == nil || err != nil || len(reports[0].Problems) != 1 {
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
		r := newRig(t, time.Second)
		r.settings.ColdURL = "cold"
		m := &catalog.Manifest{Backup: &catalog.Backup{ID: c.id, Began: 9, Groups: []timeline.GroupID{1}}}
		m.RebuiltAt, m.Survived, m.Below, m.Sealed = 5, c.survived, c.below, c.below
		r.putManifest(1, m)
		var lost []point.Span
		for _, gap := range r.plan().Portrait.Gaps[1] {
			lost = append(lost, point.Span{From: gap.From, To: gap.Until})
		}
		if reports, err := NewTier(r, r.bucket, 0).Check(false); !slices.Equal(lost, c.lost) || err != nil || len(reports[0].Problems) != len(c.lost) {
			t.Errorf("of a backup made %s, a restore declares %v, and the check gives %+v and %v", name, lost, reports, err)
		}
	}
}

func TestABackupDoesNotPassForAManifestOfTheClustersOwn(t *testing.T) {
	r := newRig(t, time.Second)
	r.backingUpTo(membucket.New()).backUp()
	if c := r.catalog; c.Revision == 0 || c.Written != 0 || c.Receipt != (catalog.Receipt{}) {
		t.Errorf("a backup has left the catalog as %+v", c)
	}
}

func TestABackupWaitsForAGroupThatReclaims(t *testing.T) {
	for name, c := range map[string]*catalog.Catalog{
		"has not looked for its lost history": {},
		"has stranded copies":                 {RebuiltAt: 1, Stranded: []catalog.Copy{{Block: catalog.Block{From: 1, To: 2}}}},
	} {
		r := newRig(t, time.Second)
		r.catalog, r.rebuiltAt, r.settings.ColdURL = c, 1, "cold"
		l, k := r.newLeader()
		k.tier.Open = func(string) (bucket.Bucket, error) { return r.bucket, nil }
		b := &Backup{Group: l, Editor: k.editor, Snapshot: l.SealedSnapshot, Stopped: func() error { return nil }}
		b.Portrait = func() (*cluster.Portrait, error) { return &cluster.Portrait{Settings: r.settings}, nil }
		if err := k.tier.BackUp(b); !errors.Is(err, errReclaiming) {
			t.Errorf("the backup of a group that %s gave %v", name, err)
		}
	}
}

func TestADeepCheckFindsDamageInAnyByteOfABlock(t *testing.T) {
	r := newRig(t, time.Second)
	r.meters, r.now = 3000, origin+int64(time.Minute)
	var file bytes.Buffer
	info, err := writeAll(r.written(0, r.now), 1)(&file)
	if err != nil {
		t.Fatal(err)
	}
	l := &labour{Tier: NewTier(r, r.bucket, 0)}
	data := file.Bytes()
	copied := catalog.Copy{Block: catalog.Block{Name: disk.NameOf("block", data), Bytes: info.Size}, Object: "copy"}
	tail := catalog.Copy{Block: catalog.Block{Bytes: info.Size}, Object: "copy"}
	s := segment{Name: "segment", From: math.MinInt64, To: math.MaxInt64, Points: info.Rows, RawBytes: info.Size}
	check := func() []error {
		r.put(fileOfCopy(copied).stripe(0), data)
		r.put(fileOf[point.Series](s).stripe(0), data)
		_, _, err := readBack[point.Series](l, s, point.KeyRange{}, math.MaxInt64)
		return []error{l.verifyCopy(copied), l.verifyCopy(tail), err}
	}
	if err := errors.Join(check()...); err != nil {
		t.Fatal(err)
	}
	// The totals, the root of the index and the footer are at the end.
	for at := len(data) - 1; at > len(data)-1500; at -= 23 {
		data[at] ^= 1
		if found := check(); slices.ContainsFunc(found, func(err error) bool { return !errors.Is(err, ErrDamaged) }) {
			t.Fatalf("with damage at byte %d of %d, the checks gave %v", at, len(data), found)
		}
		data[at] ^= 1
	}
	r.put(fileOfCopy(copied).stripe(0), data)
	copied.Name = disk.NameOf("block", []byte("another"))
	if err := l.verifyCopy(copied); !errors.Is(err, ErrDamaged) {
		t.Errorf("a sound block in the place of another gave %v", err)
	}
}

func TestARestoreWatchesItsSourceWhateverTheClocksSay(t *testing.T) {
	r := newRig(t, time.Hour)
	a := agesOf(&r.settings)
	// Its cluster time has stood still since 0, as without control.
	r.putManifest(1, &catalog.Manifest{Catalog: catalog.Catalog{Format: cluster.Format2, Receipt: catalog.Receipt{Clock: r.now}}})
	for ahead, watches := range map[time.Duration]bool{0: true, time.Hour: true, a.wait + time.Second: false} {
		if wait := r.plan().Silence(r.now + int64(ahead)); wait > a.beat != watches {
			t.Errorf("by a clock that is %v past the last manifest, a restore waits %v", ahead, wait)
		}
	}
}
