package trial

const insyncFolder = "replication/insync"

var (
	gateRule  = directed(insyncFolder, "TestALeaderGoesOnWithoutAMemberOnlyAfterItsRecordAndNewAcknowledgments")
	joinRule  = directed(insyncFolder, "TestAMemberIsWaitedForBeforeARecordNamesItAndNamedOnlyOnceItHasAll")
	proofRule = directed(insyncFolder, "TestWhatProvesAReplica")
	storeRule = directed(insyncFolder, "TestWhenARecordIsStored")
	oldDisk   = directed(trialFolder, "TestAnOldDiskAndAStoreThatWasAwayServeNothingWithoutTheThird")
)

// insyncBugs each drop one condition of the in-sync rule.
var insyncBugs = []bug{
	{"commit past the gate", oldDisk, []edit{
		{"replication/insync/gate.go", "reached = min(reached, g.member(waited).fresh)", "_ = waited"},
		{"replication/insync/gate.go", "\tg.sending = true\n", "if len(wanted) < 3 {\nreturn record, false\n}\ng.sending = true\n"},
	}},
	{"a new leader waits for no one", gateRule, []edit{
		{"replication/insync/gate.go", "g.waits = members.Voters()", "g.waits = nil"},
	}},
	{"go on though the record has failed", gateRule, []edit{
		{"replication/insync/gate.go", "if g.sending = false; !stored {", "if g.sending = false; false {"},
	}},
	{"count acknowledgments from before the record", gateRule, []edit{
		{"replication/insync/gate.go", "round == g.round || id == g.self", "true"},
	}},
	{"name a member that is behind", joinRule, []edit{
		{"replication/insync/gate.go", "g.Logged(id) >= max(g.open, g.first)", "g.Logged(id) >= g.first"},
	}},
	{"wait for a member only once it is named", joinRule, []edit{
		{"replication/insync/gate.go", "g.waits, g.stored = sortedSet(slices.Concat(g.waits, wanted)), false", "g.stored = false"},
	}},
	{"an overtaken record ends a wait", directed(insyncFolder, "TestARecordThatWasOvertakenEndsNoWait"), []edit{
		{"replication/insync/gate.go", "if record.Seq != g.record.Seq ||", "if false ||"},
	}},
	{"one witness stores a record", storeRule, []edit{
		{"replication/insync/store.go", ">= writeQuorum(m)", ">= 1"},
	}},
	{"take a later record for one's own", storeRule, []edit{
		{"replication/insync/store.go", "return answered && !contested", "return answered"},
	}},
	{"a candidate stores no term", directed(trialFolder, "TestACandidateAsksForNoVoteUntilItsTermIsStored"), []edit{
		{"replication/consensus/election.go", "len(r.memberships().Witnesses()) > 0 {", "false {"},
	}},
	{"take part with no proof", forgetful, []edit{
		{"replication/consensus/roster.go", "\t\th.Runtime.Go(r.prover.run)\n", "r.locked(func() { r.prover.proven = true })\n"},
	}},
	{"keep the old disk's term", directed("replication/consensus", "TestWhatAProofBars"), []edit{
		{"replication/consensus/proof.go", "p.r.takeTerm(proof.Term)", ""},
	}},
	{"back a log that is short of the proof's", directed("replication/consensus", "TestWhatAProofBars"), []edit{
		{"replication/consensus/proof.go", "candidate.Before(p.proof.Log) ||", "candidate.Before(insync.Position{}) ||"},
	}},
	{"vote in the proof's term", directed("replication/consensus", "TestWhatAProofBars"), []edit{
		{"replication/consensus/proof.go", "m.GetTerm() <= p.proof.Term", "m.GetTerm() < p.proof.Term"},
	}},
	{"a removed member counts as lost", directed("replication/consensus", "TestWhenANodeHasLostAMember"), []edit{
		{"replication/consensus/proof.go", "\t\tif i < 0 {\n\t\t\treturn false\n", "if i < 0 {\nreturn true\n"},
	}},
	{"any peer proves a replica", oldDisk, []edit{
		{"replication/insync/proof.go", " && slices.Contains(state.Record.InSync, p.Replica)", ""},
		{"replication/insync/proof.go", "record.Leader == self || others", "true || others"},
	}},
	{"one witness too few is read", proofRule, []edit{
		{"replication/insync/proof.go", ">= readQuorum(m)", ">= 1"},
	}},
	{"a record for another list counts", proofRule, []edit{
		{"replication/insync/proof.go", "slices.Contains(kept[node].Record.Lists, m.WitnessList)", "isKey(kept, node)"},
	}},
	{"a replica's own node is its witness", proofRule, []edit{
		{"replication/insync/proof.go", " && p.Node != c.Node", ""},
	}},
	{"the peer is asked before the record is read", proofRule, []edit{
		{"replication/insync/proof.go", "q := c.ask(first.own, sources, timeout, func(inquiry) bool { return false })", "q := first"},
	}},
	{"the peer need not cover what is on its way", proofRule, []edit{
		{"replication/insync/proof.go", "record.Leader == peer ||", "true ||"},
	}},
	{"a proof leaves out a learner that has logged its promotion", proofRule, []edit{
		{"replication/insync/proof.go", "slices.Contains(a.Members.Voters(), peer)", "slices.Contains(a.Members[0].Voting(), peer)"},
	}},
	{"a proof leaves out any removed voter", proofRule, []edit{
		{"replication/insync/proof.go", "len(a.Members[0].Voters) >= 3", "true"},
	}},
	{"a voter that has just been removed is not asked", proofRule, []edit{
		{"replication/insync/proof.go", "\tif len(members) > 0 {\n\t\tneeded", "if false {\nneeded"},
	}},
}
