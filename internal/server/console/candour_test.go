package console_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestThePageShowsNothingStaleInventedOrEstimatedAsFact(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--lead=1s", "--autopilot=false", "--measurements=smartmeter,r"}})
	api, p := localtest.Client(t, c), browse(t, c.RouterURLs()[0])
	step := func(name string, check func(p page)) { t.Run(name, func(t *testing.T) { check(page{t, p.ctx}) }) }
	step("the first command fits the cluster", func(p page) { p.shows("#first-write", `"smartmeter,meter=`) })
	step("a long range is kept current", func(p page) {
		p.run(`location.hash = "meter=007&last=94694400"`)
		p.shows("#chart-note", "No meter has this id")
		write(p.t, api, "007", time.Now().Add(-time.Minute), 230)
		p.shows("#chart-note", "1 point from 230", "As of")
		write(p.t, api, "007", time.Now().Add(-time.Second), 180)
		p.shows("#chart-note", "2 points from 180")
	})
	step("an id is found despite a pasted space", func(p page) {
		p.run(`location.hash = "meter=007+"`)
		p.expect(`[meter.value.length, document.getElementById("chart-note").textContent]`, "3,2 points")
	})
	step("a field must be the cluster's", func(p page) {
		p.run(`location.hash = "meter=007&field=time"`)
		p.shows("#chart-note", `has no field "time"`)
	})
	step("gaps are where points are missing", checkGaps)
	step("the legend is exact", checkTheLegend)
	step("a date can be typed over", checkTypingADate)
	step("counts and estimates say what they are", checkEstimates)
	step("a brief step does not set the map's scale", checkABriefStep)
	step("a point that is sent again counts once", func(p page) {
		at := time.Now()
		for range 20 {
			write(p.t, api, "again", at, make([]float64, 1000)...)
		}
		p.expect(`fetch("v1/load?precision=ms").then((r) => r.json()).then(({steps}) => {
			const points = steps.reduce((sum, step) => sum + step.stored * (step.to - step.from) / 1000, 0);
			return steps.at(-1).stored === 0 && points > 250 && points < 4000 || points;
		})`, "true")
	})
	step("doubts and warnings are shown", func(p page) {
		p.run(`(() => {
			const real = fetch, cautions = {remarks: ["a <b>remark</b>"], doubts: [{kind: "unverified", start: "", end: "", from: 0, to: 60e3}]};
			window.fetch = async (url, init) => url.startsWith("v1/readings") ? Response.json({...await (await real(url, init)).json(), ...cautions}) : real(url, init);
		})()`)
		p.open("meter=007")
		p.shows("#chart-cautions", "Readings may be missing from 1970-01-01 00:00:00 to 1970-01-01 00:01:00 UTC (unverified).", "A <b>remark</b>.")
	})
	step("the chart goes with its router", func(p page) {
		p.run(`location.hash = "meter=007"`)
		p.shows("#chart-note", "2 points")
		c.Process("r1").Kill()
		p.expect(`[chart.children.length, document.getElementById("chart-note").textContent]`, "0,The readings could not be read")
	})
}

// draw is an expression that charts samples, each given as seconds from and to and a value, and gives the chart's note.
func draw(samples string) string {
	return fmt.Sprintf(`import("./console/chart.js").then((chart) => {
		const samples = (%s).map(([from, to = from, v = 1]) => ({time: (from + to) * 500, span: (to - from) * 1000, summary: to > from, mean: v, min: v, max: v, count: 1}));
		chart.clearChart();
		return chart.drawChart({field: "load", samples, cutovers: [], from: 0, to: samples.at(-1).time * 2});
	})`, samples)
}

func checkGaps(p page) {
	const every = "((n, from, step) => Array.from({length: n}, (_, i) => [from + i * step]))"
	for samples, want := range map[string]string{
		"[..." + every + "(32, 0, 15), ..." + every + "(60, 480, 5)]": "92 points from 1 to 1.",
		"[[0], [15]]": "2 points from 1 to 1.",
		"[[0, 300], ..." + every + "(9, 300, 15)]":                          "10 points from 1 to 1.",
		"[..." + every + "(9, 0, 15), [300], ..." + every + "(9, 600, 15)]": "with 2 gaps",
	} {
		if err := localtest.Contains(p.run(draw(samples)), want); err != nil {
			p.t.Error(err)
		}
	}
}

func checkTheLegend(p page) {
	p.run(`location.hash = "meter=007&last=between"`)
	p.shows("#chart-note", "Give a start")
	p.run(draw("[[0, 600, 0.0001]]"))
	p.expect(`(() => {
		const over = document.querySelector(".u-over"), { left, top, width } = over.getBoundingClientRect();
		for (const type of ["mouseenter", "mousemove"]) over.dispatchEvent(new MouseEvent(type, {clientX: left + width / 2, clientY: top + 9, movementX: 1, bubbles: true}));
		return document.querySelector(".u-legend").textContent;
	})()`, "1970-01-01 00:00:00 to 1970-01-01 00:10:00", "load0.0001")
}

func checkTypingADate(p page) {
	p.run(`location.hash = "meter=007&last=between&from=2020-03-15T10:00:00&to=2200-01-01T00:00:00"`)
	p.shows("#chart-note", "2 points")
	p.run(`document.querySelector("[name=from]").focus()`)
	p.do(chromedp.KeyEvent("0"))
	p.run(`new Promise((done) => setTimeout(done, 100))`)
	p.do(chromedp.KeyEvent("6"))
	// The first part is the month or the day, by the browser's language.
	p.expect(`/^2020-(06-15|03-06)T10:00/.test(document.querySelector("[name=from]").value)`, "true")
	p.shows("#chart-note", "2 points")
}

// After an election, a step of 6 ms has all the writes that had waited.
func checkABriefStep(p page) {
	p.expect(`import("./console/map.js").then(({showMap}) => {
		const step = (from, to, rate) => ({from, to, stored: rate, partitions: [1], rates: [rate], groups: [1]});
		const steps = [step(0, 2000, 900), step(3994, 4000, 346670), step(4000, 6000, 300)];
		showMap([{id: 1, start: "", end: "", from: 0, until: null, group: 1, replicas: []}], {time: 6000, steps, latest: steps[2]}, 6000, "", undefined);
		return scale.textContent;
	})`, "0 to 900 points")
}

// A steady partition's sampled rate swings between 0 and 4.8, and is at its highest now.
func checkEstimates(p page) {
	p.shows("main", "Points applied since its start")
	got := p.run(`import("./console/map.js").then(({showMap}) => {
		const step = (rate, i) => ({from: i * 2000, to: i * 2000 + 2000, stored: 2, partitions: [1], rates: [rate], groups: [1]});
		const steps = Array.from({length: 60}, (_, i) => step([2, 0, 2, 4, 1][i % 5], i));
		showMap([{id: 1, start: "", end: "", from: 0, until: null, group: 1, replicas: []}], {time: 120e3, steps, latest: step(4.8, 59)}, 120e3, "", {partitions: [], steps: {}});
		return [map.querySelectorAll(".risen").length, ...[...map.querySelectorAll(".number"), busiest.querySelector(".number")].map((e) => e.textContent)];
	})`)
	if want := "0,≈4.8,≈×2.4,≈4.8"; got != want {
		p.t.Errorf("got %s, want %s", got, want)
	}
}
