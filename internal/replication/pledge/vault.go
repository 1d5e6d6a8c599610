package pledge

import (
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
}

// box holds one peer's deposit, or none. Its Version is never 0.
type box struct {
	Version uint64
	Pledge  *cluster.Pledge `json:",omitempty"`
}

// vault holds the deposits of a store's peers, by their disks. It is only in memory, so that no old disk can bring back a
// deposit that was withdrawn.
type vault struct {
	mu    sync.Mutex
	boxes map[uint64]box
}

// exchange serves a request. fresh is the version that a changed or new box gets.
func (v *vault) exchange(req depositRequest, fresh uint64) (b box, changed bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	b, known := v.boxes[req.From]
	if changed = known && req.Version == b.Version; changed {
		b.Pledge = req.Pledge
	}
	if changed || !known {
		b.Version = fresh
	}
	v.boxes[req.From] = b
	return b, changed
}

func (k *Keeper) serveDeposit(_ string, req depositRequest) (answer depositAnswer, err error) {
	if req.To == 0 || req.To != k.host.Disk() {
		return answer, errDiskNotReady
	}
	answer.box, answer.Changed = k.vault.exchange(req, k.agent.Runtime.Rand()|1)
	answer.Used = max(k.Pledge().Below, k.agent.HeldPledge(req.Name).Below)
	return answer, nil
}
