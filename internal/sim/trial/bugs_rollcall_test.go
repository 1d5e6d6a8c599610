package trial

// rollCallBugs each let the two sides of a recovery both serve with no doubt.
var rollCallBugs = []bug{
	{"dismiss with no wait", directed(trialFolder, "TestARecoveryIsRefusedWhileItsOtherSideWorks"), []edit{
		{"role/store/rollcall/caller.go", "last := wait.Left() <= 0", "last := true"},
	}},
	{"trust the last look for good", directed(trialFolder, "TestBothSidesOfARecoveryDoubtUntilTheGivenUpOneLearnsOfIt"), []edit{
		{"role/store/rollcall/store.go", "s.agent.Runtime.Elapsed() < s.trustedUntil", "s.trustedUntil > 0"},
	}},
	{"whoever has the address answers", directed(trialFolder, "TestARecoveryOfControlMissesTheNodesWhoseAddressesOthersHave"), []edit{
		{"seam/rpc/callee.go", "binary.LittleEndian.Uint64(r.Body) != xxhash.Sum64String(own.name)", "false"},
	}},
	{"a lone control adds any member", directed(trialFolder, "TestALoneControlGainsOnlyMembersThatItsFlagNames"), []edit{
		{"role/planner/repair.go", "!slices.Contains(p.Control, n.Addr)", "false"},
	}},
}
