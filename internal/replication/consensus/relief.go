package consensus

import "time"

// Relief moves groups off a node that lacks processor time, whoever has taken it: the groups of a dead peer, other programs or a
// hypervisor. Any full node is late, and so delay cannot say where a group would do better. The nodes count their spare time
// instead, and a group goes only to a member that has some. When all are full, nothing moves. A node passes on one group at a time.
// If the member with time rests, the leader's remarks rouse it first. See journal/spare-time.md.
//
// A leader whose link is choked also seeks relief, if no member that is awake can take over.

// spare is the share of a node's cores that more live work could have, in hundredths.
type spare uint64

const (
	// A node is short of time below shortSpare, and busy below easySpare, which is about what leading one more group can take.
	shortSpare, easySpare spare = 10, 30
	// When callers wait for over urgentDelay, a member with leastSpare is better than none.
	leastSpare spare = 15
)

func spareOf(share float64) spare { return spare(100 * min(max(share, 0), 1)) }

func (s spare) short() bool { return s < shortSpare }

func (s spare) atEase() bool { return s >= easySpare }

const (
	// A leader that is not at ease needs relief after reliefTicks late ticks, or later if more than one tick in about lateWeight is late,
	// since that many decide the 99th percentile. While it is short of time, noticedDelay is late, and lateDelay counts double.
	reliefTicks, lateWeight = 10, 10
	noticedDelay            = 50 * time.Millisecond
	// If no caller notices, it has to be short for shortTicks. That outlasts a burst of its own, such as a collection of garbage.
	shortTicks = 30
	// After a node has gained or lost a lead, it waits for effectTicks, until its spare time shows the effect.
	effectTicks = 5
)

// relief is the state machine that decides whether a leader needs relief. It reads no clock and takes no lock. The zero
// value needs none.
type relief struct {
	shortFor int // ticks
	score    int // rises in a late tick and falls in any other
	due      bool
}

func (r *relief) next(in leadSituation) {
	if !in.leading || in.patient || !in.working {
		*r = relief{}
		return
	}
	if r.shortFor++; !in.spare.short() {
		r.shortFor = 0
	}
	switch {
	case in.spare.short() && in.delay > lateDelay:
		r.score += 2 * lateWeight
	case in.delay > lateDelay || in.spare.short() && in.delay > noticedDelay:
		r.score += lateWeight
	default:
		r.score--
	}
	r.score = min(max(r.score, 0), (reliefTicks+2)*lateWeight)
	oftenLate := r.score >= reliefTicks*lateWeight && (!in.spare.atEase() || in.choked)
	r.due = !in.settling && (r.shortFor >= shortTicks || oftenLate)
}

func (r *relief) needed() bool { return r.due }

// bid is what a follower's node says of taking one more group off a leader.
type bid struct {
	// spare is the lesser of its spare time now and in the last second, or 0 if anything else stands in the way.
	spare spare
	// wary says that it has lately given up a group for lack of time, so that what it has now may not be enough. It then takes one
	// only if that makes the leads more even, which cannot go round in circles.
	wary  bool
	leads uint64 // how many groups it leads that have work
}

// relieves reports whether a member would help a leader that leads some groups, and whose callers wait for some time.
func (b bid) relieves(leads uint64, delay time.Duration) bool {
	hasTime := b.spare.atEase() || delay > urgentDelay && b.spare >= leastSpare
	return hasTime && (!b.wary || b.leads+1 < leads)
}
