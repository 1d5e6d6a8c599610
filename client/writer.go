package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Defaults for the zero values of WriterConfig.
const (
	DefaultBatchLines = 5000
	DefaultFlushEvery = time.Second
)

// maxBatchBytes keeps a batch of long lines well inside a router's limit.
const maxBatchBytes = 4 << 20

// WriterConfig tunes a Writer. The zero value is usable.
type WriterConfig struct {
	// BatchLines is the most lines in one request.
	BatchLines int
	// FlushEvery is the longest that a line waits for its batch to fill.
	FlushEvery time.Duration
	// Parallel is the most requests in flight, 1 by default. With more, which of
	// two conflicting points counts as the first is left to chance.
	Parallel int
	// Precision is the unit of the timestamps given to AddLine, nanoseconds by default.
	Precision Precision
	// OnResult receives the outcome of each batch, one call at a time. Its
	// Lines hold the references that the caller gave with the points.
	OnResult func(Result)
}

// Writer gathers points into batches and sends them in the background. Adding
// blocks while Parallel requests are in flight. It is safe for concurrent use.
type Writer struct {
	client   *Client
	config   WriterConfig
	ctx      context.Context
	requests *errgroup.Group
	reports  sync.Mutex

	mu         sync.Mutex
	body       []byte
	references []int
	timer      *time.Timer
}

// NewWriter starts a Writer. It stops at the first batch whose retries run out.
func (c *Client) NewWriter(ctx context.Context, config WriterConfig) *Writer {
	config.BatchLines = cmp.Or(config.BatchLines, DefaultBatchLines)
	config.FlushEvery = cmp.Or(config.FlushEvery, DefaultFlushEvery)
	config.Precision = cmp.Or(config.Precision, Nanoseconds)
	w := &Writer{client: c, config: config}
	w.requests, w.ctx = errgroup.WithContext(ctx)
	w.requests.SetLimit(max(config.Parallel, 1))
	return w
}

// Add queues a point. The reference, such as a row number, names it in a
// Refusal. An error means that the Writer has stopped.
func (w *Writer) Add(p Point, reference int) error {
	if w.config.Precision != Nanoseconds {
		return errors.New("a Writer takes points only at nanosecond precision")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	body, err := p.AppendLine(w.body, w.client.config.MeterTag)
	if err != nil {
		w.refuse(reference, err.Error())
		return nil
	}
	return w.queue(body, reference)
}

// AddLine queues one line of line protocol, as Add queues a point.
func (w *Writer) AddLine(line []byte, reference int) error {
	line = bytes.TrimSuffix(line, []byte{'\n'})
	if bytes.IndexByte(line, '\n') >= 0 {
		w.refuse(reference, "the line holds a line break")
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.queue(append(append(w.body, line...), '\n'), reference)
}

// Close sends what is queued and waits for every outcome. It returns an error
// if some point has no final outcome. No point may be added afterwards.
func (w *Writer) Close() error {
	w.flush()
	return w.requests.Wait()
}

func (w *Writer) queue(body []byte, reference int) error {
	w.body, w.references = body, append(w.references, reference)
	if len(w.references) == 1 {
		w.timer = time.AfterFunc(w.config.FlushEvery, w.flush)
	}
	if len(w.references) < w.config.BatchLines && len(w.body) < maxBatchBytes {
		return nil
	}
	w.flushLocked()
	return context.Cause(w.ctx)
}

func (w *Writer) flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flushLocked()
}

func (w *Writer) flushLocked() {
	body, references := w.body, w.references
	if len(references) == 0 {
		return
	}
	w.timer.Stop()
	w.body, w.references = make([]byte, 0, len(body)+len(body)/8), make([]int, 0, len(references))
	w.requests.Go(func() error {
		result, err := w.client.WriteLines(w.ctx, body, w.config.Precision)
		for i := range result.Refused {
			result.Refused[i].renumber(func(line int) int { return references[line-1] })
		}
		w.report(result)
		return err
	})
}

func (w *Writer) refuse(reference int, detail string) {
	w.report(Result{Refused: []Refusal{{Reason: Invalid, Lines: []int{reference}, Detail: fmt.Sprintf("line %d: %s", reference, detail)}}})
}

func (w *Writer) report(result Result) {
	if w.config.OnResult != nil {
		w.reports.Lock()
		defer w.reports.Unlock()
		w.config.OnResult(result)
	}
}
