package trial

var (
	unverifiedWrite = directed(trialFolder, "TestTwoOldDisksLeaveAWriteUnverifiedUntilTheThirdHasBroughtItBack")
	ranOnOutOfSync  = directed(trialFolder, "TestAMemberThatRanOnOutOfSyncDoesNotVouchForOldDisks")
	disputedWrite   = directed(trialFolder, "TestAWriteThatTwoOldDisksGaveAwayIsDisputedUntilAnOperatorChooses")
)

// doubtBugs each hide something that the cluster cannot know, or doubt what it can.
var doubtBugs = []bug{
	{"no leadership is blind", judge{folder: trialFolder, firstSeed: firstRuinousSeed, faults: []string{"forked history"}}, []edit{
		{"replication/consensus/lineage.go", "if (noneRanOn || shaky) &&", "if _, _ = noneRanOn, shaky; false &&"},
	}},
	{"trust witnesses that have restarted", ranOnOutOfSync, []edit{
		{"replication/insync/proof.go", "!covers(upToDate(kept), newest.Members)", "false"},
	}},
	{"trust the cold store not to have gone back", directed(trialFolder, "TestAMemberAndAColdWitnessThatGoBackTogetherHaveADoubtUntilTheThirdReturns"), []edit{
		{"replication/insync/proof.go", "|| cluster.IsColdWitness(name)", "|| cluster.IsColdWitness(name[:0])"},
	}},
	{"back a paused leader on a shaky proof", ranOnOutOfSync, []edit{
		{"replication/consensus/proof.go", "proof.Term++", "_ = proof"},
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
