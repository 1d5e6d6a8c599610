package deploy

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestARollingRestartThatStopsLeavesNoNodeInMaintenance(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	c := localtest.Start(t, local.Config{})
	node, url, dir := c.Process("s1"), c.Process("s2").URL(), t.TempDir()
	systemd := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { node.Stop() }))
	defer systemd.Close()
	must(t, os.WriteFile(filepath.Join(dir, "ssh"), []byte("#!/bin/sh\ncurl --silent "+systemd.URL+"\necho no start; exit 1\n"), 0o700))
	script := exec.Command("./rolling-restart.sh", node.URL(), url)
	script.Env = append(os.Environ(), "PATH="+strings.Join([]string{dir, filepath.Dir(localtest.Binary(t)), os.Getenv("PATH")}, ":"))
	if said, err := script.CombinedOutput(); err == nil || !strings.Contains(string(said), "no start") {
		t.Fatalf("the script ended with %v: %s", err, said)
	}
	must(t, node.Start())
	localtest.Eventually(t, func() error {
		return exec.Command(localtest.Binary(t), "maintenance", "s2", "--for", "1m", "--url", url).Run()
	})
}

func TestARollingRestartStopsAtANodeThatMaintenanceRefuses(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	c := localtest.Start(t, local.Config{})
	node := c.Process("s1")
	localtest.Eventually(t, func() error {
		return exec.Command(localtest.Binary(t), "maintenance", "s3", "--for", "30m", "--url", node.URL()).Run()
	})
	var restarts atomic.Int64
	path := []string{fakeSSH(t, []*local.Process{node}, &restarts), filepath.Dir(localtest.Binary(t)), os.Getenv("PATH")}
	localtest.Eventually(t, func() error { // a busy machine may end the script before it asks
		script := exec.Command("./rolling-restart.sh", node.URL())
		script.Env = append(os.Environ(), "PATIENCE=3", "PATH="+strings.Join(path, ":"))
		said, err := script.CombinedOutput()
		if err == nil || restarts.Load() > 0 {
			t.Fatalf("s1 was restarted: %s", said)
		}
		return localtest.Contains(string(said), "since it lacks s3 already")
	})
}
