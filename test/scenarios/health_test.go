package scenarios_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// judged waits until a node's status has the health and a problem of each of the kinds, and returns that status.
func (r *rig) judged(node, health string, kinds ...string) (status client.Status) {
	r.Helper()
	api := r.via(node)
	localtest.Eventually(r, func() (err error) {
		status, err = api.Status(r.Context())
		if err != nil {
			return err
		}
		lacks := func(kind string) bool {
			return !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == kind })
		}
		if status.Health != health || slices.ContainsFunc(kinds, lacks) || health == "ok" && len(status.Problems) > 0 {
			return fmt.Errorf("the health is %s, with %v; want %s, with %v", status.Health, status.Problems, health, kinds)
		}
		return nil
	})
	return status
}

// checks waits until both of the first router's health checks give the code.
func (r *rig) checks(code int) {
	r.Helper()
	localtest.Eventually(r, func() error {
		for _, path := range []string{"/ready", "/health"} {
			resp, err := http.Get(r.Process("r1").URL() + path)
			if err != nil {
				return err
			}
			resp.Body.Close()
			if resp.StatusCode != code {
				return fmt.Errorf("%s gives %d, want %d", path, resp.StatusCode, code)
			}
		}
		return nil
	})
}

func TestHealthFollowsFailuresWithNoTraffic(t *testing.T) {
	r := start(t, local.Config{Controls: 1})
	r.judged("r1", "ok")

	r.Process("s1").Kill()
	r.judged("r1", "degraded", "node_down", "replicas_short")
	r.checks(http.StatusOK)

	r.Process("s2").Kill()
	status := r.judged("c1", "failing", "group_down", "unreachable")
	r.must(localtest.Contains(status.Problems[0].Message, "stores s1, s2"))
	r.checks(http.StatusServiceUnavailable)
	r.must(localtest.Contains(r.command("status"), "Health: failing", "group_down: "))

	r.must(r.Process("s1").Start())
	r.must(r.Process("s2").Start())
	r.judged("r1", "ok")
	r.checks(http.StatusOK)

	r.Process("r1").Kill()
	r.judged("c1", "failing", "no_router")
}

func TestARouterThatServesWhatItCanStaysReadyWithoutControl(t *testing.T) {
	r := start(t, local.Config{Controls: 1, Stores: 6})
	time.Sleep(time.Until(r.split("d", "h", "m", "r", "w"))) // Each group gets a partition.
	r.judged("r1", "ok")

	r.Process("c1").Kill()
	status := r.judged("r1", "degraded", "control_unreachable")
	if len(status.Nodes) != 8 || status.Nodes[0].State != "down" || status.Nodes[7].State != "unknown" || status.Settled {
		t.Errorf("without control the status is %+v", status)
	}

	// The groups of s1 can no longer pledge, and the others can.
	r.Process("s1").Kill()
	r.judged("r1", "failing", "control_unreachable", "no_horizon")
	r.checks(http.StatusOK)
	stored := func(meter string) bool { return r.send(r.via("r1"), []key{{meter, time.Now().UnixNano()}}) == nil }
	if !slices.ContainsFunc([]string{"a", "e", "i", "n", "s", "x"}, stored) {
		t.Error("the router is ready, and stores no point")
	}

	r.must(r.Process("c1").Start())
	r.must(r.Process("s1").Start())
	r.judged("r1", "ok")
}
