package conformance

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestAnswersOverSummariesAreExactOrSayHowTheyAreNot(t *testing.T) {
	s := newSite(t)
	n := s.single("--lead 300ms --late-window 5s --hot-retention 6s --cold-bucket 2s --cold-retention 1h " + s.coldStore())
	// Meter a dips in the first of two buckets. The sums of meter big overflow in each, and cancel over both.
	begin := time.Now().Truncate(2 * time.Second).Unix()
	time.Sleep(time.Until(time.Unix(begin+2, 0))) // The points then stay hot for the longest.
	var lines []string
	for i, big := range []string{"1.5e308", "1.5e308", "0", "0", "-1.5e308", "-1.5e308", "5", "0"} {
		stamp, voltage := begin*second+int64(i)*second/2+1e6, 230
		if i == 1 {
			voltage = 150
		}
		lines = append(lines, fmt.Sprintf("r,meter=a voltage=%d,load=1 %d\nr,meter=big load=%s %[2]d", voltage, stamp, big))
	}
	n.write("%s", strings.Join(lines, "\n")).is(204, "")
	prom := func(expr string, at int64) answer {
		return n.get("/api/v1/query?query=%s&time=%d", url.QueryEscape(expr), begin+at)
	}
	const value = `{"data":{"result":[{"value":["*","%v"]}]},"warnings":%s}`
	alike := func() {
		prom(`min_over_time(voltage[2s]) < 207`, 2).is(200, value, 150, `"-"`)
		prom(`sum(count_over_time(load[4s]))`, 4).is(200, value, 16, `"-"`)
		n.get("/v1/aggregate?meter=big&precision=s&from=%d&to=%d", begin, begin+4).is(200, `{"rows":[{"load":{"sum":null}}],"warnings":"-"}`)
		n.get("/v1/aggregate?prefix=&field=voltage&precision=s&from=%d&to=%d", begin, begin+4).is(200,
			`{"rows":[{"count":16,"voltage":{"count":8,"min":150,"sum":1760},"load":"-"}]}`)
	}
	alike()
	prom(`voltage < 207`, 1).is(200, value, 150, `"-"`)

	n.await(fmt.Sprintf("/v1/readings?meter=a&precision=s&from=%d&to=%d", begin, begin+4), `{"rows":[{"count":4},{"count":4}]}`)
	alike()
	prom(`voltage`, 2).is(200, value, 210, `["*"]`)
	prom(`avg(voltage)`, 2).is(200, value, 210, `["*"]`)
	for expr, form := range map[string]string{
		`voltage < 207`:                      "min_over_time(voltage[2s])",
		`quantile_over_time(0, voltage[4s])`: "min_over_time",
		`rate(voltage[4s])`:                  "avg_over_time(voltage[2s])",
		`count_over_time(voltage[500ms])`:    "voltage[2s]",
	} {
		if refusal := prom(expr, 2).is(422, `{"status":"error"}`); !strings.Contains(refusal.text, form) {
			t.Errorf("the refusal of %s does not name %s: %s", expr, form, refusal.text)
		}
	}
	n.get("/v1/aggregate?meter=a&precision=s&from=%d&to=%d", begin+1, begin+2).is(200, `{"from":%d,"warnings":["*"]}`, begin)
	n.get("/v1/aggregate?meter=a&precision=s&from=0&to=%d", begin+2).is(200, `{"retained_from":"*","warnings":["*"]}`)
}
