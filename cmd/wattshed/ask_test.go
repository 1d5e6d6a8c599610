package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// runAdvised has a shell cut the last command in a message into words, and runs it.
func runAdvised(t *testing.T, message string) string {
	t.Helper()
	line := strings.TrimSpace(message[strings.LastIndex(message, "  wattshed ")+len("  wattshed "):])
	words, err := exec.CommandContext(t.Context(), "sh", "-c", `printf '%s\0' `+line).Output()
	localtest.Must(t, err)
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Split(strings.TrimSuffix(string(words), "\x00"), "\x00"))
	root.SetOut(&output)
	root.SetErr(&output)
	if status := execute(t.Context(), root); status != 0 {
		t.Errorf("%s exits %d: %s", line, status, &output)
	}
	return output.String()
}

func TestNothingIsSentUntilTheAdvisedCommandIsRun(t *testing.T) {
	t.Parallel()
	at := " --url " + localtest.Start(t, local.Config{Stores: 1}).RouterURLs()[0]
	when := func(minutes time.Duration) string {
		return time.Now().UTC().Add(-minutes * time.Minute).Format(time.DateTime)
	}
	for _, command := range []string{"write", "import"} {
		first := tempFile(t, "time,P,site\n"+when(9)+",1,north\n")
		second := tempFile(t, "time,P,site,\"it's, $(so)\"\n"+when(8)+",2,south,x\n"+when(7)+",3,south,y\n")
		flags := " --tz UTC --meter " + command + " --column load=P --missing a,b --ignore c --short-rows --retry-for 90s --refused " + filepath.Join(t.TempDir(), "refused")
		message := expect(t, command+" "+first+" "+second+flags+at, "", exitFailure, `"north" and "south"`, `"x" and "y"`)
		if stored := expect(t, "query --from 1h --format csv --meter "+command+at, "", 0); strings.Contains(stored, command) {
			t.Errorf("%s has sent %s", command, stored)
		}
		if said := runAdvised(t, message); !strings.Contains(said, "3 stored") {
			t.Errorf("%s said %s", command, said)
		}
	}

	table := tempFile(t, "meter,feeder,changed at\na,F2,2026-06-01\n")
	runAdvised(t, expect(t, "labels import --tz UTC "+table+at, "", exitFailure, "--column 'from=changed at'", "--label 'changed at'"))
	expect(t, "labels show"+at, "", 0, "meter,from,feeder\na,,F2\n")
}

func TestTheAdvisedCommandShowsNoSecret(t *testing.T) {
	const table = "meter,time,load,x\na,1801483200,1,p\na,1801483201,1,q\n"
	if said := expect(t, "write --dry-run --format csv --token secret --url http://ops:secret@localhost:1", table, exitFailure, "--ignore x"); strings.Contains(said, "secret") {
		t.Error(said)
	}
}
