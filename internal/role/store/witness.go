package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	pledgeNote  = "pledge"
	witnessWait = time.Second
)

var errDiskNotReady = rpc.Errorf(rpc.Unavailable, "the store's disk is not ready")

// witness gives the store's pledges and fences, and never the two against each other. It says nothing that
// is not on its disk.
type witness struct {
	agent *member.Agent
	host  *consensus.Host
	turn  *sched.Semaphore
	saved atomic.Pointer[cluster.Pledge]
}

func startWitness(agent *member.Agent, host *consensus.Host) (*witness, error) {
	w := &witness{agent: agent, host: host, turn: sched.NewSemaphore(agent.Runtime, 1)}
	w.saved.Store(&cluster.Pledge{})
	if err := host.LoadNote(pledgeNote, w.saved.Load()); err != nil {
		return nil, err
	}
	rpc.HandleJSON(agent.Endpoint, rpc.KindPledge, func(from string, wanted int64) (cluster.PledgeAnswer, error) {
		pledge, err := w.servePledge(from, wanted)
		return cluster.PledgeAnswer{Pledge: pledge, Horizon: agent.View().Clock.Horizon, Confirmed: agent.Confirmed()}, err
	})
	rpc.HandleJSON(agent.Endpoint, rpc.KindFence, w.serveFence)
	rpc.HandleJSON(agent.Endpoint, rpc.KindClaim, w.serveClaim)
	agent.Runtime.Go(w.followLoop)
	agent.Runtime.Go(w.forgetClaims)
	return w, nil
}

// pledge returns the standing pledge. It has no Disk, and so counts for nothing, until the disk is cleared.
func (w *witness) pledge() cluster.Pledge {
	disk := w.host.Disk()
	pledge := *w.saved.Load()
	pledge.Disk = disk
	return pledge
}

// revise stores a changed pledge, brought up to the newest view, unless change returns false.
func (w *witness) revise(change func(*cluster.Pledge) bool) (cluster.Pledge, error) {
	if w.host.Disk() == 0 || !w.turn.Acquire(1, witnessWait) {
		return cluster.Pledge{}, errDiskNotReady
	}
	defer w.turn.Release(1)
	next, view := *w.saved.Load(), w.agent.View()
	next.Revision = max(next.Revision, view.Revision)
	next.Fences = slices.DeleteFunc(slices.Clone(next.Fences), func(f cluster.Fence) bool { return f.Threshold < view.Clock.Horizon })
	if change(&next) {
		w.host.SaveNote(pledgeNote, next)
		w.saved.Store(&next)
	}
	return w.pledge(), nil
}

// servePledge raises the pledge at most once a pulse, however many nodes ask. A pledge cannot be taken back,
// so it rises only as far as two nodes agree: one clock that is days ahead would keep the store from fencing
// for as long.
func (w *witness) servePledge(from string, wanted int64) (cluster.Pledge, error) {
	settings := &w.agent.View().Settings
	below, step := min(wanted, w.agent.PledgeLimit()), int64(settings.Pulse())
	unseconded := from == w.agent.Endpoint.Addr() && settings.Replicas > 1
	if pledge := w.pledge(); unseconded || below < pledge.Below+step || !w.agent.MayPledge() || w.mayBeOld() {
		return pledge, nil
	}
	return w.revise(func(p *cluster.Pledge) bool {
		if below < p.Below+step {
			return false
		}
		p.Below = below - below%int64(time.Millisecond)
		return true
	})
}

// mayBeOld reports whether the bucket shows a later history of a group that the store leads. Its disk may then have forgotten a fence too.
func (w *witness) mayBeOld() bool {
	return slices.ContainsFunc(w.host.Replicas(), func(r *consensus.Replica) bool {
		m, ok := r.Machine().(*machine)
		return ok && m.coldHealth().Doubts
	})
}

func (w *witness) serveFence(_ string, req cluster.FenceRequest) (cluster.Pledge, error) {
	return w.revise(func(p *cluster.Pledge) bool {
		if req.Disk != w.host.Disk() || req.Fence.Threshold < p.Below || p.Lists(req.Fence) {
			return false
		}
		p.Fences = append(p.Fences, req.Fence)
		return true
	})
}

// followLoop drops fences that have lapsed, and records each change to one of the store's groups: a new
// member may fence only once an old one's pledges name the revision that added it.
func (w *witness) followLoop() {
	for {
		w.agent.Await(sched.Forever, func(view *cluster.View) bool {
			pledge := w.pledge()
			return slices.ContainsFunc(pledge.Fences, func(f cluster.Fence) bool { return f.Threshold < view.Clock.Horizon }) ||
				slices.ContainsFunc(w.host.Replicas(), func(r *consensus.Replica) bool {
					return int(r.Group) < len(view.Groups) && view.Groups[r.Group].Revision > pledge.Revision
				})
		})
		if _, err := w.revise(func(*cluster.Pledge) bool { return true }); err != nil {
			sched.Sleep(w.agent.Runtime, witnessWait)
		}
	}
}
