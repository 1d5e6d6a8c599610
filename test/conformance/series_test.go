package conformance

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestSeriesAreNeverMergedInSilence(t *testing.T) {
	s, now := newSite(t), thisSecond()
	nodes := s.nodes("control,store", "router", "router")
	control, first, other := nodes[0], nodes[1], nodes[2]
	form := func() {
		s.run("init --url http://%s --stores 1 --replicas 1 --fields voltage,load,load_L1,load_L2", control.http)
	}
	form()
	first.awaitReady()
	other.awaitReady()
	const invalid = `{"accepted":%d,"refused":[{"reason":"invalid","retryable":false,"lines":[%s]}]}`

	// Neither a line that is refused nor one without a measurement claims the name.
	first.write("bad,meter=m current=1 %[1]d\nodd,meter=m,uuid=u load=1 %[1]d\nold,meter=m load=1 1\nnew,meter=m load=1 9000000000000000000\n_,meter=row load=1 %[1]d", now).
		is(422, `{"accepted":1}`)
	first.get("/v1/settings").is(200, `{"ignore_tags":["host"],"field_tags":[],"measurements":[],"dropping":"-"}`)
	first.write("ac,host=h,meter=m voltage=230 %d\nmodem,meter=m voltage=3.6 %d", now, now+1).is(422, invalid, 1, "2")
	other.write("modem,meter=m voltage=3.6 %d", now+2).is(422, invalid, 0, "1")
	form()

	phases := "ac,meter=m,phase=L1 load=1 %[1]d\nac,meter=m,phase=L2 load=2 %[1]d\nac,meter=m,phase=L3 load=3 %[1]d"
	refusal := other.write(phases, now).is(422, invalid, 0, "1,2,3").text
	for _, word := range []string{"phase", "--ignore-tags", "--field-tags"} {
		if !strings.Contains(refusal, word) {
			t.Errorf("%s does not name %s", refusal, word)
		}
	}
	if metrics := other.get("/metrics").text; !strings.Contains(metrics, `wattshed_lines_invalid_total{cause="unknown_tag"} 3`) {
		t.Error("the refusals are not counted by their cause")
	}
	s.run("settings --url http://%s --field-tags phase --ignore-tags *", first.http)
	localtest.Eventually(t, func() error { return other.write(phases, now).match(422, invalid, 2, "3") })
	other.readAll("meter=m").is(200, `{"rows":[{"voltage":230,"load":"-","load_L1":1,"load_L2":2}]}`)

	// A router that cannot hear from control does not know that the settings still refuse the line.
	control.kill()
	localtest.Eventually(t, func() error {
		return other.write("modem,meter=m voltage=3.6 %d", now).match(503, `{"refused":[{"reason":"scheme_unsure","lines":[1]}]}`)
	})
}
