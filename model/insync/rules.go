package insync

import "slices"

// weakening is a condition of the rule that a search leaves out.
type weakening string

const (
	majorityCommits    weakening = "a majority commits, whoever is in sync"
	dropsEarly         weakening = "a leader goes on before its record is stored"
	countsOldAcks      weakening = "acknowledgments from before the record still count"
	namesLaggard       weakening = "a record names a member that is behind"
	waitsLate          weakening = "a leader waits for a member only once the record is stored"
	startsWithoutWait  weakening = "a new leader waits for no one"
	noAnnouncement     weakening = "a candidate stores no term"
	forgetsFormerVoter weakening = "a voter is not asked once its removal is committed"
	keepsOldTerm       weakening = "a starting member keeps its own term"
	votesAgain         weakening = "it votes in the term that it has learned"
	backsAnyLog        weakening = "it backs a log that is behind its peer's"
	onePeerProves      weakening = "one peer's answer is a proof"
	anyPeerIsSource    weakening = "the record need not name the peer"
	asksFirst          weakening = "the peer is asked before the record is read"
	sourceMayLag       weakening = "the peer need not cover what is on its way"
	sourceUnread       weakening = "the peer's own register is not read"
	fewWitnesses       weakening = "one witness too few is read"
	ownRegisterCounts  weakening = "a member counts its own node as a witness"
	trustsOwnConfig    weakening = "a starting member goes by its own members and witnesses"
	anyListCounts      weakening = "a witness counts with a record that was made for another list"
	removedIsSource    weakening = "a peer that has been removed is believed"
	ignoresPendingList weakening = "a leader writes to a list only once it knows that to be committed"
	demandsLearners    weakening = "a proof demands the log of every learner"
	ignoresPromoted    weakening = "a proof leaves out a learner that has logged its promotion"
	demandsRemoved     weakening = "a proof demands the log of every removed voter"
	ignoresRemoved     weakening = "a proof demands the log of no removed voter"
	promotesEarly      weakening = "a learner gets its promotion before that is committed"
	loneAsksNobody     weakening = "a lone voter goes by its own log"
	loneOnlyIfKnown    weakening = "a voter is alone only once it knows that to be committed"
	loneElectsItself   weakening = "a lone voter's own vote is not held to its proof"
	endsExchangeEarly  weakening = "an exchange ends while the record names the leaver and not the newcomer"
	namesLoneLeaver    weakening = "such a record is begun once the end of the exchange is logged"
)

// model is a scenario with its bounds.
type model struct {
	configs               []config // the first holds at the start, and leaders may propose the others in turn
	terms                 uint8
	writes, records       uint8
	oldMember, oldWitness set  // the nodes whose disk may be the one that goes back
	lateSyncs             bool // a leader sends entries before it has synced them, and may lose them
	electable             bool // a proof must not demand a log that no voter has
	heartbeats            bool // a leader may tell of its commit index without sending its log
	outOfSync             set  // the voters that the first record leaves out
	weak                  weakening
}

// step is a move to another state. If wrong is set, the move breaks a promise.
type step struct {
	what  string
	who   int
	whom  set
	wrong bool
	next  state
}

// start has member 0 leading in term 1.
func (m *model) start() state {
	c, first := m.configs[0], log{}.with(newEntry(1, 0, false))
	s := state{committed: first, writes: m.writes, records: m.records, oldDisks: 1}
	for i := range c.voting().each {
		s.members[i] = member{term: 1, commit: 1, log: first}
		s.members[0].logged[i], s.members[0].fresh[i] = 1, 1
	}
	l, inSync := &s.members[0], c.voting()&^m.outOfSync
	l.role, l.first, l.seq = leader, 1, 1
	for w := range c.witnesses.each {
		s.registers[w], l.waits = register{1, record{1, 1, 0, inSync, only(c.list)}}, inSync
	}
	return s
}

// applied returns the config by which a member counts majorities.
func (m *model) applied(p *member) config { return m.configs[p.log.changes(p.commit)] }

// live returns that config, and those in the member's log that it does not know to be committed.
func (m *model) live(p *member) []config {
	return m.configs[p.log.changes(p.commit) : p.log.changes(p.log.length)+1]
}

func votersOf(configs []config) (s set) {
	for _, c := range configs {
		s |= c.voting()
	}
	return s
}

func witnessesOf(configs []config) (nodes, lists set) {
	for _, c := range configs {
		nodes, lists = nodes|c.witnesses, lists|only(c.list)
	}
	return nodes, lists
}

// written returns the configs at whose witnesses a member stores.
func (m *model) written(p *member) []config {
	if m.weak == ignoresPendingList {
		return m.live(p)[:1]
	}
	return m.live(p)
}

// enough reports whether some witnesses are a write quorum of each of some lists.
func (m *model) enough(took, lists set) bool {
	for _, c := range m.configs {
		if lists.has(c.list) && (took&c.witnesses).size() < c.writeQuorum() {
			return false
		}
	}
	return true
}

func (m *model) steps(s *state, yield func(step)) {
	for i := range votersOf(m.configs).each {
		switch s.members[i].role {
		case unproven, informed:
			m.prove(s, i, yield)
			continue
		case candidate:
			m.canvass(s, i, yield)
		case leader:
			m.lead(s, i, yield)
			m.keepRecord(s, i, yield)
		case follower:
		}
		m.stand(s, i, yield)
	}
	if s.oldDisks > 0 {
		m.putBack(s, yield)
	}
}

// putBack has one node return on an old disk.
func (m *model) putBack(s *state, yield func(step)) {
	for w := range m.oldWitness.each {
		for _, old := range []register{{}, m.start().registers[w]} {
			n := *s
			n.oldDisks, n.registers[w] = 0, old
			yield(step{what: "loses what it witnessed", who: w, next: n})
		}
	}
	for i := range m.oldMember.each {
		p := &s.members[i]
		for length := uint8(1); length <= p.log.length; length++ {
			if m.onlyCopy(s, i) && length < s.committed.length {
				continue
			}
			n := *s
			n.oldDisks, n.registers[i] = 0, m.start().registers[i]
			n.members[i] = member{term: p.log.termAt(length), commit: min(p.commit, length), log: p.log.prefix(length), role: unproven}
			yield(step{what: "returns on an old disk", who: i, next: n})
		}
	}
}

// onlyCopy reports whether no other voter has all that is committed. That takes a group of one, and no rule can make up for its disk.
func (m *model) onlyCopy(s *state, i int) bool {
	for j := range (m.configs[s.committed.changes(s.committed.length)].voting() &^ only(i)).each {
		if s.members[j].log.extends(s.committed) {
			return false
		}
	}
	return slices.ContainsFunc(m.configs, func(c config) bool { return c.voting() == only(i) })
}

// follow has a member take a term that is at least its own.
func (p *member) follow(term uint8) {
	p.term, p.role, p.mayVote, p.doing = term, follower, false, doing{}
}

func (p *member) proven() bool { return p.role < unproven }

// stand begins a candidacy, whose term is stored before any vote is asked for.
func (m *model) stand(s *state, i int, yield func(step)) {
	p := &s.members[i]
	short := p.log.rank() < max(p.floor, 1) && (m.weak != loneElectsItself || m.applied(p).voting() != only(i))
	if p.role == leader || short || !m.applied(p).voting().has(i) {
		return
	}
	nodes, lists := witnessesOf(m.written(p))
	for term := p.term + 1; term <= m.terms; term++ {
		announce := func(to set) {
			n := *s
			n.members[i].follow(term)
			n.members[i].role, n.members[i].votes = candidate, only(i)
			for w := range to.each {
				n.registers[w].term = max(n.registers[w].term, term)
			}
			yield(step{what: "stands, and stores its term at", who: i, whom: to, next: n})
		}
		if m.weak == noAnnouncement || nodes == 0 {
			announce(0)
			continue
		}
		announce(votersOf(m.live(p)))
		for to := range nodes.subsets {
			least := m.enough(to, lists)
			for w := range to.each {
				least = least && !m.enough(to&^only(w), lists)
			}
			if least {
				announce(to)
			}
		}
	}
}

func (m *model) canvass(s *state, i int, yield func(step)) {
	p := &s.members[i]
	if m.applied(p).majority(p.votes) {
		n := *s
		l := &n.members[i]
		l.role, l.log, l.doing = leader, p.log.with(newEntry(p.term, i, false)), doing{first: p.log.length + 1}
		if nodes, _ := witnessesOf(m.live(p)); nodes != 0 && m.weak != startsWithoutWait {
			l.waits = votersOf(m.live(p))
		}
		yield(m.appended(step{what: "leads", who: i, next: n}))
		return
	}
	for j := range (m.applied(p).voting() &^ p.votes).each {
		if v := &s.members[j]; v.proven() && (v.term < p.term || v.term == p.term && v.mayVote) && p.log.rank() >= max(v.log.rank(), v.floor) {
			n := *s
			n.members[j].follow(p.term)
			n.members[i].votes |= only(j)
			yield(step{what: "gets the vote of", who: i, whom: only(j), next: n})
		}
	}
}

// appended completes a step in which a leader has added to its log.
func (m *model) appended(st step) step {
	if m.lateSyncs {
		return st
	}
	return m.acknowledged(st, st.who)
}

// acknowledged completes a step in which a member has synced the leader's whole log.
func (m *model) acknowledged(st step, by int) step {
	l := &st.next.members[st.who]
	l.logged[by], l.fresh[by] = l.log.length, l.log.length
	return m.advanced(st)
}

// advanced completes a step with all that its leader may then commit.
func (m *model) advanced(st step) step {
	s := &st.next
	l := &s.members[st.who]
	// A leader steps down once it is removed. That matters only if it leaves one voter, so the other searches let it go on.
	if voting := m.applied(l).voting(); voting.size() == 1 && !voting.has(st.who) {
		return st
	}
	for index := l.log.length; index >= l.first && index > l.commit; index-- {
		var holders set
		for j, fresh := range l.fresh {
			if fresh >= index {
				holders |= only(j)
			}
		}
		if m.applied(l).majority(holders) && (l.waits.within(holders) || m.weak == majorityCommits) {
			l.commit = index
		}
	}
	if committed := l.log.prefix(l.commit); committed.extends(s.committed) {
		s.committed = committed
	} else if !s.committed.extends(committed) {
		st.what, st.wrong = st.what+", and commits over what was committed, with", true
	}
	return st
}

func (m *model) lead(s *state, i int, yield func(step)) {
	l := &s.members[i]
	followers := only(i)
	for j := range (votersOf(m.configs) &^ only(i)).each {
		if f := &s.members[j]; f.proven() && f.term <= l.term && !m.withholds(l, j) {
			followers |= only(j)
			n := *s
			f = &n.members[j]
			f.follow(l.term)
			f.log, f.commit = l.log, max(min(f.commit, l.log.length), l.commit)
			yield(m.acknowledged(step{what: "copies its log to", who: i, whom: only(j), next: n}, j))
			if known := min(l.commit, l.logged[j]); m.heartbeats && known > s.members[j].commit && s.members[j].log.extends(l.log.prefix(known)) {
				n = *s
				n.members[j].commit = known
				yield(step{what: "tells of its commit index", who: i, whom: only(j), next: n})
			}
		}
	}
	if l.commit >= l.first && !l.log.extends(s.committed) && m.applied(l).majority(followers) {
		yield(step{what: "confirms a stale read with", who: i, whom: followers, wrong: true})
	}
	if l.logged[i] < l.log.length {
		yield(m.acknowledged(step{what: "syncs", who: i, next: *s}, i))
		n := *s
		n.members[i].log = l.log.prefix(max(l.logged[i], l.first-1))
		n.members[i].commit = min(l.commit, n.members[i].log.length)
		n.members[i].follow(l.term)
		yield(step{what: "restarts without what it had not synced", who: i, next: n})
	}
	if s.writes > 0 {
		n := *s
		n.writes, n.members[i].log = n.writes-1, l.log.with(newEntry(l.term, i, false))
		yield(m.appended(step{what: "logs a write", who: i, next: n}))
	}
	if c := m.applied(l); (c.onlyLeaver(l.waits) || c.onlyLeaver(l.sending.inSync)) && m.weak != endsExchangeEarly {
		return
	}
	if next := l.log.changes(l.log.length) + 1; l.commit >= l.first && len(m.live(l)) == 1 && next < len(m.configs) && m.configs[next].voting().has(i) {
		n := *s
		n.members[i].log = l.log.with(newEntry(l.term, i, true))
		yield(m.appended(step{what: "logs a change", who: i, next: n}))
	}
}

// keepRecord has a leader begin a record, or bring the one that it has begun to a witness or to all voters.
func (m *model) keepRecord(s *state, i int, yield func(step)) {
	l := &s.members[i]
	nodes, lists := witnessesOf(m.written(l))
	if l.sending.term != 0 {
		for w := range (nodes &^ l.took).each {
			yield(m.deliver(s, i, only(w), false))
		}
		yield(m.deliver(s, i, votersOf(m.live(l)), true))
	}
	if nodes == 0 && l.waits != 0 {
		n := *s
		m.waitOnlyFor(&n.members[i], i, 0)
		yield(m.advanced(step{what: "has no witnesses left, and waits for no one", who: i, next: n}))
	}
	if s.records == 0 || nodes == 0 {
		return
	}
	for inSync := range m.applied(l).voting().subsets {
		fit := m.applied(l).majority(inSync) && (inSync.has(i) || m.lateSyncs)
		for j := range inSync.each {
			fit = fit && (l.logged[j] >= max(l.commit, l.first) || m.weak == namesLaggard)
		}
		if !fit || len(m.live(l)) > 1 && m.applied(l).onlyLeaver(inSync) && m.weak != namesLoneLeaver {
			continue
		}
		n := *s
		next := &n.members[i]
		n.records, next.seq, next.took = n.records-1, l.seq+1, 0
		next.sending = record{l.term, next.seq, uint8(i), inSync, lists}
		if m.weak == dropsEarly {
			next.waits = inSync
		} else if m.weak != waitsLate {
			next.waits |= inSync
		}
		yield(m.advanced(step{what: "begins a record of", who: i, whom: inSync, next: n}))
	}
}

func (m *model) deliver(s *state, i int, to set, allVoters bool) step {
	n := *s
	l := &n.members[i]
	for w := range to.each {
		if n.registers[w] = n.registers[w].merge(register{l.term, l.sending}); n.registers[w].record == l.sending {
			l.took |= only(w)
		}
	}
	if allVoters && to.within(l.took) || m.enough(l.took, l.sending.lists) {
		m.waitOnlyFor(l, i, l.sending.inSync)
	}
	return m.advanced(step{what: "brings its record to", who: i, whom: to, next: n})
}

// waitOnlyFor ends a leader's record. If it gives up waiting for someone, it counts only later acknowledgments.
func (m *model) waitOnlyFor(l *member, i int, inSync set) {
	if !l.waits.within(inSync) && m.weak != countsOldAcks {
		l.fresh = [memberNodes]uint8{}
		l.fresh[i] = l.logged[i]
	}
	l.waits, l.sending, l.took = inSync, record{}, 0
}
