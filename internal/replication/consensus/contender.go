package consensus

// Raft elects any member whose log is long enough. This file decides when the lead should then move to a better one. It reads
// no clock and takes no lock; leadership.go acts on it. Whatever it decides is safe, since a transfer is only a request to Raft.
//
// The lead moves for three reasons:
//   - Control prefers a follower. The follower asks, and the leader never offers, because only the follower knows how far its
//     machine has come.
//   - The leader cannot do its work, or is leaving the group.
//   - Routers cannot reach the leader. It looks sound to its peers, and control takes seconds to hear of it and act. But the
//     routers then ask the followers, who say so. Only writes count, since the routers' probes have to go on failing: that is how
//     control learns which stores to pass over.
//
// These always hold: only a follower asks, and only a leader hands over; a leader that could go on hands over only to an heir that is
// current; and after giving way a replica neither asks nor gives way for givenTicks, so the lead cannot circle.

const (
	// claimTicks is how long the preferred leader must have been ready before it asks to lead. The time before it was preferred counts.
	claimTicks = 15
	// givenTicks is how long a replica that has given way does not ask for the lead again.
	givenTicks = 300
	// A follower counts as sought for soughtTicks after a write has come to it.
	soughtTicks = 2
	// A leader gives way once no write has come to its whole node for uncalledTicks, and a follower was sought in the last
	// missedTicks of those. A caller that was only redirected has arrived by then.
	uncalledTicks, missedTicks = 10, 2
)

// leadMove is what a replica does about the lead.
type leadMove int

const (
	stay     leadMove = iota
	ask               // a follower asks the leader for the lead
	handOver          // a leader that is leaving or hinders its group passes the lead to its heir
	giveWay           // a leader that routers cannot reach does so
)

// heir is the follower that a leader would pass the lead to. Its id is 0 if there is none.
type heir struct {
	id       uint64
	standing standing
}

// leadSituation is all that a replica's move depends on.
type leadSituation struct {
	now     uint64 // in ticks
	leading bool
	calls   uint64 // the writes that have come to the node so far

	// These are a follower's.
	preferred bool // control wants it to lead, and to stay in the group
	ready     bool // taking the lead would keep no write waiting

	// These are a leader's.
	leaving        bool // it is unfit, or is losing its vote
	hinders        bool // it is replaying, or has stalled while the others could go on
	followerSought bool
	heir           func() heir // is called only if it matters, since it takes work
}

// contender is the state machine of a replica's part in placing the lead. Times are in ticks.
type contender struct {
	readyTicks int    // in a row in which it has been ready to lead
	aboutToAsk bool   // it is ready and preferred, and only waits for claimTicks to pass
	claimAt    uint64 // it neither asks nor gives way before this

	calls    uint64 // the node's, at the last tick
	uncalled int    // ticks in a row in which it led, and no write came
	missed   int    // the last of those in a row in which a follower was sought

	soughtUntil   uint64 // until then a follower tells its leader that it is sought
	heirlessUntil uint64 // until then a leader tells its followers that it is missed and has no heir, which rouses the spare
}

func (c *contender) noteSought(now uint64) { c.soughtUntil = now + soughtTicks }

func (c *contender) gaveWay(now uint64) { c.claimAt = now + givenTicks }

func (c *contender) mayClaim(now uint64) bool { return now >= c.claimAt }

// decide advances the state by a tick. It returns the move, and for a leader the member that is to take over.
func (c *contender) decide(in leadSituation) (move leadMove, to uint64) {
	c.countCalls(in)
	if !in.leading {
		return c.claim(in), 0
	}
	c.readyTicks, c.aboutToAsk = 0, false
	if c.uncalled >= uncalledTicks && c.missed >= missedTicks {
		if h := in.heir(); h.id == 0 {
			c.heirlessUntil = in.now + soughtTicks
		} else if h.standing == current && c.mayClaim(in.now) {
			c.gaveWay(in.now)
			return giveWay, h.id
		}
	}
	return in.handOver()
}

func (c *contender) countCalls(in leadSituation) {
	c.uncalled, c.missed = c.uncalled+1, c.missed+1
	if in.calls != c.calls || !in.leading {
		c.calls, c.uncalled = in.calls, 0
	}
	if c.uncalled == 0 || !in.followerSought {
		c.missed = 0
	}
}

func (c *contender) claim(in leadSituation) leadMove {
	if c.readyTicks++; !in.ready {
		c.readyTicks = 0
	}
	c.aboutToAsk = in.ready && in.preferred && c.mayClaim(in.now)
	if !c.aboutToAsk || c.readyTicks < claimTicks {
		return stay
	}
	c.readyTicks, c.aboutToAsk = 0, false
	return ask
}

// handOver returns the move of a leader as far as it depends on the leader's own fitness. It needs no state, so it may also be
// asked between ticks.
func (in leadSituation) handOver() (move leadMove, to uint64) {
	if !in.leaving && !in.hinders {
		return stay, 0
	}
	if h := in.heir(); h.id != 0 && (in.leaving || h.standing == current) {
		return handOver, h.id
	}
	return stay, 0
}
