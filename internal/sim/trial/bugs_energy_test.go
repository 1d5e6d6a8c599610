package trial

var trueCounts = directed("role/query", "TestEveryRowIsWhatTheRegisterTrulyCountedOrIsMarked")

var energyBugs = []bug{
	{"the middle of a long false spell is not marked", trueCounts, []edit{
		{"storage/energy/chain.go", "earlier(hourOf(of.From), longestSpell+1), To: later(hourOf(lastEnd), longestSpell+hour)", "of.From, To: lastEnd"},
		{"role/query/energy_edges.go", "energy.Margin, energy.Margin", "hold, hold"},
	}},
	{"the sound step that undoes a fall is not marked", trueCounts, []edit{
		{"storage/energy/estimate.go", "n.markReturns(links)", ""},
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
