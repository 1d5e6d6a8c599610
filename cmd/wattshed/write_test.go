package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestAPipeOutlastsItsRouterAndEndsAtASignal(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	router, at := c.Process("r1"), time.Now().UnixNano()
	write := exec.CommandContext(t.Context(), localtest.Binary(t), "write", "--url", router.URL())
	var summary strings.Builder
	write.Stdout = &summary
	pipe, inErr := write.StdinPipe()
	notes, outErr := write.StderrPipe()
	localtest.Must(t, errors.Join(inErr, outErr, write.Start()))
	said := bufio.NewReader(notes)
	hear := func(want string) {
		t.Helper()
		line, _ := said.ReadString('\n')
		localtest.Must(t, localtest.Contains(line, want))
	}

	router.Kill()
	fmt.Fprintf(pipe, "m,meter=a load=1 %d\n", at)
	hear("Holding 1 points")
	fmt.Fprintf(pipe, "m,meter=b load=1 %d\nm,meter=c load=1 %d", at, at/10)
	localtest.Must(t, router.Start())
	hear("answered for all")
	localtest.Must(t, write.Process.Signal(syscall.SIGTERM))
	hear("nothing after line 2 was sent: stopped by a signal")
	_, _ = io.Copy(io.Discard, said)
	if err := write.Wait(); write.ProcessState.ExitCode() != exitFailure || !strings.HasPrefix(summary.String(), "2 stored") {
		t.Errorf("write ended with %v and %q", err, &summary)
	}
	expect(t, "query meters --prefix= --url "+router.URL(), "", 0, "METER\na\nb\n")

	url := " --url " + router.URL()
	long := fmt.Sprintf("m,meter=d load=1 %d\n%s\nm,meter=e load=1 %[1]d", at, strings.Repeat("x", 3<<20))
	next := tempFile(t, fmt.Sprintf("m,meter=S\xfcd load=1 %d", at))
	expect(t, "write --encoding latin1 - "+next+url, long, exitFailure, "3 stored", "line 2: the line is longer")
	expect(t, "query meters --prefix S"+url, "", 0, "Süd")
	expect(t, "write"+url, "meter,time,load", exitFailure, "--format csv")
	if output := expect(t, "write --format csv"+url, "meter,time,load\na,1801483200,x", exitFailure, `"x"`); strings.Contains(output, "--format") {
		t.Errorf("a bad value drew the advice %s", output)
	}
}

func TestAWriterThatStopsDoesNotWaitForMoreInput(t *testing.T) {
	quiet, pipe := io.Pipe()
	defer pipe.Close()
	root, said := newRootCommand(), new(strings.Builder)
	root.SetArgs([]string{"write", "--retry-for=0", "--batch=1", "--url=" + closedURL(t)})
	root.SetIn(io.MultiReader(strings.NewReader("m,meter=a load=1 1\n"), quiet))
	root.SetOut(said)
	root.SetErr(said)
	if status := execute(t.Context(), root); status != exitFailure || localtest.Contains(said.String(), "1 unavailable", "nothing after line 1") != nil {
		t.Errorf("write ended with status %d and %q", status, said)
	}
}

func TestAWriteThatFailsNamesTheFilesThatItHasNotRead(t *testing.T) {
	root, said := newRootCommand(), new(strings.Builder)
	root.SetArgs([]string{"write", "--retry-for=0", "--url=" + closedURL(t), "-", "b.lp", "c.lp"})
	root.SetIn(strings.NewReader("m,meter=a load=1 1\n"))
	root.SetOut(said)
	root.SetErr(said)
	if status := execute(t.Context(), root); status != exitFailure || localtest.Contains(said.String(), "not read: b.lp, c.lp") != nil {
		t.Errorf("write ended with status %d and %q", status, said)
	}
}

// closedURL is that of a server which has stopped.
func closedURL(t *testing.T) string {
	t.Helper()
	server := httptest.NewServer(nil)
	server.Close()
	return server.URL
}
