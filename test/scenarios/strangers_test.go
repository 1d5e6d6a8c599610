package scenarios_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// stranger starts the only node of a new cluster on the address of one that is down.
func (r *rig) stranger(listen string) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.2:0") // no outgoing connection takes a port of this host
	r.must(err)
	r.must(listener.Close())
	http := listener.Addr().String()
	cmd := exec.CommandContext(r.Context(), localtest.Binary(r.T), "node", "--name", "test", "--roles", "control,store,router",
		"--dir", r.TempDir(), "--listen", listen, "--http", http, "--control", listen)
	var log bytes.Buffer
	cmd.Stderr = &log
	r.must(cmd.Start())
	r.Cleanup(func() {
		if _ = cmd.Wait(); r.Failed() {
			r.Logf("the new cluster's log:\n%s", &log)
		}
	})
	api, err := client.New(client.Config{URLs: []string{"http://" + http}})
	r.must(err)
	r.Cleanup(api.Close)
	return api
}

func (r *rig) rejoin(names ...string) {
	r.Helper()
	r.restart(names...)
	for _, name := range names {
		r.must(r.Process(name).WaitReady(r.Context()))
	}
}

func TestANewClusterOnAMembersAddressStaysApart(t *testing.T) {
	r := start(t, local.Config{Controls: 3, Routers: 2}, "--lead=1s")
	r.write(spread(time.Now()))
	r.kill("c3")
	other := r.stranger(r.Process("c3").Listen)
	for range 4 { // a router starts at a member of its choice
		r.kill("r1")
		r.rejoin("r1")
	}
	r.kill("c1") // now everyone searches all three addresses
	time.Sleep(time.Second)
	r.rejoin("c1")
	settings := map[string]any{"settings": map[string]any{"replicas": 1}, "stores": 1}
	r.must(other.Call(t.Context(), "POST", "/v1/init", settings, new(any)))
	_, err := other.WriteLines(t.Context(), lines([]key{{"test", time.Now().UnixNano()}}), client.Nanoseconds)
	r.must(err)

	for i := range 4 {
		r.wipe("r2")
		r.rejoin("r2")
		_, err := r.via("r2").Change(t.Context(), "", client.Change{Split: r.owner("z").ID, At: []string{fmt.Sprint("m", i)}})
		r.must(err)
		r.must(r.send(r.via("r2"), spread(time.Now())))
	}
	theirs, err := other.Status(t.Context())
	r.must(err)
	ours, err := r.api.Status(t.Context())
	r.must(err)
	if len(theirs.Nodes) != 1 || len(ours.Nodes) != 8 {
		t.Errorf("the new cluster has the nodes %+v, and the old one %+v", theirs.Nodes, ours.Nodes)
	}
	r.audit()
}

// copyDisks stops nodes, copies their folders and starts them again. It returns a function that stops them and puts
// the copies back.
func (r *rig) copyDisks(names ...string) (restore func()) {
	saved := r.TempDir()
	r.kill(names...)
	for _, name := range names {
		r.must(os.CopyFS(filepath.Join(saved, name), os.DirFS(r.Process(name).Dir())))
	}
	r.rejoin(names...)
	return func() {
		r.wipe(names...)
		for _, name := range names {
			r.must(os.CopyFS(r.Process(name).Dir(), os.DirFS(filepath.Join(saved, name))))
		}
	}
}

func (r *rig) moveAndWrite(times int) {
	for range times {
		time.Sleep(time.Until(r.change(client.Change{Move: r.owner("a").ID})))
		r.write(spread(time.Now()))
	}
}

func TestControlOnOldDisksTakesTheNodesNewerView(t *testing.T) {
	r := start(t, local.Config{Stores: 4, Controls: 3, Routers: 2}, "--lead=500ms")
	restore := r.copyDisks("c1", "c2", "c3")
	r.moveAndWrite(6)
	restore()
	r.wipe("r2")
	r.kill("r1", "s1", "s2", "s3", "s4") // so that control is alone with the new router at first
	r.restart("c1", "c2", "c3", "r2")
	r.api = r.via("r2")
	r.awaitStatus("waits for the stores to show")
	r.rejoin("s1", "s2", "s3", "s4", "r1")
	r.must(r.Process("r2").WaitReady(t.Context()))
	r.api = localtest.Client(t, r.Cluster)
	r.must(r.send(r.via("r2"), spread(time.Now())))
	r.moveAndWrite(1)
	r.awaitStates("up", "c1", "c2", "c3")
	r.audit()
}

func TestANodeWithSchemesThatRecoveryLostStopsAndSaysSo(t *testing.T) {
	r := start(t, local.Config{Controls: 1, Routers: 3}, "--lead=500ms")
	restore := r.copyDisks("s1", "s2", "s3", "r1", "r3")
	r.moveAndWrite(1)
	r.must(r.send(r.via("r2"), spread(time.Now())))
	r.Process("r2").Stop()
	r.wipe("c1")
	restore()
	r.restart("c1", "s1", "s2", "s3", "r1")
	localtest.Eventually(t, func() error {
		return r.via("r1").Call(t.Context(), "POST", "/v1/recover", map[string]any{"groups": []int{0}}, new(any))
	})
	r.rejoin("r3") // it was only away
	r.restart("r2")
	localtest.Eventually(t, func() error {
		log, err := os.ReadFile(r.Process("r2").LogFile())
		r.must(err)
		if r.Process("r2").Running() {
			return fmt.Errorf("r2 still runs")
		}
		return localtest.Contains(string(log), "lacks part of the history")
	})
}

func TestARequestIDServesOneRequest(t *testing.T) {
	r := start(t, local.Config{Stores: 1})
	split := client.Change{Split: 1, At: []string{"h", "p"}}
	first, err := r.api.Change(t.Context(), "X", split)
	r.must(err)
	if again, err := r.api.Change(t.Context(), "X", split); err != nil || again.Version != first.Version {
		t.Errorf("a repeat got %+v, %v", again, err)
	}
	if _, err := r.api.Change(t.Context(), "X", client.Change{Split: r.owner("z").ID}); err == nil || !strings.Contains(err.Error(), "another request") {
		t.Errorf("another request under the same id got %v", err)
	}
}
