package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestOutagesAreToldFromRatesInEveryRange(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--late-window=40h", "--hot-retention=48h", "--autopilot=false"}})
	api, p := localtest.Client(t, c), browse(t, c.RouterURLs()[0])
	// The readings start where the steps of a week, of 15 minutes, and those of 30 days, of 65, both do.
	const bothSteps = 195 * 60
	start := time.Unix(time.Now().Add(-30*time.Hour).Unix()/bothSteps*bothSteps, 0)
	between := func(from, to time.Duration) string {
		return strings.ReplaceAll("between&from="+utc(start.Add(from))+"&to="+utc(start.Add(to)), " ", "T")
	}
	const week, month = "604800", "2592000"
	for i, each := range []struct {
		name, last, want string
		runs             [][2]int // a number of readings, and the seconds before each
	}{
		{"one empty step", week, "1 gap", [][2]int{{500, 15}, {1, 2000}, {500, 15}}},
		{"an outage as long as an old interval", week, "1 gap", [][2]int{{14, 3600}, {1000, 15}, {1, 3600}, {1000, 15}}},
		{"the same among points", between(0, 2*time.Hour), "1 gap", [][2]int{{14, 300}, {40, 15}, {1, 300}, {40, 15}}},
		{"an outage within a step", month, "silent or slower", [][2]int{{1580, 15}, {1, 2400}, {1500, 15}}},
		{"a change of rate among steps", week, "", [][2]int{{1000, 15}, {3000, 5}, {1000, 15}}},
		{"brief spells at a slower rate", between(0, time.Hour), "", [][2]int{{4, 15}, {60, 5}, {6, 15}}},
		{"a lull in a heatwave", between(0, time.Hour), "", [][2]int{{60, 5}, {1, 13}, {6, 16}, {60, 5}}},
		{"an empty step of a half-hourly meter", month, "1 gap", [][2]int{{25, 1800}, {1, 7200}, {25, 1800}}},
		{"back at a rate from a day before", between(20*time.Hour, 26*time.Hour), "", [][2]int{{48, 900}, {156, 300}, {2, 900}}},
		{"back at a rate from before the range", between(30*time.Minute, time.Hour), "", [][2]int{{40, 15}, {400, 5}, {2, 15}}},
	} {
		p.step(each.name, func(p page) {
			lines, at := []byte{}, start
			for _, run := range each.runs {
				for range run[0] {
					at = at.Add(time.Duration(run[1]) * time.Second)
					lines = fmt.Appendf(lines, "r,meter=m%d voltage=%[1]d %d\n", i, at.UnixNano())
				}
			}
			writeLines(p.t, api, lines)
			p.open(fmt.Sprintf("meter=m%d&last=%s", i, each.last))
			p.shows("#chart-note", fmt.Sprintf("points from %d to", i))
			if got := p.run(`document.getElementById("chart-note").textContent.match(/\d+ gaps?|silent or slower/g) ?? ""`); got != each.want {
				p.t.Errorf("the chart has %q, and should have %q", got, each.want)
			}
		})
	}
}

func TestADeclaredIntervalDecidesWhatIsAGap(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--autopilot=false"}})
	api, start := localtest.Client(t, c), time.Now().Add(-5*time.Hour).Truncate(5*time.Minute)
	var lines []byte
	// Meter a misses one reading. Meter b has been quick, and then keeps its interval. Meter c is a's twin, of which nothing is declared.
	for meter, minutes := range map[string][]int{"a": {0, 15, 30, 60, 75, 90}, "b": {0, 1, 2, 3, 4, 5, 6, 21, 22, 23, 24, 25}, "c": {0, 15, 30, 60, 75, 90}} {
		for _, minute := range minutes {
			lines = fmt.Appendf(lines, "r,meter=%s voltage=228.%d %d\n", meter, minute%7, start.Add(time.Duration(minute)*time.Minute).UnixNano())
		}
	}
	writeLines(t, api, lines)
	importLabels(t, api, "meter,_interval\na,15m\nb,15m\n")
	p := browse(t, c.RouterURLs()[0])
	for meter, want := range map[string]string{"a": "6 points,1 gap", "b": "12 points", "c": "6 points,guessed"} {
		p.open("last=21600&meter=" + meter)
		p.expect(`"[" + document.getElementById("chart-note").textContent.match(/\d+ (points|gaps?)|guessed/g) + "]"`, "["+want+"]")
	}
	p.shows("#outage-note", "wattshed labels import") // A fact is no label.
	p.open("last=94694400&meter=b")
	p.expect(`/mean is 228\.\d{1,10},/.test(document.getElementById("chart-note").textContent)`, "true")
}

func TestASearchOffersEveryMatchAndOpensNone(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{
		"--lead=1s", "--late-window=3s", "--hot-retention=4s", "--cold-bucket=2s", "--autopilot=false",
	}})
	api := localtest.Client(t, c)
	p := browse(t, c.RouterURLs()[0])
	// report writes a reading of each meter, and returns their time. It tries again if a stall made them late.
	report := func(t *testing.T, meters ...string) (at time.Time) {
		localtest.Eventually(t, func() error {
			var lines []byte
			at = time.Now()
			for _, meter := range meters {
				lines = fmt.Appendf(lines, "r,meter=%s voltage=230 %d\n", meter, at.UnixNano())
			}
			result, err := api.WriteLines(t.Context(), lines, client.Nanoseconds)
			if err == nil && result.Accepted != len(meters) {
				return fmt.Errorf("writing: %+v", result)
			}
			return err
		})
		return at
	}
	meters := []string{"old-SN777", "84711"}
	for i := range 30 {
		meters = append(meters, fmt.Sprintf("street-%02d", i))
	}
	last := report(t, meters...)
	p.step("an id that no meter has shows no other meter", func(p page) {
		p.open("meter=4711")
		p.shows("#chart-note", "No meter has this id. These contain it:84711", "case")
		p.expect(`[location.hash, chart.children.length]`, "#meter=4711,0")
	})
	p.step("a list that is cut says so", func(p page) {
		for _, text := range []string{"street", "reet"} {
			p.open("meter=" + text)
			p.shows("#chart-note", "street-19 There are more")
		}
	})
	p.step("a cold reading has no exact time", func(p page) {
		p.open("meter=old-SN777&last=between&from=2020-01-01T00:00&to=2020-01-01T01:00")
		bucket := last.Truncate(2 * time.Second)
		p.shows("#chart-note", "last reported between "+utc(bucket)+" and "+utc(bucket.Add(2*time.Second)))
	})
	p.step("a hot match hides no cold one", func(p page) {
		report(p.t, "new-SN777", "SN777-b")
		p.open("meter=SN777")
		p.shows("#chart-note", "begin with it:SN777-b These contain it:new-SN777old-SN777 Upper")
	})
}
