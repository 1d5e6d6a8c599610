package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
)

// nginxConfig is a plain proxy_pass, which speaks HTTP/1.0 to the router and takes bodies of 1 MiB. It keeps no answer
// on disk, so that a router is still sending while a test reads.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server { listen %s;
    location / { proxy_pass %s; proxy_max_temp_file_size 0; }
    location /old/ { rewrite ^/old(.*) $1 permanent; }
    location /closed/ { default_type text/html; return 200 "<p>Back soon"; }
} }`

func startNginx(t *testing.T, upstream string) (url string) {
	free, err := ports.Reserve()
	localtest.Must(t, err)
	config := tempFile(t, fmt.Sprintf(nginxConfig, free, upstream))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", filepath.Dir(config), "-c", config, "-e", "stderr")
	nginx.Stderr = t.Output()
	localtest.Must(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	return "http://" + free
}

// tripwire calls a function at the first write, and discards all.
type tripwire func()

func (trip tripwire) Write(p []byte) (int, error) {
	trip()
	return len(p), nil
}

func TestThroughNginxSuccessIsOnlyWhatHappened(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not installed")
	}
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	router, at := c.Process("r1"), time.Now().Add(-time.Minute).UnixNano()
	url := startNginx(t, router.URL())

	var lines strings.Builder
	for i := range 200_000 {
		fmt.Fprintf(&lines, "m,meter=%0120d load=1 %d\n", i%100, at+int64(i))
	}
	expect(t, "write --batch 20000 --url "+url, lines.String(), 0, "200,000 stored")
	for _, change := range []string{"settings --autopilot=false", "split 1 --at m", "retire s1", "token revoke a", "write"} {
		expect(t, change+" --url "+url+"/old", "m,meter=a load=1 1", exitFailure, "redirects to")
		expect(t, change+" --url "+url+"/closed", "m,meter=a load=1 1", exitFailure, "not a router's")
	}
	output := filepath.Join(t.TempDir(), "all.csv")
	expect(t, "query --prefix= -o "+output+" --url "+url+"/closed", "", exitFailure, "not a router's")
	if left, _ := os.ReadDir(filepath.Dir(output)); len(left) > 0 {
		t.Errorf("a failed query left %v", left)
	}
	expect(t, "query --prefix= -o "+output+" --url "+url, "", 0)
	if text, _ := os.ReadFile(output); strings.Count(string(text), "\n") != 200_001 {
		t.Errorf("the whole export has %d bytes", len(text))
	}

	// Both exports are under way when the router is killed.
	plain, err := http.Get(url + "/v1/readings?prefix=&format=csv&from=2000-01-01T00:00:00Z&to=2100-01-01T00:00:00Z")
	localtest.Must(t, err)
	defer plain.Body.Close()
	root, said := newRootCommand(), new(strings.Builder)
	root.SetArgs([]string{"query", "--prefix=", "--format=csv", "--url", url})
	root.SetOut(tripwire(sync.OnceFunc(router.Kill)))
	root.SetErr(said)
	if status := execute(t.Context(), root); status != exitFailure || !strings.Contains(said.String(), "incomplete") {
		t.Errorf("a cut export ended with status %d and %q", status, said)
	}
	if n, err := io.Copy(io.Discard, plain.Body); err == nil {
		t.Errorf("a cut answer of %d bytes ended as a whole one does", n)
	}
}
