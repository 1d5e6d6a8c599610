package main

import (
	"io"
	"testing"
	"time"
)

func TestAServerThatCannotStartEndsThoughItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	unread, log := io.Pipe()
	defer unread.Close()
	root, status := newRootCommand(), make(chan int, 1)
	root.SetArgs([]string{"cold-store", "--dir", t.TempDir(), "--listen", "0.0.0.0:1"})
	root.SetErr(log)
	go func() { status <- execute(t.Context(), root) }()
	select {
	case got := <-status:
		if got != exitFailure {
			t.Errorf("it ended with status %d", got)
		}
	case <-time.After(time.Minute):
		t.Error("it has not ended")
	}
}
