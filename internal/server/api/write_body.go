package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/veltra-grid/wattshed/internal/data/buffer"
)

const (
	// maxBodyBytes bounds a write's body, before and after decompression.
	maxBodyBytes = 32 << 20
	// maxBodyMemory bounds the buffers of all the bodies that are being read or parsed. Those larger than
	// usualBody may fill only half of it, so that a few slow uploads cannot shut out the collectors.
	maxBodyMemory = 512 << 20
	usualBody     = 2 << 20
	// discardBuffer skips a refused body in few system calls, which are most of what a refusal costs.
	discardBuffer = 128 << 10
	// transferTimeout bounds the time that a client may take to send a body, or to read a refusal.
	transferTimeout = 30 * time.Second

	// Buffers come in sizes that double from smallestBuffer. Only those up to usualBody are pooled, since a
	// pool keeps an idle buffer of each size for every processor.
	smallestBuffer = 4 << 10
)

// A bodyError is a fault in a body that no retry will mend.
type bodyError struct {
	status  int
	message string
}

func (e *bodyError) Error() string { return e.message }

var (
	errNoRoom   = errors.New("this router is reading as many requests as it has memory for")
	errTooLarge = &bodyError{http.StatusRequestEntityTooLarge, fmt.Sprintf("a request may hold %d MB once decompressed; send smaller batches", maxBodyBytes>>20)}

	bodyBuffers buffer.Pool
	gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}
)

// bodyBudget counts the memory that bodies hold.
type bodyBudget struct{ used atomic.Int64 }

// A writeBody is a request's body. It is read whole before any of it is parsed, because a request that turns
// out too large or broken must store nothing.
type writeBody struct {
	budget *bodyBudget
	req    *http.Request
	buffer *[]byte
	text   []byte // the part of buffer that is filled
}

func (b *bodyBudget) open(w http.ResponseWriter, req *http.Request) writeBody {
	// Only a ResponseWriter that has no connection refuses a deadline.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferTimeout))
	return writeBody{budget: b, req: req}
}

// read fills text with the body, decompressed.
func (b *writeBody) read() error {
	if b.req.ContentLength > maxBodyBytes {
		return errTooLarge
	}
	encoding := strings.ToLower(b.req.Header.Get("Content-Encoding"))
	if encoding != "" && encoding != "identity" && encoding != "gzip" {
		return &bodyError{http.StatusUnsupportedMediaType, "Content-Encoding must be gzip or identity"}
	}
	if err := b.fill(b.req.Body, b.req.ContentLength); err != nil {
		return err
	}
	if encoding == "gzip" && len(b.text) > 0 {
		return b.gunzip()
	}
	if bytes.HasPrefix(b.text, []byte{0x1f, 0x8b}) {
		return &bodyError{http.StatusBadRequest, "the body is gzip, but the header Content-Encoding: gzip is missing"}
	}
	return nil
}

// gunzip starts only once the compressed body is here, so that a slow sender never holds a decompressor.
func (b *writeBody) gunzip() error {
	const usualRatio = 6
	compressed := *b
	defer compressed.release()
	b.buffer, b.text = nil, nil
	z := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(z)
	err := z.Reset(bytes.NewReader(compressed.text))
	if err == nil {
		err = b.fill(z, usualRatio*int64(len(compressed.text)))
	}
	if err == nil || errors.Is(err, errTooLarge) || errors.Is(err, errNoRoom) {
		return err
	}
	return &bodyError{http.StatusBadRequest, "the body is not whole, valid gzip: " + err.Error()}
}

// fill reads all of from into text. While memory is plentiful it starts with a buffer of the expected size,
// and otherwise grows one as bytes arrive. A sender that has filled usualBody is trusted with the rest.
func (b *writeBody) fill(from io.Reader, expected int64) error {
	size := smallestBuffer
	if b.budget.used.Load() < maxBodyMemory/8 {
		size = max(size, int(min(expected, usualBody)))
	}
	for ; ; size = 2 * cap(b.text) {
		if size > maxBodyBytes {
			return expectEnd(from)
		}
		if size > usualBody {
			size = max(size, int(min(expected, maxBodyBytes)))
		}
		if err := b.grow(size); err != nil {
			return err
		}
		for len(b.text) < cap(b.text) {
			n, err := from.Read(b.text[len(b.text):cap(b.text)])
			if b.text = b.text[:len(b.text)+n]; errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
	}
}

func expectEnd(from io.Reader) error {
	n, err := io.Copy(io.Discard, io.LimitReader(from, 1))
	if n > 0 {
		return errTooLarge
	}
	return err
}

// grow moves text to a buffer of at least the given size.
func (b *writeBody) grow(size int) error {
	size = buffer.Size(size)
	limit := int64(maxBodyMemory)
	if size > usualBody {
		limit = maxBodyMemory / 2
	}
	if b.budget.used.Add(int64(size)) > limit {
		b.budget.used.Add(-int64(size))
		return errNoRoom
	}
	larger := bodyBuffers.Get(size)
	text := (*larger)[:copy(*larger, b.text)]
	b.release()
	b.buffer, b.text = larger, text
	return nil
}

// release gives up the body's memory.
func (b *writeBody) release() {
	if b.buffer != nil {
		b.budget.used.Add(-int64(cap(b.text)))
		if cap(b.text) <= usualBody {
			bodyBuffers.Put(b.buffer)
		}
		b.buffer, b.text = nil, nil
	}
}

// discard releases the body and skips the rest of it. A client that is still sending when the connection
// closes sees a reset instead of the answer, and must connect again.
func (b *writeBody) discard() {
	b.release()
	from := io.LimitReader(b.req.Body, 2*maxBodyBytes)
	if b.budget.used.Load() > maxBodyMemory/4 || b.grow(discardBuffer) != nil {
		_, _ = io.Copy(io.Discard, from)
		return
	}
	defer b.release()
	for err := error(nil); err == nil; {
		_, err = from.Read(b.text[:cap(b.text)])
	}
}
