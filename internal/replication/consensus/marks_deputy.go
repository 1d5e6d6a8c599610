package consensus

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// After a stop of all nodes, every store asks every member of control for its mark within the same moment. So a store that has a
// deputy asks through that, and the deputy asks for its whole section at once.

// markBundleWait is how long a deputy waits after one question for others. It leaves most of controlTimeout for the answer.
const markBundleWait = 50 * time.Millisecond

// markQuestion is what a store asks its deputy.
type markQuestion struct {
	Observer string // the address of a member of control
	Disk     uint64
	Name     string `json:",omitempty"` // the observer's, as in an rpc.Callee
}

func (q markQuestion) callee() rpc.Callee { return rpc.Callee{Addr: q.Observer, Name: q.Name} }

// markBundle is one question of a deputy to one observer.
type markBundle struct {
	disks []uint64 // guarded by markBundles.mu while the bundle is open

	// The rest is set before done changes.
	answers []markAnswer
	err     error
	done    sched.Watch
	over    bool // guarded by markBundles.mu
}

type markBundles struct {
	mu   sync.Mutex
	open map[rpc.Callee]*markBundle // by observer
}

// askObserver makes one attempt to learn what an observer has seen of a disk.
func (h *Host) askObserver(to rpc.Callee, isPeer bool, id uint64, first bool) (markAnswer, error) {
	if deputy := h.deputyFor(isPeer); deputy != "" {
		soon := sched.After(h.Runtime, markAskPause)
		seen, err := rpc.CallJSON[markAnswer](h.Endpoint, deputy, rpc.KindPassMark, markAskTimeout, markQuestion{to.Addr, id, to.Name})
		mayBeStarting := first && soon.Left() > 0
		if err == nil || mayBeStarting {
			return seen, err
		}
	}
	return rpc.AskJSON[markAnswer](h.Endpoint, to, rpc.KindMark, markAskTimeout, id)
}

// deputyFor returns the address of the deputy through which to ask an observer, or "". A peer is asked directly.
func (h *Host) deputyFor(isPeer bool) string {
	if h.view.Load().Format < cluster.FormatMarkBundles || isPeer {
		return ""
	}
	return h.Deputy()
}

func (h *Host) servePassMark(_ string, q markQuestion) (markAnswer, error) {
	if !slices.Contains(h.ControlAddrs(), q.Observer) {
		return markAnswer{}, rpc.Errorf(rpc.NotFound, "%s knows no member of control at %s", h.Name, q.Observer)
	}
	bundles := &h.markBundles
	bundle, place := bundles.add(q)
	if place == 0 {
		h.sendMarkBundle(q.callee(), bundle)
	}
	bundle.done.Await(h.Runtime, sched.Forever, func() bool {
		bundles.mu.Lock()
		defer bundles.mu.Unlock()
		return bundle.over
	})
	if place >= len(bundle.answers) {
		return markAnswer{}, rpc.Errorf(rpc.Failed, "%s has no answer from %s: %v", h.Name, q.Observer, bundle.err)
	}
	return bundle.answers[place], nil
}

// add puts a question into its observer's open bundle, and returns its place there.
func (b *markBundles) add(q markQuestion) (bundle *markBundle, place int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == nil {
		b.open = map[rpc.Callee]*markBundle{}
	}
	if bundle = b.open[q.callee()]; bundle == nil {
		bundle = new(markBundle)
		b.open[q.callee()] = bundle
	}
	bundle.disks = append(bundle.disks, q.Disk)
	return bundle, len(bundle.disks) - 1
}

func (h *Host) sendMarkBundle(observer rpc.Callee, bundle *markBundle) {
	bundles := &h.markBundles
	sched.Sleep(h.Runtime, markBundleWait)
	bundles.mu.Lock()
	delete(bundles.open, observer)
	bundles.mu.Unlock()

	bundle.answers, bundle.err = rpc.AskJSON[[]markAnswer](h.Endpoint, observer, rpc.KindMarks, markAskTimeout, bundle.disks)
	bundles.mu.Lock()
	bundle.over = true
	bundles.mu.Unlock()
	bundle.done.Changed()
}

func (h *Host) serveMarks(_ string, disks []uint64) (answers []markAnswer, _ error) {
	for _, id := range disks {
		answers = append(answers, h.marks.answer(id))
	}
	return answers, nil
}
