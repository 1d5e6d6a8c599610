package insync

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// This file decides which members a gate wants in sync. Any choice is safe. A member that is in holds up writes while it lags, and one
// that is out cannot prove its peers whole. All times are in ticks.

const (
	// The gate goes on without a member that lacks an entry which a majority had lateTicks ago.
	lateTicks = 2
	// A member earns a penalty for each tick at which it lacks an entry that a majority had at the one before, and loses a point
	// at any other. The gate goes on without it from dropPenalty, and waits for it again at 0. So a member that is often a little
	// late stays out. One that is absent has absentPenalty, and is soon back.
	tickPenalty, dropPenalty, maxPenalty, absentPenalty = 10, 25, 40, 3
	// An absent member that holds up no entry is dropped after goneTicks, so that the witnesses need not answer when the next write comes.
	goneTicks = 10
	// On slow disks the members' syncs end far apart. So each may also lag by twice the time that a majority has lately taken, up to maxSlack.
	maxSlack = 30
)

// pace is how fast a majority logs the leader's entries.
type pace struct {
	now      uint64
	majority [maxSlack + lateTicks + 1]uint64 // what it had logged at the last ticks, newest first
	slack    uint64
	// timed is the end of the leader's log as of timedAt, until a majority has logged that.
	timed, timedAt uint64
}

func (p *pace) tick(majority, last uint64) {
	p.now++
	copy(p.majority[1:], p.majority[:])
	if p.majority[0] = majority; majority >= p.timed {
		p.timed, p.timedAt = last, p.now
	}
	if p.slack > 0 && p.now%2 == 0 {
		p.slack--
	}
	p.slack = min(max(p.slack, 2*(p.now-p.timedAt)), maxSlack)
}

// due returns the index that a member should have logged, if it may be so many ticks behind the majority.
func (p *pace) due(ticks uint64) uint64 { return p.majority[ticks+p.slack] }

func (g *Gate) logged(id uint64) uint64 {
	if i := slices.IndexFunc(g.members, func(m *member) bool { return m.id == id }); i >= 0 {
		return g.members[i].logged
	}
	return 0
}

// loggedByMajority returns the highest index that a majority has logged.
func (g *Gate) loggedByMajority(conf durable.Membership) (index uint64) {
	for _, m := range g.members {
		if m.logged > index && conf.Majority(func(id uint64) bool { return g.logged(id) >= m.logged }) {
			index = m.logged
		}
	}
	return index
}

// Tick advances the gate's clock.
func (g *Gate) Tick(in Situation) {
	g.tick(g.loggedByMajority(in.Members[0]), in.Last)
	for _, id := range in.Members[0].All() {
		switch m := g.member(id); {
		case in.Absent(id):
			m.penalty, m.absentFor = absentPenalty, m.absentFor+1
		case m.logged < g.due(1):
			m.penalty, m.absentFor = min(m.penalty+tickPenalty, maxPenalty), 0
		default:
			m.penalty, m.absentFor = max(m.penalty-1, 0), 0
		}
	}
}

// wanted returns the voters that should be in sync: those that keep pace, and as many of the rest as a majority needs.
func (g *Gate) wanted(in Situation) []uint64 {
	conf := in.Members[0]
	latest := g.loggedByMajority(conf)
	wanted := those(conf.Voting(), func(id uint64) bool {
		switch m := g.member(id); {
		case !slices.Contains(g.waits, id):
			return m.penalty == 0 && m.logged >= max(g.due(1), g.first) && !in.Absent(id)
		case in.Absent(id):
			return m.logged >= latest && m.absentFor < goneTicks
		default:
			return m.logged >= latest || m.logged >= g.due(lateTicks) && m.penalty < dropPenalty
		}
	})
	rest := those(conf.Voting(), func(id uint64) bool { return !slices.Contains(wanted, id) })
	slices.SortStableFunc(rest, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(g.logged(b), g.logged(a)), cmp.Compare(g.member(a).absentFor, g.member(b).absentFor))
	})
	for len(rest) > 0 && !conf.Majority(among(wanted)) {
		wanted, rest = append(wanted, rest[0]), rest[1:]
	}
	return sortedSet(wanted)
}
