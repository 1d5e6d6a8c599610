package console_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// The fleet has a partition for each feeder, and the heatwave is on a few feeders.
const feeders, firstHot, lastHot = 2000, 1200, 1209

// feed offers a point from every tenth feeder five times a second, and many more from the hot ones once heat is set.
// It goes on whatever becomes of them.
func feed(t *testing.T, api *client.Client, heat *atomic.Bool) {
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	senders.Go(func() {
		for ticks := time.Tick(200 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			var lines []byte
			for f := range feeders {
				meters := 0
				if heat.Load() && f >= firstHot && f <= lastHot {
					meters = 10
				} else if f%10 == 0 {
					meters = 1
				}
				for m := range meters {
					lines = fmt.Appendf(lines, "r,meter=f%04d/m%d voltage=%d %d\n", f, m, 225+time.Now().Second()%10, time.Now().UnixNano())
				}
			}
			senders.Go(func() {
				ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
				defer stop()
				_, _ = api.WriteLines(ctx, lines, client.Nanoseconds)
			})
		}
	})
}

// hottest is the map's row whose last cell has the deepest colour.
const hottest = `[...map.children].map((row) => [Number([...row.querySelectorAll(".seen")].at(-1)?.style.getPropertyValue("--heat") ?? 0), row])
	.sort((a, b) => b[0] - a[0])[0][1]`

func TestAHeatwaveAndThenAnOutageAtTwoThousandPartitions(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Controls: 1, Settings: []string{"--lead=1s", "--autopilot=false"}})
	api := localtest.Client(t, c)
	var cuts []string
	for f := 1; f < feeders; f++ {
		cuts = append(cuts, fmt.Sprintf("f%04d/", f))
	}
	_, err := api.Change(t.Context(), "", client.Change{Split: 1, At: cuts})
	localtest.Must(t, err)
	var heat atomic.Bool
	feed(t, api, &heat)
	p := browse(t, c.RouterURLs()[0])
	p.shows("#open", "2,000")
	p.shows("#map > :nth-child(15)", "f1176/", "×")
	heat.Store(true)
	p.expect(hottest+".textContent", "f1176/")
	p.expect(hottest+`.querySelector(".risen") !== null`, "true")
	p.shows("#busiest tr:first-child", "f120")

	// A page that was not open has the history too, and paints nothing before the cluster began.
	p.do(chromedp.Reload())
	p.shows("#map > :has(.risen)", "f1176/")
	p.expect(`[...map.querySelectorAll(".seen")].every((cell) => parseFloat(cell.style.left) > 25)`, "true")
	p.picture("heatwave")
	p.do(chromedp.EmulateViewport(375, 740))
	p.expect(`[innerWidth, document.documentElement.scrollWidth <= 375, map.querySelector(".strip").offsetWidth > 300]`, "375,true,true")
	p.picture("phone")
	checkTheKeyboardReachesAHotMeter(p)
	checkASplitRangeKeepsItsLoad(p)

	c.Process("s1").Kill()
	p.shows("#health.failing", "Failing", "group_down")
	p.expect(`rate.textContent === "≳0"`, "true") // A group that control does not hear may still store.
	p.picture("outage")
	c.Process("c1").Kill()
	p.shows("#problems", "control_unreachable")
	p.shows("#nodes", "c1", "s1", "unknown")
	p.expect(`[rate.textContent, lead.textContent, map.querySelectorAll(".seen").length]`, "unknown,unknown,0")
}

func checkTheKeyboardReachesAHotMeter(p page) {
	p.run(`document.querySelector("[name=span]").focus()`)
	for range 15 {
		p.do(chromedp.KeyEvent("\t"))
	}
	p.do(chromedp.KeyEvent("\r"))
	p.shows("#zoomed", `"f1176/" up to "f1260/"`)
	p.run(`map.firstChild.focus()`)
	p.do(chromedp.KeyEvent("\t\t\t\t\t\t\r"))
	p.shows("#zoomed", `"f1200/" up to "f1204/"`)
	p.run(`map.firstChild.focus()`)
	p.do(chromedp.KeyEvent("\t\r"))
	p.expect("meter.value", "f1201/m0")
	p.shows("#chart-note", "points from")
}

// The range from "m" is cut in three after the first step, and the leader of group 1 is silent in the last.
func checkASplitRangeKeepsItsLoad(p page) {
	p.expect(`import("./console/bands.js").then(({bandsOf}) => JSON.stringify(bandsOf(
		[[1, "", "m", 0, null], [2, "m", "", 0, 10], [3, "m", "p", 10, null], [4, "p", "t", 10, null], [5, "t", "", 10, null]]
			.map(([id, start, end, from, until]) => ({id, start, end, from, until, group: id})),
		[{from: 0, to: 10, partitions: [1, 2], rates: [50, 90], groups: [1, 2]},
		 {from: 10, to: 20, partitions: [3, 4, 5], rates: [30, 30, 30], groups: [3, 4, 5]}],
		{start: "", end: ""}, 0).map((band) => band.cells.map((cell) => cell?.rate))))`, "[[50,null],[90,90]]")
}
