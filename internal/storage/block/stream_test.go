package block

import "testing"

func TestOnlyALongScanThatMissesTheCacheFetchesAhead(t *testing.T) {
	for name, c := range map[string]struct {
		size, within, between int64 // a round's bytes, and the bytes that it passes and that lie before it
		cached                bool
		lead                  int64
	}{
		"a scan":             {size: streamStep, lead: maxStreamLead},
		"a scan past guides": {size: streamStep - 32<<10, within: 16 << 10, between: 16 << 10, lead: maxStreamLead},
		"a cached scan":      {size: streamStep, cached: true},
		"scattered meters":   {size: streamStep, within: 1 << 20},
		"single look-ups":    {size: 4 << 10, between: 1 << 20},
	} {
		var s stream
		var fetched int64
		end := int64(1 << 30)
		for range 40 {
			round := span{end + c.between, c.size}
			end = round.end() + c.within
			for at := range s.follow(round, end, !c.cached && end > fetched) {
				if at != max(fetched, end) {
					t.Errorf("%s: a step at %d follows one that ended at %d", name, at, fetched)
				}
				fetched = at + streamStep
			}
		}
		if lead := max(0, fetched-end); lead != c.lead {
			t.Errorf("%s ends with %d bytes fetched ahead; want %d", name, lead, c.lead)
		}
	}
}
