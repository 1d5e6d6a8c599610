package main

import (
	"context"
	"io"
	"os"
)

// stoppableReader ends a read that is waiting, such as on a quiet pipe, when its context does. It reads only on demand,
// so that it takes nothing from a pipe that it does not pass on. The read that it gives up may still fill its buffer.
type stoppableReader struct {
	ctx context.Context
	in  io.Reader
}

func (r *stoppableReader) Read(p []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	var n int
	done := make(chan error, 1)
	go func() {
		var err error
		n, err = r.in.Read(p)
		done <- err
	}()
	select {
	case err := <-done:
		return n, err
	case <-r.ctx.Done():
		return 0, context.Cause(r.ctx)
	}
}

// isStream reports whether the input is a pipe, a socket or a terminal, whose end may be only its writer's death.
func isStream(in io.Reader) bool {
	file, ok := in.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err != nil || !info.Mode().IsRegular()
}
