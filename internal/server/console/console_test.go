package console_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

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

func write(t *testing.T, api *client.Client, meter string, voltages ...float64) {
	var lines []byte
	for i, voltage := range voltages {
		lines = fmt.Appendf(lines, "r,meter=%s voltage=%v %d\n", strings.ReplaceAll(meter, "=", `\=`), voltage, time.Now().UnixNano()-int64(i))
	}
	if result, err := api.WriteLines(t.Context(), lines, client.Nanoseconds); err != nil || result.Accepted != len(voltages) {
		t.Fatalf("writing: %+v, %v", result, err)
	}
}

func TestTheConsoleShowsASplitColdDataAndALostNode(t *testing.T) {
	needChromium(t)
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 2, Secure: true, Settings: []string{
		"--lead=1s", "--late-window=3s", "--hot-retention=4s", "--cold-bucket=2s", "--autopilot=false",
	}})
	api := localtest.Client(t, c)
	write(t, api, "007", 230, 231)
	write(t, api, markup, 207.5, 229, 252.5)
	if _, err := api.Change(t.Context(), "", client.Change{Split: 1, At: []string{"<img"}}); err != nil {
		t.Fatal(err)
	}
	p := browse(t, c.RouterURLs()[0])
	p.shows("#problem", "needs a read token")
	p.do(chromedp.SendKeys(chromedp.CSS("#token"), c.ClientConfig().Token+"\r"))
	p.shows("#map", "Partition 3", `Meters "<img" up to the top`, "horizon")
	p.shows("#schemes", "split 1")
	p.expect("meter.value", "007")
	p.shows("#chart-note", "2 points", "cutovers")

	p.expect(`document.querySelector('[data-start="<img"]').dispatchEvent(new PointerEvent("pointerdown", {bubbles: true})) && meter.value`, markup)
	p.shows("#chart", "3 points from 207.5 to 252.5", "p3")
	p.expect(`document.querySelector(".band").getBBox().height > 100`, "true")
	p.expect(`document.images.length === 1 && performance.getEntriesByType("resource").every((r) => r.name.startsWith(location.origin))`, "true")

	c.Process("r2").Kill()
	p.shows("#nodes tr:first-child", "r2", "down")
	c.Process("r1").Kill()
	p.expect("problem.hidden || problem.textContent", "not current")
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
