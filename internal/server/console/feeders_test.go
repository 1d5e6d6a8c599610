package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestAFeedersFiguresAreTrue(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--late-window=6h", "--autopilot=false", "--fields=load,ended,register"}})
	api, now := localtest.Client(t, c), time.Now()
	kinds := map[string]string{"load": "power", "ended": "power_end", "register": "register"}
	localtest.Must(t, api.Call(t.Context(), http.MethodPatch, "/v1/settings", map[string]any{"field_kinds": kinds}, nil))
	var lines []byte
	table := "meter,feeder,region\nloose,,north\n"
	// F1 has a steady load of 60. Its meters report in turn every 15 minutes.
	for m := range 30 {
		table += fmt.Sprintf("a%d,F1,north\n", m)
		for i := range 8 {
			at := now.Add(-time.Duration(i)*15*time.Minute - time.Duration(m)*30*time.Second)
			lines = fmt.Appendf(lines, "r,meter=a%d ended=2,register=%v %d\n", m, 1000-float64(i)/2, at.UnixNano())
		}
	}
	// F2 has a load of 20, but of 50 for ten minutes. F3 has reported for only ten minutes.
	spike := now.Add(-3 * time.Hour).Truncate(5 * time.Minute)
	for m := range 10 {
		table += fmt.Sprintf("b%d,F2,north\nc%[1]d,F3,north\n", m)
		for at := spike.Add(-2 * time.Hour); at.Before(now); at = at.Add(5 * time.Minute) {
			load := 2
			if !at.Before(spike) && at.Sub(spike) < 10*time.Minute {
				load = 5
			}
			lines = fmt.Appendf(lines, "r,meter=b%d load=%d %d\n", m, load, at.UnixNano())
		}
		lines = fmt.Appendf(lines, "r,meter=c%d load=3 %d\n", m, now.Add(-10*time.Minute).UnixNano())
	}
	writeLines(t, api, fmt.Appendf(lines, "r,meter=loose load=1 %d\n", spike.UnixNano()))
	importLabels(t, api, table)

	p := browse(t, c.RouterURLs()[0])
	p.step("a steady load does not dive at the end", func(p page) {
		for _, field := range []string{"register", "ended"} {
			p.open("value=F1&kind=" + field)
			p.shows("#curve-note", "The peak is 60,", "The latest is 60,")
		}
	})
	p.step("a peak says what time it is the mean of", func(p page) {
		p.open("value=F2&kind=load")
		p.shows("#curve-note", "The peak is 50, the mean from "+utc(spike)+" to "+utc(spike.Add(5*time.Minute)))
		p.open("value=F2&kind=load&period=2592000")
		p.expect(`document.getElementById("curve-note").textContent.match(/peak is [\d.]+, the mean from (.*?) to (.*?) UTC/).slice(1)
			.map((time) => Date.parse(time + "Z")).reduce((from, to) => (to - from) / 60e3) + " minutes"`, "65 minutes")
	})
	p.step("a long range is as current as a short one", func(p page) {
		p.open("value=F3&kind=load&period=2592000")
		p.shows("#curve-note", "The latest is 30,")
	})
	p.step("meters with no feeder are not a feeder", func(p page) {
		p.shows("#outage-note", "0 of 3 have", "Some meters with no feeder are silent")
	})
	p.step("no other label or field stands in for an unknown one", func(p page) {
		p.open("label=substation&value=F1")
		p.shows("#outage-note", `no label "substation"`)
		p.expect(`[curve.children.length, document.getElementById("outage-controls").hidden]`, "0,false")
		p.open("value=F1&kind=gas")
		p.shows("#curve-note", `no field "gas"`)
	})
}

func TestSlowMetersCountInFullInALoadCurve(t *testing.T) {
	needChromium(t)
	t.Run("in turn", func(t *testing.T) { checkHalfHourlyMeters(t, time.Now(), 3*time.Minute) })
	t.Run("on the hour", func(t *testing.T) { checkHalfHourlyMeters(t, time.Now().Truncate(30*time.Minute), 0) })
}

func checkHalfHourlyMeters(t *testing.T, last time.Time, apart time.Duration) {
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--autopilot=false"}})
	api, table, lines := localtest.Client(t, c), "meter,feeder\n", []byte{}
	localtest.Must(t, api.Call(t.Context(), http.MethodPatch, "/v1/settings", map[string]any{"field_kinds": map[string]string{"load": "power", "voltage": "register"}}, nil))
	for m := range 10 {
		table += fmt.Sprintf("a%d,F1\n", m)
		for i := range 60 {
			at := last.Add(-time.Duration(i)*30*time.Minute - time.Duration(m)*apart)
			lines = fmt.Appendf(lines, "r,meter=a%d load=2,voltage=%d %d\n", m, 1000-i, at.UnixNano())
		}
	}
	writeLines(t, api, lines)
	importLabels(t, api, table)
	p := browse(t, c.RouterURLs()[0])
	p.open("value=F1&kind=load&period=604800")
	p.shows("#curve-cautions", "declare the meter's _interval")
	importLabels(t, api, strings.NewReplacer("feeder", "_interval", "F1", "30m").Replace(table))
	for _, field := range []string{"voltage", "load"} {
		p.open("value=F1&kind=" + field)
		p.shows("#curve-note", "The peak is 20,")
		p.expect(`/The latest (with every meter )?is 20,/.test(document.getElementById("curve-note").textContent)`, "true")
		p.expect(`document.getElementById("curve-cautions").children.length`, "0")
	}
}

func TestACurveMarksWhatItLacksOrEstimates(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--autopilot=false", "--fields=load,kwh,used"}})
	api, start := localtest.Client(t, c), time.Now().Add(-20*time.Hour).Truncate(time.Hour)
	kinds := map[string]string{"load": "power", "kwh": "register", "used": "energy_end"}
	localtest.Must(t, api.Call(t.Context(), http.MethodPatch, "/v1/settings", map[string]any{"field_kinds": kinds}, nil))
	var lines []byte
	table, exchanged := "meter,feeder,_interval\nslow,F1,\n"+markup+",F2,\nsound,F2,\nhourly,F3,1h\n", start.Add(10*time.Hour)
	for i := 0; start.Add(time.Duration(i) * 5 * time.Minute).Before(time.Now()); i++ {
		report := func(meter, values string) {
			lines = fmt.Appendf(lines, "r,meter=%s %s %d\n", strings.ReplaceAll(meter, "=", `\=`), values, start.Add(time.Duration(i)*5*time.Minute).UnixNano())
		}
		// F1 has 20 quick meters and a slow one, and all are silent in its sixth hour.
		for m := 0; m < 20 && i/12 != 5; m++ {
			report(fmt.Sprint("quick", m), "load=2")
		}
		if i%12 == 0 && i/12 != 5 {
			report("slow", "load=2")
		}
		if i%12 == 0 {
			report("hourly", "used=3")
		}
		report("sound", fmt.Sprint("kwh=", 100+i))
		if i < 120 {
			report(markup, fmt.Sprint("kwh=", 8000+i))
		} else {
			report(markup, fmt.Sprint("kwh=", i))
		}
	}
	for m := range 20 {
		table += fmt.Sprintf("quick%d,F1,\n", m)
	}
	writeLines(t, api, lines)
	importLabels(t, api, table)

	p := browse(t, c.RouterURLs()[0])
	// It keeps the chart that was made last.
	p.run(`(() => { const real = uPlot; window.uPlot = Object.assign(function (...given) { return window.drawn = new real(...given); }, real); })()`)
	p.step("an outage breaks the curve, whatever its slowest meter", func(p page) {
		p.open("value=F1")
		p.shows("#curve-note", "The peak is 42,", "Grey steps lack")
		p.expect(`[kind.value, drawn.data[1].filter((value) => value === null).length]`, "load,1")
		p.picture("lacking")
	})
	p.step("an interval's energy makes no false peak", func(p page) {
		p.open("value=F3")
		p.shows("#curve-note", "The peak is 3,")
	})
	p.step("a feeder that does not exist is not one with no load", func(p page) {
		p.open("value=F9")
		p.shows("#curve-note", `No meter has the feeder "F9"`)
	})
	p.step("a slow meter is silent only once it is overdue", func(p page) {
		p.open("quiet=120")
		p.shows("#outage-note", "of 3 have")
		p.expect(`[...outages.rows].some((row) => row.cells[0].textContent === "F3")`, "false")
	})
	p.step("a break is listed and marked until it is settled", func(p page) {
		p.open("value=F2")
		p.shows("#curve-note", "Amber steps are estimated")
		p.shows("#breaks", markup+utc(exchanged.Add(-5*time.Minute))+" to "+utc(exchanged)+"8119120")
		p.run(`breaks.querySelector("a").click()`)
		p.shows("#chart-note", "from 120 to 8119")
		p.expect("document.images.length", "1")
		p.picture("breaks")
		table := strings.NewReader("meter,field,at,final,initial\n" + markup + ",kwh," + exchanged.Format(time.RFC3339) + ",8119.5,119.5\n")
		_, err := api.ImportExchanges(p.t.Context(), table, table.Size(), client.LabelOptions{})
		localtest.Must(p.t, err)
		p.expect(`[document.getElementById("break-table").hidden, /estimated/.test(document.getElementById("curve-note").textContent)]`, "true,false")
		p.shows("#curve-note", "The peak is 24,")
	})
}
