package cold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

const (
	origin    = int64(1_800_000_000 * time.Second)
	clusterID = "00000000000000c1"
)

// rig is a group on a simulated clock. Its meters report once an interval, from origin until quietFrom.
type rig struct {
	sched.Real
	t              *testing.T
	rng            *rand.Rand
	settings       cluster.Settings
	bucket         *membucket.Bucket
	catalog        *catalog.Catalog
	now            int64
	interval       int64
	quietFrom      int64
	meters         int
	commits        int
	state          cluster.BucketState
	rebuiltAt      int64
	format         cluster.Format // the newest, if it is 0
	awaitedFrom    int64
	site           uint64
	group          timeline.GroupID // 1, if it is 0
	view           cluster.Portrait // but for its settings and time
	stored, lacked cluster.Stamp    // the last entry with points, and the last that the log was found to lack
}

func newRig(t *testing.T, unit time.Duration) *rig {
	s := cluster.DefaultSettings()
	s.LateWindow, s.HotRetention, s.ColdBucket, s.ColdRetention = 20*unit, 60*unit, 20*unit, 200*unit
	s.Fields = []string{"load"}
	r := &rig{
		t: t, rng: rand.New(rand.NewPCG(1, 2)), settings: s, bucket: membucket.New(), catalog: &catalog.Catalog{},
		now: origin, interval: int64(3 * unit), quietFrom: math.MaxInt64, meters: 3, awaitedFrom: math.MaxInt64, state: cluster.BucketMarked,
	}
	if err := Mark(r.bucket, clusterID); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *rig) Elapsed() time.Duration { return time.Duration(r.now - origin) }
func (r *rig) Rand() uint64           { return r.rng.Uint64() }

// Go runs the task at once, which is one of the orders that a Runtime may choose.
func (r *rig) Go(task func()) { task() }

func (r *rig) floor() int64 { return r.now - int64(r.settings.LateWindow) }

// written returns the points stamped in [from, to).
func (r *rig) written(from, to int64) point.Cursor[point.Series] {
	var all seriesList
	for m := range r.meters {
		s := &point.Series{Meter: fmt.Appendf(nil, "m%04d", m), Partition: 7, Values: make([][]point.Value, 1)}
		for t := origin + (max(from, origin)-origin+r.interval-1)/r.interval*r.interval; t < min(to, r.now, r.quietFrom); t += r.interval {
			s.Times = append(s.Times, t)
			s.Values[0] = append(s.Values[0], point.FromDecimal((t/r.interval*2654435761+int64(m))%1e9, 2))
		}
		if len(s.Times) > 0 {
			all = append(all, s)
		}
	}
	return &all
}

type seriesList []*point.Series

func (l *seriesList) Next() (s *point.Series, _ error) {
	if len(*l) > 0 {
		s, *l = (*l)[0], (*l)[1:]
	}
	return s, nil
}

func (*seriesList) Close() {}

// leader is one replica that believes that it leads. It calls before ahead of each commit and bucket call.
type leader struct {
	*rig
	stale  *catalog.Catalog // if set, the replica has applied nothing newer
	before func(call string) error
	full   bool // the bucket takes nothing more

	ahead int64 // how far its clocks have jumped, which cluster time has not followed; it may be negative

	added, clashAt int64       // see AddClosed
	asked          cluster.Gap // the last that was to be declared
	declares       bool
}

func (r *rig) newLeader() (*leader, *Keeper) {
	l := &leader{rig: r, before: func(string) error { return nil }}
	tier := NewTier(r, l, 1<<20)
	tier.minMergeRows = 1
	return l, tier.NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
}

func (l *leader) ID() (string, string)        { return clusterID, Folder(clusterID, cmp.Or(l.group, 1)) }
func (l *leader) AwaitedFrom() int64          { return l.awaitedFrom }
func (l *leader) RebuiltAt() int64            { return l.rebuiltAt }
func (l *leader) Format() cluster.Format      { return cmp.Or(l.format, cluster.NewestFormat) }
func (l *leader) Bucket() cluster.BucketState { return l.state }
func (l *leader) Settings() *cluster.Settings { return &l.settings }
func (l *leader) Aged() int64                 { return l.now + min(0, l.ahead) }
func (l *leader) Time() int64                 { return l.now }
func (l *leader) Leading() bool               { return true }

func (l *leader) Catalog() *catalog.Catalog {
	if l.stale != nil {
		return l.stale
	}
	return l.catalog
}

// snapshot has the points that are not cold in a catalog.
type snapshot struct {
	*rig
	of *catalog.Catalog
}

func (l *leader) Receipt() catalog.Receipt {
	return catalog.Receipt{Site: l.site, Clock: l.now + l.ahead, Echo: cluster.Echo{Stamp: l.stored}}
}

func (l *leader) Accounts(echo cluster.Echo) bool {
	return echo.Index <= max(l.stored.Index, l.lacked.Index)
}
func (l *leader) Heed(echo cluster.Echo) { l.lacked = echo.Stamp }

func (l *leader) Portrait() *cluster.Portrait {
	p := l.view
	p.Settings, p.Time, p.Groups = l.settings, l.now, max(p.Groups, 2)
	return &p
}

func (l *leader) SealedSnapshot() (Snapshot, error) { return snapshot{l.rig, l.Catalog()}, nil }

func (s snapshot) Catalog() *catalog.Catalog       { return s.of }
func (snapshot) CopyBlock(io.Writer, string) error { return errors.ErrUnsupported }
func (snapshot) Release()                          {}

func (s snapshot) Scan(sel point.Selector) point.Cursor[point.Series] {
	return s.written(max(sel.From, s.of.Below), sel.To)
}

// seal stands in for the hot tier. It gives the catalog one block, of all the closed time that is not cold.
func (r *rig) seal() {
	next := *r.catalog
	next.Sealed, next.Blocks = max(next.Sealed, r.floor()), nil
	first := (max(next.Below, origin) - origin + r.interval - 1) / r.interval
	if end := (max(min(next.Sealed, r.quietFrom), origin) - origin + r.interval - 1) / r.interval; end > first {
		from, to := origin+first*r.interval, origin+(end-1)*r.interval+1
		next.Blocks = []catalog.Block{{Name: "block", From: from, To: to, Points: (end - first) * int64(r.meters)}}
	}
	r.catalog = &next
}

// Commit applies the edit even when it reports a failure, as a log may.
func (l *leader) Commit(edit []byte) ([]byte, error) {
	failure := l.before("commit")
	next, answer, err := l.catalog.Apply(edit, l.floor())
	if err != nil {
		l.t.Fatal(err)
	}
	l.catalog = next
	l.commits++
	return answer, failure
}

func (l *leader) Put(name string, data io.Reader, size int64) error {
	if l.full {
		return errors.New("the bucket is full")
	}
	return errors.Join(l.before("put"), l.bucket.Put(name, data, size))
}

func (l *leader) ReadAt(name string, p []byte, off int64) error {
	if err := l.before("read"); err != nil {
		return err
	}
	return l.bucket.ReadAt(name, p, off)
}

func (l *leader) Delete(name string) error {
	if err := l.before("delete"); err != nil {
		return err
	}
	return l.bucket.Delete(name)
}

func (l *leader) List(prefix string, visit func(string, int64) error) error {
	if err := l.before("list"); err != nil {
		return err
	}
	return l.bucket.List(prefix, visit)
}

// run steps the keeper as a store does, while the clock advances by d in ticks, and returns its errors.
func (r *rig) run(k *Keeper, d, tick time.Duration) (failures error) {
	for end := r.now + int64(d); r.now < end; r.now += int64(tick) {
		r.seal()
		for worked := true; worked; {
			var err error
			worked, err = k.Step()
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (r *rig) mustRun(k *Keeper, d, tick time.Duration) {
	r.t.Helper()
	if err := r.run(k, d, tick); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) objects() (names []string) {
	_ = r.bucket.List(clusterID, func(name string, _ int64) error {
		names = append(names, name)
		return nil
	})
	return names
}

func flatten(cursor point.Cursor[point.Summaries]) (rows [][]any, err error) {
	err = block.Each(cursor, func(s *point.Summaries) error {
		for i, f := 0, s.Fields[0]; i < len(s.Times); i++ {
			rows = append(rows, []any{string(s.Meter), s.Times[i], s.Counts[i], f.Counts[i], f.Min[i], f.Max[i], f.Sum[i]})
		}
		return nil
	})
	return rows, err
}

var everything = point.Selector{From: math.MinInt64, To: math.MaxInt64}

// audit checks that the catalog's objects hold exactly the points that are cold and retained.
func (r *rig) audit(c *catalog.Catalog) {
	r.t.Helper()
	if again, err := catalog.Decode(c.Encode()); err != nil || !bytes.Equal(again.Encode(), c.Encode()) {
		r.t.Fatalf("%s does not survive encoding: %v", c.Encode(), err)
	}
	tier, width := NewTier(r, r.bucket, 1<<20), int64(r.settings.ColdBucket)
	want, _ := flatten(block.Summarize(r.written(c.RetainedFrom, c.Below), width))
	cursors := []point.Cursor[point.Summaries]{tier.Summaries(c, everything)}
	if r.settings.KeepRaw {
		cursors = append(cursors, block.Summarize(tier.Raw(c, everything), width))
	}
	for _, cursor := range cursors {
		if got, err := flatten(cursor); err != nil || !reflect.DeepEqual(got, want) {
			r.t.Fatalf("at %v the cold tier has %d rows (%v), and should have %d", r.Elapsed(), len(got), err, len(want))
		}
	}
	listed := point.Selector{Meters: []string{"m0000", "m0002"}, To: math.MaxInt64}
	want = slices.DeleteFunc(want, func(row []any) bool { return !slices.Contains(listed.Meters, row[0].(string)) })
	if got, err := flatten(tier.Summaries(c, listed)); err != nil || !reflect.DeepEqual(got, want) {
		r.t.Fatalf("at %v two meters have %d cold rows (%v), and should have %d", r.Elapsed(), len(got), err, len(want))
	}
	if c.Below > max(0, r.floor()) {
		r.t.Fatalf("at %v open time is cold", r.Elapsed())
	}
}

// auditBucket checks that the bucket holds what the catalog names, and no more.
func (r *rig) auditBucket() {
	r.t.Helper()
	reports, err := NewTier(r, r.bucket, 0).Check(true)
	if len(r.objects()) == 0 {
		reports = append(reports, GroupReport{}) // A group whose data has all expired leaves no folder.
	}
	if err != nil || len(reports) != 1 || len(reports[0].Problems) > 0 || reports[0].Unlisted > 0 || reports[0].Usage != r.catalog.Usage() {
		r.t.Fatalf("the check gave %+v and %v for %+v", reports, err, r.catalog.Usage())
	}
	for _, name := range r.objects() {
		if o, _ := parseName(name); o.manifest && o.Revision < r.catalog.Edition || !o.manifest && !r.catalog.InBucket(o.owner) {
			r.t.Fatalf("%s was not swept", name)
		}
	}
}

// settle lets the wait for rivals, the grace period and a sweep pass while no data ages.
func (r *rig) settle(k *Keeper) {
	r.t.Helper()
	r.settings.HotRetention, r.settings.ColdRetention = r.settings.HotRetention+day, r.settings.ColdRetention+day
	r.mustRun(k, agesOf(&r.settings).wait+4*time.Hour, 15*time.Minute)
}
