package local_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

var must = localtest.Must

func expectRefusal(t *testing.T, config local.Config, says string) {
	t.Helper()
	config.Binary = localtest.Binary(t)
	c, err := local.Start(t.Context(), config)
	if err == nil {
		c.Close()
	}
	must(t, localtest.Contains(fmt.Sprint(err), says))
}

func TestAClusterResumesFromItsFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := localtest.Start(t, local.Config{Dir: dir, Stores: 1, Settings: []string{"--fields=flow"}})
	_, err := localtest.Client(t, first).WriteLines(t.Context(), fmt.Appendf(nil, "r,meter=a flow=1.5 %d", time.Now().UnixNano()), client.Nanoseconds)
	must(t, err)
	expectRefusal(t, local.Config{Dir: dir}, "another wattshed process")
	expectRefusal(t, local.Config{Dir: t.TempDir(), RouterAddress: first.Process("r1").HTTP}, "is another cluster running?")
	_, err = first.AddStore(t.Context())
	must(t, err)
	first.Close()

	expectRefusal(t, local.Config{Dir: dir, Settings: []string{"--fields=heat"}}, "was formed with")
	api := localtest.Client(t, localtest.Start(t, local.Config{Dir: dir, Routers: 2}))
	var latest struct{ Rows []struct{ Flow float64 } }
	must(t, api.Call(t.Context(), "GET", "/v1/latest?meter=a", nil, &latest))
	status, err := api.Status(t.Context())
	if err != nil || len(status.Nodes) != 4 || len(latest.Rows) != 1 || latest.Rows[0].Flow != 1.5 {
		t.Errorf("the resumed cluster has the rows %+v and the nodes %+v (%v)", latest, status.Nodes, err)
	}
}

func TestAFailedStartSaysWhyAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	expectRefusal(t, local.Config{Dir: dir, Stores: 1, Settings: []string{"--replicas=2"}}, "2 replicas need")
	localtest.Start(t, local.Config{Dir: dir})
}

func TestAMistypedColdURLDoesNotCostTheNextStartItsColdStore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	expectRefusal(t, local.Config{Dir: dir, Stores: 1, Settings: []string{"--cold-url=bucket"}}, "should look like")
	var settings struct {
		ColdURL string `json:"cold_url"`
	}
	must(t, localtest.Client(t, localtest.Start(t, local.Config{Dir: dir})).Call(t.Context(), "GET", "/v1/settings", nil, &settings))
	if settings.ColdURL == "" {
		t.Error("the cluster has no cold store")
	}
}

func TestProcessesArePinnedPausedKilledAndRestarted(t *testing.T) {
	t.Parallel()
	var allowed unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	router := localtest.Start(t, local.Config{Stores: 1, CPUs: []int{cpu}}).Process("r1")
	shows := func(line string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", router.PID()))
			return localtest.Contains(string(status), line)
		})
	}
	router.Pause()
	shows("(stopped)")
	router.Resume()
	must(t, router.WaitReady(t.Context()))
	router.Kill()
	if router.Running() {
		t.Fatal("a killed process runs")
	}
	must(t, router.Start("--no-such-flag"))
	must(t, localtest.Contains(fmt.Sprint(router.WaitReady(t.Context())), "r1 exited", "unknown flag"))
	must(t, router.Start())
	must(t, router.WaitReady(t.Context()))
	var pinned unix.CPUSet
	must(t, unix.SchedGetaffinity(router.PID(), &pinned))
	if pinned.Count() != 1 || !pinned.IsSet(cpu) {
		t.Errorf("the router may run on %d CPUs, want only CPU %d", pinned.Count(), cpu)
	}
}
