package insync

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// This file decides which members a gate wants in sync. Any choice is safe, but for the rule at MayEndExchange. An in-sync member holds up writes while it
// lags, and any other member cannot help the witnesses to prove a restarted peer. All times are in ticks.

const (
	// A member is late if it lacks an entry that a majority had a tick ago, and the gate then goes on without it. It earns a penalty
	// each time that it falls late, loses a point at each tick at which it keeps pace, and is waited for again at 0. So a member that
	// is often late stays out. One that was only absent is soon back, and so is one that falls late for the first time in latePenalty ticks.
	latePenalty, maxPenalty, absentPenalty = 20, 300, 3
	// Each time that a member in sync falls late, all writes wait. So if it does that again within pardonTicks of its return, as on a host
	// that loses much of its time, it stays out for latePenalty, and then strikeFactor times as long each time.
	pardonTicks, strikeFactor = 200, 4
	// An exchange waits up to joinTicks for its newcomer to be in sync.
	joinTicks = 20
	// An absent member that holds up no entry is dropped after goneTicks, so that the witnesses need not answer when the next write comes.
	goneTicks = 10
	// On slow disks the members' syncs end far apart. So each may also lag by twice the time that a majority has lately taken, up to maxSlack.
	maxSlack = 30
)

// pace is how fast a majority logs the leader's entries.
type pace struct {
	now      uint64
	majority [maxSlack + 2]uint64 // what it had logged at the last ticks, newest first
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

// due returns the index that a member should have logged if it is not late.
func (p *pace) due() uint64 { return p.majority[1+p.slack] }

// Logged returns the highest index that a member has acknowledged.
func (g *Gate) Logged(id uint64) uint64 {
	if i := slices.IndexFunc(g.members, func(m *member) bool { return m.id == id }); i >= 0 {
		return g.members[i].logged
	}
	return 0
}

// LoggedByMajority returns the highest index that a majority has logged.
func (g *Gate) LoggedByMajority(conf durable.Membership) (index uint64) {
	for _, m := range g.members {
		if m.logged > index && conf.Majority(func(id uint64) bool { return g.Logged(id) >= m.logged }) {
			index = m.logged
		}
	}
	return index
}

// Tick advances the gate's clock.
func (g *Gate) Tick(in Situation) {
	g.tick(g.LoggedByMajority(in.Members[0]), in.Last)
	if g.exchangeFor++; !in.Members[0].Exchanging() {
		g.exchangeFor = 0
	}
	for _, id := range in.Members[0].All() {
		m := g.member(id)
		if in.Absent(id) {
			m.penalty, m.absentFor = max(m.penalty, absentPenalty), m.absentFor+1
			continue
		}
		late := m.logged < g.due()
		if !late {
			m.penalty = max(m.penalty-1, 0)
		} else {
			if !m.late && (g.now < m.warnedUntil || m.penalty > absentPenalty) {
				m.penalty = min(m.penalty+latePenalty, maxPenalty)
			}
			m.penalty, m.warnedUntil = max(m.penalty, absentPenalty), g.now+latePenalty
			if !m.late {
				m.strike(g.now)
			}
		}
		m.late, m.absentFor = late, 0
	}
}

func (m *member) strike(now uint64) {
	if now >= m.pardonAt {
		m.strikes = 0
	}
	if m.strikes++; m.strikes > 1 {
		penalty := latePenalty * int(math.Pow(strikeFactor, float64(min(m.strikes-2, 2))))
		m.penalty = min(max(m.penalty, penalty), maxPenalty)
	}
	m.pardonAt = now + uint64(m.penalty) + pardonTicks
}

// MayEndExchange reports whether the leader may propose the end of an exchange of voters. Until then a proof may count on the leaver: see
// vouches. So from then on, nothing may be committed under a record that names the leaver and not the newcomer.
func (g *Gate) MayEndExchange(conf durable.Membership) bool {
	return !g.WaitsFor(conf.VotesOut) || namesNewcomer(conf, g.record.InSync) && (g.stored || g.failures > 0)
}

func namesNewcomer(conf durable.Membership, ids []uint64) bool {
	return !every(ids, among(conf.Outgoing))
}

// wanted returns the voters that should be in sync: the leader, those that keep pace, and as many of the rest as a majority needs.
func (g *Gate) wanted(in Situation) []uint64 {
	conf := in.Members[0]
	latest := g.LoggedByMajority(conf)
	wanted := those(conf.Voting(), func(id uint64) bool {
		switch m := g.member(id); {
		case id == g.self:
			// A leader answers no write before its own sync anyway, and a record without it proves less.
			return true
		case !slices.Contains(g.waits, id):
			return m.penalty == 0 && m.logged >= max(g.due(), g.first) && !in.Absent(id)
		case in.Absent(id):
			return m.logged >= latest && m.absentFor < goneTicks
		default:
			return m.logged >= min(latest, g.due())
		}
	})
	rest := those(conf.Voting(), func(id uint64) bool { return !slices.Contains(wanted, id) })
	slices.SortStableFunc(rest, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(g.Logged(b), g.Logged(a)), cmp.Compare(g.member(a).absentFor, g.member(b).absentFor))
	})
	for len(rest) > 0 && !conf.Majority(among(wanted)) {
		wanted, rest = append(wanted, rest[0]), rest[1:]
	}
	if len(in.Members) > 1 || g.exchangeFor > joinTicks && !conf.VotesOut(g.self) {
		wanted = withoutLoneLeaver(conf, wanted)
	}
	return sortedSet(wanted)
}

// withoutLoneLeaver takes an exchange's leaver out of a majority that lacks the newcomer. The rest are still a majority.
func withoutLoneLeaver(conf durable.Membership, majority []uint64) []uint64 {
	return those(majority, func(id uint64) bool { return !conf.VotesOut(id) || namesNewcomer(conf, majority) })
}
