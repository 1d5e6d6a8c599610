package cluster

import "testing"

func TestRulesAdmitOnlyWhatTheyWouldHaveStoredAlike(t *testing.T) {
	rules := func(ignored, chosen, measurements Names) *Series {
		return &Series{IgnoreTags: ignored, FieldTags: chosen, Measurements: measurements}
	}
	a, b, ab, ba, all := Names{"a"}, Names{"b"}, Names{"a", "b"}, Names{"b", "a"}, Names{Every}
	for name, c := range map[string]struct {
		router, leader *Series
		want           bool
	}{
		"the same":                    {rules(a, b, a), rules(a, b, a), true},
		"more tags are ignored":       {rules(a, nil, a), rules(ba, nil, a), true},
		"all is taken":                {rules(a, nil, b), rules(all, nil, all), true},
		"the router has no name yet":  {rules(a, nil, nil), rules(a, nil, b), true},
		"the leader has no name yet":  {rules(a, nil, b), rules(a, nil, nil), true},
		"fewer tags are ignored":      {rules(ab, nil, a), rules(a, nil, a), false},
		"not all tags are ignored":    {rules(all, nil, a), rules(a, nil, a), false},
		"a tag now chooses the field": {rules(a, nil, a), rules(a, a, a), false},
		"in another order":            {rules(nil, ab, a), rules(nil, ba, a), false},
		"fewer measurements":          {rules(a, nil, ab), rules(a, nil, b), false},
	} {
		if got := c.leader.Admits(c.router.AppendRules(nil)); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
	if whole := rules(a, nil, a).AppendRules(nil); rules(all, nil, all).Admits(whole[:len(whole)-1]) {
		t.Error("rules that are cut short were admitted")
	}
}

func BenchmarkAdmits(b *testing.B) {
	s := Series{IgnoreTags: Names{"host"}, Measurements: Names{"reading"}}
	for rules := s.AppendRules(nil); b.Loop(); {
		s.Admits(rules)
	}
}
