package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// logToPipe restarts a process with its log in a pipe, and returns the pipe's only other end.
func logToPipe(t *testing.T, p *local.Process) *os.File {
	p.Stop()
	must(t, os.Remove(p.LogFile()))
	must(t, syscall.Mkfifo(p.LogFile(), 0o600))
	defer os.Remove(p.LogFile())
	pipe, err := os.OpenFile(p.LogFile(), os.O_RDWR, 0)
	must(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	must(t, p.Start())
	return pipe
}

func TestALogThatNobodyReadsStopsNothing(t *testing.T) {
	t.Parallel()
	for name, neglect := range map[string]func(*os.File){
		"its pipe is full": func(pipe *os.File) {
			_ = pipe.SetWriteDeadline(time.Now().Add(time.Second))
			for err := error(nil); err == nil; {
				_, err = pipe.Write([]byte{'\n'})
			}
		},
		"its reader has gone": func(pipe *os.File) { _ = pipe.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, local.Config{Stores: 1})
			pipes := []*os.File{logToPipe(t, c.Process("s1")), logToPipe(t, c.Process("r1"))}
			must(t, c.WaitReady(t.Context()))
			for _, pipe := range pipes {
				neglect(pipe)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			api := localtest.Client(t, c)
			scheme, err := api.Change(ctx, "split", client.Change{Split: 1, At: []string{"m"}})
			must(t, err)
			time.Sleep(time.Until(scheme.Effective))
			result, err := api.WriteLines(ctx, fmt.Appendf(nil, "r,meter=m1 load=1 %d\n", time.Now().UnixNano()), client.Nanoseconds)
			if err != nil || result.Accepted != 1 {
				t.Errorf("got %+v: %v", result, err)
			}
		})
	}
}

func TestALogSaysHowManyLinesItLacks(t *testing.T) {
	t.Parallel()
	const lines = 2 * logBacklog
	reader, writer := io.Pipe()
	log, end := NewLog(writer, func(out io.Writer) slog.Handler { return slog.NewTextHandler(out, nil) })
	for range lines {
		log.Info("kept")
	}
	// Once two lines have been read, the queue has room for Flush's mark.
	first := make([]byte, 1024)
	var text []byte
	for range 2 {
		n, _ := reader.Read(first)
		text = append(text, first[:n]...)
	}
	go func() {
		end.Flush()
		_ = writer.Close()
	}()
	rest, err := io.ReadAll(reader)
	must(t, err)
	kept := strings.Count(string(text)+string(rest), "msg=kept")
	if want := fmt.Sprintf("lines=%d\n", lines-kept); kept < logBacklog || !strings.HasSuffix(string(rest), want) {
		t.Errorf("%d lines were kept, and the log ends in %q", kept, rest[max(0, len(rest)-200):])
	}
}
