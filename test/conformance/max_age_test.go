package conformance

import (
	"net/http"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

const hour = int64(time.Hour)

// This is the example of docs/changes.md, with a second for each five minutes.
func TestALateReadingIsInTheFeedAtTheTimeOfItsArrival(t *testing.T) {
	n := newSite(t).single("--lead 300ms --late-window 3s --max-age 1d")
	ten := thisSecond()
	nine := ten - hour
	n.write("r,meter=a load=1 %d", ten).is(204, "")
	n.changes(ten, ten+second, "")
	arrival := time.Now().UnixNano()
	n.write("r,meter=a load=2 %d", nine).is(204, "")
	n.write("r,meter=a load=2 %d", nine).is(204, "")
	end := time.Now().UnixNano() + second

	late := n.changes(ten+second, end, "").is(200, `{"rows":[{"meter":"a","time":%d,"load":2}]}`, nine).list("rows")
	if len(late) > 0 && integer(late[0]["posted"]) < arrival-2*second {
		t.Errorf("a reading that arrived at %d gave %v", arrival, late)
	}
	n.changes(ten, ten+second, "").is(200, `{"rows":[{"meter":"a","time":%d,"posted":%[1]d,"load":1}]}`, ten)
	n.changes(nine, ten, "").is(200, `{"rows":[]}`)
	n.changes(nine, end, "&late=only").is(200, `{"rows":[{"time":%d}]}`, nine)

	// A reading that gains a field comes again, whole.
	n.write("r,meter=a voltage=230 %d", ten).is(204, "")
	n.changes(end, time.Now().UnixNano()+second, "").is(200, `{"rows":[{"time":%d,"load":1,"voltage":230}]}`, ten)
}

func TestMaxAgeChangesOnEveryRouterAndFallsWithTheHotRetention(t *testing.T) {
	s := newSite(t)
	nodes := s.nodes("control,store,router", "router")
	first, other := nodes[0], nodes[1]
	s.run("init --url http://%s --stores 1 --replicas 1 --max-age 3d", first.http)
	other.awaitReady()
	patch := func(body string) answer { return first.order(http.MethodPatch, "/v1/settings", body) }
	// The promise is two seconds.
	holds := func(hours int64) {
		t.Helper()
		time.Sleep(2 * time.Second)
		for _, n := range nodes {
			n.get("/v1/settings").is(200, `{"max_age":%d}`, hours*hour)
			n.get("/v1/status").is(200, `{"max_age":%d}`, hours*hour)
			now := time.Now().UnixNano()
			n.write("r,meter=a load=1 %d\nr,meter=a load=1 %d", now-hours*hour+60*second, now-hours*hour-60*second).
				is(422, `{"accepted":1,"refused":[{"reason":"too_old","lines":[2]}]}`)
		}
	}
	holds(72)
	s.run("settings --url http://%s --max-age 2h", first.http)
	holds(2)
	patch(`{"max_age":18000000000000}`).is(200, `{"max_age":%d}`, 5*hour)
	holds(5)
	for _, bad := range []string{`{"max_age":-1}`, `{"max_age":1000000000}`, `{"max_age":700000000000000}`, `{"max_age":18000000000000,"hot_retention":3600000000000}`} {
		patch(bad).is(400, errorShape)
	}
	s.run("settings --url http://%s --hot-retention 4h --yes", first.http)
	holds(4)
	output, err := s.command("settings --url http://%s --hot-retention 2d", first.http).CombinedOutput()
	localtest.Must(t, err)
	localtest.Must(t, localtest.Contains(string(output), "max-age"))
	holds(4)
}
