package daemon

import (
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// logBacklog is how many lines may wait for the log's reader.
	logBacklog = 4096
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

// LogEnd is how a process that is ending writes to its log.
type LogEnd struct{ queue *logQueue }

// Write waits up to lastWords for the text and all before it to be written.
func (e LogEnd) Write(text []byte) (int, error) {
	e.queue.put(slices.Clone(text)).await(lastWords)
	return len(text), nil
}

// Flush waits up to lastWords for all that has been logged to be written.
func (e LogEnd) Flush() { _, _ = e.Write(nil) }

// NewLog returns a logger that never waits for long.
func NewLog(out io.Writer, format func(io.Writer) slog.Handler) (*slog.Logger, LogEnd) {
	q := &logQueue{lines: make(chan logLine, logBacklog)}
	go q.drain(out, slog.New(format(out)))
	return slog.New(format(q)), LogEnd{q}
}

func (q *logQueue) Write(text []byte) (int, error) {
	if line := q.put(slices.Clone(text)); !q.behind.Load() && !line.await(logPatience) {
		q.behind.Store(true)
	}
	return len(text), nil
}

func (q *logQueue) put(text []byte) logLine {
	line := logLine{text, make(chan struct{})}
	select {
	case q.lines <- line:
	default:
		q.dropped.Add(1)
	}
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
