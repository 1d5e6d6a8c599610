package pledge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const depositTimeout = 500 * time.Millisecond

// depositState is what a store knows of its deposit with one peer.
type depositState uint8

const (
	unread    depositState = iota // the peer has not answered this process, and may hold a deposit of an earlier one
	uncertain                     // the peer may hold one
	deposited
	withdrawn // the peer holds none, and no call that is still under way can give it one
)

// peer is what a store knows of its own deposit at one of its peers.
type peer struct {
	state   depositState
	version uint64 // of the peer's box, as last seen
	// shown is the first deposit that it has shown this process, or nil. The store's own pledge includes it.
	shown *cluster.Pledge
	// restored is set if the peer had read that deposit from its disk, which may be an old copy.
	restored bool
	// withdrawnAt is the revision of the peer's view when the deposit was withdrawn.
	withdrawnAt uint64
	// pledgedBelow is an upper bound on the store's pledges that the peer had used when the deposit was
	// withdrawn.
	pledgedBelow int64
}

// is reports whether the deposit is in a state. A withdrawal counts only if the peer had seen the revision upAt, since
// which control has taken the store to be up.
func (p peer) is(state depositState, upAt uint64) bool {
	return p.state == state && (state != withdrawn || p.withdrawnAt >= upAt)
}

type peers struct {
	mu     sync.Mutex
	byDisk map[uint64]peer
}

func (p *peers) get(disk uint64) peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byDisk[disk]
}

func (p *peers) set(disk uint64, account peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byDisk[disk] = account
}

// allowAlone reports whether a fence needs no second store, in a group with peers on these disks. The store may have
// forgotten a pledge too, so the threshold must lie above what those peers have used.
func (p *peers) allowAlone(disks []uint64, threshold int64, upAt uint64) bool {
	return !slices.ContainsFunc(disks, func(disk uint64) bool {
		account := p.get(disk)
		return !account.is(withdrawn, upAt) || threshold < account.pledgedBelow
	})
}

// peerList returns one member for each store that shares a data group with this one.
func (k *Keeper) peerList(view *cluster.View) []cluster.Member {
	var all []cluster.Member
	for _, g := range groupsOf(view, k.host.Disk()) {
		all = append(all, view.Peers(g, k.host.Disk())...)
	}
	slices.SortFunc(all, func(a, b cluster.Member) int { return cmp.Compare(a.Disk, b.Disk) })
	return slices.CompactFunc(all, func(a, b cluster.Member) bool { return a.Disk == b.Disk })
}

// depositLoop keeps a deposit with each peer while control is silent, and none otherwise. It sends nothing while
// control is at work and all is withdrawn.
func (k *Keeper) depositLoop() {
	for rt := k.agent.Runtime; ; {
		view := k.agent.View()
		peers := k.peerList(view)
		if k.wanted(view) == withdrawn {
			peers = slices.DeleteFunc(peers, func(m cluster.Member) bool { return k.peers.get(m.Disk).is(withdrawn, k.upAt(view)) })
		}
		_ = sched.Parallel(rt, len(peers), len(peers), func(i int) error {
			if k.visit(view, peers[i]) {
				k.visit(view, peers[i])
			}
			return nil
		})
		if k.host.Disk() == 0 || k.wanted(view) == unread {
			sched.Sleep(rt, min(confirmPause, view.Settings.Pulse()))
		} else {
			sched.Sleep(rt, view.Settings.Pulse())
		}
	}
}

// upAt returns the store's UpAt. It must be a member of some group in the view.
func (k *Keeper) upAt(view *cluster.View) uint64 { return view.Node(k.agent.Identity.Name).UpAt }

// wanted returns the state that the deposits should be in, or unread if they must be left as they are.
func (k *Keeper) wanted(view *cluster.View) depositState {
	_, proven := k.proven(view)
	switch silent := k.agent.Overdue(); {
	case silent && proven && view.Formed(): // Control renews no horizon before that.
		return deposited
	case !silent && k.confirmed.Load():
		return withdrawn
	}
	return unread
}

// visit makes one call to a peer's box. It reports whether the call only found out the box's version, so that another can change it.
func (k *Keeper) visit(view *cluster.View, m cluster.Member) (again bool) {
	account, wanted := k.peers.get(m.Disk), k.wanted(view)
	request := depositRequest{From: k.host.Disk(), Name: k.agent.Identity.Name, To: m.Disk}
	// A peer must answer before it is offered a deposit. An offer to one that has died could never be withdrawn, and the store could not fence alone.
	onlyReads := account.state == unread || account.state == withdrawn && wanted == deposited
	if wanted != unread && !account.is(wanted, k.upAt(view)) && !onlyReads {
		request.Version, account.state = account.version, uncertain
		k.peers.set(m.Disk, account)
	}
	if request.Version != 0 && wanted == deposited {
		if request.Pledge = k.deposit(); request.Pledge == nil {
			return false
		}
	}
	answer, err := rpc.CallJSON[depositAnswer](k.agent.Endpoint, view.Node(m.Node).Addr, rpc.KindDeposit, depositTimeout, request)
	if err != nil {
		return false
	}
	if answer.Pledge != nil && account.shown == nil && k.include(answer.Pledge) == nil {
		account.shown, account.restored = answer.Pledge, answer.Restored
	}
	switch {
	case answer.Changed && wanted == withdrawn:
		account.state, account.pledgedBelow, account.withdrawnAt = withdrawn, answer.Used, answer.Revision
	case answer.Changed:
		account.state = deposited
	case onlyReads || answer.Version != account.version:
		account.state, again = uncertain, true
	}
	account.version = answer.Version
	k.peers.set(m.Disk, account)
	return again
}

// deposit returns the pledge as a peer is to keep it, or nil if the store cannot give one now.
func (k *Keeper) deposit() *cluster.Pledge {
	vouchedAt, proven := k.proven(k.agent.View())
	// revise takes the turn, so it waits for any fence that is being given alone.
	pledge, err := k.revise(func(*cluster.Pledge) bool { return false })
	if err != nil || !proven {
		return nil
	}
	pledge.Revision, pledge.VouchedAt = max(pledge.Revision, k.agent.View().Revision), vouchedAt
	return &pledge
}

// include adds to the store's pledge whatever a deposit has beyond it.
func (k *Keeper) include(deposit *cluster.Pledge) error {
	own := k.Pledge()
	forgotten := slices.DeleteFunc(slices.Clone(deposit.Fences), own.Lists)
	if len(forgotten) == 0 && deposit.Below <= own.Below && deposit.Revision <= max(own.Revision, k.agent.View().Revision) {
		return nil
	}
	_, err := k.revise(func(p *cluster.Pledge) bool {
		p.Below, p.Revision = max(p.Below, deposit.Below), max(p.Revision, deposit.Revision)
		p.Fences = append(p.Fences, forgotten...)
		return true
	})
	return err
}
