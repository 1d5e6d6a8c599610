package insync

import "testing"

// mayHideWrite reports whether some nodes can be just as they were at the start, though the group has committed a write since.
// Nothing that they hold then tells the two apart, so no rule for proofs can let them go on alone.
func mayHideWrite(witnesses, survivors set) bool {
	m := &model{configs: witnessedBy(witnesses), terms: 1, writes: 1, records: 1, oldMember: abc}
	start := m.start()
	seen, queue := map[state]bool{}, []state{start}
	for ; len(queue) > 0; queue = queue[1:] {
		s := &queue[0]
		hidden := s.committed != start.committed
		for i := range survivors.each {
			hidden = hidden && s.registers[i] == start.registers[i]
		}
		for i := range (survivors & abc).each {
			now, then := s.members[i], start.members[i]
			hidden = hidden && now.log == then.log && now.term == then.term && now.commit == then.commit
		}
		if hidden {
			return true
		}
		m.steps(s, func(st step) {
			if !seen[st.next] {
				seen[st.next], queue = true, append(queue, st.next)
			}
		})
	}
	return false
}

// A and X are in one zone, C and Y in another, and B in the third. Z is a node of the third, or the cold store.
func TestWhichSurvivorsOfAPowerCutCanRuleOutALostWrite(t *testing.T) {
	for name, layout := range map[string]struct {
		witnesses set
		hides     bool
	}{
		"three bare nodes":                           {0, true},
		"a witness outside the dark zone":            {y, false},
		"witnesses in two zones":                     {x | y, true},
		"those and the third zone's member":          {x | y | b, true},
		"those, that member and the cold store":      {x | y | b | z, true},
		"a third witness that every failover counts": {x | y | z, false},
	} {
		if hides := mayHideWrite(layout.witnesses, b|c|y|z); hides != layout.hides {
			t.Errorf("%s: a write may be hidden: %v", name, hides)
		}
	}
}
