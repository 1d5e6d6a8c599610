package trial

var trueCounts = directed("role/query", "TestEveryRowIsWhatTheRegisterTrulyCountedOrIsMarked")

var energyBugs = []bug{
	{"the middle of a long false spell is not marked", trueCounts, []edit{
		{"storage/energy/chain.go", "point.Span{From: of.From, To: later(of.To, longestSpell)}", "of"},
		{"storage/energy/chain.go", "return steps, max(steps, longestSpell)", "return steps, min(steps, widestWrap)"},
	}},
	{"a step forgets for how long its total has stood still", trueCounts, []edit{
		{"storage/energy/chain.go", "l.StillSince = min(l.StillSince, before.StillSince)", "l.StillSince = l.Time"},
	}},
	{"a cold row hides a break", trueCounts, []edit{
		{"storage/energy/flow.go", "admitted := e.known == 0 || plain", "admitted := plain || true"},
		{"storage/energy/flow.go", "b.flow.Breaks++", "b.sum.take(rise)"},
		{"storage/energy/flow.go", "admitted && !leavesZero && !r.standsOut(e.step, step) &&", "admitted || leavesZero ||"},
	}},
}
