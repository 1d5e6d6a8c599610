package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/dirlock"
)

func TestAnOperatorManagesASecureCluster(t *testing.T) {
	c := localtest.Start(t, local.Config{Stores: 4, Secure: true, Settings: []string{"--lead", "1s", "--autopilot=false"}})
	t.Setenv("WATTSHED_URL", c.RouterURLs()[0])
	expect(t, "init --stores 4", "", exitFailure, "--ca")
	t.Setenv("WATTSHED_CA", filepath.Join(c.CredentialsDir(), auth.AuthorityFile))
	expect(t, "status", "", exitFailure, "needs a read token")
	t.Setenv("WATTSHED_TOKEN", c.ClientConfig().Token)
	expect(t, "status --wait 1m", "", 0, "s4", "leads control", "Settled")
	expect(t, "status --json", "", 0, `"name":"r1"`)

	first := expect(t, "split 1 --at g --at p --request-id a --json", "", 0, `"version":2`)
	expect(t, "split 1 --at g --at p --request-id a --json", "", 0, first)
	expect(t, "split 1 --at k", "", exitFailure, "409")
	expect(t, "merge 2 3", "", 0, "Scheme 3")
	expect(t, "move 4 --to s4", "", 0, "Scheme 4")
	expect(t, "partitions", "", 0, `["", "p")`, `["p", top)`)
	expect(t, "schemes --last 3", "", 0, "split 1", "merge", "move 4")
	expect(t, "schemes --plan", "", 0, "autopilot would")

	reader := strings.TrimSpace(expect(t, "token create grafana --scope read", "", 0, "wst_"))
	expect(t, "token list", "", 0, "grafana  read")
	expect(t, "retire s4 --token "+reader, "", exitFailure, "403")
	expect(t, "token revoke grafana", "", 0)
	expect(t, "status --token "+reader, "", exitFailure, "revoked")
	expect(t, "retire s4 --wait 1m", "", 0, "its disk can go")
}

func TestARetentionIsShortenedOnlyWithConsent(t *testing.T) {
	t.Setenv("WATTSHED_URL", localtest.Start(t, local.Config{Stores: 1}).RouterURLs()[0])
	t.Setenv("WATTSHED_YES", "true")
	expect(t, "settings --cold-retention 30d", "", exitUsage, "WATTSHED_YES", "only from the command line")
	t.Setenv("WATTSHED_YES", "")
	expect(t, "settings --config "+tempFile(t, "hot-retention: 1h"), "", exitFailure, "line 1", "--hot-retention only from the command line")
	expect(t, "settings --cold-retention 30d", "", exitFailure, "will be deleted", "nothing was changed")
	expect(t, "settings --hot-retention 1d", "no\n", exitFailure, "lose their full resolution")
	expect(t, "settings", "", 0, " 7d\n", " 1096d\n")
	expect(t, "settings --hot-retention 14d --autopilot=false", "", 0, " 14d\n", "autopilot       false")
	expect(t, "settings --cold-retention 30d", "yes\n", 0, " 30d\n")
	expect(t, "settings --cold-retention 20d --yes", "", 0, "will be deleted", " 20d\n")
	expect(t, "settings --cold-retention 2d --yes", "", exitUsage, "at least the hot-retention")
}

func TestTheProcessesOfUpAreRestartedAndEndEvenWhenItIsKilled(t *testing.T) {
	free, err := ports.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	up := exec.CommandContext(t.Context(), localtest.Binary(t), "up", "--dir", dir, "--stores", "1", "--http", free)
	output, err := up.StdoutPipe()
	if err = errors.Join(err, up.Start()); err != nil {
		t.Fatal(err)
	}
	if line, _ := bufio.NewReader(output).ReadString('\n'); !strings.Contains(line, free) {
		t.Fatalf("up began with %q", line)
	}
	expect(t, fmt.Sprintf("cold-store --listen %s --dir %s/s1", free, dir), "", exitFailure, "another wattshed process")
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", up.Process.Pid))
	var children []string
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		children = append(children, strings.Fields(string(text))...)
	}
	if len(children) != 3 {
		t.Errorf("up has the children %q", children)
	}
	for _, child := range children {
		pid, err := strconv.Atoi(child)
		localtest.Must(t, err)
		localtest.Must(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	expect(t, "write --url http://"+free, fmt.Sprint("m,meter=a load=1 ", time.Now().UnixNano()), 0, "1 stored")
	_, _ = up.Process.Kill(), up.Wait()
	for _, name := range []string{"s1", "r1", local.ColdStore} {
		localtest.Eventually(t, func() error {
			lock, err := dirlock.Take(filepath.Join(dir, name))
			if err != nil {
				return err
			}
			return lock.Close()
		})
	}
}
