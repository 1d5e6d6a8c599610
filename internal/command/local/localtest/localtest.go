// Package localtest gives tests the wattshed program, and clusters of real processes that end with the test.
package localtest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

const (
	patience      = time.Minute
	pollInterval  = 50 * time.Millisecond
	logTailBytes  = 4000
	leastParallel = 6
)

var (
	binary string
	build  = sync.OnceValues(buildInTurn)
)

// buildInTurn lets one package at a time build, so that the others find the result in Go's cache. Unlike go build,
// go run keeps the linked program there too.
func buildInTurn() ([]byte, error) {
	turn, err := os.Open(os.TempDir())
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	if err := syscall.Flock(int(turn.Fd()), syscall.LOCK_EX); err != nil {
		return nil, err
	}
	copyHere := fmt.Sprintf("cp -t '%s'", filepath.Dir(binary))
	return exec.Command("go", "run", "-pgo=off", "-exec", copyHere, "github.com/veltra-grid/wattshed/cmd/wattshed").CombinedOutput()
}

// Main is the TestMain of a package that uses this one. It owns the folder of the built program. Tests of
// real processes mostly wait, so more run at once than there are cores, unless -parallel says otherwise.
func Main(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(max(leastParallel, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	dir, err := os.MkdirTemp("", "wattshed-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "wattshed")
	m.Run()
}

// Binary builds the program on its first call, and returns its path.
func Binary(t testing.TB) string {
	t.Helper()
	if binary == "" {
		t.Fatal("the package's TestMain must call localtest.Main")
	}
	if output, err := build(); err != nil {
		t.Fatalf("building wattshed: %v\n%s", err, output)
	}
	return binary
}

// Start runs a cluster until the test ends, in a temporary folder unless config names one. It returns once a new
// cluster is settled. If the test fails, it shows the end of each process's log.
func Start(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	config.Binary = Binary(t)
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	held, _ := os.ReadDir(config.Dir) // It need not exist yet.
	isNew := len(held) == 0 && config.RestoreFrom == ""
	c, err := local.Start(t.Context(), config)
	Must(t, err)
	t.Cleanup(func() {
		c.Close()
		for _, p := range c.Processes() {
			if log, err := os.ReadFile(p.LogFile()); t.Failed() && err == nil {
				t.Logf("the log of %s ends with:\n%s", p.Name, log[max(0, len(log)-logTailBytes):])
			}
		}
	})
	if isNew {
		AwaitAllUp(t, c)
	}
	return c
}

// AwaitAllUp waits until the cluster is settled with all its nodes. A router is ready before it has joined, and groups
// then take it as a witness, so a fault that came earlier would meet a cluster that is still changing.
func AwaitAllUp(t testing.TB, c *local.Cluster) {
	t.Helper()
	var names []string
	for _, p := range c.Processes() {
		if p.Name != local.ColdStore {
			names = append(names, p.Name)
		}
	}
	api := Client(t, c)
	defer api.Close()
	AwaitStates(t, api, "up", names...)
}

// AwaitStates waits until the cluster is settled, and its status lists each of the named nodes in a state.
func AwaitStates(t testing.TB, api *client.Client, state string, names ...string) {
	t.Helper()
	Eventually(t, func() error {
		status, err := api.Status(t.Context())
		isAwaited := func(name string) bool {
			return !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == name && n.State == state })
		}
		if err == nil && (!status.Settled || slices.ContainsFunc(names, isAwaited)) {
			return fmt.Errorf("the cluster is not settled with %v %s: %+v", names, state, status)
		}
		return err
	})
}

// Client reaches all of the cluster's routers.
func Client(t testing.TB, c *local.Cluster) *client.Client {
	t.Helper()
	api, err := client.New(c.ClientConfig())
	Must(t, err)
	t.Cleanup(api.Close)
	return api
}

// Must ends the test at an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually fails the test with check's last error unless it returns nil within a minute.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(pollInterval)
	}
}

// Contains returns an error, fit for Eventually, unless the text holds every one of the parts.
func Contains(text string, parts ...string) error {
	for _, part := range parts {
		if !strings.Contains(text, part) {
			return fmt.Errorf("%q is not in:\n%.3000s", part, text)
		}
	}
	return nil
}
