package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// Defaults for the zero values of WriterConfig.
const (
	DefaultBatchLines  = 5000
	DefaultFlushEvery  = time.Second
	DefaultBufferBytes = 64 << 20
)

const (
	// maxBatchBytes keeps a batch of long lines well inside a router's limit.
	maxBatchBytes = 4 << 20
	// maxQueued is how many batches wait while the cluster takes all that it is sent. More would only add delay.
	maxQueued = 2
	// referenceBytes is the memory that a line needs beside its text.
	referenceBytes = 8
)

var errClosed = errors.New("the Writer is closed")

// WriterConfig tunes a Writer. The zero value is usable.
type WriterConfig struct {
	// BatchLines is the most lines in one request.
	BatchLines int
	// FlushEvery is the longest that a line waits for its batch to fill.
	FlushEvery time.Duration
	// Parallel is the most requests in flight, 1 by default. With more, which of two conflicting points counts as the
	// first is left to chance. So it is while some partitions are unavailable, when more requests are made.
	Parallel int
	// BufferBytes is the most that the Writer holds while the cluster cannot take it.
	BufferBytes int
	// Precision is the unit of the timestamps given to AddLine, nanoseconds by default.
	Precision Precision
	// OnResult receives the outcome of each batch, in parts if some of its points are held for long. Its
	// Lines hold the references that the caller gave with the points.
	// Without it, Close returns an error if any point was refused.
	OnResult func(Result)
	// OnBacklog is called every few seconds while points are held for a retry, and with no points once that is over.
	// It and OnResult get one call at a time, and must not call the Writer.
	OnBacklog func(Backlog)
}

// Backlog describes the points that a Writer has taken and the cluster has not.
type Backlog struct {
	Points int
	// Since is when the trouble began, and Cause is the latest failure.
	Since time.Time
	Cause error
	// Full means that adding is blocked.
	Full bool
}

// Writer gathers points into batches and sends them in the background. Every point that it takes gets an outcome.
// Adding blocks while it has no room. It is safe for concurrent use.
type Writer struct {
	client *Client
	config WriterConfig
	ctx    context.Context
	stop   context.CancelCauseFunc
	// asideTurns limits the requests of the batches that have stepped aside.
	asideTurns chan struct{}

	reports sync.Mutex
	refused int
	example Refusal
	toldAt  time.Time // when OnBacklog was last told of points, unless it has been told of none since

	mu      sync.Mutex
	changed sync.Cond
	closed  bool
	queue   []*batch // not yet sent; points are added to the last
	// These count the batches that have been sent and have no outcome: all, those that later ones wait for, those
	// that have failed, and those of them that have stepped aside.
	live, inTurn, failing, aside int
	// gathering waits for a turn aside, and meanwhile takes the lines of others that step aside.
	gathering *batch
	bytes     int
	backlog   Backlog
	lastSize  struct{ bytes, lines int }
	// giveUp runs from Close, or from the last outcome or stored point since then.
	giveUp *time.Timer
	err    error
}

// NewWriter starts a Writer. Unless the client has a RetryFor, it retries for as long as it is open, and then until
// DefaultRetryFor passes with no outcome. It stops when the context ends, when retries run out, or at an error that no
// retry can mend, such as a wrong token. It then reports the points that it holds as retryable.
func (c *Client) NewWriter(ctx context.Context, config WriterConfig) *Writer {
	config.BatchLines = cmp.Or(config.BatchLines, DefaultBatchLines)
	config.FlushEvery = cmp.Or(config.FlushEvery, DefaultFlushEvery)
	config.BufferBytes = cmp.Or(config.BufferBytes, DefaultBufferBytes)
	config.Precision, config.Parallel = cmp.Or(config.Precision, Nanoseconds), max(config.Parallel, 1)
	w := &Writer{client: c, config: config, asideTurns: make(chan struct{}, maxAsideRequests)}
	w.changed.L = &w.mu
	w.ctx, w.stop = context.WithCancelCause(ctx)
	context.AfterFunc(w.ctx, func() { w.update(func() {}) })
	return w
}

// Add queues a point. The reference, such as a row number, names it in a
// Refusal. An error means that the Writer has stopped, and has not taken the point.
func (w *Writer) Add(p Point, reference int) error {
	if w.config.Precision != Nanoseconds {
		return errors.New("a Writer takes points only at nanosecond precision")
	}
	return w.add(reference, func(body []byte) ([]byte, error) { return p.AppendLine(body, w.client.config.MeterTag) })
}

// AddLine queues one line of line protocol, as Add queues a point.
func (w *Writer) AddLine(line []byte, reference int) error {
	return w.add(reference, func(body []byte) ([]byte, error) {
		line = bytes.TrimSuffix(line, []byte{'\n'})
		if bytes.IndexByte(line, '\n') >= 0 {
			return body, errors.New("the line holds a line break")
		}
		return append(append(body, line...), '\n'), nil
	})
}

// Stopped is closed once the Writer has stopped. Close then says why.
func (w *Writer) Stopped() <-chan struct{} { return w.ctx.Done() }

// Close sends what is queued and waits for every outcome. It returns an error
// if some point has no final outcome. No point may be added afterwards.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed && w.client.config.RetryFor == 0 {
		w.giveUp = time.AfterFunc(DefaultRetryFor, func() { w.update(func() { w.stop(w.backlog.Cause) }) })
		defer w.giveUp.Stop()
	}
	w.closed = true
	w.changed.Broadcast()
	for w.launch(); w.live > 0; {
		w.changed.Wait()
	}
	w.stop(errClosed)
	w.reports.Lock()
	defer w.reports.Unlock()
	if w.err == nil && w.refused > 0 {
		return fmt.Errorf("%d points were refused, among them %s", w.refused, w.example)
	}
	return w.err
}

func (w *Writer) add(reference int, spell func(body []byte) ([]byte, error)) error {
	w.mu.Lock()
	b, err := w.openBatch()
	if err != nil {
		w.mu.Unlock()
		return err
	}
	body, err := spell(b.body)
	if err == nil {
		size := len(body) - len(b.body) + referenceBytes
		b.body, b.references = body, append(b.references, reference)
		w.account(b, b.bytes+size, b.points+1)
		if w.isFull(b) || w.bytes >= w.config.BufferBytes {
			b.due = true
			w.launch()
		}
	}
	w.mu.Unlock()
	if err != nil {
		w.report(Result{Refused: []Refusal{{Reason: Invalid, Lines: []int{reference}, Detail: fmt.Sprintf("line %d: %v", reference, err)}}})
	}
	return nil
}

func (w *Writer) isFull(b *batch) bool {
	return len(b.references) >= w.config.BatchLines || len(b.body) >= maxBatchBytes
}

// openBatch waits for room, and returns the batch to add to. The lock is held.
func (w *Writer) openBatch() (*batch, error) {
	for {
		switch {
		case w.closed:
			return nil, errClosed
		case w.ctx.Err() != nil:
			return nil, context.Cause(w.ctx)
		case w.bytes >= w.config.BufferBytes:
		case len(w.queue) > 0 && !w.isFull(w.queue[len(w.queue)-1]):
			return w.queue[len(w.queue)-1], nil
		case len(w.queue) < maxQueued || w.failing > 0:
			b := &batch{body: make([]byte, 0, w.lastSize.bytes+w.lastSize.bytes/8), references: make([]int, 0, w.lastSize.lines)}
			b.flush = time.AfterFunc(w.config.FlushEvery, func() { w.update(func() { b.due = true }) })
			w.queue = append(w.queue, b)
			return b, nil
		}
		w.changed.Wait()
	}
}

// update makes a change under the lock, and then lets all that waited for it go on.
func (w *Writer) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	w.launch()
	w.changed.Broadcast()
}

// account sets what a batch holds. The lock is held.
func (w *Writer) account(b *batch, bytes, points int) {
	w.bytes, w.backlog.Points = w.bytes+bytes-b.bytes, w.backlog.Points+points-b.points
	b.bytes, b.points = bytes, points
}

func (w *Writer) report(result Result) {
	w.reports.Lock()
	defer w.reports.Unlock()
	if w.config.OnResult != nil {
		w.config.OnResult(result)
		return
	}
	for _, refusal := range result.Refused {
		w.refused, w.example = w.refused+len(refusal.Lines), refusal
	}
}
