package trial

// requestBugs break the way of a write or a query.
var requestBugs = []bug{
	{"acknowledge before the commit", ordinary, []edit{
		{"role/store/gather.go", "if err := g.propose(joined, answer); err != nil {\n\t\tanswer(nil, err)\n\t}",
			"answer(nil, g.propose(joined, func([]byte, error) {}))"},
	}},
	{"ask a group once for each partition", ordinary, []edit{
		{"role/query/ranges.go", "return slices.Compact(groups)", "return groups"},
	}},
	{"file a point under its neighbour's partition", ordinary, []edit{
		{"role/store/apply.go", "m.outcomes = slices.Grow(",
			"m.points.Partitions[0] = m.points.Partitions[m.points.Len()-1]\nm.outcomes = slices.Grow("},
	}},
	{"the feed looks only at the timestamps in its range", ordinary, []edit{
		{"role/query/changes.go", "return point.Span{To: x.To}", "return point.Span{From: x.From, To: x.To}"},
	}},
	{"a store takes each relayed call for the frame's first", relayed, []edit{
		{"replication/relay/relays.go", "r.serve(frame, it)", "it.body = own[0].body\nr.serve(frame, it)"},
	}},
	{"a chain loses its later parcels", relayed, []edit{forgetLaterParcels}},
	{"what is not refused counts as accepted", relayed, []edit{
		forgetLaterParcels, {"role/router/result.go", "if counted != points {", "if false {"},
	}},
	{"gathered calls all get the first one's outcomes", crowded, []edit{
		{"role/store/gather.go", "rest = rest[len(own):]; ", ""},
	}},
	{"only the first gathered call hears of a failure", crowded, []edit{
		{"role/store/gather.go", "c.answer(grants[i], own, err)\n\t\t}", "c.answer(grants[i], own, err)\nerr = nil\n}"},
	}},
	{"a gathered entry lacks its last call", crowded, []edit{
		{"role/store/gather.go", "size)\n\tfor _, c := range calls {", "size)\n\tfor _, c := range calls[:len(calls)-1] {"},
	}},
}

var forgetLaterParcels = edit{"role/router/pass.go", "part = part.next {", "part = part.next {\npart.next = nil"}
