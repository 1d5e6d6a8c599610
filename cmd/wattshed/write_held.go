package main

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

const (
	// holdAfter is how long a wait lasts before the input is read ahead.
	holdAfter = 2 * time.Second
	// maxHeldChunks allows for a pipe that brings a line at a time.
	maxHeldChunks = 1 << 18
)

// heldInput reads on demand, or ahead while the command waits for the cluster. That keeps its writer going, and shows when it has ended.
type heldInput struct {
	in     io.Reader
	chunks chan []byte // closed once nothing more is read ahead
	err    error       // that ended the reading ahead, if any
	rest   []byte
}

// hold reads ahead, after telling of it, until release is called or as much is held as a Writer would hold. Nothing may be read before that call.
// The context ends some grace after the input.
func (h *heldInput) hold(ctx context.Context, grace time.Duration, tell func()) (_ context.Context, release func()) {
	ctx, release = context.WithCancel(ctx)
	h.chunks = make(chan []byte, maxHeldChunks)
	go func() {
		defer close(h.chunks)
		select {
		case <-ctx.Done():
			return
		case <-time.After(holdAfter):
			tell()
		}
		room := make([]byte, textChunkBytes)
		for held := 0; h.err == nil && ctx.Err() == nil && held < client.DefaultBufferBytes && len(h.chunks) < maxHeldChunks; {
			var n int
			n, h.err = h.in.Read(room)
			h.chunks <- bytes.Clone(room[:n])
			held += n
		}
		if h.err != nil {
			time.AfterFunc(grace-holdAfter, release)
		}
	}()
	return ctx, release
}

func (h *heldInput) Read(p []byte) (int, error) {
	for len(h.rest) == 0 && h.chunks != nil {
		var more bool
		if h.rest, more = <-h.chunks; !more {
			h.chunks = nil
		}
	}
	switch {
	case len(h.rest) > 0:
		n := copy(p, h.rest)
		h.rest = h.rest[n:]
		return n, nil
	case h.err != nil:
		return 0, h.err
	}
	return h.in.Read(p)
}
