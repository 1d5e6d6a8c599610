// Package localtest gives tests the wattshed program, and clusters of real processes that end with the test.
package localtest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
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

// Start runs a cluster until the test ends, in a temporary folder unless config names one. If the
// test fails, it shows the end of each process's log.
func Start(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	config.Binary = Binary(t)
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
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
	return c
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
