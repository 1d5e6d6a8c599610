package consensus

// Relief moves groups off a node that leads more than its processor can bear, which is common while a peer is dead. A
// node that took all those groups would do no better, so the node passes on one group at a time, and only to a member
// that is at ease. If that member rests, the leader's remarks rouse it first.
//
// If other programs take the node's processor, its own load is not the trouble, so any member that is neither busy nor
// late will do. A leader whose link is choked also seeks relief, if no member that is awake can take over.

const (
	// A leader needs relief after reliefTicks late ticks in a row, or later if more than one tick in about lateWeight is late.
	// That many already decide the 99th percentile.
	reliefTicks, lateWeight = 10, 10
	// After a node has given up a group, it waits effectTicks before it seeks more relief.
	effectTicks = 20
	// A node is at ease only if its live work takes under easyShare of its cores.
	easyShare = 0.5
)

// ease says how much processor time a node has to spare.
type ease int

const (
	occupied  ease = iota
	atEase         // it could lead another group
	strained       // it has none
	contended      // it has none, and other programs take more than it does
	settling       // it has just given up a group
)

func easeOf(in symptoms, health nodeHealth) ease {
	switch {
	case in.leads.relieved:
		return settling
	case health.condition == able && !in.leads.gaveWay && !health.overloaded && min(in.busy, in.ownShare) < easyShare && max(health.measured, in.queries) <= lateDelay/2:
		return atEase
	case !health.overloaded && in.busy > max(2*in.ownShare, easyShare):
		return contended
	case health.overloaded || in.busy > busyShare:
		return strained
	}
	return occupied
}

// relief is the state machine that decides whether a leader needs relief. It reads no clock and takes no lock. The zero
// value needs none.
type relief struct {
	score int // rises in a late tick and falls in any other
	due   bool
}

func (r *relief) next(in leadSituation) {
	switch {
	case !in.leading || in.patient || in.ease == settling:
		r.score = 0
	case in.delay > lateDelay || in.queries > urgentDelay:
		r.score = min(r.score+lateWeight, (reliefTicks+2)*lateWeight)
	default:
		r.score = max(r.score-1, 0)
	}
	r.due = (in.ease == strained || in.ease == contended || in.choked) && r.score >= reliefTicks*lateWeight
}

func (r *relief) needed() bool { return r.due }
