package cold

import (
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A stranded copy is a hot file that a lost history of the group left in the bucket. If it cannot come back as a file, it is absorbed:
// the group stores those of its points that it lacks. The catalog drops the copy only once the group has all its points, or control has
// declared the time of the others lost.

const absorbBatchPoints = 1 << 15

// absorber absorbs a group's stranded copies, one at a time.
type absorber struct {
	keeper *Keeper
	// object names the last copy that was read to its end. loss covers the points of it that the group could not take, and has no ID if there are none.
	object string
	loss   cluster.KnownLoss
}

// absorb absorbs the first stranded copy that is ready, and reports whether it has proposed to drop it from the catalog.
func (a *absorber) absorb() (bool, error) {
	k := a.keeper
	c := k.catalog
	if !slices.ContainsFunc(c.Stranded, func(s catalog.Copy) bool { return s.Object == a.object }) {
		i := slices.IndexFunc(c.Stranded, func(s catalog.Copy) bool { return c.Absorbable(s, k.tier.suspects(s.Object)) })
		if i < 0 {
			return false, nil
		}
		loss, err := a.absorbCopy(c.Stranded[i])
		if err != nil {
			return false, err
		}
		a.object, a.loss = c.Stranded[i].Object, loss
	}
	if a.loss.ID != 0 && !k.group.Declare(a.loss) {
		return false, nil
	}
	return true, k.edit(catalog.Edit{Kind: catalog.Absorb, Inputs: []string{a.object}})
}

// absorbCopy offers a copy's points to the group. It returns the known loss that covers those which conflict with stored ones or cannot
// be read.
func (a *absorber) absorbCopy(copied catalog.Copy) (loss cluster.KnownLoss, err error) {
	k := a.keeper
	leave := func(from, until int64) {
		if loss.ID == 0 {
			loss = cluster.KnownLoss{ID: xxhash.Sum64String(copied.Object) | 1, From: from}
		}
		loss.From, loss.Until = min(loss.From, from), max(loss.Until, until)
	}
	// The copy counts as damaged only if two reads fail in a bucket that is still the cluster's. One read may be garbled on its way, or reach
	// another bucket.
	for range 2 {
		err = k.labour(k.ages.sweep, func(l *objstore.Labour) error { return a.offerCopy(l, copied, leave) })
		if !errors.Is(err, objstore.ErrDamaged) {
			return loss, err
		}
		if copied.Source != "" {
			continue
		}
		if err := k.claim(); err != nil {
			return loss, err
		}
	}
	leave(max(copied.From, k.catalog.Below), copied.To)
	return loss, nil
}

func (a *absorber) offerCopy(l *objstore.Labour, copied catalog.Copy, leave func(from, until int64)) error {
	const fields = point.MaxFields // This node may not know all the copy's fields yet.
	waiting, count, values := map[point.Version]*batch.Points{}, 0, make([]point.Value, fields)
	offer := func() (err error) {
		for _, version := range slices.SortedFunc(maps.Keys(waiting), point.Version.Compare) {
			if err == nil {
				err = l.Aside(func() error { return a.offer(waiting[version], version, leave) })
			}
		}
		count = 0
		return err
	}
	add := func(series *point.Series, version point.Version) error {
		if waiting[version] == nil {
			waiting[version] = &batch.Points{Fields: fields}
		}
		for i, stamp := range series.Times {
			for field := range values {
				values[field] = series.Values[field][i]
			}
			waiting[version].Add(series.Partition, series.Meter, stamp, values)
		}
		if count += len(series.Times); count < absorbBatchPoints {
			return nil
		}
		return offer()
	}
	var err error
	if catalog.IsAnnex(copied.Name) {
		err = l.ScanCopy(copied, 0, annex.Unpack(fields, add))
	} else {
		err = l.ScanCopy(copied, fields, func(series *point.Series) error { return add(series, point.Version{}) })
	}
	if err == nil || errors.Is(err, objstore.ErrDamaged) {
		if failure := offer(); failure != nil {
			return failure
		}
	}
	if err != nil {
		return err
	}
	changes := trail.Batcher{Send: func(some []*trail.Change) error { return l.Aside(func() error { return a.offerHistory(some) }) }}
	if err := l.HistoryOfCopy(copied, changes.Add); err != nil {
		return err
	}
	return changes.Flush()
}

// offerHistory waits until the group has taken some changes.
func (a *absorber) offerHistory(changes []*trail.Change) error {
	for k := a.keeper; k.editor.Leading(); sched.Sleep(k.tier.Runtime, k.Pause()) {
		if taken, err := k.group.StoreHistory(changes); taken || err != nil {
			return err
		}
	}
	return catalog.ErrOvertaken
}

// offer waits until the group has taken or refused each of the points, and then empties them.
func (a *absorber) offer(points *batch.Points, version point.Version, leave func(from, until int64)) error {
	k := a.keeper
	if points.Len() == 0 {
		return nil
	}
	for ; k.editor.Leading(); sched.Sleep(k.tier.Runtime, k.Pause()) {
		outcomes, err := k.group.StoreLate(points, version)
		if err != nil {
			return err
		}
		if slices.Contains(outcomes, point.Unavailable) {
			continue
		}
		for i, outcome := range outcomes {
			if outcome == point.Conflict {
				leave(points.Times[i], points.Times[i]+1)
			}
		}
		points.Reset(points.Fields)
		return nil
	}
	return catalog.ErrOvertaken
}

// suspect notes that the download of a copy has found it damaged.
func (t *Tier) suspect(object string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.suspected[object] = true
}

func (t *Tier) suspects(object string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.suspected[object]
}
