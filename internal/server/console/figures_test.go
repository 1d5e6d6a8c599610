package console_test

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// noteClippedLabels keeps, in the array labels, all text that a canvas draws, marked where it does not fit.
const noteClippedLabels = `(() => {
	const fillText = CanvasRenderingContext2D.prototype.fillText;
	window.labels = [];
	CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
		labels.push(x - this.measureText(text).actualBoundingBoxLeft < 0 ? "clipped " + text : text);
		fillText.call(this, text, x, y);
	};
})()`

func TestAChartHasWholeLabelsAndGapsOnlyWhereReadingsAreMissing(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--late-window=3h", "--autopilot=false"}})
	api, p, start := localtest.Client(t, c), browse(t, c.RouterURLs()[0]), time.Now().Add(-2*time.Hour).Truncate(time.Second)
	// report writes rising values from first on. Each run is a number of readings, and the seconds before each.
	report := func(meter string, first float64, runs ...[2]int) {
		lines, at := []byte{}, start
		for _, run := range runs {
			for range run[0] {
				at, first = at.Add(time.Duration(run[1])*time.Second), first*(1+1e-6)
				lines = fmt.Appendf(lines, "r,meter=%s voltage=%.8g %d\n", meter, first, at.UnixNano())
			}
		}
		result, err := api.WriteLines(t.Context(), lines, client.Nanoseconds)
		if err != nil || len(result.Refused) > 0 {
			t.Fatal(result, err)
		}
	}
	chart := func(p page, meter string, from, to int) {
		bound := func(seconds int) string {
			return start.Add(time.Duration(seconds) * time.Second).UTC().Format("2006-01-02T15:04:05")
		}
		p.run(fmt.Sprintf(`labels.length = 0, location.hash = "last=between&meter=%s&from=%s&to=%s"`, meter, bound(from), bound(to)))
	}
	p.run(noteClippedLabels)
	step := func(name string, check func(p page)) { t.Run(name, func(t *testing.T) { check(page{t, p.ctx}) }) }
	step("labels are whole", func(p page) {
		for value, label := range map[float64]string{12_346_000: "12,346,", -9.8765e13: "-98,76", 1.25e20: "E20"} {
			meter := fmt.Sprintf("register%.0f", math.Log10(math.Abs(value)))
			report(meter, value, [2]int{60, 15})
			chart(p, meter, 0, 910)
			p.expect(`labels.join("|")`, label)
			if clipped := p.run(`labels.filter((text) => text.startsWith("clipped"))`); clipped != "" {
				p.t.Errorf("near %v: %.200s", value, clipped)
			}
			p.picture(meter)
		}
	})
	// expectGaps waits for a chart of so many points, and checks how its note goes on after their range.
	expectGaps := func(p page, points int, gaps string) {
		p.shows("#chart-note", fmt.Sprintf("%d points", points))
		if got := p.run(`document.getElementById("chart-note").textContent.match(/\d+ gaps?/) ?? ""`); got != gaps {
			p.t.Errorf("the chart of %d points has %q, and should have %q", points, got, gaps)
		}
	}
	step("a change of rate is no gap", func(p page) {
		report("quick", 230, [2]int{40, 15}, [2]int{60, 5}, [2]int{40, 15})
		report("lately", 230, [2]int{40, 15}, [2]int{60, 5}, [2]int{2, 15})
		for _, view := range []struct {
			meter            string
			from, to, points int
		}{{"quick", 570, 931, 65}, {"quick", 700, 916, 42}, {"quick", 585, 700, 21}, {"quick", 0, 1600, 140}, {"lately", 570, 1000, 65}} {
			chart(p, view.meter, view.from, view.to)
			expectGaps(p, view.points, "")
		}
	})
	step("outages in a row are gaps", func(p page) {
		report("flaky", 230, [2]int{20, 15}, [2]int{4, 180}, [2]int{20, 15})
		chart(p, "flaky", 0, 1400)
		expectGaps(p, 44, "4 gaps")
		p.picture("outages")
		chart(p, "flaky", 300, 1021)
		expectGaps(p, 5, "4 gaps")
	})
}

// heatwaveLoad stands in for control's history. Partition 1 stored 100 points a second for the first half of an hour, and
// 300 since. It was cut into 3 and 4 half a minute ago. Partition 2 has been steady.
func heatwaveLoad(w http.ResponseWriter, r *http.Request) {
	span, _ := time.ParseDuration(r.FormValue("span"))
	now, width := time.Now().UnixMilli(), span.Milliseconds()/60
	step := func(from, to int64) string {
		hot := 100 + 200*float64(min(to-from, max(0, to-(now-1800e3))))/float64(to-from)
		cut := float64(min(to-from, max(0, to-(now-30e3)))) / float64(to-from)
		return fmt.Sprintf(`{"from":%d,"to":%d,"stored":%v,"groups":[1],"partitions":[1,2,3,4],"rates":[%v,50,%v,%v]}`, from, to, hot+50, hot*(1-cut), hot*cut*0.4, hot*cut*0.6)
	}
	steps := ""
	for to := now; to > now-min(span.Milliseconds(), 3600e3); to -= width {
		steps = "," + step(max(to-width, now-3600e3), to) + steps
	}
	fmt.Fprintf(w, `{"time":%d,"latest":%s,"steps":[%s]}`, now, step(now-4000, now), steps[1:])
}

func TestARiseOutlastsTheMapsSpanAndASplit(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1})
	router, err := url.Parse(c.RouterURLs()[0])
	localtest.Must(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(router) }})
	mux.HandleFunc("/v1/load", heatwaveLoad)
	mux.HandleFunc("/v1/partitions", func(w http.ResponseWriter, _ *http.Request) {
		const each = `"group":1,"replicas":["s1"]`
		fmt.Fprintf(w, `{"partitions":[{"id":1,"start":"","end":"m","from":0,"until":%[1]d,%[2]s},{"id":2,"start":"m","end":"","from":0,"until":null,%[2]s},`+
			`{"id":3,"start":"","end":"g","from":%[1]d,"until":null,%[2]s},{"id":4,"start":"g","end":"m","from":%[1]d,"until":null,%[2]s}]}`, time.Now().UnixMilli()-30e3, each)
	})
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	p := browse(t, site.URL)
	const rises = `"[" + [...map.children].map((row) => row.lastChild.textContent + (row.querySelector(".risen") ? "!" : "")) + "]"`
	for _, span := range []string{"2m", "10m", "1h", "24h"} {
		p.run(`location.hash = "span=` + span + `"`)
		p.expect(rises, "[≈×3.0!,≈×1.0]")
		p.run(`location.hash = "end=m&span=` + span + `"`)
		p.expect(rises, "[≈×3.0*!,≈×3.0*!]")
	}
	p.run(`location.hash = "end=m"`)
	p.shows("#shared-note:not([hidden])", "wider range")
	p.expect(rises, "[≈×3.0*!,≈×3.0*!]")
	p.picture("split")
	p.do(chromedp.EmulateViewport(375, 740))
	p.expect(`document.documentElement.scrollWidth <= 375`, "true")
	p.picture("split-phone")
}
