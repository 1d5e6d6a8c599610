package insync

import "slices"

// prove has a member that has started on an old disk look for its proof. One on a sound disk needs no steps, since a proof only
// takes moves away from it.
func (m *model) prove(s *state, i int, yield func(step)) {
	p := &s.members[i]
	peers := votersOf(m.configs) &^ only(i)
	if p.role == unproven {
		m.readRegisters(s, i, yield)
	}
	for asked := range peers.subsets {
		newest, term := p, max(p.term, p.learned.term)
		for j := range asked.each {
			peer := &s.members[j]
			if term = max(term, peer.term); peer.log.rank() > newest.log.rank() {
				newest = peer
			}
		}
		configs, floor := m.live(newest), newest.log.rank()
		if p.role == unproven {
			floor = s.bestLog(asked&^m.leftOut(s, asked) | only(i))
		}
		if m.weak == trustsOwnConfig {
			configs = m.live(p)
		}
		if m.weak == asksFirst && p.role == informed {
			floor = p.floor
		}
		needed := votersOf(configs)
		if m.weak != forgetsFormerVoter {
			needed |= configs[0].former
		}
		if m.alone(configs, i) {
			needed |= m.listed(s)
		}
		allAnswered := needed.within(asked|only(i)) || m.weak == onePeerProves && asked != 0
		if p.role == unproven && (allAnswered || m.neverVoted(newest, i, asked, term)) || p.role == informed && m.witnessed(p, i, asked, configs) {
			if m.electable && floor > s.bestLog(m.selfDeclaredVoters(s)|only(i)) {
				yield(step{what: "demands a log that no voter has, after asking", who: i, whom: asked, wrong: true})
			}
			yield(step{what: "has its proof from", who: i, whom: asked, next: m.begin(*s, i, term, floor)})
		}
	}
	if m.weak == asksFirst && p.role == unproven && p.floor == 0 {
		for j := range peers.each {
			n := *s
			n.members[i].floor = s.members[j].log.rank()
			yield(step{what: "asks", who: i, whom: only(j), next: n})
		}
	}
}

// alone reports whether a member may have been the only voter.
func (m *model) alone(configs []config, i int) bool {
	if m.weak == loneOnlyIfKnown {
		configs = configs[:1]
	}
	return m.weak != loneAsksNobody && slices.ContainsFunc(configs, func(c config) bool { return c.voting() == only(i) })
}

// listed returns the fewest members that control can list: it names each before a leader adds it, and until its removal is settled.
func (m *model) listed(s *state) set {
	at := s.committed.changes(s.committed.length)
	listed := m.configs[at].voting() | m.configs[at].former
	for i := range s.members {
		if l := s.members[i].log; l.changes(l.length) > at {
			listed |= votersOf(m.configs[at : l.changes(l.length)+1])
		}
	}
	return listed
}

// bestLog returns the highest rank among the logs of some members.
func (s *state) bestLog(of set) (rank uint8) {
	for j := range of.each {
		rank = max(rank, s.members[j].log.rank())
	}
	return rank
}

// selfDeclaredVoters returns the members that take themselves for voters.
func (m *model) selfDeclaredVoters(s *state) (voters set) {
	for j := range votersOf(m.configs).each {
		if m.applied(&s.members[j]).voting().has(j) {
			voters |= only(j)
		}
	}
	return voters
}

// leftOut returns those of the asked members whose logs a proof does not demand.
func (m *model) leftOut(s *state, asked set) (out set) {
	for j := range (asked &^ m.selfDeclaredVoters(s)).each {
		live := m.live(&s.members[j])
		learner := !m.configs[0].voters.has(j) && (!votersOf(live).has(j) || m.weak == ignoresPromoted)
		removed := live[0].former.has(j) && (live[0].voters.size() >= 3 || m.weak == ignoresRemoved)
		if learner && m.weak != demandsLearners || removed && m.weak != demandsRemoved {
			out |= only(j)
		}
	}
	return out
}

// withholds reports whether a leader keeps its log from a learner whose promotion is not committed, or from a member that it has removed.
// Safety does not rest on that, so the searches that check only safety withhold nothing.
func (m *model) withholds(l *member, j int) bool {
	if !m.electable || m.applied(l).voting().has(j) {
		return false
	}
	return m.configs[0].voters.has(j) || votersOf(m.live(l)).has(j) && m.weak != promotesEarly
}

// neverVoted reports whether the peers that a member has asked, of which one has the newest log, show that it has never had a vote.
func (m *model) neverVoted(newest *member, i int, asked set, term uint8) bool {
	shown := newest.role == leader && newest.term == term
	for _, c := range m.live(newest) {
		shown = shown && !(c.voting() | c.former).has(i) && c.majority(asked)
	}
	return shown
}

// readRegisters reads some witnesses and one peer's node. Reading more could only show later terms and records.
func (m *model) readRegisters(s *state, i int, yield func(step)) {
	witnesses, _ := witnessesOf(m.configs)
	if m.weak != ownRegisterCounts {
		witnesses &^= only(i)
	}
	for read := range witnesses.subsets {
		covered := m.covered(s, read)
		if covered == 0 || m.weak == asksFirst && s.members[i].floor == 0 {
			continue
		}
		for j := range (votersOf(m.configs) &^ only(i)).each {
			n := *s
			p := &n.members[i]
			p.role, p.source, p.covered = informed, uint8(j), covered
			for w := range read.each {
				p.learned = p.learned.merge(s.registers[w])
			}
			if m.weak != sourceUnread {
				p.learned = p.learned.merge(s.registers[j])
			}
			if p.learned.record.inSync.has(j) || m.weak == anyPeerIsSource {
				yield(step{what: "reads the registers of", who: i, whom: read | only(j), next: n})
			}
		}
	}
}

// covered returns the lists of which some witnesses are a read quorum.
func (m *model) covered(s *state, read set) (lists set) {
	for _, c := range m.configs {
		count := 0
		for w := range (read & c.witnesses).each {
			if s.registers[w].record.lists.has(c.list) || m.weak == anyListCounts && s.registers[w].record.term != 0 {
				count++
			}
		}
		if count >= c.readQuorum() || m.weak == fewWitnesses && count > 0 {
			lists |= only(c.list)
		}
	}
	return lists
}

// witnessed reports whether the record that a member has read shows that one of the peers asked since holds all that it may have forgotten.
func (m *model) witnessed(p *member, i int, asked set, configs []config) bool {
	source, newest := int(p.source), p.learned.record
	if _, lists := witnessesOf(configs); !lists.within(p.covered) || asked != only(source) {
		return false
	}
	covers := true
	for _, c := range configs {
		if !c.voting().has(source) && m.weak != removedIsSource {
			return false
		}
		if c.outgoing.has(i) {
			c = config{voters: c.outgoing}
		}
		covers = covers && c.majority(newest.inSync&^only(i))
	}
	return covers || int(newest.leader) == source || int(newest.leader) == i || m.weak == sourceMayLag
}

// begin lets a member take part, with what its proof has shown.
func (m *model) begin(s state, i int, term, floor uint8) state {
	p := &s.members[i]
	if m.weak == keepsOldTerm {
		term = p.term
	}
	if m.weak == backsAnyLog {
		floor = 0
	}
	p.follow(term)
	p.floor, p.mayVote = floor, m.weak == votesAgain
	return s
}
