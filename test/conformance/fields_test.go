package conformance

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// numbered spells the fields from one number up to another, with commas between.
func numbered(format string, from, to int) string {
	var parts []string
	for i := from; i < to; i++ {
		parts = append(parts, fmt.Sprintf(format, i))
	}
	return strings.Join(parts, ",")
}

// writeUntil sends points of the first fields until stop is called, and requires each to be stored.
func (n *node) writeUntil() (stop func()) {
	done, writing := make(chan struct{}), new(sync.WaitGroup)
	writing.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
				n.write("r,meter=steady load=1 %d", time.Now().UnixNano()).is(204, "")
			}
		}
	})
	return func() {
		close(done)
		writing.Wait()
	}
}

func TestFieldsCanOnlyBeAddedAndUpTo64(t *testing.T) {
	s := newSite(t)
	n := s.single("")
	patch := func(fields string) answer { return n.send(http.MethodPatch, "/v1/settings", `{"fields":[`+fields+`]}`) }
	const first = `"voltage","load","temperature"`
	for _, bad := range []string{``, `"voltage","load"`, `"load","voltage","temperature","a"`, first + `,"load"`, first + `,"time"`, first + `,"a b"`, first + "," + numbered(`"f%d"`, 3, 65)} {
		patch(bad).is(400, errorShape)
	}
	localtest.Must(t, localtest.Contains(n.write("r,meter=m a=1 %d", thisSecond()).is(422, "").text, "--add-fields"))
	patch(first+`,"a"`).is(200, `{"fields":[%s,"a"]}`, first)
	// Scripts that are run again must do no harm.
	s.run("settings --url http://%s --add-fields a,b", n.http)
	s.run("init --url http://%s --stores 1 --replicas 1", n.http)
	n.await("/v1/fields", `{"fields":[%s,"a","b"]}`, first)
}

func TestAReplicasTableHasACellForAFieldWithNoValueYet(t *testing.T) {
	s := newSite(t)
	n := s.single("")
	n.write("r,meter=m load=1 %d", thisSecond()).is(204, "")
	s.run("settings --url http://%s --add-fields a", n.http)
	n.await("/v1/fields", `{"fields":["voltage","load","temperature","a"]}`)
	if rows, err := csv.NewReader(strings.NewReader(n.get("/v1/replicas/1/readings?format=csv").text)).ReadAll(); err != nil || len(rows) != 2 {
		t.Fatal(rows, err)
	}
}

// checkAddedFields reads, in every way, what TestAddedFieldsReachEveryTier wrote at a time that is still hot.
func (n *node) checkAddedFields(at int64) {
	n.Helper()
	span := fmt.Sprintf("prefix=m&precision=ns&from=%d&to=%d", at, at+second)
	rows := `{"rows":[{"meter":"m/all","load":3,` + numbered(`"f%d":%[1]d.5`, 3, 64) + `},{"meter":"m/amended","load":2,"f3":"-","f63":-1},
		{"meter":"m/last","load":"-","f63":0.1234567890123},{"meter":"m/old","load":1,"f63":"-"}],"complete":true}`
	n.await("/v1/readings?"+span, "%s", rows)
	n.get("/v1/latest?%s", span).is(200, "%s", rows)
	n.get("/v1/silent?%s&since=%d", span, at+1).is(200, "%s", rows)
	n.get("/v1/meters?%s", span).is(200, `{"rows":[{},{},{"meter":"m/last"},{}]}`)
	n.get("/api/v1/query?query=max(f63)&time=%d", at/second).is(200, `{"data":{"result":[{"value":["*","63.5"]}]}}`)
	localtest.Must(n, localtest.Contains(n.get("/v1/readings?%s&format=csv", span).text, ",f63,", ",62.5,63.5,", ",0.1234567890123,"))
	localtest.Must(n, localtest.Contains(n.get("/v1/readings?%s&format=parquet", span).is(200, "").text, "f63"))
	n.checkSumsOfAddedFields(at)
}

func (n *node) checkSumsOfAddedFields(at int64) {
	n.Helper()
	sums := fmt.Sprintf("/v1/aggregate?prefix=m&precision=ns&from=%d&to=%d", at, at+second)
	n.await(sums, `{"rows":[{"count":4,"load":{"count":3,"sum":6},"f3":{"count":1,"sum":3.5},"f63":{"count":3,"min":-1,"max":63.5}}]}`)
	n.get("%s&field=f63&by=meter&step=1s", sums).is(200, `{"rows":[{"f63":{"sum":63.5},"load":"-"},{"f63":{"sum":-1}},{"f63":{"min":0.1234567890123}},{"count":1,"f63":"-"}]}`)
}

func (n *node) checkColdAddedFields(at int64) {
	n.Helper()
	defer func() {
		if n.Failed() {
			n.Logf("at %s, the status is %s and the catalog is %s", n.name, n.get("/v1/status").text, n.get("/v1/cold/1").text)
		}
	}()
	n.await(fmt.Sprintf("/v1/readings?prefix=m&precision=ns&from=%d&to=%d", at, at+second),
		`{"rows":[{"end":%d,"f40":{"sum":40.5}},{"count":1,"load":{"max":2},"f63":{"max":-1}},{"count":1,"load":"-"},{"load":{"sum":1},"f63":"-"}]}`, at+second)
	n.checkSumsOfAddedFields(at)
}

func TestAddedFieldsReachEveryTier(t *testing.T) {
	s := newSite(t)
	nodes, cold := s.nodes("control,store,router", "control,store,router", "control,store", "router"), s.coldStore()
	first, other, backups := nodes[0], nodes[3], strings.Fields(cold)[1]+"-backups"
	s.run("init --url http://%s --stores 3 --lead 500ms --late-window 15s --cold-bucket 1s %s", first.http, cold)
	other.awaitReady()
	onTime := thisSecond()
	late, older := onTime-60*second, onTime-2*hour
	for _, at := range []int64{onTime, late, older} {
		other.write("r,meter=m/old load=1 %d\nr,meter=m/amended load=2 %[1]d", at).is(204, "")
	}
	s.run("settings --url http://%s --hot-retention 1h --yes", first.http)
	narrow := fmt.Sprintf("/v1/readings?meter=m/old&precision=ns&from=%d&to=%d", older, older+second)
	other.await(narrow, `{"rows":[{"end":"*"}]}`)

	stop := other.writeUntil()
	s.run("settings --url http://%s --add-fields %s", first.http, numbered("f%d", 3, 20))
	s.run("settings --url http://%s --add-fields %s", first.http, numbered("f%d", 20, 64))
	time.Sleep(2 * time.Second) // the promise
	for _, at := range []int64{onTime, late} {
		for _, n := range []*node{other, nodes[1]} {
			n.write("r,meter=m/all %[2]s,load=3 %[1]d\nr,meter=m/amended f63=-1 %[1]d\nr,meter=m/last f63=0.1234567890123 %[1]d", at, numbered("f%d=%[1]d.5", 3, 64)).is(204, "")
		}
		other.write("r,meter=m/amended load=2,f63=7 %d", at).is(422, `{"refused":[{"reason":"conflict"}]}`)
		other.checkAddedFields(at)
	}
	stop()
	s.run("backup --url http://%s --to %s", first.http, backups)
	for _, n := range nodes[:3] {
		n.kill()
		n.boot()
	}
	first.awaitReady()
	feed := fmt.Sprintf("/v1/changes?meter=m/last&precision=ns&from=%d&to=%d", onTime-second, thisSecond()+second)
	other.await(feed, `{"rows":[{"time":%d,"f63":0.1234567890123},{"time":%d,"f63":0.1234567890123}]}`, late, onTime)

	target := newLoneSite(t).nodes("control,store,router")[0]
	target.run("restore --url http://%s --from %s --stores 1 --replicas 1 %s-heir", target.http, backups, cold)
	for _, n := range []*node{other, target} {
		n.checkAddedFields(onTime)
		n.checkAddedFields(late)
		n.run("settings --url http://%s --hot-retention 15s --yes", n.http)
	}
	for _, n := range []*node{other, target} {
		n.checkColdAddedFields(onTime)
		n.checkColdAddedFields(late)
		n.await(narrow, `{"rows":[{"load":{"sum":1},"f63":"-"}]}`)
		n.await(fmt.Sprintf("/v1/aggregate?prefix=m&precision=ns&from=%d&to=%d", older, onTime+second), `{"rows":[{"count":10,"f63":{"count":6}}]}`)
	}
}
