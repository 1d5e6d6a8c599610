package cold

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Group is what a Keeper needs of one replica of a group. Anything that it returns may be stale.
type Group interface {
	// ID returns the cluster's id, and the group's folder in the bucket.
	ID() (cluster, folder string)
	// Bucket is what the cluster knows of its bucket.
	Bucket() cluster.BucketState
	// RebuiltAt is when an operator last had the group made again, from a survivor or from nothing, or 0.
	RebuiltAt() int64
	// AwaitedFrom is the first time for which lost points may still be salvaged; math.MaxInt64 if there is none.
	AwaitedFrom() int64
	Settings() *cluster.Settings
	// Aged is the time by which retention is judged.
	Aged() int64
	// Leading turns false when the replica loses the lead or stops, and so ends a long upload early.
	Leading() bool
	// Catalog is the applied catalog.
	Catalog() *Catalog
	// Snapshot captures the applied state at one position in the log.
	Snapshot() (Snapshot, error)
	// Commit proposes an op for Catalog.Apply, and waits until this replica has applied it. After an error the
	// op may still be applied, any number of times.
	Commit(op []byte) error
}

// Snapshot is a group's state at one position in its log.
type Snapshot struct {
	Catalog *Catalog
	// Floor is the bound below which the group accepts nothing more.
	Floor int64
	// Oldest is at or below the time of every hot point from Catalog.Below on; math.MaxInt64 if there are none.
	Oldest int64
	// Scan returns the hot points, each once.
	Scan    func(point.Selector) point.Cursor[point.Series]
	Release func()
}

// errOvertaken ends a chore whose op another leader has fenced off. It is no failure.
var errOvertaken = errors.New("another leader has changed the cold catalog")

// Keeper does the chores of one group's cold tier. Any number may run for a group at once, however stale,
// without harm. One Keeper is for one task.
type Keeper struct {
	tier  *Tier
	group Group

	clusterID, folder string
	writer            uint64 // signs its ops and objects
	health            sharedHealth

	// These three are renewed for each chore.
	settings *cluster.Settings
	ages     ages
	catalog  *Catalog

	chores     []chore
	uploading  string // the intent of the upload under way
	published  publication
	rivals     rivals
	watchDue   time.Duration
	recheckDue time.Duration
	sweeper    sweeper
	scrub      scrubPosition
}

type chore struct {
	name      string
	run       func() (worked bool, err error)
	notBefore time.Duration
}

// NewKeeper returns a Keeper for a group of a cluster that has a bucket.
func (t *Tier) NewKeeper(g Group) *Keeper {
	k := &Keeper{tier: t, group: g, writer: t.rt.Rand() | 1, rivals: rivals{latest: map[uint64]sighting{}}}
	k.clusterID, k.folder = g.ID()
	k.chores = []chore{
		{name: "watch", run: k.watch},
		{name: "recovery", run: func() (bool, error) { return false, k.resume() }},
		{name: "handover", run: k.handOver},
		{name: "expiry", run: k.expire},
		{name: "merge", run: k.merge},
		{name: "manifest", run: k.publish},
		{name: "sweep", run: k.sweep},
		{name: "scrub", run: k.scrubSome},
		{name: "recheck", run: k.recheck},
	}
	return k
}

// Pause returns how long the caller should wait after a Step that did no work.
func (k *Keeper) Pause() time.Duration { return min(time.Second, agesOf(k.group.Settings()).retry/2) }

// Step does each chore that is due, once, and reports whether there may be more to do at once. A chore
// that fails rests for a while, and does not hold up the others. A
// *disk.CorruptError among the errors comes from the Snapshot's Scan.
func (k *Keeper) Step() (worked bool, err error) {
	for i := range k.chores {
		c := &k.chores[i]
		if !k.group.Leading() || k.tier.rt.Elapsed() < c.notBefore {
			continue
		}
		k.settings, k.catalog = k.group.Settings(), k.group.Catalog()
		k.ages = agesOf(k.settings)
		did, failure := c.run()
		if failure != nil && !errors.Is(failure, errOvertaken) && !errors.Is(failure, errUnmarked) {
			c.notBefore = k.tier.rt.Elapsed() + k.ages.retry
			err = errors.Join(err, fmt.Errorf("cold %s: %w", c.name, failure))
		}
		worked = worked || did && failure == nil
	}
	return worked, err
}

// commit proposes an op that was decided on k.catalog, unless the group may have lost a later one.
func (k *Keeper) commit(o op) error {
	if k.group.RebuiltAt() > k.catalog.state.RebuiltAt {
		return errOvertaken
	}
	return k.propose(o)
}

// propose commits an op that takes effect only if k.catalog is still the latest. It then renews k.catalog, and
// fails unless its last revision is this Keeper's.
func (k *Keeper) propose(o op) error {
	o.Follows, o.Writer, o.Swept = k.catalog.state.Revision, k.writer, k.sweeper.swept
	k.tier.enrol(k.writer)
	if err := k.group.Commit(seal(o)); err != nil {
		return err
	}
	next := k.group.Catalog()
	if next.state.Revision == o.Follows || !next.state.made(next.state.Revision, k.writer) {
		return errOvertaken
	}
	k.catalog = next
	return nil
}

// ripe returns the last whole handover width that is past a retention and within limit. It lags a little, so
// that a query planned on a slightly older time finds its data in the tier that it expects.
func (k *Keeper) ripe(retention time.Duration, limit int64) int64 {
	lag := min(k.ages.grace, retention/8)
	return point.AlignDown(min(k.group.Aged()-int64(retention+lag), limit), k.ages.widths[0])
}

func (k *Keeper) expire() (bool, error) {
	bound := k.ripe(k.settings.ColdRetention, k.catalog.Below())
	if bound <= k.catalog.RetainedFrom() {
		return false, nil
	}
	return true, k.commit(op{RetainedFrom: bound})
}

// withUploadTurn runs job if one of the process's turns to upload comes free soon.
func (k *Keeper) withUploadTurn(job func() (bool, error)) (bool, error) {
	if !k.tier.uploads.Acquire(1, k.Pause()) {
		return false, nil
	}
	defer k.tier.uploads.Release(1)
	return job()
}
