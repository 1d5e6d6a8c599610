package console_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

var pictures = flag.String("pictures", "", "folder for screenshots")

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

// markup is a meter id that would run a script if the page ever took it for HTML.
const markup = "<img/src/onerror=alert(1)>"

type page struct {
	t   *testing.T
	ctx context.Context
}

// browse opens a page in a browser that can resolve no name.
func browse(t *testing.T, address string) page {
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.WindowSize(1400, 1000), chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); closeBrowser(); stop() })
	p := page{t, ctx}
	p.do(chromedp.Navigate(address))
	return p
}

func needChromium(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("chromium is not installed")
	}
	t.Parallel()
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// expect waits until the text of a JavaScript expression's value holds each of the parts.
func (p page) expect(expression string, parts ...string) {
	p.t.Helper()
	localtest.Eventually(p.t, func() error {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
		if err != nil {
			return err
		}
		return localtest.Contains(text, parts...)
	})
}

func (p page) shows(selector string, parts ...string) {
	p.t.Helper()
	p.expect(fmt.Sprintf("document.querySelector(%q).textContent", selector), parts...)
}

// run evaluates a JavaScript expression once.
func (p page) run(expression string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	localtest.Must(p.t, err)
	return text
}

// open goes to a view, and returns once the page has dropped what it showed of the one before.
func (p page) open(view string) {
	p.t.Helper()
	p.run(fmt.Sprintf(`new Promise((done) => { addEventListener("hashchange", done, {once: true}); location.hash = %q; })`, view))
}

// step runs a subtest on the page.
func (p page) step(name string, check func(p page)) {
	p.t.Run(name, func(t *testing.T) { check(page{t, p.ctx}) })
}

// utc spells a time as the page does.
func utc(at time.Time) string { return at.UTC().Format(time.DateTime) }

func writeLines(t *testing.T, api *client.Client, lines []byte) {
	t.Helper()
	if result, err := api.WriteLines(t.Context(), lines, client.Nanoseconds); err != nil || len(result.Refused) > 0 {
		t.Fatalf("writing: %.500s, %v", fmt.Sprint(result), err)
	}
}

func importLabels(t *testing.T, api *client.Client, table string) {
	t.Helper()
	_, err := api.ImportLabels(t.Context(), strings.NewReader(table), int64(len(table)), client.LabelOptions{})
	localtest.Must(t, err)
}

// picture saves a screenshot if -pictures names a folder.
func (p page) picture(name string) {
	if *pictures != "" {
		png, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		localtest.Must(p.t, err)
		localtest.Must(p.t, os.WriteFile(filepath.Join(*pictures, name+".png"), png, 0o600))
	}
}

// write stores one voltage each millisecond, up to the given time.
func write(t *testing.T, api *client.Client, meter string, last time.Time, voltages ...float64) {
	var lines []byte
	for i, voltage := range voltages {
		lines = fmt.Appendf(lines, "r,meter=%s voltage=%v %d\n", strings.ReplaceAll(meter, "=", `\=`), voltage, last.Add(-time.Duration(i)*time.Millisecond).UnixNano())
	}
	if result, err := api.WriteLines(t.Context(), lines, client.Nanoseconds); err != nil || result.Accepted != len(voltages) {
		t.Fatalf("writing: %+v, %v", result, err)
	}
}

func TestSigningInAndFindingAMeter(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Secure: true, Settings: []string{"--lead=1s", "--autopilot=false"}})
	api, p := localtest.Client(t, c), browse(t, c.RouterURLs()[0])
	signIn := func(token string) { p.do(chromedp.SendKeys(chromedp.CSS("#token"), token+"\r")) }
	p.shows("#refusal", "needs a read token.")
	p.shows("#sign-in", "wattshed token create")
	signIn("“quoted”")
	p.shows("#refusal", "curly quote")
	p.do(chromedp.Reload())
	p.shows("#refusal", "curly quote")
	signIn(c.ClientConfig().Token)
	p.shows("#welcome:not([hidden])", "curl '"+c.RouterURLs()[0]+"/api/v2/write", "Authorization", "reading,meter=north/f12/m00345 voltage=")
	p.picture("empty")

	silent := time.Now().Add(-5 * time.Minute)
	write(t, api, "007", silent.Add(-time.Minute), 230, 231, 232)
	write(t, api, "007", silent, 233, 234, 235)
	write(t, api, markup, time.Now(), 207.5, 229, 252.5)
	p.shows("#chart-note", "6 points from 230 to 235, with 1 gap")
	p.expect("[meter.value, welcome.hidden]", "007,true")
	p.run(`location.hash = "meter=007&last=120"`)
	p.shows("#chart-note", "last reported at "+silent.UTC().Format(time.DateTime))
	p.run(`document.querySelector("#chart-note a").click()`)
	p.shows("#chart-note", "6 points")
	p.shows("#bounds:not([hidden])", "From (UTC)", "To (UTC)")
	p.run(`location.hash = "meter=00"`)
	p.shows("#chart-note", "No meter has this id. These begin with it:007")

	_, err := api.Change(t.Context(), "", client.Change{Split: 1, At: []string{"1", markup}})
	localtest.Must(t, err)
	p.shows("#busiest", "p3")
	p.run(`document.querySelector('#busiest a[href*="partition=3"]').click()`)
	p.shows("#chart-note", "Partition 3 has no meters")
	p.run(`document.querySelector('#busiest a[href*="partition=4"]').click()`)
	p.shows("#chart-note", "3 points from 207.5 to 252.5")
	p.do(chromedp.Reload())
	p.shows("#chart-note", "3 points from 207.5 to 252.5")
	p.expect("meter.value", markup)
	p.expect(`document.images.length === 1 && performance.getEntriesByType("resource").every((r) => r.name.startsWith(location.origin))`, "true")

	checkASlowChartThatFails(p)
	p.do(chromedp.Click(chromedp.CSS("#sign-out")))
	p.shows("#sign-in:not([hidden])", "needs a read token")
	p.expect("[sessionStorage.length, main.hidden]", "0,true")
}

// checkASlowChartThatFails holds one request for readings while the rest of the page moves on, and then fails it.
func checkASlowChartThatFails(p page) {
	p.run(`(() => {
		const real = fetch;
		window.statuses = 0;
		window.fetch = (url, init) => {
			if (window.fail && url.startsWith("v1/status")) statuses++;
			return window.fail || !url.startsWith("v1/readings?precision=ms&meter=007") ? real(url, init) : new Promise((_, reject) => window.fail = reject);
		};
		location.hash = "meter=007";
	})()`)
	p.expect(`[statuses >= 2, meter.value, chart.children.length, document.getElementById("chart-note").textContent]`, "true,007,0,Loading")
	if note := p.run(`(fail(new Error("cut off")), new Promise((done) => setTimeout(() => done(document.getElementById("chart-note").textContent))))`); !strings.Contains(note, "cut off") {
		p.t.Errorf("after a failure the chart says %q", note)
	}
	p.shows("#chart-note", "6 points")
}

func TestLosingARouterThenTheColdStoreThenThePagesOwnRouter(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 2, Settings: []string{
		"--lead=1s", "--late-window=3s", "--hot-retention=4s", "--cold-bucket=2s", "--autopilot=false",
	}})
	api := localtest.Client(t, c)
	write(t, api, "007", time.Now(), 207.5, 229, 252.5)
	_, err := api.Change(t.Context(), "", client.Change{Split: 1, At: []string{"m"}})
	localtest.Must(t, err)
	p := browse(t, c.RouterURLs()[0])
	p.shows("#health.ok", "Healthy")
	p.shows("#schemes", "split 1")
	c.Process("r2").Kill()
	p.shows("#nodes tr:first-child", "r2", "down")
	p.shows("#health.degraded", "node_down", "r2")
	p.shows("#chart-note", "3 points from 207.5 to 252.5", "band", "cutovers")
	p.picture("cold")
	c.Process("cold").Kill()
	p.shows("#health.failing", "cold_unreadable")
	p.shows("#chart-note", "could not be read")
	c.Process("r1").Pause()
	defer c.Process("r1").Kill()
	p.shows("#verdict", "Health unknown")
	p.expect("[rate, lead, version].map((e) => e.textContent) + map.children.length", "unknown,unknown,unknown0")
}

func TestAnotherPageCannotDriveALoopbackCluster(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1})
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>Another site</p>") }))
	defer site.Close()
	split := fmt.Sprintf(`fetch("%s/v1/schemes", {method: "POST", mode: "no-cors", body: '{"request_id":"a","changes":[{"split":1,"at":["m"]}]}'})`, c.RouterURLs()[0])
	p := browse(t, site.URL)
	p.expect(split+".then((r) => r.type)", "opaque")
	p.do(chromedp.Navigate(c.RouterURLs()[0]))
	p.expect(`fetch("metrics").then((r) => r.text())`, `code="403",route="POST /v1/schemes"} 1`)
	p.shows("#version", "1")
	p.expect(split+".then((r) => r.status)", "200")
	p.shows("#version", "2")
}
