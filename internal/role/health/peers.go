package health

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	peerPause = time.Second
	// A store is cut off once so many calls in a row, to the other stores in turn, have had no answer.
	cutOffAfter = 8
)

// Peers finds out whether a store is cut off from the others. Control cannot, since a replica that gets nothing reports
// much the same as one that is busy with a long copy.
type Peers struct {
	agent      *member.Agent
	unanswered atomic.Int64
}

// WatchPeers calls other stores for as long as the node runs, but only while none of its data replicas is working.
func WatchPeers(agent *member.Agent, working func() bool) *Peers {
	p := &Peers{agent: agent}
	agent.Runtime.Go(func() {
		// After a cut or a stop of all nodes, hundreds of stores call at once. So each begins with another.
		for turn := int(agent.Runtime.Rand() >> 33); ; turn++ {
			next := sched.After(agent.Runtime, peerPause)
			if working() || p.reaches(turn) {
				p.unanswered.Store(0)
			} else {
				p.unanswered.Add(1)
			}
			sched.Sleep(agent.Runtime, next.Left())
		}
	})
	return p
}

// reaches reports whether the store whose turn it is answers, or there is none to call.
func (p *Peers) reaches(turn int) bool {
	others := slices.DeleteFunc(slices.Clone(p.agent.View().Nodes), func(n cluster.Node) bool {
		return !n.Has(cluster.Store) || n.Down || n.Name == p.agent.Identity.Name
	})
	if len(others) == 0 {
		return true
	}
	_, err := rpc.CallJSON[struct{}](p.agent.Endpoint, others[turn%len(others)].Addr, rpc.KindSite, peerPause, struct{}{})
	return rpc.CodeOf(err) != rpc.Unavailable // any answer will do, even one that is not believed
}

// Problems says whether the store is cut off. p may be nil.
func (p *Peers) Problems() []cluster.Problem {
	if p == nil || p.unanswered.Load() < cutOffAfter {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("store_cut_off",
		"Store %s reaches no other store, so its replicas are rebuilt elsewhere as if it were down. Mend its links.", p.agent.Identity.Name)}
}
