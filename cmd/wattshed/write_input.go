package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/veltra-grid/wattshed/internal/command/lines"
)

func isNamedCSV(path string) bool {
	ending := filepath.Ext(strings.TrimSuffix(strings.ToLower(path), ".gz"))
	return ending == ".csv" || ending == ".tsv"
}

// unpack returns an input's bytes, without any gzip.
func (u *upload) unpack(in io.Reader) (raw *bufio.Reader, err error) {
	raw, u.csv.options.Checked, err = lines.Unpack(bufio.NewReaderSize(in, textChunkBytes))
	return raw, err
}

// decode returns an input's text in UTF-8.
func (u *upload) decode(raw *bufio.Reader) io.Reader {
	start, _ := raw.Peek(2) // an error comes again with the next read
	u.converts = u.decoder != transform.Nop || string(start) == "\xff\xfe" || string(start) == "\xfe\xff"
	if !u.converts && string(start) != "\xef\xbb" { // That begins the byte-order mark of UTF-8.
		return raw
	}
	return transform.NewReader(raw, unicode.BOMOverride(u.decoder))
}

// checkGzip reads a gzipped file to its end, and leaves its offset as it is. The checksum comes last, and a damaged
// value that was sent before it could not be taken back.
func checkGzip(ctx context.Context, file *os.File) error {
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	rest := &stoppableReader{ctx: ctx, in: io.NewSectionReader(file, offset, math.MaxInt64-offset)}
	text, gzipped, err := lines.Unpack(bufio.NewReaderSize(rest, textChunkBytes))
	if err != nil || !gzipped {
		return err
	}
	if _, err := io.Copy(io.Discard, text); err != nil {
		return fmt.Errorf("%w, so none of it was sent", err)
	}
	return nil
}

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
