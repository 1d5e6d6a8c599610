package pledge

import (
	"maps"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// depositRequest reads the box that one store keeps for another. If Version is the box's, it also replaces the deposit.
// So a request that arrives late changes nothing.
type depositRequest struct {
	From, To uint64 // disks
	Name     string // of the depositor
	Version  uint64
	Pledge   *cluster.Pledge `json:",omitempty"` // nil withdraws the deposit
}

type depositAnswer struct {
	box
	Changed bool
	// Used is an upper bound on the depositor's pledges that this store has relied on,
	// or still holds.
	Used int64
	// Revision is that of this store's view.
	Revision uint64
}

// box holds one peer's deposit, or none. Its Version is never 0.
type box struct {
	Version uint64
	Pledge  *cluster.Pledge `json:",omitempty"`
	// Restored means that the deposit was made with an earlier process. An old disk may have brought it back after its withdrawal.
	Restored bool `json:",omitempty"`
}

// vault holds the deposits of a store's peers, by their disks. They are saved in the background, so that they outlast
// a restart of the whole group.
type vault struct {
	mu     sync.Mutex
	boxes  map[uint64]box
	onDisk map[uint64]*cluster.Pledge // the deposits that a restart might find
}

func (v *vault) restore(deposits map[uint64]*cluster.Pledge, version uint64) {
	v.boxes, v.onDisk = map[uint64]box{}, map[uint64]*cluster.Pledge{}
	for disk, pledge := range deposits {
		v.boxes[disk], v.onDisk[disk] = box{version, pledge, true}, pledge
	}
}

// exchange serves a request. fresh is the version that a changed or new box gets. A withdrawal does not count as a change
// until the deposit is off the disk too, so the peer repeats it.
func (v *vault) exchange(req depositRequest, fresh uint64) (b box, changed bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	b, known := v.boxes[req.From]
	if changed = known && req.Version == b.Version; changed {
		b = box{Pledge: req.Pledge}
	}
	if changed || !known {
		b.Version = fresh
	}
	v.boxes[req.From] = b
	return b, changed && (req.Pledge != nil || v.onDisk[req.From] == nil)
}

// dropRestored forgets the deposits from earlier processes. Those who still want theirs make them again.
func (v *vault) dropRestored() {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.boxes, func(_ uint64, b box) bool { return b.Restored })
}

// save calls write with the deposits, unless the disk has them already. Only one task may call it.
func (v *vault) save(write func(map[uint64]*cluster.Pledge)) {
	v.mu.Lock()
	held := map[uint64]*cluster.Pledge{}
	for disk, b := range v.boxes {
		if b.Pledge != nil {
			held[disk] = b.Pledge
		}
	}
	same := maps.Equal(held, v.onDisk)
	maps.Copy(v.onDisk, held)
	v.mu.Unlock()
	if same {
		return
	}
	write(held)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.onDisk = held
}

func (k *Keeper) saveVaultLoop() {
	for k.vaultChanged.Wait(sched.Forever) {
		k.vault.save(func(held map[uint64]*cluster.Pledge) { k.host.SaveNote(depositsNote, held) })
	}
}

func (k *Keeper) serveDeposit(_ string, req depositRequest) (answer depositAnswer, err error) {
	if req.To == 0 || req.To != k.host.Disk() {
		return answer, errDiskNotReady
	}
	// Only a view that control has confirmed is as new as all that this store's earlier processes had.
	confirmed, view := k.confirmed.Load(), k.agent.View()
	answer.box, answer.Changed = k.vault.exchange(req, k.agent.Runtime.Rand()|1)
	answer.Used, answer.Revision = max(k.Pledge().Below, k.agent.HeldPledge(req.Name).Below), view.Revision
	k.vaultChanged.Notify()
	if node := view.Node(req.Name); confirmed && answer.Pledge == nil && node != nil && node.Down {
		// Every scheme that the depositor has fenced alone is in this view, and it can fence no more until it has withdrawn again.
		answer.Pledge = &cluster.Pledge{Disk: req.From, Revision: view.Revision, VouchedAt: view.Revision}
	}
	return answer, nil
}
