package backup

import (
	"cmp"
	"errors"
	"io"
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
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// refusing takes no object with some text in its name.
type refusing struct {
	bucket.Bucket
	text string
}

func (r *refusing) Put(name string, data io.Reader, size int64) error {
	if r.text != "" && strings.Contains(name, r.text) {
		return errors.New("the bucket is full")
	}
	return r.Bucket.Put(name, data, size)
}

func (r *refusing) PutNew(name string, data []byte) error {
	if r.text != "" && strings.Contains(name, r.text) {
		return errors.New("the bucket is full")
	}
	return r.Bucket.PutNew(name, data)
}

func TestAttemptsThatFailAreNoProgressThoughTheOpenWindowGrows(t *testing.T) {
	for _, refused := range []string{objstore.CopySuffix, objstore.ManifestPrefix} {
		target := &refusing{membucket.New(), refused}
		g := backingUpTo(coldtest.New(t, time.Second), target)
		b := g.nextBackup()
		for range 3 {
			g.Clock += int64(time.Minute)
			if err := b.Copy(); err == nil || b.DoneBytes.Load() > 0 {
				t.Errorf("with %s refused, an attempt gives %v and has done %d bytes", refused, err, b.DoneBytes.Load())
			}
		}
		target.text = ""
		if err := b.Copy(); err != nil || b.Part.Bytes == 0 || b.DoneBytes.Load() != b.Part.Bytes {
			t.Errorf("the last attempt gives %v, and has done %d of %d bytes", err, b.DoneBytes.Load(), b.Part.Bytes)
		}
	}
}

func TestCopyingOnlyWhatCameSinceTheLastFailureIsNoProgress(t *testing.T) {
	r, target := coldtest.New(t, time.Second), &refusing{membucket.New(), objstore.ManifestPrefix}
	r.Config.ColdRetention = time.Hour
	g := backingUpTo(r, target)
	r.MustRun(g.keeper, 2*time.Minute, time.Second)
	b, first := g.nextBackup(), int64(0)
	for range 4 {
		err := b.Copy()
		if first = cmp.Or(first, b.DoneBytes.Load()); !errors.Is(err, objstore.ErrNotPut) || first == 0 || b.DoneBytes.Load() > first {
			t.Errorf("an attempt gives %v with %d bytes done, and the first did %d", err, b.DoneBytes.Load(), first)
		}
		r.MustRun(g.keeper, time.Minute, time.Second)
	}
}

func TestAWindowThatIsRefusedHalfwayTakesNoRoom(t *testing.T) {
	r, objects := coldtest.New(t, time.Second), membucket.New()
	r.Meters, r.Interval = 60, int64(time.Millisecond)
	g := backingUpTo(r, &refusing{objects, objstore.CopySuffix + ".000001"})
	err := g.nextBackup().Copy()
	left, _ := NewArchive(g, objects).InventoryOf(objstore.Folder(coldtest.ClusterID, uint32(1)))
	if !errors.Is(err, objstore.ErrNotPut) || len(left.Bytes) > 0 {
		t.Errorf("the attempt gives %v, and leaves %v", err, left.Bytes)
	}
}

// widening is a snapshot whose points get a second field once a scan of the open window has begun.
type widening struct {
	objstore.Snapshot
	fields int
}

func (w *widening) Fields() int { return w.fields }

func (w *widening) ScanOnTime(sel point.Selector) point.Cursor[point.Series] {
	w.fields = 2
	return repeated{w.Snapshot.ScanOnTime(sel), sel.Fields}
}

// repeated gives each of so many fields the values of the first.
type repeated struct {
	point.Cursor[point.Series]
	fields int
}

func (r repeated) Next() (*point.Series, error) {
	series, err := r.Cursor.Next()
	if series == nil {
		return nil, err
	}
	wide := *series
	wide.Values = slices.Repeat(series.Values[:1], r.fields)
	return &wide, nil
}

func TestAPointWithANewFieldThatComesDuringABackupIsCopiedWhole(t *testing.T) {
	g := backingUpTo(coldtest.New(t, time.Second), membucket.New())
	b := g.nextBackup()
	b.Snapshot = func() (objstore.Snapshot, error) {
		hot, err := g.SealedSnapshot()
		return &widening{hot, 1}, err
	}
	if err := b.Copy(); err != nil {
		t.Fatal(err)
	}
	manifests, _ := b.to.ListManifests(b.folder)
	m, err := b.to.ReadManifest(manifests[0])
	if err != nil {
		t.Fatal(err)
	}
	err = (&objstore.Labour{Store: b.to.Store}).ScanCopy(*m.Backup.Tail, 2, func(series *point.Series) error {
		if !slices.Equal(series.Values[0], series.Values[1]) {
			return errors.New("a point lacks its second field")
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

// backUpInFormat1 makes the parts of some of two groups, with no record, and returns when the backup began.
func (g *gapped) backUpInFormat1(groups ...timeline.GroupID) int64 {
	g.T.Helper()
	request := g.nextBackup().Request
	request.Groups, request.Keep = []timeline.GroupID{1, 2}, 0
	for _, g.Group = range groups {
		b := g.nextBackup()
		b.GroupID, b.Request = g.Group, request
		if err := b.Copy(); err != nil {
			g.T.Fatal(err)
		}
		g.rewrite(b, func(part *catalog.Backup) { part.Number, part.Draft = 0, "" })
	}
	g.Group = 1
	return request.Began
}

func TestAFullBucketIsFreedOfBackupsFromBeforeAnUpgrade(t *testing.T) {
	for name, c := range map[string]struct {
		keep            time.Duration
		lossAtTheLast   bool
		recorded        int
		pruned, dropped int
	}{
		"outdated":        {keep: time.Second, pruned: 2, dropped: 2},
		"with one record": {keep: time.Second, recorded: 1, pruned: 3, dropped: 2},
		"young":           {keep: day, dropped: 2},
		"before a loss":   {keep: time.Second, lossAtTheLast: true},
	} {
		objects := &coldtest.Versioned{Bucket: membucket.New()}
		target := &refusing{Bucket: objects}
		g := backingUpTo(coldtest.New(t, time.Second), target)
		var whole []int64
		for i := range 4 {
			if i == 3 && c.lossAtTheLast {
				g.losses = []cluster.KnownLoss{{ID: 1, From: 5, Until: 9}}
			}
			whole = append(whole, g.backUpInFormat1(1, 2))
		}
		g.losses, g.keep = nil, c.keep
		// These are not whole, so they replace none.
		g.backUpInFormat1(1)
		g.backUpInFormat1(1)
		for range c.recorded {
			g.backUp()
		}
		target.text = "/"
		if err := g.nextBackup().Copy(); !errors.Is(err, objstore.ErrNotPut) || len(withPoints(objects.Deleted)) != 2*(c.pruned+c.dropped) {
			t.Errorf("%s: the backup gives %v, and has deleted %v", name, err, objects.Deleted)
		}
		for _, began := range whole[c.pruned:] {
			if plan, err := NewArchive(g, objects).PlanRestore("", "", began); err != nil || plan.Until != began || len(plan.Lacks) > 0 {
				t.Errorf("%s: a backup that should stay gives %v, or is not whole", name, err)
			}
		}
	}
}

func TestAFullBucketFromBeforeTheMarksOfSitesGetsOneWithItsFirstRecord(t *testing.T) {
	target := &refusing{Bucket: membucket.New()}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	g.backUpInFormat1(1, 2)
	if err := target.Delete(objstore.ClaimName); err != nil {
		t.Fatal(err)
	}
	target.text = objstore.ClaimName
	if err := Mark(target, coldtest.ClusterID, 0); err != nil {
		t.Errorf("no backup begins that could make room: %v", err)
	}
	target.text = ""
	began := g.backUp()
	if err := Mark(target, coldtest.ClusterID, 7); !errors.Is(err, ErrOtherSite) {
		t.Errorf("a copy of the cluster is told %v", err)
	}
	if plan, err := NewArchive(g, target).PlanRestore("", "", math.MaxInt64); err != nil || plan.Until != began {
		t.Errorf("a restore gives %v, or takes the earlier backup", err)
	}
}

// rewrite changes the manifest of a part into what an earlier release would have written.
func (g *gapped) rewrite(b *Job, change func(*catalog.Backup)) {
	g.T.Helper()
	listed, err := b.to.ListManifests(b.folder)
	var m *catalog.Manifest
	if err == nil {
		m, err = b.to.namedManifest(&objstore.Inventory{Manifests: listed}, b.Part.Manifest)
	}
	if err == nil {
		change(m.Backup)
		err = b.put(b.Part.Manifest, m.Encode())
	}
	if err != nil {
		g.T.Fatal(err)
	}
}

func TestSegmentsAreCopiedBeforeHotFilesCanHoldThemUp(t *testing.T) {
	r, objects := coldtest.New(t, time.Second), membucket.New()
	r.Config.ColdRetention = time.Hour
	g := backingUpTo(r, &refusing{objects, objstore.CopySuffix})
	r.MustRun(g.keeper, 2*time.Minute, time.Second)
	r.Applied.Blocks[0].Bytes = 1 // or it would need no copy
	b := g.nextBackup()
	if err := b.Copy(); err == nil {
		t.Fatal("the block has been copied")
	}
	if segments := b.Editor.Catalog().Usage(); segments.SummaryBytes == 0 || b.DoneBytes.Load() < segments.SummaryBytes {
		t.Errorf("%d bytes are copied, and the segments have %d", b.DoneBytes.Load(), segments.SummaryBytes)
	}
}
