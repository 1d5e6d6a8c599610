package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestThePageClaimsNoMoreThanControlKnows(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 2, Settings: []string{"--late-window=3h", "--autopilot=false"}})
	// As after an election, there are readings from before all that control's leader has seen.
	write(t, localtest.Client(t, c), "007", time.Now().Add(-time.Hour), 230)
	p := browse(t, c.RouterURLs()[0])
	p.step("the rate says how far it trails", func(p page) {
		p.expect(`/Stored a second, mean of the last \d+ s/.test(figures.textContent)`, "true")
		p.do(chromedp.EmulateViewport(375, 740))
		p.expect(`document.documentElement.scrollWidth <= 375`, "true")
	})
	p.step("the headroom names the busiest node", func(p page) {
		p.expect(`/busiest node, \w+, needs \d+% .* zone were lost, \w+ would need \d+%.* tripled/.test(headroom.textContent)`, "true")
	})
	p.step("a short history shows only a rise within it", func(p page) {
		// The load is 300. The history began in the same heatwave, in a backlog, or before the heatwave.
		for early, want := range map[int]string{300: "–", 1500: "–", 100: "≈×3.0"} {
			got := p.run(fmt.Sprintf(`import("./console/map.js").then(({showMap}) => {
				const steps = Array.from({length: 60}, (_, i) => ({from: i * 2000, to: i * 2000 + 2000, stored: 1, partitions: [1], rates: [i < 20 ? %d : 300], groups: [1]}));
				showMap([{id: 1, start: "", end: "", from: 0, until: null, group: 1, replicas: []}], {time: 120e3, steps, latest: steps[59]}, 120e3, "", {partitions: [], steps: {}, cutShort: true});
				return map.firstChild.lastChild.textContent;
			})`, early))
			if got != want {
				p.t.Errorf("from %d, the rise is %s, and should be %s", early, got, want)
			}
		}
		p.shows("#rise-note", "The load before that is not known")
	})
	p.step("a degraded cluster is not said to serve all", func(p page) {
		c.Process("r2").Kill()
		localtest.Eventually(p.t, func() error {
			verdict := p.run("verdict.textContent")
			if strings.Contains(verdict, "all is served") {
				p.t.Fatalf("with a node dead, the page says %q", verdict)
			}
			return localtest.Contains(verdict, "Degraded")
		})
	})
}
