package bucket

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// stepBytes is how much a download must move in each callTimeout.
	stepBytes = 32 << 10
	// What an upload has sent may wait in buffers on the way, where its progress cannot be seen. It gets the time that
	// this takes at drainRate, in bytes a second, for up to maxBuffered.
	drainRate, maxBuffered = 32 << 10, 8 << 20
)

var errStalled = errors.New("the transfer has stalled")

// transfer is the context of a call that goes on for as long as its bytes move.
type transfer struct {
	context.Context
	cancel   context.CancelCauseFunc
	stalled  *time.Timer
	patience time.Duration
	size     int64
	moved    atomic.Int64
}

func (s *S3) newTransfer(size int64) *transfer {
	t := &transfer{size: size, patience: s.patience}
	t.Context, t.cancel = context.WithCancelCause(context.Background())
	t.stalled = time.AfterFunc(t.patience, func() { t.cancel(errStalled) })
	return t
}

func (t *transfer) end() {
	t.stalled.Stop()
	t.cancel(nil)
}

// advance counts some bytes as moved, and restarts the timeout. Bytes beyond
// maxAttempts times the size do not, so retries cannot go on for ever.
func (t *transfer) advance(bytes int, buffered int64) {
	if moved := t.moved.Add(int64(bytes)); moved <= maxAttempts*t.size {
		t.stalled.Reset(t.patience + time.Duration(min(moved, buffered)/drainRate)*time.Second)
	}
}

// fill reads all of p from a body, and returns how much came.
func (t *transfer) fill(p []byte, body io.Reader) (got int, err error) {
	for step := range slices.Chunk(p, stepBytes) {
		n, err := io.ReadFull(body, step)
		if got += n; err != nil {
			return got, err
		}
		t.advance(len(step), 0)
	}
	return got, nil
}

// uploaded is the library's progress reader: the library reads from it as many
// bytes as it is about to send.
type uploaded struct {
	*transfer
	pacer *pacer
	await func(bytes int) // may be nil
}

func (u uploaded) Read(p []byte) (int, error) {
	// A small object, such as a manifest, waits for no large one. Its own answer paces it.
	if u.size > minWindow {
		u.pacer.admit(len(p))
	}
	if u.size >= LargeUpload && u.await != nil {
		u.await(len(p))
	}
	u.advance(len(p), min(u.size, maxBuffered))
	return len(p), nil
}
