package pledge

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// After a power cut, no peer holds a store's deposit, and while control is away nothing on the stores' disks can rule out a fence that one
// of them gave alone and has forgotten. So control counts such a fence only once the cold store has a note of it. A note has the revision of
// the view from which control asked, and the next revision has the scheme if any ever does. So a store whose view is past all its notes has
// forgotten nothing that matters. The price is that a range cannot leave a group without a majority while the cold store is away too.
//
// Other fences are noted as well, but no one waits for that. It lets most stores that all come back on old disks find that out.

const (
	// NotePrefix begins the names of the notes, which are empty objects.
	NotePrefix = "wattshed-fence-"
	// noteTimeout leaves time for the answer within control's wait for a fence.
	noteTimeout = time.Second
	lookPause   = time.Second
	// A bucket that the cluster has left may be gone for good.
	departureTries, departurePause = 12, 5 * time.Second
)

type notes struct {
	openBucket func(url string) (bucket.Bucket, error)
	agent      *member.Agent
	latest     bucket.Latest
	// lapseAt is the revision from which all of the store's notes have lapsed, or 0 until it has looked.
	lapseAt atomic.Uint64
}

func (n *notes) folder(view *cluster.View) string {
	return fmt.Sprintf("%s%s-%x/%s/", NotePrefix, view.Cluster, n.agent.Site(), n.agent.Identity.Name)
}

func (n *notes) open(view *cluster.View) (bucket.Bucket, error) {
	b, err := n.latest.At(view.Settings.ColdURL, n.openBucket)
	if err == nil {
		err = objstore.Recognize(b, view.Cluster, view.BucketNonce)
	}
	return b, err
}

// add notes a fence in the cold store that control has named. If the request says to wait, it reports whether that was done in time.
func (n *notes) add(req *cluster.FenceRequest) bool {
	view, rt := n.agent.View(), n.agent.Runtime
	if req.NoteIn != view.FenceNotes(n.agent.Site()) {
		return false
	}
	noted, done := new(atomic.Bool), rt.NewSignal()
	rt.Go(func() {
		var b bucket.Bucket
		err := sched.Parallel(rt, 2, 2, func(which int) (err error) {
			if which == 0 {
				b, err = n.put(view, req.Revision)
			} else if req.AwaitNote {
				err = n.putInFormer(view, req.Revision)
			}
			return err
		})
		noted.Store(err == nil)
		if done.Notify(); err == nil {
			n.dropBelow(b, view, req.Revision)
		}
	})
	if req.AwaitNote {
		done.Wait(noteTimeout)
	}
	return noted.Load()
}

func (n *notes) put(view *cluster.View, revision uint64) (bucket.Bucket, error) {
	b, err := n.open(view)
	if err == nil {
		err = b.Put(n.folder(view)+strconv.FormatUint(revision, 10), strings.NewReader(""), 0)
	}
	return b, err
}

// putInFormer notes a fence where a disk from before the cluster's last move would look. A bucket that is silent may answer that disk
// later, so only one that is no longer the cluster's needs no note.
func (n *notes) putInFormer(view *cluster.View, revision uint64) error {
	if view.FormerColdURL == "" {
		return nil
	}
	before := *view
	before.Settings.ColdURL, before.BucketNonce = view.FormerColdURL, 0
	if _, err := n.put(&before, revision); !errors.Is(err, objstore.ErrWrongBucket) {
		return err
	}
	return nil
}

// markDepartures leaves a note in each bucket that the cluster moves away from, for a disk that is older than the next move too.
func (n *notes) markDepartures() {
	for view := n.agent.Await(sched.Forever, (*cluster.View).Formed); ; {
		before := view
		view = n.agent.Await(sched.Forever, func(v *cluster.View) bool { return v.Settings.ColdURL != before.Settings.ColdURL })
		for try := 0; try < departureTries && before.FenceNotes(n.agent.Site()) != ""; try++ {
			if _, err := n.put(before, view.Revision-1); err == nil {
				break
			}
			sched.Sleep(n.agent.Runtime, departurePause)
		}
	}
}

// dropBelow removes the notes that a later one stands for. That one stays even when it has lapsed, since an old disk has an old view.
func (n *notes) dropBelow(b bucket.Bucket, view *cluster.View, revision uint64) {
	revisions, _ := n.list(b, view) // The next note tries again.
	for _, earlier := range revisions {
		if earlier < revision {
			_ = b.Delete(n.folder(view) + strconv.FormatUint(earlier, 10))
		}
	}
}

func (n *notes) list(b bucket.Bucket, view *cluster.View) (revisions []uint64, _ error) {
	folder := n.folder(view)
	err := b.List(folder, func(name string, _ int64) error {
		revision, err := strconv.ParseUint(strings.TrimPrefix(name, folder), 10, 64)
		revisions = append(revisions, revision)
		return err
	})
	return revisions, err
}

// look reads the notes of the store's earlier processes. One whose upload is still on its way was never answered for, so once is enough.
func (n *notes) look(view *cluster.View) error {
	b, err := n.open(view)
	if err != nil {
		return err
	}
	revisions, err := n.list(b, view)
	if err != nil {
		return err
	}
	n.lapseAt.Store(slices.Max(append(revisions, 0)) + 1)
	return nil
}

// lookWhile looks until it has succeeded, or is no longer needed. A store whose control is at work never does.
func (n *notes) lookWhile(needed func() bool) {
	for ; needed(); sched.Sleep(n.agent.Runtime, lookPause) {
		view := n.agent.View()
		if view.Formed() && n.agent.Overdue() && view.FenceNotes(n.agent.Site()) != "" && n.look(view) == nil {
			return
		}
	}
}

// lapsed reports whether a view has every scheme that rests on a fence which an earlier process of the store gave alone.
func (n *notes) lapsed(view *cluster.View) bool {
	lapseAt := n.lapseAt.Load()
	return lapseAt != 0 && view.Revision >= lapseAt
}
