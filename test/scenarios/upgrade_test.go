package scenarios_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// nextRelease builds the program as it is, but for supporting one more cluster format.
func nextRelease(t *testing.T) string {
	dir := t.TempDir()
	source, err := filepath.Abs("../../internal/data/cluster/format.go")
	localtest.Must(t, err)
	text, err := os.ReadFile(source)
	localtest.Must(t, err)
	edited, overlay, program := filepath.Join(dir, "format.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "wattshed")
	localtest.Must(t, os.WriteFile(edited, regexp.MustCompile(`NewestFormat Format = \d+`).ReplaceAll(text, []byte("$0 + 1")), 0o600))
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{source: edited}})
	localtest.Must(t, err)
	localtest.Must(t, os.WriteFile(overlay, replacements, 0o600))
	if output, err := exec.Command("go", "build", "-pgo=off", "-overlay", overlay, "-o", program, "../../cmd/wattshed").CombinedOutput(); err != nil {
		t.Fatalf("building the next release: %v\n%s", err, output)
	}
	return program
}

// startAs runs a cluster of some program, whose processes start again as whichever was installed last.
func startAs(t *testing.T, program string, settings ...string) *rig {
	return startWith(t, program, local.Config{Routers: 2, Settings: append(settings, "--autopilot=false")})
}

func startWith(t *testing.T, program string, config local.Config) *rig {
	config.Dir, config.Binary = t.TempDir(), filepath.Join(t.TempDir(), "wattshed")
	r := &rig{T: t, acked: map[key]bool{}, config: config}
	r.install(program)
	var err error
	r.Cluster, err = local.Start(t.Context(), r.config)
	r.must(err)
	t.Cleanup(r.Close)
	localtest.AwaitAllUp(t, r.Cluster)
	r.api = localtest.Client(t, r.Cluster)
	return r
}

func (r *rig) install(program string) {
	r.must(os.RemoveAll(r.config.Binary))
	r.must(os.Symlink(program, r.config.Binary))
}

func (r *rig) restartAs(program string, names ...string) {
	r.Helper()
	r.install(program)
	for _, name := range names {
		p := r.Process(name)
		p.Stop()
		r.must(p.Start())
		r.must(p.WaitReady(r.Context()))
		r.awaitStates("up", name)
	}
}

func (r *rig) logsOf(names ...string) string {
	var all []byte
	for _, name := range names {
		log, err := os.ReadFile(r.Process(name).LogFile())
		r.must(err)
		all = append(all, log...)
	}
	return string(all)
}

func (r *rig) awaitExit(name string) {
	r.Helper()
	localtest.Eventually(r.T, func() error {
		if r.Process(name).Running() {
			return fmt.Errorf("%s still runs", name)
		}
		return nil
	})
}

func TestARollingUpgradeAndAStepBackRefuseNoWrite(t *testing.T) {
	breadth.FullOnly(t, "builds the program a second time")
	t.Parallel()
	checkRollingUpgrade(t, localtest.Binary(t), nextRelease(t), cluster.NewestFormat+1)
}

// checkRollingUpgrade takes a cluster under load to the next program and its format, with one step back on the way.
func checkRollingUpgrade(t *testing.T, present, next string, format cluster.Format) {
	r := startAs(t, present, "--late-window=20s")
	stop := r.load(r.api)
	raised := func() error {
		return localtest.Contains(r.logsOf("s1", "s2", "s3"), fmt.Sprint("format=", format))
	}

	r.restartAs(next, "s1", "r1", "s2")
	r.restartAs(present, "s1")
	r.restartAs(next, "s3", "r2")
	r.split("m") // The control leader has heard of every node by the time that this commits.
	if raised() == nil {
		t.Fatal("the format rose while a node ran the older program")
	}
	r.restartAs(next, "s1")
	localtest.Eventually(t, raised)

	r.install(present)
	for _, name := range []string{"s2", "r1"} {
		r.Process(name).Stop()
		r.must(r.Process(name).Start())
		r.awaitExit(name)
		r.must(localtest.Contains(r.logsOf(name), "too old for the cluster's format"))
	}
	r.restartAs(next, "s2", "r1")
	stop()
	r.audit()
}
