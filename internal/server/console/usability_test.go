package console_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// mapOf is an expression that draws partitions which start at some ids, with some latest rates.
func mapOf(starts, rates string) string {
	return fmt.Sprintf(`import("./console/map.js").then(({showMap}) => {
		const partitions = (%s).map((start, i, all) => ({id: i + 1, start, end: all[i + 1] ?? "", from: 0, until: null, group: 1, replicas: []}));
		const latest = {from: 118e3, to: 120e3, stored: 1, partitions: partitions.map((p) => p.id), rates: %s, groups: [1]};
		showMap(partitions, {time: 120e3, steps: [latest], latest}, 120e3, "", undefined);
	})`, starts, rates)
}

func TestThePageCanBeReadAndUsed(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Settings: []string{"--lead=1s", "--autopilot=false"}})
	api := localtest.Client(t, c)
	write(t, api, "a", time.Now(), 1)
	write(t, api, "north/f12/m00345", time.Now(), 231.5, 229, 233)
	p := browse(t, c.RouterURLs()[0])
	step := func(name string, check func(p page)) { t.Run(name, func(t *testing.T) { check(page{t, p.ctx}) }) }
	step("a meter is found by the end of its id", func(p page) {
		p.run(`location.hash = "meter=m00345"`)
		p.shows("#chart-note", "These contain it:north/f12/m00345")
		p.run(`document.querySelector("#chart-note a").click()`)
		p.expect("meter.value", "north/f12/m00345")
	})
	step("the latest value needs no pointer", func(p page) {
		p.run(`location.hash = "meter=north/f12/m00345"`)
		p.shows("#chart-note", "The latest is 231.5")
	})
	step("rows keep their height", func(p page) {
		heights := `.then(() => [...map.children].map((row) => row.offsetHeight))`
		if first, second := p.run(mapOf(`["", "m"]`, "[9, 1]")+heights), p.run(mapOf(`["", "m"]`, "[1, 9]")+heights); first != second {
			p.t.Errorf("the heights went from %s to %s", first, second)
		}
	})
	step("a focused link keeps its target", func(p page) {
		got := p.run(mapOf(`["", "m"]`, "[9, 1]") + `.then(() => busiest.querySelector("a").focus()).then(() => ` + mapOf(`["", "m"]`, "[1, 9]") +
			`).then(() => document.activeElement.closest("tr").textContent)`)
		if p.run("document.activeElement.blur()"); got != "p1lowest id≈1" {
			p.t.Errorf("the focus is in the row %q", got)
		}
	})
	step("long ids show where they differ", func(p page) {
		p.expect(mapOf(`["", ..."12".split("").map((n) => "urn:meter:example-grid:north-western-region:" + n)]`, "[1, 1, 1]")+
			`.then(() => [...map.children].map(({firstChild: id}) => id.scrollWidth > id.clientWidth ? "cut" : id.textContent.slice(-2)))`, "id,:1,:2")
	})
	step("a row's name shows its region", func(p page) {
		p.do(chromedp.EmulateViewport(1280, 800))
		p.expect(mapOf(`["", "region03/feeder07/meter001344", "region03/feeder07/meter001399"]`, "[1, 1, 1]")+
			`.then(() => [...map.children].map(({firstChild: id}) => id.scrollWidth > id.clientWidth ? "cut" : id.textContent))`, ",region03/feeder07/meter001344,")
	})
	step("a zoom keeps the focus on the map", func(p page) {
		got := p.run(mapOf(`["", "g", "m"]`, "[1, 1, 1]") + `.then(() => map.lastChild.focus()).then(() => ` + mapOf(`[""]`, "[1]") + `).then(() => map.contains(document.activeElement))`)
		if p.run("document.activeElement.blur()"); got != "true" {
			p.t.Error("the focus has left the map")
		}
	})
	step("a scheme says what it split", func(p page) {
		var cuts []string
		for i := range 60 {
			cuts = append(cuts, fmt.Sprintf("c%02d", i))
		}
		_, err := api.Change(p.t.Context(), "", client.Change{Split: 1, At: cuts})
		localtest.Must(p.t, err)
		p.expect(`schemes.parentNode.textContent`, "Threshold", `Split p1 into 61 at "c00", "c01"`)
	})
	step("a zoom on a phone keeps the map in sight", func(p page) {
		p.do(chromedp.EmulateViewport(390, 600))
		p.expect("map.children.length", "21")
		p.run(`(map.children[19].scrollIntoView(), map.children[19].click())`)
		p.expect(`[map.children.length, map.getBoundingClientRect().top >= 0, map.getBoundingClientRect().bottom <= innerHeight]`, "3,true,true")
	})
	step("lost stores are named without control", func(p page) {
		c.Process("s1").Kill()
		c.Process("s3").Kill()
		p.expect(`[...nodes.querySelectorAll(".down")].map((cell) => cell.previousSibling.textContent).join("+") + "."`, "s1+s3.")
	})
	step("a lost router is named", func(p page) {
		c.Process("r1").Kill()
		p.shows("#verdict", "the router at "+c.Process("r1").HTTP+" has not answered since 20")
	})
}

func TestSilentFeedersAndALoadCurve(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--lead=1s", "--autopilot=false"}})
	api, p := localtest.Client(t, c), browse(t, c.RouterURLs()[0])
	p.shows("#outage-note", "wattshed labels import")
	earlier := time.Now().Add(-time.Hour).Truncate(5 * time.Minute)
	write(t, api, "a", earlier, 2)
	write(t, api, "b", earlier, 3)
	write(t, api, "b", time.Now().Add(time.Second), 0)
	write(t, api, "c", time.Now(), 1)
	table := "meter,region,feeder\na,north," + markup + "\nb,north," + markup + "\nc,north,F2\nnever,south,F3\n"
	importLabels(t, api, table)
	p.expect(`[...outages.rows].map((row) => [...row.cells].map((cell) => cell.textContent)).join(";") + "."`, "F3,1,1,100%;"+markup+",1,2,50%.")
	p.expect(`[...values.options].map((option) => option.value)`, "F2") // It has no silent meter.
	p.run(`outages.rows[1].querySelector("a").click()`)
	p.shows("#curve-note", "--field-kind")
	localtest.Must(t, api.Call(t.Context(), http.MethodPatch, "/v1/settings", map[string]any{"field_kinds": map[string]string{"voltage": "power"}}, nil))
	p.shows("#curve-note", "The peak is 5, the mean from "+earlier.UTC().Format(time.DateTime), "2 meters")
	p.expect(`[curve.querySelectorAll("canvas").length, document.images.length]`, "1,1")
	p.picture("feeders")
	p.run(`location.hash = "label=region"`)
	p.shows("#outages", "south11100%north1333%")
}
