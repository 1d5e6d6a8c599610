package consensus

import "time"

// Relief moves groups off a node that lacks processor time, whoever has taken it: the groups of a dead peer, other programs or a
// hypervisor. Any full node is late, and so delay cannot say where a group would do better. The nodes count their spare time
// instead, and a group goes only to a member that has some. When all are full, nothing moves. A node passes on one group at a time.
// If the member with time rests, the leader's remarks rouse it first. See journal/spare-time.md.
//
// Upkeep fills all idle time for minutes on end, so that no member may have any. But every sender waits for the one leader that is
// starved. For that leader, and no other, a member counts the time that it would have if it put off its upkeep. See journal/the-fall.md.
//
// A leader whose link is choked also seeks relief, if no member that is awake can take over.

// spare is the share of a node's cores that more live work could have, in hundredths.
type spare uint64

const (
	// A node is short of time below shortSpare, and busy below easySpare.
	shortSpare, easySpare spare = 10, 30
	// An heir must not be left short. It needs ampleSpare if it would lead more groups than the leader did, unless the need is great.
	ampleSpare spare = 20
	// Senders wait for a crippled leader, which leaves its peers idleSpare. A surge that only looks like that leaves them less.
	idleSpare spare = 45
)

func spareOf(share float64) spare { return spare(100 * min(max(share, 0), 1)) }

func (s spare) short() bool { return s < shortSpare }

func (s spare) atEase() bool { return s >= easySpare }

const (
	// A leader that is not at ease needs relief after reliefTicks late ticks, or later if more than one tick in about lateWeight is late,
	// since that many decide the 99th percentile. While it is short of time, noticedDelay is late, and longer delays count for more.
	reliefTicks, lateWeight = 10, 10
	noticedDelay            = 50 * time.Millisecond
	// If no caller notices, it has to be short for shortTicks. That outlasts a burst of its own, such as a collection of garbage.
	shortTicks = 30
	// After a node has gained or lost a lead, it waits for effectTicks, until its spare time shows the effect. If callers wait
	// for twice lateDelay, it waits only for shedTicks after passing one on, until the heir has heard of that.
	effectTicks, shedTicks = 5, 2
	// Rousing a spare costs it a replay, and then all of a standby's work for a while. So the need must have lasted for rouseTicks.
	rouseTicks = 10
)

// relief is the state machine that decides whether a leader needs relief. It reads no clock and takes no lock. The zero
// value needs none.
type relief struct {
	shortFor int // ticks
	score    int // rises in a late tick and falls in any other
	settling bool
	dueFor   int // ticks
}

func (r *relief) next(in leadSituation) {
	if !in.leading || in.patient || !in.working {
		*r = relief{}
		return
	}
	if in.settling && !r.settling {
		r.score = 0 // What made it late may be gone.
	}
	r.settling = in.settling
	if r.shortFor++; !in.spare.short() {
		r.shortFor = 0
	}
	urgent := in.spare.short() && in.delay > 2*lateDelay
	switch {
	case urgent:
		r.score += 5 * lateWeight
	case in.spare.short() && in.delay > lateDelay:
		r.score += 2 * lateWeight
	case in.delay > lateDelay || in.spare.short() && in.delay > noticedDelay:
		r.score += lateWeight
	default:
		r.score--
	}
	r.score = min(max(r.score, 0), (reliefTicks+2)*lateWeight)
	oftenLate := r.score >= reliefTicks*lateWeight && (!in.spare.atEase() || in.choked)
	if r.dueFor++; in.shedding || in.settling && !urgent || r.shortFor < shortTicks && !oftenLate {
		r.dueFor = 0
	}
}

func (r *relief) needed() bool { return r.dueFor > 0 }

// lasts reports whether no member that is awake has helped for rouseTicks.
func (r *relief) lasts() bool { return r.dueFor > rouseTicks }

// bid is what a follower says of taking its group off the leader.
type bid struct {
	// spare is what its node would have left, or 0 if anything else stands in the way.
	spare spare
	// wary says that it has lately given up a group for lack of time, so that what it has now may not be enough. It then takes one
	// only if that makes the leads more even, which cannot go round in circles.
	wary  bool
	leads uint64 // how many groups it leads that have work
	// lastResort says that it has time now, if perhaps not all that the group needs.
	lastResort bool
	// readying says that it is catching up in order to take a group back from a busy node, or has just done so. Its other groups
	// can wait.
	readying bool
}

// relieves reports whether a member would help a leader whose callers wait for some time.
// Once it has been short for shortTicks, senders may be falling behind where it cannot see them.
func (b bid) relieves(in leadSituation, waited time.Duration, need relief) bool {
	if waited > stallAfter && in.spare.short() && b.lastResort && !b.wary {
		return true // The leader is far from keeping up, as on a host that has lost most of its time.
	}
	if b.leads >= in.leads && !in.choked && need.dueFor <= effectTicks {
		return false // A surge may be filling all nodes, and the member's spare time has yet to show that.
	}
	evens, needed := b.leads+1 < in.leads, shortSpare
	if b.leads >= in.leads && waited <= urgentDelay && need.shortFor < shortTicks {
		needed = ampleSpare
	}
	if b.leads > in.leads && !in.spare.short() && !in.choked {
		return false
	}
	// With about as much left as the leader has, the two would only change places.
	return b.spare >= needed && (b.spare >= in.spare+shortSpare || in.choked) && (evens || !b.wary)
}

// leadFactor is about how many times more a point costs its leader than a follower, with its calls, its queries and its sending.
const leadFactor = 3

// pointRate follows how many points a group stores in a tick.
type pointRate struct {
	tally   uint64
	perTick float64
}

// note returns the points since the last tick.
func (p *pointRate) note(tally uint64) (points uint64) {
	const memory = 20 // ticks
	if p.tally != 0 && tally >= p.tally {
		points = tally - p.tally
		p.perTick += (float64(points) - p.perTick) / memory
	}
	p.tally = tally
	return points
}

// load returns the replica's part in its node's work, in no unit. A group that is only read has some too.
func (p *pointRate) load(leading bool) float64 {
	if leading {
		return leadFactor * (p.perTick + 1)
	}
	return p.perTick + 1
}

// forGroup returns a node's bid as it is for one group. What the lead would take follows from the time that the node uses now, and the
// points that it has for that. So it holds for a slow or stolen processor too.
func (b bid) forGroup(rate pointRate, nodesLoad float64) bid {
	added := (rate.load(true) - rate.load(false)) / max(nodesLoad, rate.load(false))
	b.spare -= min(b.spare, spare(float64(100-b.spare)*added))
	return b
}
