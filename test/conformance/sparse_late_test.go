package conformance

import (
	"fmt"
	"testing"
)

func TestLatePointsThatAreDaysApartGoColdWithoutAStepForEachSecondBetween(t *testing.T) {
	s := newSite(t)
	n, cold := s.nodes("control,store,router")[0], s.coldStore()
	s.run("init --url http://%s --stores 1 --replicas 1 --late-window 5s --cold-bucket 1s %s", n.http, cold)
	n.awaitReady()
	last := thisSecond() - hour
	first := last - 100*hour
	n.write("r,meter=m load=1 %d\nr,meter=m load=2 %d", first, last).is(204, "")
	s.run("settings --url http://%s --hot-retention 6s --yes", n.http)
	n.await(fmt.Sprintf("/v1/readings?meter=m&precision=ns&from=%d&to=%d", first, last+second), `{"rows":[{"load":{"sum":1}},{"load":{"sum":2}}]}`)
}
