package conformance

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestPromQLGivesTheFirstOfTwoZerosInBothTiers(t *testing.T) {
	s := newSite(t)
	n := s.single("--lead 300ms --late-window 5s --hot-retention 6s --cold-bucket 2s --cold-retention 1h " + s.coldStore())
	begin := time.Now().Add(-300 * time.Millisecond).Truncate(2 * time.Second).Unix()
	firsts := map[string]string{"a": "0", "b": "-0"}
	for meter, zeros := range map[string][]string{"a": {"0", "-0", "0"}, "b": {"-0", "0", "-0"}} {
		for i, zero := range zeros {
			n.write("r,meter=%s load=%s %d", meter, zero, begin*second+int64(i+1)*1e8).is(204, "")
		}
	}
	time.Sleep(time.Until(time.Unix(begin+2, 0)))
	alike := func() {
		for meter, first := range firsts {
			for _, form := range []string{`F_over_time(load{meter="M"}[1m])`, `F_over_time(load{meter="M"}[2s])`, `F(F_over_time(load{meter=~"M|b"}[1m]))`} {
				for _, extreme := range []string{"min", "max"} {
					expr := strings.NewReplacer("F", extreme, "M", meter).Replace(form)
					n.get("/api/v1/query?query=%s&time=%d", url.QueryEscape(expr), begin+2).is(200, `{"data":{"result":[{"value":["*",%q]}]}}`, first)
				}
			}
			// Wattshed's own summaries put -0 below 0, whichever came first.
			got := n.get("/v1/aggregate?meter=%s&precision=s&from=%d&to=%d", meter, begin, begin+2).is(200, "")
			if !strings.Contains(got.text, `"count":3,"min":-0.0,"max":0,`) {
				t.Errorf("the aggregate of %s is %s", meter, got.text)
			}
		}
	}
	alike()
	n.await(fmt.Sprintf("/v1/readings?prefix=&precision=s&from=%d&to=%d", begin, begin+2), `{"rows":[{"count":3},{"count":3}]}`)
	alike()
	n.get("/v1/latest?prefix=&precision=s&from=%d", begin).is(200, `{"rows":[{"count":3},{"count":3}]}`)
}
