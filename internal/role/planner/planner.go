// Package planner decides where replicas, leaders and ranges of meters go. It has no clock and does no I/O,
// and the same calls always give the same answers. Control commits what it decides.
package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Planner holds what the nodes have lately reported. All of it can be learnt again, so a new control leader
// starts with a new one. It is not safe for concurrent use. Every now is read from one monotonic clock.
type Planner struct {
	// Control has the addresses in the --control of the node that plans.
	Control []string

	improveAt     time.Duration // when lists of witnesses that work may next be improved
	witnessOutage spell         // how long more lists have lacked a witness than one update can mend

	now      time.Duration
	nodes    map[string]*nodeState
	groups   map[timeline.GroupID]*groupState
	traffic  spell // how long points have been arriving
	newcomer spell // how long some store has been waiting for groups
	surveyed time.Duration
	levelled time.Duration
	unrest   unrest
	// outageUntil is when repair stops allowing for the last outage.
	outageUntil  time.Duration
	patience     time.Duration     // how long a node may be away before it is replaced
	blamed       map[string]*blame // by address
	disturbances disturbances
	problems     []cluster.Problem // of the last call to Groups
	mean         busyness          // of the stores that are up; the CPU leaves out those in reserve
	working      int               // the stores in that mean of the CPU
	meanCPUNow   float64           // by their last reports
	meanStolen   float64
	front        frontMemory
	peaks        map[timeline.PartitionID]float64 // the highest steady rate of each current partition
}

type nodeState struct {
	away       spell         // how long it has been down or stuck
	returned   time.Duration // when that last ended, or 0
	firstHeard time.Duration
	dropped    drop
	keepsUp    bool // all its replicas were caught up at its last report
	displaced  bool // its replicas were rebuilt elsewhere, and it still has too few groups
	usage      cluster.Usage
	lines      cluster.Lines
	strain
	fitness
	effort
}

type groupState struct {
	term    uint64
	led     time.Duration // when a leader last reported
	short   spell         // how long its living members have been no majority
	lost    spell         // how long the group has been unable to take writes
	inFront spell         // how long it has had current partitions
	history history
	leader  string               // the node that last reported that it leads
	conf    []uint64             // its voters and learners
	copies  map[string]copyState // by node

	offeredAt     time.Duration // when its leader last reported a point; 0 for never
	unfencedUntil time.Duration
	rebuiltAt     int64 // as the last view had it
}

// copyState is what a node last said of its replica of a group.
type copyState struct {
	caughtUp bool
	stalled  bool // it waits for a silent member
	bytes    int64
	meters   int64
	noRoom   spell
}

// A spell is a stretch of time during which a condition was true.
type spell struct {
	on          bool
	first, last time.Duration
}

func (s *spell) note(now time.Duration, holds bool) {
	if holds && !s.on {
		s.first = now
	}
	s.on, s.last = holds, now
}

// lasted reports whether the spell is on and has been for at least d.
func (s *spell) lasted(d time.Duration) bool { return s.on && s.last-s.first >= d }

// New returns a Planner that has heard nothing.
func New() *Planner {
	return &Planner{nodes: map[string]*nodeState{}, groups: map[timeline.GroupID]*groupState{}, blamed: map[string]*blame{}, front: frontMemory{patience: firstPatience}}
}

// Observe takes in one node's report.
func (p *Planner) Observe(now time.Duration, r *cluster.Report) {
	p.now = now
	node := entry(p.nodes, r.Name)
	node.observe(now, r.Usage, p.mean)
	node.coldless.note(now, slices.ContainsFunc(r.Problems, func(p cluster.Problem) bool { return p.Kind == "cold_store_failing" }))
	p.disturbances.count(now, node.lines, r.Lines)
	p.front.fanOut.count(now, node.lines, r.Lines)
	node.lines, node.firstHeard = r.Lines, cmp.Or(node.firstHeard, now)
	node.keepsUp = len(r.Replicas) > 0 && !slices.ContainsFunc(r.Replicas, func(replica cluster.ReplicaReport) bool { return !replica.CaughtUp })
	for _, addr := range r.Silent {
		entry(p.blamed, addr).note(now, r.Name)
	}
	for _, replica := range r.Replicas {
		g := entry(p.groups, replica.Group)
		if g.copies == nil {
			g.copies = map[string]copyState{}
		}
		noRoom := g.copies[r.Name].noRoom
		noRoom.note(now, replica.NoRoom)
		g.copies[r.Name] = copyState{replica.CaughtUp, len(replica.Awaits) > 0, replica.HotBytes, replica.Meters, noRoom}
		// After a stop of all nodes the planner is new too, and has seen none of them leave.
		if !replica.CaughtUp && replica.Commit > youngLog && now-node.firstHeard < effectTime {
			node.returned = now
		}
		if !replica.CaughtUp && !node.reserve && node.returned != 0 && now-node.returned < longestReturn {
			p.disturbances.shakenAt = now
		}
		if !replica.Leads || len(replica.Awaits) > 0 || replica.Term < g.term {
			continue
		}
		g.term, g.led, g.leader, g.conf = replica.Term, now, r.Name, replica.Conf
		if replica.Load != nil && g.history.add(now, replica.Load) {
			if now-p.traffic.last > remembered {
				p.traffic.on = false
			}
			p.traffic.note(now, true)
			g.offeredAt = now
		}
	}
	p.weighEffort(node, r)
}

// Problems says which stores are slow, and which repairs cannot go ahead.
func (p *Planner) Problems() []cluster.Problem { return p.problems }

// Rates returns the points a second that each partition was offered over the last reporting period.
func (p *Planner) Rates() map[timeline.PartitionID]float64 {
	rates := map[timeline.PartitionID]float64{}
	for _, g := range p.groups {
		// A partition has one group, so no sum depends on the order of the groups.
		for _, t := range g.history.tallies(p.now) {
			if rate := t.points.mean(0, min(periodSeconds, max(p.secondsKnown(), 1))); rate > 0 {
				rates[t.partition] = rate
			}
		}
	}
	return rates
}

// secondsKnown returns how many of the remembered seconds came after points began to arrive.
func (p *Planner) secondsKnown() int {
	if !p.traffic.on {
		return 0
	}
	return min(int((p.now-p.traffic.first)/time.Second), keptSeconds)
}

func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}

// peek is like entry, but adds nothing to the map.
func peek[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		return new(V)
	}
	return m[key]
}
