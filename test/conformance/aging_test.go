package conformance

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

var tick = flag.Duration("tick", 100*time.Millisecond, "the unit of the short ages, which are promised from 1s down to 100ms")

func ticks(n int) time.Duration { return time.Duration(n) * *tick }

func shortAges() string {
	return fmt.Sprintf("--lead %v --late-window %v --hot-retention %v --cold-bucket %v --cold-retention %v ",
		ticks(3), ticks(20), ticks(60), ticks(20), ticks(200))
}

// aging is two points in one bucket, on three nodes whose data must be cold by 130 ticks and gone by 260.
type aging struct {
	*node
	bucket, written int64
}

func newAging(s *site, settings string) aging {
	n := s.nodes("control,store,router", "control,store", "control,store")[0]
	s.run("init --url http://%s --stores 3 %s", n.http, shortAges()+settings)
	// A point at the very start of its bucket waits longest to go cold.
	bucket := time.Now().Truncate(ticks(20)).Add(ticks(20))
	time.Sleep(time.Until(bucket))
	a := aging{n, bucket.UnixNano(), bucket.UnixNano() + 1}
	n.write("r,meter=a load=1.5,voltage=230.1 %d\nr,meter=a load=2.25 %d", a.written, a.written+1).is(204, "")
	return a
}

func (a aging) reach(age int) { time.Sleep(time.Until(time.Unix(0, a.written).Add(ticks(age)))) }

func (a aging) replica() answer { return a.get("/v1/replicas/1/readings?precision=ns") }

const (
	rawRows = `{"rows":[{"load":1.5,"voltage":230.1,"end":"-"},{"load":2.25,"end":"-"}],"complete":true}`
	noRows  = `{"rows":[],"complete":true}`
)

func TestDataGoesColdAndExpiresOnTime(t *testing.T) {
	s := newSite(t)
	a := newAging(s, s.coldStore())
	a.reach(40)
	a.readAll("meter=a").is(200, rawRows)
	a.replica().is(200, rawRows)

	a.reach(130)
	a.replica().is(200, noRows)
	a.get("/v1/readings?meter=a&precision=ns&from=%d&to=%d", a.written+1, a.written+2).is(200,
		`{"rows":[{"meter":"a","time":%d,"end":%d,"count":2,"load":{"count":2,"min":1.5,"max":2.25,"sum":3.75},"voltage":{"count":1,"sum":230.1},"temperature":"-"}],
		"from":%[1]d,"to":%[2]d,"complete":true,"retained_from":"-"}`, a.bucket, a.bucket+int64(ticks(20)))
	aggregate := fmt.Sprintf("/v1/aggregate?prefix=&precision=ns&from=%d&to=%d", a.bucket, a.bucket+int64(ticks(40)))
	a.get("%s&step=%v", aggregate, ticks(40)).is(200, `{"rows":[{"count":2}]}`)
	if refusal := a.get("%s&step=%v", aggregate, ticks(30)).is(400, errorShape); !strings.Contains(refusal.text, "bucket") {
		t.Errorf("the refusal does not name the bucket: %s", refusal.text)
	}
	a.reach(180)
	a.readAll("meter=a").is(200, `{"rows":[{"count":2}],"retained_from":"*"}`)
	a.reach(260)
	a.readAll("meter=a").is(200, `{"rows":[],"retained_from":"*","complete":true}`)
}

func TestKeepRawReturnsPointsFromTheColdTier(t *testing.T) {
	s := newSite(t)
	cold, killPart := s.spreadColdStore()
	a := newAging(s, "--keep-raw "+cold)
	a.reach(130)
	a.replica().is(200, noRows)
	a.readAll("meter=a").is(200, rawRows)
	a.get("/v1/aggregate?prefix=&precision=ns&from=0&to=%d&step=%v", a.bucket+int64(ticks(20)), ticks(20)).is(200, `{"rows":[{"count":2}]}`)

	killPart()
	localtest.Eventually(t, func() error {
		return localtest.Contains(a.get("/v1/status").text, "cold_unreadable", "a part of the cold store is out of reach")
	})
}

func TestWithoutAColdStoreNothingIsDropped(t *testing.T) {
	a := newAging(newSite(t), "")
	a.reach(260)
	a.replica().is(200, rawRows)
	a.readAll("meter=a").is(200, rawRows)
}
