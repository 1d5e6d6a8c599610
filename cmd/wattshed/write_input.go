package main

import (
	"context"
	"io"
)

// stoppableReader ends a read that is waiting, such as on a quiet pipe, when its context does. It reads only on demand,
// so that it takes nothing from a pipe that it does not pass on.
type stoppableReader struct {
	ctx    context.Context
	in     io.Reader
	buffer []byte
}

func (r *stoppableReader) Read(p []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	if len(r.buffer) < len(p) {
		r.buffer = make([]byte, len(p))
	}
	var n int
	done, buffer := make(chan error, 1), r.buffer[:len(p)]
	go func() {
		var err error
		n, err = r.in.Read(buffer)
		done <- err
	}()
	select {
	case err := <-done:
		return copy(p, buffer[:n]), err
	case <-r.ctx.Done():
		return 0, context.Cause(r.ctx)
	}
}
