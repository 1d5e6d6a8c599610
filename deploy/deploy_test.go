// Package deploy holds only the tests of the examples and scripts beside it.
package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

var must = localtest.Must

func need(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not installed", program)
	}
}

func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %v\n%s", cmd, err, output)
	}
}

func TestAlertsFireOnlyOnFaults(t *testing.T) {
	need(t, "promtool")
	run(t, exec.Command("promtool", "check", "config", "--syntax-only", "prometheus.yaml"))
	run(t, exec.Command("promtool", "test", "rules", "testdata/alerts_test.yaml"))
}

func TestTheExampleSettingsGetAsFarAsTheCredentials(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	output, _ := exec.Command(localtest.Binary(t), "node", "--config", "node.yaml", "--credentials", missing).CombinedOutput()
	must(t, localtest.Contains(string(output), "not a usable host folder"))
}

func scrape(t *testing.T, api *client.Client, p *local.Process) string {
	body, err := api.Node(p.HTTP).Get(t.Context(), "/metrics")
	must(t, err)
	defer body.Close()
	text, err := io.ReadAll(body)
	must(t, err)
	return string(text)
}

func TestTheMetricsAreThoseThatTheAlertsAndTheManualName(t *testing.T) {
	c := localtest.Start(t, local.Config{Secure: true})
	api := localtest.Client(t, c)
	_, err := api.WriteLines(t.Context(), []byte("r,meter=a voltage=1 1"), client.Nanoseconds)
	must(t, err)
	served := scrape(t, api, c.Process("s1")) + scrape(t, api, c.Process("r1")) + scrape(t, api, c.Process(local.ColdStore))
	must(t, localtest.Contains(served, `wattshed_points_refused_total{reason="too_old"} 1`, `route="POST /api/v2/write"`, "wattshed_groups_missing_replicas 0"))
	alerts, alertsErr := os.ReadFile("alerts.yaml")
	manual, manualErr := os.ReadFile("../docs/operating.md")
	must(t, errors.Join(alertsErr, manualErr))
	for _, name := range regexp.MustCompile(`wattshed_\w+`).FindAll(bytes.Join([][]byte{alerts, manual}, nil), -1) {
		must(t, localtest.Contains(served, fmt.Sprintf("# TYPE %s ", name)))
	}
	for _, name := range regexp.MustCompile(`(?:TYPE|alert:) ([wW]attshed\w+)`).FindAllStringSubmatch(served+string(alerts), -1) {
		if !bytes.Contains(manual, []byte("`"+name[1]+"`")) {
			t.Errorf("docs/operating.md does not explain %s", name[1])
		}
	}
	c.Process("s3").Kill()
	localtest.Eventually(t, func() error {
		return localtest.Contains(scrape(t, api, c.Process("s1")), "wattshed_nodes_down 1", "wattshed_groups_without_majority 0")
	})
}

// fakeSSH returns a folder whose ssh restarts the next of the processes, in place of a remote systemd.
func fakeSSH(t *testing.T, processes []*local.Process, restarts *atomic.Int64) string {
	systemd := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		p := processes[restarts.Add(1)-1]
		p.Stop()
		if err := p.Start(); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(systemd.Close)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "ssh"), []byte("#!/bin/sh\nexec curl --silent --fail "+systemd.URL+"\n"), 0o700))
	return dir
}

// post writes a body. Only the error of a request that got no answer is a *url.Error.
func post(collector *http.Client, router, body string) error {
	response, err := collector.Post(router+"/write", "text/plain", strings.NewReader(body))
	if err != nil {
		return err
	}
	answer, _ := io.ReadAll(response.Body)
	if response.Body.Close(); response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%s: %s", response.Status, answer)
	}
	return nil
}

// writeOnce tries the next router only if one cannot be reached, as a load balancer would.
func writeOnce(routers []string, body string) (err error) {
	for _, router := range routers {
		if err = post(http.DefaultClient, router, body); !errors.As(err, new(*url.Error)) {
			break
		}
	}
	return err
}

func TestARollingRestartRefusesNothing(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	sample := filepath.Join(t.TempDir(), "meters")
	must(t, os.WriteFile(sample, []byte("0\n1\n2\n3\n4\n5\n"), 0o600))
	c := localtest.Start(t, local.Config{Routers: 2, Settings: []string{"--partitions", "6", "--sample-meters", sample}})
	nodes := c.Processes()[1:]
	var restarts, written atomic.Int64
	var finished atomic.Bool
	var writers sync.WaitGroup
	for meter := range 6 {
		writers.Go(func() {
			for ; !finished.Load(); time.Sleep(10 * time.Millisecond) {
				if err := writeOnce(c.RouterURLs(), fmt.Sprintf("r,meter=%d load=1 %d", meter, time.Now().UnixNano())); err != nil {
					t.Errorf("during restart %d: %v", restarts.Load(), err)
				}
				written.Add(1)
			}
		})
	}
	script := exec.Command("./rolling-restart.sh")
	for _, p := range nodes {
		script.Args = append(script.Args, p.URL())
	}
	path := []string{fakeSSH(t, nodes, &restarts), filepath.Dir(localtest.Binary(t)), os.Getenv("PATH")}
	script.Env = append(os.Environ(), "PATIENCE=60", "PATH="+strings.Join(path, ":"))
	run(t, script)
	finished.Store(true)
	writers.Wait()

	var total struct{ Rows []struct{ Count int64 } }
	must(t, localtest.Client(t, c).Call(t.Context(), "GET", "/v1/aggregate?prefix=&from=2000-01-01T00:00:00Z&to=2200-01-01T00:00:00Z", nil, &total))
	if restarts.Load() != int64(len(nodes)) || len(total.Rows) != 1 || total.Rows[0].Count != written.Load() {
		t.Errorf("after %d restarts and %d points, the cluster holds %+v", restarts.Load(), written.Load(), total)
	}
}
