package daemon

import (
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const (
	// logBacklog is how many lines may wait for the log's reader. Those of admins' actions may make that actionBacklog.
	logBacklog, actionBacklog = 4096, 4 * logBacklog
	// logPatience is how long a task waits for its line to be written, so that a working log has the
	// line even if the process is then killed.
	logPatience = 20 * time.Millisecond
	// lastWords is how long a process that ends waits for its log.
	lastWords = 5 * time.Second
)

// logQueue keeps a stalled log, on a hung disk or in a pipe that nobody reads, from blocking the
// tasks that write to it.
type logQueue struct {
	lines   chan logLine
	behind  atomic.Bool // a line has been waited for in vain, and some are still to be written
	dropped atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

// LogEnd is how a process writes what its log must not drop: its last words, and the actions of admins.
type LogEnd struct {
	queue   *logQueue
	actions *slog.Logger
}

// Write waits up to lastWords for the text and all before it to be written.
func (e LogEnd) Write(text []byte) (int, error) {
	e.queue.put(text, actionBacklog).await(lastWords)
	return len(text), nil
}

// Flush waits up to lastWords for all that has been logged to be written.
func (e LogEnd) Flush() { _, _ = e.Write(nil) }

// hasRoom reports whether the line of an action would be kept. Editors leave room for admins, and those for the actions under way.
func (e LogEnd) hasRoom(scope auth.Scope) bool {
	if scope == auth.Edit {
		return len(e.queue.lines) < actionBacklog/2
	}
	return len(e.queue.lines) < actionBacklog-logBacklog
}

// NewLog returns a logger that never waits for long.
func NewLog(out io.Writer, format func(io.Writer) slog.Handler) (*slog.Logger, LogEnd) {
	q := &logQueue{lines: make(chan logLine, actionBacklog)}
	go q.drain(out, slog.New(format(out)))
	return slog.New(format(logWriter{q, logBacklog})), LogEnd{q, slog.New(format(logWriter{q, actionBacklog}))}
}

// A logWriter drops its lines while so many wait.
type logWriter struct {
	*logQueue
	backlog int
}

func (q logWriter) Write(text []byte) (int, error) {
	if line := q.put(text, q.backlog); !q.behind.Load() && !line.await(logPatience) {
		q.behind.Store(true)
	}
	return len(text), nil
}

func (q *logQueue) put(text []byte, backlog int) logLine {
	line := logLine{slices.Clone(text), make(chan struct{})}
	if len(q.lines) < backlog {
		select {
		case q.lines <- line:
			return line
		default:
		}
	}
	q.dropped.Add(1)
	return line
}

func (l logLine) await(patience time.Duration) (written bool) {
	select {
	case <-l.written:
		return true
	case <-time.After(patience):
		return false
	}
}

func (q *logQueue) drain(out io.Writer, direct *slog.Logger) {
	for line := range q.lines {
		_, _ = out.Write(line.text) // There is nowhere to report a failure.
		if len(q.lines) == 0 {
			if dropped := q.dropped.Swap(0); dropped > 0 {
				direct.Error("the log fell behind, and lacks some lines", "lines", dropped)
			}
			q.behind.Store(false)
		}
		close(line.written)
	}
}
