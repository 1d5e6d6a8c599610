package scenarios_test

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// refused runs the program, which must fail with a reason.
func (r *rig) refused(reason string, args ...string) {
	r.Helper()
	out, err := exec.Command(localtest.Binary(r.T), append(args, "--url", r.RouterURLs()[0])...).CombinedOutput()
	if missing := localtest.Contains(string(out), reason); err == nil || missing != nil {
		r.Errorf("wattshed %v: %v, %v", args, err, missing)
	}
}

func (r *rig) node(name string) client.NodeStatus {
	r.Helper()
	status, err := r.api.Status(r.Context())
	r.must(err)
	return status.Nodes[slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == name })]
}

func TestANodeInMaintenanceHandsOverAndIsNotReplaced(t *testing.T) {
	r := start(t, local.Config{Stores: 4}, "--late-window=30s") // a store is replaced after 15 s
	r.split("d", "h", "l", "p", "t", "x")
	stop := r.load(r.via("r1"))
	r.awaitStates("up", "s1", "s2", "s3", "s4")
	r.refused("would lose its majority", "maintenance", "s1", "s2")
	r.refused("no node named", "maintenance", "s9")
	r.command("maintenance", "s1", "--for", "10m")
	if n := r.node("s1"); n.Leads > 0 || n.ControlLeader || n.MaintenanceUntil.IsZero() {
		t.Errorf("in maintenance, the node is %+v", n)
	}
	r.refused("lacks s1 already", "maintenance", "s2")
	before := fmt.Sprint(replicasOf(r.partitions()))
	r.Process("s1").Stop()
	time.Sleep(20 * time.Second)
	if after := fmt.Sprint(replicasOf(r.partitions())); after != before {
		t.Errorf("the replicas were %s, and are %s", before, after)
	}
	r.rejoin("s1")
	r.command("maintenance", "s1", "--for", "0")
	localtest.Eventually(t, func() error {
		if n := r.node("s1"); n.Leads == 0 || !n.MaintenanceUntil.IsZero() {
			return fmt.Errorf("after maintenance, the node is %+v", n)
		}
		return nil
	})
	stop()
	r.audit()
}

func replicasOf(partitions []client.Partition) (replicas [][]string) {
	for _, p := range partitions {
		replicas = append(replicas, slices.Sorted(slices.Values(p.Replicas)))
	}
	return replicas
}

func TestRetireRefusesToWeakenControlOrToStrandReplicas(t *testing.T) {
	r := start(t, local.Config{Controls: 3})
	r.refused("first start another node with the control role", "retire", "c1")
	r.refused("first add a store", "retire", "s1")
	r.awaitStates("up", "c1", "s1")
}

func TestAnOperatorCanAcceptTheClocksAfterALongStop(t *testing.T) {
	r := start(t, local.Config{Stores: 1, ClockOffset: -24 * time.Hour})
	r.awaitStatus("problems:[]")
	r.setClocks("0s", "s1")
	r.awaitStatus("ahead of it")
	r.command("accept-clocks")
	r.awaitStatus("problems:[]")
	if fate := r.fate("r1", -7*24*time.Hour-time.Hour); fate != "too_old" {
		t.Errorf("points of an hour before the hot retention got %q", fate)
	}
}
