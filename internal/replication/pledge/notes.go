package pledge

import (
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
// An old disk may name a bucket that the cluster has left. So after a move no fence stands alone until that bucket has a note of the
// departure, or every node has saved the move. In the second case a peer's pledge shows the move, and the old disk's look does not count.
// model/moves.pml checks this.
//
// Other fences are noted as well, but no one waits for that. It lets most stores that all come back on old disks find that out.

const (
	// NotePrefix begins the names of the notes, which are empty objects.
	NotePrefix = "wattshed-fence-"
	// noteTimeout leaves time for the answer within control's wait for a fence.
	noteTimeout = time.Second
	lookPause   = time.Second
)

type notes struct {
	openBucket func(url string) (bucket.Bucket, error)
	agent      *member.Agent
	latest     bucket.Latest
	tidier     bucket.Tidier
	found      atomic.Pointer[finding] // nil until the store has looked
}

// A finding is the revision from which all that one bucket has noted for the store has lapsed.
type finding struct {
	url     string
	lapseAt uint64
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
		b, err := n.put(view, req.Revision)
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

// dropBelow removes the notes that a later one stands for. That one stays even when it has lapsed, since an old disk has an old view.
func (n *notes) dropBelow(b bucket.Bucket, view *cluster.View, revision uint64) {
	revisions, _ := n.list(b, view) // The next note tries again.
	for _, earlier := range revisions {
		if earlier < revision {
			_ = b.Delete(n.folder(view) + strconv.FormatUint(earlier, 10))
		}
	}
	n.tidier.Tidy(b, n.folder(view))
}

func (n *notes) list(b bucket.Bucket, view *cluster.View) (revisions []uint64, _ error) {
	folder := n.folder(view)
	err := b.List(folder, func(name string, _ int64) error {
		if revision, err := strconv.ParseUint(strings.TrimPrefix(name, folder), 10, 64); err == nil {
			revisions = append(revisions, revision)
		}
		return nil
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
	leftAt, err := objstore.LastDeparture(n.agent.Runtime, b, view, n.agent.Site())
	if err == nil {
		n.found.Store(&finding{view.Settings.ColdURL, max(leftAt, slices.Max(append(revisions, 0))+1)})
	}
	return err
}

// lookWhile looks once in each bucket that the view names, for as long as that is needed. A store whose control is at work never does.
func (n *notes) lookWhile(needed func() bool) {
	for warned := false; needed(); sched.Sleep(n.agent.Runtime, lookPause) {
		view := n.agent.View()
		if view.Formed() && n.agent.Overdue() && view.FenceNotes(n.agent.Site()) != "" && n.findingFor(view) == nil {
			err := n.look(view)
			if err != nil && !warned {
				n.agent.Log.Warn("cannot read its notes in the cold store, so its pledges wait for control or its peers", "error", err)
			}
			warned = err != nil
		}
	}
}

func (n *notes) findingFor(view *cluster.View) *finding {
	if found := n.found.Load(); found != nil && found.url == view.Settings.ColdURL {
		return found
	}
	return nil
}

// lapsed reports whether a view has every scheme that rests on a fence which an earlier process of the store noted in the view's bucket.
func (n *notes) lapsed(view *cluster.View) bool {
	found := n.findingFor(view)
	return found != nil && view.Revision >= found.lapseAt
}
