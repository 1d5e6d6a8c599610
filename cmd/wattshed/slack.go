package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a node's timed waits. While a process has work, Go's monitor thread asks
// to be woken every 20 µs, and a store that works in short bursts spends a fifth of its time on that and on the
// caches that it empties. See journal/beat.md.
const timerSlack = time.Millisecond

// A thread takes its slack from the one that made it, and the monitor is made before any Go code runs. So a node sets
// the slack and starts itself again. That is done here because only init is sure to run on the first thread, which
// holds the signal for a parent's death. A node that cannot do it only works harder.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "node" || hasSlack() {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if program, err := os.Executable(); err == nil && hasSlack() {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

func hasSlack() bool {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack) >= timerSlack
}
