package trial

var (
	unverifiedWrite = directed(trialFolder, "TestTwoOldDisksLeaveAWriteUnverifiedUntilTheThirdHasBroughtItBack")
	disputedWrite   = directed(trialFolder, "TestAWriteThatTwoOldDisksGaveAwayIsDisputedUntilAnOperatorChooses")
)

// doubtBugs each hide something that the cluster cannot know, or doubt what it can.
var doubtBugs = []bug{
	{"no leadership is blind", judge{folder: trialFolder, firstSeed: firstRuinousSeed, faults: []string{"forked history"}}, []edit{
		{"replication/consensus/lineage.go", "if !ranOn && r.election.watched != term &&", "if false &&"},
	}},
	{"end a doubt before the tail is salvaged", unverifiedWrite, []edit{
		{"replication/consensus/surplus.go", "compared && h.Quarantine.AccountedFor(group, q.Leadership)", "compared"},
	}},
	{"drop a last write that clashes", disputedWrite, []edit{
		{"replication/quarantine/review.go", "s.leftover.Until != 0 && c.mayBeAcknowledged()", "false"},
	}},
	{"a checkpoint has no disputes", disputedWrite, []edit{
		{"role/store/machine.go", ", Doubts: *f.doubts}", "}"},
	}},
	{"admit a page only before it waits", directed(trialFolder, "TestADoubtDoesNotGiveWayToALossThatTheReaderHasNotHeardOf"), []edit{
		{"role/store/read.go", "r.Admit(lastAck, true); err != nil", "r.Admit(lastAck, true); false"},
	}},
	{"doubt a plain restart", directed(trialFolder, "TestNoDoubtShowsWhileAMemberRunsOnOrAllComeBack"), []edit{
		{"role/store/read.go", "\t\tm.awaitCheck()\n", "_ = m\n"},
	}},
}
