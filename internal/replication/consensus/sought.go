package consensus

import "github.com/veltra-grid/wattshed/internal/data/cluster"

// A leader that routers cannot reach looks sound to its peers, and control takes seconds to hear of it and act. But the routers then
// ask the followers, who say so. If no write has come to the leader's whole node meanwhile, it hands over by itself. Only the calls of
// writes count. The routers' probes have to go on failing, since that is how control learns which stores to pass over.

const (
	// A follower counts as sought for soughtTicks after a call.
	soughtTicks = 2
	// A leader gives way once no call has come for uncalledTicks, and a follower was sought in the last missedTicks of those.
	// A caller that was only redirected has arrived by then.
	uncalledTicks, missedTicks = 10, 2
)

type seeking struct {
	soughtUntil   uint64 // in ticks
	heirlessUntil uint64 // the same
	calls         uint64 // the node's, at the last tick
	uncalled      int    // ticks
	missed        int    // ticks in a row in which a follower was sought
}

// noteWrite needs the lock.
func (r *Replica) noteWrite() {
	r.host.calls.Add(1)
	if !r.leading {
		r.soughtUntil = r.ticks + soughtTicks
	}
}

// reviewCalls has a leader give way that its callers miss. It does so once in givenTicks at most, since they may reach no heir either.
func (r *Replica) reviewCalls(group *cluster.Group) {
	r.uncalled, r.missed = r.uncalled+1, r.missed+1
	if calls := r.host.calls.Load(); calls != r.calls || !r.leading {
		r.calls, r.uncalled = calls, 0
	}
	if r.uncalled == 0 || !r.followerSought() {
		r.missed = 0
	}
	if r.uncalled < uncalledTicks || r.missed < missedTicks {
		return
	}
	if heir := r.heir(group); heir == 0 {
		r.heirlessUntil = r.ticks + soughtTicks // which rouses the spare
	} else if r.standingOf(heir) == current && r.ticks >= r.claimAt {
		r.logger.Warn("callers do not reach this store")
		r.giveWay(heir)
	}
}

func (r *Replica) followerSought() bool {
	for _, id := range r.conf().Voting() {
		if r.heard[id].sought && !r.silent(id) {
			return true
		}
	}
	return false
}
