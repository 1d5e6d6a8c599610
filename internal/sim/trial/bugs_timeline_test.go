package trial

// timelineBugs break the rules of the horizon, of fences and of clocks.
var timelineBugs = []bug{
	{"threshold below the horizon", ordinary, []edit{
		{"role/control/schemes.go", "max(view.Clock.Horizon,", "max(view.Clock.Time,"},
		{"role/control/machine.go", "scheme.Effective < view.Clock.Horizon", "false"},
	}},
	{"guess past the horizon", ordinary, []edit{
		{"data/cluster/pledge.go", "{\n\tif v.extension == nil {\n\t\treturn v.Clock.Horizon\n\t}\n\tbound",
			"{\n\tif v.extension == nil {\n\t\treturn math.MaxInt64\n\t}\n\tbound"},
	}},
	{"end a partition with no fence", ordinary, []edit{
		{"role/control/fence.go", "if needed == earliest {", "if needed >= earliest {"},
	}},
	{"trust the pledges of some members", ordinary, []edit{
		{"data/cluster/pledge.go", "pledge.Revision > v.Revision {\n\t\t\treturn", "pledge.Revision > v.Revision {\n\t\t\tcontinue"},
	}},
	{"pledge without proof after a start", directed(trialFolder, "TestOneOldDiskCannotForgetAFenceThatItGaveAlone"), []edit{
		{"replication/pledge/proof.go", "hasNoPast := mark.Boot == 1", "hasNoPast := mark.Disk != 0"},
	}},
	{"pledge past the note of a fence", directed(trialFolder, "TestOneOldDiskCannotForgetAFenceThatItGaveAlone"), []edit{
		{"replication/pledge/notes.go", " && view.Revision >= found.lapseAt", " && view.Formed()"},
	}},
	{"fence alone with no note", directed(trialFolder, "TestOnlyAFenceThatStandsAloneWaitsForTheColdStore"), []edit{
		{"role/control/fence.go", `f.notes == "" || noteIsFound`, `f.notes != "-" || noteIsFound`},
	}},
	{"fence alone beside a deposit", directed(trialFolder, "TestAStoreDoesNotFenceAloneWhileItsPeersHoldItsDeposit"), []edit{
		{"replication/pledge/deposit.go", "!account.is(withdrawn, upAt) || ", ""},
	}},
	{"read from a stale timeline", ordinary, []edit{
		{"replication/member/fresh.go", "view.Formed() && sel.To <= view.Horizon()", "view.Formed()"},
	}},
	{"follow the fastest clock", ordinary, []edit{
		{"role/control/clock/readings.go", "return min(low, high), max(low, high)", "return sorted[len(sorted)-1], max(low, high, sorted[len(sorted)-1])"},
		{"role/control/clock/keeper.go", "min(next.Time, point.AlignDown(reached, tick))", "point.AlignDown(reached, tick)"},
	}},
	{"judge the future by a stale time", ordinary, []edit{
		{"data/cluster/view.go", "max(v.Present, ", "max("},
	}},
	{"ages follow a jump at once", clockJumps, []edit{
		{"role/control/clock/keeper.go", "min(next.Time, point.AlignDown(reached, tick))", "point.AlignDown(reached, tick)"},
	}},
	{"cluster time follows any jump that lasts", longJumps, []edit{
		{"role/control/clock/keeper.go", "believed <= limit && ", "believed <= max(limit, believed) && "},
	}},
	{"the horizon follows a jump at once", clockJumps, []edit{
		{"role/control/clock/keeper.go", "if lasted && (s.Resumed ||", "if (s.Resumed ||"},
	}},
	{"a new leader forgets the time away", clockJumps, []edit{
		{"role/control/clock.go", "l.clock.Counting(now)", "false"},
	}},
	{"the future follows a jump back", clockJumps, []edit{
		{"data/cluster/view.go", "max(v.Present, v.Clock.Now())", "max(v.Present, v.Clock.Aged) - max(0, v.Clock.Time-v.Clock.Aged)"},
	}},
	{"a pledge follows a jump at once", clockJumps, []edit{
		{"replication/member/clock.go", "a.wallSteadyFor() < cluster.HorizonPatience", "false"},
	}},
}

var (
	clockJumps = directed(trialFolder, "TestAJumpOfMostClocksCostsNoWriteAndAgesNothing")
	longJumps  = directed(trialFolder, "TestALongJumpOfAllClocksDestroysNothing")
)
