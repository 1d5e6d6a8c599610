package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

// expect runs a command line in this process, checks its exit status and that it prints each of the
// parts, and returns what it printed.
func expect(t *testing.T, line, input string, status int, parts ...string) string {
	t.Helper()
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&output)
	got := execute(t.Context(), root)
	if err := localtest.Contains(output.String(), parts...); err != nil || got != status {
		t.Errorf("wattshed %s: exit status %d, want %d with %q:\n%s", line, got, status, parts, &output)
	}
	return output.String()
}

func tempFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestHelpShowsNoDefaultForAFlagThatIsUnset(t *testing.T) {
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = slices.Concat(commands[1:], commands[0].Commands()) {
		for line := range strings.Lines(commands[0].UsageString()) {
			if strings.Contains(line, "(default 0s)") || strings.Contains(line, "(default [])") || strings.Count(line, "(default") > 1 {
				t.Errorf("%s: %s", commands[0].CommandPath(), line)
			}
		}
	}
}

func TestAMixedUpCommandLineSaysWhatToTry(t *testing.T) {
	node := "node --name n --roles store --listen 127.0.0.1:1 --http 127.0.0.1:2 --control 127.0.0.1:1 --dir " + os.DevNull
	for line, says := range map[string]string{
		"stauts":                             "Did you mean this?\n\tstatus",
		"up --store 3":                       "did you mean --stores?",
		"up -stores 3":                       "did you mean --stores?",
		"up 3":                               "takes only flags",
		"up --stores 0":                      "at least one store",
		"up --hot-retention week":            "such as 500ms, 20s, 15m, 12h or 7d",
		"node --replicas 3":                  "`wattshed init`, `wattshed restore`, `wattshed up`",
		"node":                               "For example:",
		node + " --roles stroe":              "takes control, store and router",
		node + " --http http://127.0.0.1:2":  "with no http://",
		node + " --advertise 0.0.0.0:1":      "--advertise",
		node + " --control 127.0.0.1:2":      "is an --http address",
		node + " --log-format xml":           "neither text nor json",
		"cold-store --listen 127.0.0.1:1":    "--dir is missing",
		"init --stores 2":                    "lower --replicas",
		"init --stores 3 --partitions 99999": "needs --sample-meters",
		"init --stores 3 --fields a,a":       "listed twice",
		"split north":                        "not a partition id",
		"merge 8":                            "two or more",
		"move 10 s4":                         "--to",
		"status --url localhost:8086":        "like http://127.0.0.1:8086",
		"token delete a":                     "create, list and revoke",
	} {
		expect(t, line, "", exitUsage, says, "--help")
	}
}

// A folder keeps its first control members, so two stores would stay the whole of control after a third was added.
func TestUpRefusesWrongSettingsBeforeItLaysOutACluster(t *testing.T) {
	dir := t.TempDir()
	up := exec.CommandContext(t.Context(), localtest.Binary(t), "up", "--dir", dir, "--keep-raw", "--stores", "2", "--replicas", "3")
	output, _ := up.CombinedOutput()
	localtest.Must(t, localtest.Contains(string(output), "3 replicas need"))
	if _, err := os.Stat(filepath.Join(dir, "cluster.json")); err == nil || up.ProcessState.ExitCode() != 2 {
		t.Errorf("up ended with %v, and looking for its plan gave %v", up.ProcessState, err)
	}
}

func TestTheCommandLineBeatsTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	file := tempFile(t, "stores: 1\nreplicas: 5\nzone: a setting of another command\n")
	expect(t, "init --config "+file, "", exitUsage, "5 replicas need at least as many --stores, not 1")
	t.Setenv("WATTSHED_CONFIG", file)
	t.Setenv("WATTSHED_REPLICAS", "4")
	expect(t, "init", "", exitUsage, "4 replicas")
	expect(t, "init --replicas 2", "", exitUsage, "2 replicas")
	expect(t, "init --config "+tempFile(t, "stores: 5\nfields: [x, y, x]"), "", exitUsage, `"x" is listed twice`)
	expect(t, "init --config "+tempFile(t, "stores: 1\nreplicsa: 5"), "", exitFailure, `line 2: no command has a setting "replicsa"`)
	expect(t, "init --config "+tempFile(t, "stores: [1, 2]"), "", exitFailure, "plain value")
	expect(t, "init --config "+tempFile(t, "stores=1"), "", exitFailure, "flag-name: value")
	t.Setenv("WATTSHED_LEAD", "soon")
	expect(t, "init", "", exitUsage, "WATTSHED_LEAD")
}

func TestDurationsTakeDaysAndReadBackTheSame(t *testing.T) {
	for text, want := range map[string]time.Duration{"7d": 7 * day, "1d12h": 36 * time.Hour, "90s": 90 * time.Second, "1.5s": 1500 * time.Millisecond, "0": 0} {
		var first, second duration
		if first.Set(text) != nil || second.Set(first.String()) != nil || time.Duration(first) != want || second != first {
			t.Errorf("%s reads as %v and then as %v", text, &first, &second)
		}
	}
	for _, text := range []string{"", "7", "d", "1.5d", "-1d", "1d-1h", "-5s", "99999d", "65535d2000000h"} {
		if new(duration).Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestASampleIsCutAtItsQuantiles(t *testing.T) {
	flags := addClusterFlags(new(cobra.Command))
	flags.partitions, flags.sampleFile = 3, tempFile(t, "\ufeff007\r\nf\r\n\r\nb\r\nb\r\nd\r\nc\r\ne")
	if request, err := flags.request(3); err != nil || !slices.Equal(request.Cuts, []string{"c", "e"}) {
		t.Errorf("got the cuts %q (%v)", request.Cuts, err)
	}
	for content, says := range map[string]string{"a\nb\nb": "2 distinct ids", "a\n\xff": "line 2"} {
		flags.sampleFile = tempFile(t, content)
		if _, err := flags.request(3); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("%q gave %v", content, err)
		}
	}
}

func TestVersionAndCompletion(t *testing.T) {
	expect(t, "--version", "", 0, "wattshed version", "go1.")
	expect(t, "__complete sch", "", 0, "schemes")
}
