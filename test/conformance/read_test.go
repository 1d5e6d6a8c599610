package conformance

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestRangesSelectorsAndPrecision(t *testing.T) {
	n, t0 := newSite(t).single(""), thisSecond()-10*second
	n.write("r,meter=b load=3 %d\nr,meter=ab load=2 %d\nr,meter=a load=1 %[2]d\nr,meter=a load=0 %[1]d", t0, t0+second).is(204, "")
	rfc := func(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }
	for precision, unit := range map[string]int64{"ns": 1, "us": 1e3, "ms": 1e6, "s": 1e9} {
		n.get("/v1/readings?meter=a&precision=%s&from=%d&to=%d", precision, t0/unit, (t0+second)/unit).
			is(200, `{"rows":[{"time":%d,"load":0}],"from":%[1]d,"to":%d,"complete":true,"retained_from":"-"}`, t0/unit, (t0+second)/unit)
	}
	n.get("/v1/readings?meter=a&from=%s&to=%s", rfc(t0+1), rfc(t0+second+1)).is(200, `{"rows":[{"time":%q}],"from":%q}`, rfc(t0+second), rfc(t0+1))
	n.get("/v1/readings?meter=a&from=%s&to=%[1]s", rfc(t0)).is(200, `{"rows":[],"complete":true}`)
	for _, bounds := range []string{
		"from=1970-01-01T00:00:00Z&to=2100-01-01T00:00:00%2B02:00", "from=0001-01-01T00:00:00Z&to=9999-12-31T23:59:59Z",
		"precision=ns&from=0&to=9223372036854775807", "precision=ms&from=0&to=9007199254740991", "precision=s&from=-1&to=99999999999",
	} {
		n.get("/v1/readings?meter=a&%s", bounds).is(200, `{"rows":[{"load":0},{"load":1}],"complete":true}`)
		n.get("/v1/aggregate?meter=a&%s", bounds).is(200, `{"rows":[{"count":2}],"complete":true}`)
		n.get("/v1/partitions?%s", bounds).is(200, `{"partitions":["*"]}`)
	}
	n.readAll("meter=b&meter=a&meter=b&meter=none").is(200, `{"rows":[{"load":0},{"load":1},{"load":3}]}`)
	n.readAll("prefix=a").is(200, `{"rows":[{"load":0},{"load":1},{"load":2}]}`)
	n.readAll("prefix=z").is(200, `{"rows":[],"complete":true}`)

	form := fmt.Appendf(nil, "precision=ns&from=%d&to=%d&meter=b", t0, t0+1)
	for i := range 50_000 {
		form = fmt.Append(form, "&meter=absent", i)
	}
	for _, path := range []string{"/v1/readings", "/v1/aggregate"} {
		n.send(http.MethodPost, path, string(form), "Content-Type", "application/x-www-form-urlencoded").is(200, `{"rows":["*"],"complete":true}`)
	}
	for _, wrong := range []string{"precision=s&from=1&to=2", "meter=a&from=noon&to=night", "meter=a&precision=s&from=2&to=1", "meter=a&precision=days&from=1&to=2"} {
		n.get("/v1/readings?%s", wrong).is(400, errorShape)
	}
}

func TestAggregates(t *testing.T) {
	n, t0 := newSite(t).single(""), time.Now().Add(-5*time.Minute).Truncate(time.Minute).Unix()
	lines := fmt.Sprintf("r,meter=a load=1,voltage=5 %d\nr,meter=a load=2 %d\nr,meter=b load=4 %d\nr,meter=b load=8 %d", t0+1, t0+59, t0+59, t0+120)
	n.send(http.MethodPost, "/write?precision=s", lines).is(204, "")
	ask := func(more string) answer {
		return n.get("/v1/aggregate?prefix=&precision=s&from=%d&to=%d%s", t0+1, t0+121, more)
	}
	ask("").is(200, `{"rows":[{"time":%d,"end":%d,"count":4,"load":{"count":4,"min":1,"max":8,"sum":15},"voltage":{"count":1},"temperature":"-"}],"complete":true}`, t0+1, t0+121)
	ask("&step=1m").is(200, `{"rows":[{"time":%d,"end":%d,"count":3},{"time":%d,"count":1}]}`, t0, t0+60, t0+120)
	ask("&step=500ms").is(200, `{"rows":[{"count":1},{"count":2},{"count":1}]}`)
	ask("&by=meter").is(200, `{"rows":[{"meter":"a","load":{"sum":3}},{"meter":"b","load":{"sum":12}}]}`)
	ask("&by=meter&step=60s").is(200, `{"rows":[{"meter":"a","count":2},{"meter":"b","time":%d},{"meter":"b","time":%d}]}`, t0, t0+120)
	n.get("/v1/aggregate?meter=none&precision=s&from=0&to=%d", t0).is(200, `{"rows":[],"complete":true}`)
	for _, wrong := range []string{"&step=soon", "&step=-1m", "&by=colour"} {
		ask(wrong).is(400, errorShape)
	}
}
