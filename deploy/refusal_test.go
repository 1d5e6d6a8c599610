package deploy

import (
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
	url, dir := c.Process("s1").URL(), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "ssh"), []byte("#!/bin/sh\necho no route; exit 255\n"), 0o700))
	script := exec.Command("./rolling-restart.sh", url)
	script.Env = append(os.Environ(), "PATH="+strings.Join([]string{dir, filepath.Dir(localtest.Binary(t)), os.Getenv("PATH")}, ":"))
	if said, err := script.CombinedOutput(); err == nil || !strings.Contains(string(said), "no route") {
		t.Fatalf("the script ended with %v: %s", err, said)
	}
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
