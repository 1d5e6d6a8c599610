// Package pledge is a store's side of pledges and fences, which package cluster describes. It keeps
// both right when the store starts on an old copy of its disk, and so has forgotten some of them.
//
// A fence normally needs two stores of the group, so that one of them remembers it. A store may
// fence alone only while no peer in the group holds a deposit: a copy of its pledge, which it
// leaves with its peers when control falls silent and withdraws when control is back. A store that
// control has marked down must withdraw again too, so a peer that sees it down can show a deposit in its name.
//
// So a store that has just started has three ways to learn all the fences that it gave alone: control
// confirms its view, its peers in each of its groups show it a deposit, or its notes in the cold store have
// lapsed. Until then its pledge counts for nothing.
package pledge

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	pledgeNote   = "pledge"
	depositsNote = "deposits"
	turnWait     = time.Second
)

var errDiskNotReady = rpc.Errorf(rpc.Unavailable, "the store's disk is not ready")

// Keeper gives a store's pledges and accepts its fences. It never accepts a fence below a pledge, and it stores each on
// disk before it answers.
type Keeper struct {
	agent *member.Agent
	host  *consensus.Host
	// mayBeOld reports whether the cold store shows that the disk is an old copy.
	mayBeOld func() bool
	turn     *sched.Semaphore // held while the pledge changes
	saved    atomic.Pointer[cluster.Pledge]

	// confirmed is set once the view has every scheme that rests on a fence from before this process.
	confirmed    atomic.Bool
	peers        peers
	notes        notes
	vault        vault
	vaultChanged sched.Signal
}

// Start loads the store's pledge, and answers requests for pledges and fences from then on.
func Start(agent *member.Agent, host *consensus.Host, mayBeOld func() bool, openBucket func(url string) (bucket.Bucket, error)) (*Keeper, error) {
	k := &Keeper{agent: agent, host: host, mayBeOld: mayBeOld, turn: sched.NewSemaphore(agent.Runtime, 1)}
	k.peers.byDisk, k.vaultChanged = map[uint64]peer{}, agent.Runtime.NewSignal()
	k.notes.agent, k.notes.openBucket = agent, openBucket
	k.saved.Store(&cluster.Pledge{})
	var deposits map[uint64]*cluster.Pledge
	if err := errors.Join(host.LoadNote(pledgeNote, k.saved.Load()), host.LoadNote(depositsNote, &deposits)); err != nil {
		return nil, err
	}
	k.vault.restore(deposits, agent.Runtime.Rand()|1)
	rpc.HandleJSON(agent.Endpoint, rpc.KindPledge, k.servePledge)
	rpc.HandleJSON(agent.Endpoint, rpc.KindFence, k.serveFence)
	rpc.HandleJSON(agent.Endpoint, rpc.KindDeposit, k.serveDeposit)
	rpc.HandleJSON(agent.Endpoint, rpc.KindConfirm, k.serveConfirm)
	agent.Runtime.Go(k.followLoop)
	agent.Runtime.Go(k.confirm)
	agent.Runtime.Go(func() { k.notes.lookWhile(func() bool { return !k.confirmed.Load() && host.Mark().Boot != 1 }) })
	agent.Runtime.Go(k.depositLoop)
	agent.Runtime.Go(k.saveVaultLoop)
	return k, nil
}

// Pledge returns the standing pledge. It has no Disk, and so counts for nothing, until the disk is cleared.
func (k *Keeper) Pledge() cluster.Pledge {
	disk := k.host.Disk()
	pledge := *k.saved.Load()
	pledge.Disk = disk
	return pledge
}

// revise stores a changed pledge, brought up to the newest view, unless change returns false.
func (k *Keeper) revise(change func(*cluster.Pledge) bool) (cluster.Pledge, error) {
	if k.host.Disk() == 0 || !k.turn.Acquire(1, turnWait) {
		return cluster.Pledge{}, errDiskNotReady
	}
	defer k.turn.Release(1)
	next, view := *k.saved.Load(), k.agent.View()
	next.Revision = max(next.Revision, view.Revision)
	next.Fences = slices.DeleteFunc(slices.Clone(next.Fences), func(f cluster.Fence) bool { return f.Threshold < view.Clock.Horizon })
	if change(&next) {
		k.host.SaveNote(pledgeNote, next)
		k.saved.Store(&next)
	}
	return k.Pledge(), nil
}

func (k *Keeper) servePledge(from string, wanted int64) (answer cluster.PledgeAnswer, err error) {
	view := k.agent.View()
	answer.Horizon, answer.Revision = view.Clock.Horizon, view.Revision
	if vouchedAt, ok := k.proven(view); ok {
		answer.Pledge, err = k.raise(from, wanted)
		answer.VouchedAt = vouchedAt
	}
	return answer, err
}

// raise lifts the pledge at most once a pulse, however many nodes ask. A pledge cannot be taken
// back, so it rises only as far as two nodes agree. Otherwise one clock that is days ahead would
// keep the store from fencing for days.
func (k *Keeper) raise(from string, wanted int64) (cluster.Pledge, error) {
	view := k.agent.View()
	below, step := min(wanted, k.agent.PledgeLimit()), int64(view.Settings.Pulse())
	unseconded := from == k.agent.Endpoint.Addr() && view.Settings.Replicas > 1
	// A read relies on the pledge's view to list every partition that has ended, so the pledge must
	// name the view that proved it.
	if pledge := k.Pledge(); unseconded || below < pledge.Below+step || k.mayBeOld() {
		pledge.Revision = max(pledge.Revision, view.Revision)
		return pledge, nil
	}
	return k.revise(func(p *cluster.Pledge) bool {
		if below < p.Below+step {
			return false
		}
		p.Below = below - below%int64(time.Millisecond)
		return true
	})
}

func (k *Keeper) serveFence(_ string, req cluster.FenceRequest) (answer cluster.FenceAnswer, err error) {
	answer.Pledge, err = k.revise(func(p *cluster.Pledge) bool {
		// A deposit that is made after this check includes the fence, since it waits for the
		// turn.
		answer.Alone = k.peers.allowAlone(req.Peers, req.Fence.Threshold, req.UpAt)
		if req.Disk != k.host.Disk() || req.Fence.Threshold < p.Below || p.Lists(req.Fence) {
			return false
		}
		p.Fences = append(p.Fences, req.Fence)
		return true
	})
	if err == nil && req.NoteIn != "" && answer.Lists(req.Fence) {
		answer.Noted = k.notes.add(&req)
	}
	return answer, err
}

// followLoop drops fences that have lapsed, and records each change to one of the store's groups: a new
// member may fence only once an old one's pledges name the revision that added it.
func (k *Keeper) followLoop() {
	for {
		k.agent.Await(sched.Forever, func(view *cluster.View) bool {
			pledge := k.Pledge()
			return slices.ContainsFunc(pledge.Fences, func(f cluster.Fence) bool { return f.Threshold < view.Clock.Horizon }) ||
				slices.ContainsFunc(k.host.Replicas(), func(r *consensus.Replica) bool {
					return int(r.Group) < len(view.Groups) && view.Groups[r.Group].Revision > pledge.Revision
				})
		})
		if _, err := k.revise(func(*cluster.Pledge) bool { return true }); err != nil {
			sched.Sleep(k.agent.Runtime, turnWait)
		}
	}
}
