// Package coldtest is a replica group on a simulated clock, for the tests of the cold tier and of backups.
package coldtest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	Origin    = int64(1_800_000_000 * time.Second)
	ClusterID = "00000000000000c1"
)

// Rig is a group on a simulated clock. Its meters report once an interval, from origin until quietFrom.
type Rig struct {
	sched.Real
	T              *testing.T
	Rng            *rand.Rand
	Config         cluster.Settings
	Objects        *membucket.Bucket
	Applied        *catalog.Catalog
	Clock          int64
	Interval       int64
	QuietFrom      int64
	Meters         int
	Commits        int
	Nonce          uint64
	BucketState    cluster.BucketState
	Rebuilt        int64
	ClusterFormat  cluster.Format // the newest, if it is 0
	Awaited        int64
	Site           uint64
	Group          timeline.GroupID // 1, if it is 0
	View           cluster.Portrait // but for its settings and time
	Stored, Lacked cluster.Stamp    // the last entry with points, and the last that the log was found to lack
}

func New(t *testing.T, unit time.Duration) *Rig {
	s := cluster.DefaultSettings()
	s.LateWindow, s.HotRetention, s.ColdBucket, s.ColdRetention = 20*unit, 60*unit, 20*unit, 200*unit
	s.Fields = []string{"load"}
	r := &Rig{
		T: t, Rng: rand.New(rand.NewPCG(1, 2)), Config: s, Objects: membucket.New(), Applied: &catalog.Catalog{},
		Clock: Origin, Interval: int64(3 * unit), QuietFrom: math.MaxInt64, Meters: 3, Awaited: math.MaxInt64, BucketState: cluster.BucketMarked,
	}
	var err error
	if r.Nonce, err = objstore.Mark(r.Objects, ClusterID, 7); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *Rig) Elapsed() time.Duration { return time.Duration(r.Clock - Origin) }
func (r *Rig) Rand() uint64           { return r.Rng.Uint64() }

// Go runs the task at once, which is one of the orders that a Runtime may choose.
func (r *Rig) Go(task func()) { task() }

func (r *Rig) Floor() int64 { return r.Clock - int64(r.Config.LateWindow) }

// Written returns the points stamped in [from, to).
func (r *Rig) Written(from, to int64) point.Cursor[point.Series] {
	var all seriesList
	for m := range r.Meters {
		s := &point.Series{Meter: fmt.Appendf(nil, "m%04d", m), Partition: 7, Values: make([][]point.Value, 1)}
		for t := Origin + (max(from, Origin)-Origin+r.Interval-1)/r.Interval*r.Interval; t < min(to, r.Clock, r.QuietFrom); t += r.Interval {
			s.Times = append(s.Times, t)
			s.Values[0] = append(s.Values[0], point.FromDecimal((t/r.Interval*2654435761+int64(m))%1e9, 2))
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

// Seal stands in for the hot tier. It gives the catalog one block, of all the closed time that is not cold.
func (r *Rig) Seal() {
	next := *r.Applied
	next.Sealed, next.Blocks = max(next.Sealed, r.Floor()), nil
	first := (max(next.Below, Origin) - Origin + r.Interval - 1) / r.Interval
	if end := (max(min(next.Sealed, r.QuietFrom), Origin) - Origin + r.Interval - 1) / r.Interval; end > first {
		from, to := Origin+first*r.Interval, Origin+(end-1)*r.Interval+1
		next.Blocks = []catalog.Block{{Name: "block", From: from, To: to, Points: (end - first) * int64(r.Meters)}}
	}
	r.Applied = &next
}

// Run steps the keeper as a store does, while the clock advances by d in ticks, and returns its errors.
func (r *Rig) Run(k Stepper, d, tick time.Duration) (failures error) {
	for end := r.Clock + int64(d); r.Clock < end; r.Clock += int64(tick) {
		r.Seal()
		for worked := true; worked; {
			var err error
			worked, err = k.Step()
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (r *Rig) MustRun(k Stepper, d, tick time.Duration) {
	r.T.Helper()
	if err := r.Run(k, d, tick); err != nil {
		r.T.Fatal(err)
	}
}

// Names returns those of the bucket's objects that are not blank.
func (r *Rig) Names() (names []string) {
	_ = r.Objects.List(ClusterID, func(name string, size int64) error {
		if _, ofTier := objstore.ParseName(name); size > 0 || !ofTier {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// Clone returns a copy of the group that shares its bucket, and whose meters report otherwise from now on.
func (r *Rig) Clone() *Rig {
	c := *r
	c.Rng, c.QuietFrom = rand.New(rand.NewPCG(r.Rng.Uint64(), 0)), r.Clock
	return &c
}

// RunBoth steps two clusters side by side.
func RunBoth(a *Rig, ka Stepper, b *Rig, kb Stepper, seconds int) {
	a.T.Helper()
	for range seconds {
		a.MustRun(ka, time.Second, time.Second)
		b.MustRun(kb, time.Second, time.Second)
	}
}

func CopyInto(t *testing.T, to, from *membucket.Bucket) {
	err := from.List("", func(name string, size int64) error {
		data := make([]byte, size)
		return errors.Join(from.ReadAt(name, data, 0), to.Put(name, bytes.NewReader(data), size))
	})
	if err != nil {
		t.Fatal(err)
	}
}

// NewMerging hands over every 2 s, and merges into 20 s.
func NewMerging(t *testing.T) *Rig {
	r := New(t, time.Second)
	r.Config.LateWindow, r.Config.HotRetention, r.Config.ColdBucket = 5*time.Second, 12*time.Second, time.Second
	r.Config.KeepRaw, r.Interval = true, 7e8
	return r
}

func (r *Rig) PutObject(name string, data []byte) {
	r.T.Helper()
	if err := r.Objects.Put(name, bytes.NewReader(data), int64(len(data))); err != nil {
		r.T.Fatal(err)
	}
}

// A Stepper is a cold.Keeper.
type Stepper interface {
	Step() (worked bool, err error)
}

// MakeHome gives the bucket to the rig's site, as an operator does after a move.
func (r *Rig) MakeHome() {
	if err := objstore.MoveHome(r.Objects, ClusterID, r.Site); err != nil {
		r.T.Fatal(err)
	}
}
