package shelving

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/shelf"
)

const (
	questionsAtOnce = 2
	// roundPause is how often a store looks for new volumes in its view.
	roundPause = time.Second
)

var errBusy = rpc.Errorf(rpc.Overloaded, "the store is searching the meters of old deletes for too many others")

// Keeper is a store's copy of the shelf.
type Keeper struct {
	agent     *member.Agent
	fsys      disk.FS
	tier      *objstore.Store
	writing   *sched.Semaphore
	answering *sched.Semaphore
	// inheriting keeps all the replicas of a restored store from fetching the same volumes at once.
	inheriting *sched.Semaphore
}

// Start serves a store's volumes, and keeps each of them on its disk and in the bucket.
func Start(agent *member.Agent, fsys disk.FS, tier *objstore.Store) *Keeper {
	rt := agent.Runtime
	k := &Keeper{agent, fsys, tier, sched.NewSemaphore(rt, 1), sched.NewSemaphore(rt, questionsAtOnce), sched.NewSemaphore(rt, 1)}
	rpc.HandleJSON(agent.Endpoint, rpc.KindShelve, k.take)
	rpc.HandleJSON(agent.Endpoint, rpc.KindShelved, k.answer)
	rt.Go(k.keep)
	return k
}

// take stores a new volume on the disk and in the bucket.
func (k *Keeper) take(_ string, v shelf.Volume) (cluster.VolumeName, error) {
	if err := k.upload(v); err != nil {
		return 0, err
	}
	return v.Name(), k.write(v)
}

func (k *Keeper) upload(v shelf.Volume) error {
	view := k.agent.View()
	if err := objstore.Recognize(k.tier.Bucket, view.Cluster, view.BucketNonce); err != nil {
		return err
	}
	return shelf.Put(k.tier.Bucket, v)
}

func (k *Keeper) write(v shelf.Volume) error {
	k.writing.Acquire(1, sched.Forever)
	defer k.writing.Release(1)
	return shelf.WriteFile(k.fsys, v)
}

// answer asks no other store, since the caller does that.
func (k *Keeper) answer(_ string, q question) (volumes []shelf.Volume, _ error) {
	if !k.answering.Acquire(1, askTimeout/2) {
		return nil, errBusy
	}
	defer k.answering.Release(1)
	asked := map[string]bool{}
	for _, meter := range q.Meters {
		asked[meter] = true
	}
	for _, name := range q.Volumes {
		v, err := k.read(name, k.download)
		if err != nil {
			return nil, err
		}
		if len(asked) > 0 {
			v = v.Where(func(meter string) bool { return asked[meter] })
		}
		volumes = append(volumes, v)
	}
	return volumes, nil
}

// Read returns a volume from the disk, or else from the bucket or another store.
func (k *Keeper) Read(name cluster.VolumeName) (shelf.Volume, error) {
	return k.read(name, k.fetch)
}

// read keeps on the disk what it had to get from elsewhere.
func (k *Keeper) read(name cluster.VolumeName, elsewhere func(cluster.VolumeName) (shelf.Volume, error)) (shelf.Volume, error) {
	v, err := shelf.ReadFile(k.fsys, name)
	if err == nil {
		return v, nil
	}
	if v, err = elsewhere(name); err == nil {
		_ = k.write(v) // A full disk must not cost the answer, and keep tries again.
	}
	return v, err
}

func (k *Keeper) download(name cluster.VolumeName) (shelf.Volume, error) {
	listing, err := shelf.ListBucket(k.tier)
	if err != nil {
		return nil, err
	}
	return listing.Get(name)
}

// fetch asks the stores first, since a bucket that hangs takes longer to fail.
func (k *Keeper) fetch(name cluster.VolumeName) (v shelf.Volume, err error) {
	if v, err = Fetch(k.agent, name); err != nil {
		v, err = k.download(name)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Failed, "neither a store nor the cold store gives %s, which has the meters of old deletes; "+
			"if it is lost, copy it into the cold store from a backup (%.200v)", shelf.ObjectName(name), err)
	}
	return v, nil
}

// Lists returns a function that gives the meters of any delete. It keeps the last volume, so take the deletes in order.
func (k *Keeper) Lists() func(*cluster.Edit) ([]string, error) {
	var name cluster.VolumeName
	var volume shelf.Volume
	return func(e *cluster.Edit) (_ []string, err error) {
		if e.Shelved == nil {
			return e.Meters, nil
		}
		if volume == nil || name != e.Shelved.Volume {
			name = e.Shelved.Volume
			volume, err = k.Read(name)
		}
		return volume.Of(e.Number), err
	}
}

// Inherit copies to the disk the volumes in the source of a restore, less the damaged ones. The restore has declared those.
func (k *Keeper) Inherit(url string) error {
	source, err := k.tier.OpenOther(url)
	if err != nil {
		return err
	}
	listing, err := shelf.ListBucket(objstore.New(k.agent.Runtime, source))
	if err != nil {
		return err
	}
	k.inheriting.Acquire(1, sched.Forever)
	defer k.inheriting.Release(1)
	for _, name := range slices.Sorted(maps.Keys(listing.Sizes)) {
		if err := k.save(name, listing.Get); err != nil && !errors.Is(err, objstore.ErrDamaged) {
			return err
		}
	}
	return nil
}

// save makes sure that the disk has a sound copy.
func (k *Keeper) save(name cluster.VolumeName, elsewhere func(cluster.VolumeName) (shelf.Volume, error)) error {
	if _, err := shelf.ReadFile(k.fsys, name); err == nil {
		return nil
	}
	v, err := elsewhere(name)
	if err != nil {
		return err
	}
	return k.write(v)
}

// keep saves each new volume at once. In each period it also gives the bucket all that it lacks, and checks both copies of one more.
func (k *Keeper) keep() {
	rt, saved := k.agent.Runtime, map[cluster.VolumeName]bool{}
	var due time.Duration
	for turn, failing := rt.Rand(), false; ; sched.Sleep(rt, roundPause) {
		view := k.agent.Await(sched.Forever, func(v *cluster.View) bool { return v.Edits.LastDelete != 0 })
		names := view.Edits.Volumes()
		var err error
		for _, name := range names {
			if !saved[name] {
				failure := k.save(name, k.fetch)
				saved[name], err = failure == nil, cmp.Or(err, failure)
			}
		}
		if len(names) > 0 && rt.Elapsed() >= due && view.HasMarkedBucket() {
			turn, due = turn+1, rt.Elapsed()+objstore.ManifestPeriod(&view.Settings)
			err = cmp.Or(err, k.mendBucket(names, names[turn%uint64(len(names))]))
		}
		if err != nil && !failing {
			k.agent.Log.Warn("cannot keep the meters of old deletes", "error", err)
		}
		failing = err != nil
	}
}

func (k *Keeper) mendBucket(names []cluster.VolumeName, checked cluster.VolumeName) (failure error) {
	listing, err := shelf.ListBucket(k.tier)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, listed := listing.Sizes[name]; !listed || name == checked {
			failure = cmp.Or(failure, k.mendObject(listing, name))
		}
	}
	return failure
}

func (k *Keeper) mendObject(listing shelf.Listing, name cluster.VolumeName) error {
	v, err := k.Read(name)
	if err != nil {
		return err
	}
	if _, err = listing.Get(name); errors.Is(err, objstore.ErrDamaged) {
		err = k.upload(v)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", shelf.ObjectName(name), err)
	}
	return nil
}
