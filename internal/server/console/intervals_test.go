package console_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// slowMeters starts a cluster whose feeders are all healthy, but for `dead`. The meters of `wander` have no load.
func slowMeters(t *testing.T, now time.Time) *local.Cluster {
	const day = 24 * time.Hour
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--autopilot=false", "--fields=load,used,voltage"}})
	api, table, lines := localtest.Client(t, c), "meter,from,feeder,_interval\n", []byte{}
	localtest.Must(t, api.Call(t.Context(), http.MethodPatch, "/v1/settings", map[string]any{"field_kinds": map[string]string{"load": "power", "used": "energy"}}, nil))
	report := func(meter, feeder, values string, last time.Time, interval time.Duration, count int) {
		table += fmt.Sprintf("%s,,%s,%dm\n", meter, feeder, interval/time.Minute)
		for i := range count {
			lines = fmt.Appendf(lines, "r,meter=%s %s %d\n", meter, values, last.Add(-time.Duration(i)*interval).UnixNano())
		}
	}
	// An interval's energy is sent once the interval has ended, so its stamp is up to two intervals old.
	report("daily1", "daily", "used=24", now.Truncate(day).Add(-day), day, 4)
	report("daily2", "daily", "used=48", now.Truncate(day).Add(-day), day, 4)
	report("local", "local", "used=24", now.Add(time.Hour).Truncate(day).Add(-day-time.Hour), day, 4)
	report("odd", "odd", "used=3", now.Add(-85*time.Minute), 45*time.Minute, 40)
	report("stopped", "dead", "used=1", now.Add(-80*time.Minute), 30*time.Minute, 4)
	report("instant", "dead", "load=1", now.Add(-50*time.Minute), 30*time.Minute, 4)
	for _, meter := range []string{"stays1", "stays2", "moves"} {
		report(meter, "F1", "load=2", now, 15*time.Minute, 120)
	}
	table += "moves," + now.Add(-6*time.Hour).Truncate(time.Hour).Format(time.RFC3339) + ",F2,15m\n"
	// Their stamps wander by five minutes either way, and one misses a reading.
	for i, at := 0, now.Truncate(time.Hour); i < 80; i, at = i+1, at.Add(-30*time.Minute) {
		stamp := at.Add(-time.Duration(1+i%2*10) * time.Minute).UnixNano()
		if lines = fmt.Appendf(lines, "r,meter=wanders voltage=1 %d\n", stamp); i != 40 {
			lines = fmt.Appendf(lines, "r,meter=misses voltage=1 %d\n", stamp)
		}
	}
	writeLines(t, api, lines)
	importLabels(t, api, table+"wanders,,wander,30m\nmisses,,wander,30m\n")
	return c
}

func TestSlowOrSwitchedMetersMakeNoFalsePeakGapOrOutage(t *testing.T) {
	needChromium(t)
	p := browse(t, slowMeters(t, time.Now()).RouterURLs()[0])
	p.step("a step has whole intervals", func(p page) {
		p.open("value=daily&kind=used&period=604800")
		p.shows("#curve-note", "The peak is 3,", "with readings for 2 meters")
		p.picture("daily")
		p.open("value=local&kind=used&period=604800")
		p.shows("#curve-note", "The peak is 1,", "with readings for 1 meter.")
		p.open("value=odd&kind=used&period=86400")
		p.shows("#curve-note", "The peak is 4,", "with readings for 1 meter.")
	})
	p.step("an interval's energy is not due before its end", func(p page) {
		p.open("quiet=120")
		p.expect(`"[" + [...outages.rows].flatMap(({cells}) => cells[0].textContent === "wander" ? [] : cells[0].textContent + cells[1].textContent) + "]"`, "[dead2]")
	})
	p.step("a meter that has left is not lacking", func(p page) {
		p.open("value=F1&kind=load&period=86400")
		p.shows("#curve-note", "The peak is 6,", "for 3 meters. The latest is 4,", "for 2 meters.")
		p.expect(`/Grey/.test(document.getElementById("curve-note").textContent)`, "false")
		p.picture("switched")
	})
	p.step("a stamp that wanders is no gap", func(p page) {
		for meter, want := range map[string]string{"wanders": "80 points from 1 to 1.", "misses": "79 points from 1 to 1, with 1 gap."} {
			p.open("field=voltage&last=172800&meter=" + meter)
			p.shows("#chart-note", want)
		}
	})
	p.step("the headroom has the colour of its banner's text", func(p page) {
		p.expect(`getComputedStyle(headroom).color === getComputedStyle(verdict).color`, "true")
	})
	p.step("a chosen feeder's curve comes into view on a phone", func(p page) {
		p.do(chromedp.EmulateViewport(375, 400))
		p.expect(`outages.querySelector("a") !== null`, "true")
		p.run(`outages.scrollIntoView(), outages.querySelector("a").click()`)
		p.expect(`((top) => top > -1 && top < innerHeight)(document.getElementById("curve-choice").getBoundingClientRect().top)`, "true")
	})
}
