// Package intake brings writes to a router. It bounds the memory of the bodies that are still arriving, and unpacks
// those whose turn has come. It knows nothing of sockets.
package intake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/buffer"
)

const (
	// MaxBody bounds a write's body, before and after decompression.
	MaxBody = 32 << 20
	// usualBody bounds the bodies that collectors send. Larger ones wait in a separate line, and their
	// buffers are not pooled, since a pool keeps an idle buffer of each size for every processor.
	usualBody = router.LargeCost
	// usualRatio is how much line protocol is expected to grow when it is decompressed.
	usualRatio     = 6
	smallestBuffer = 512
)

// Encoding is how a body is compressed, as its Content-Encoding names it.
type Encoding string

// The encodings.
const (
	Identity Encoding = ""
	Gzip     Encoding = "gzip"
	Zstd     Encoding = "zstd"
)

// Format is what a request says about its body.
type Format struct {
	Unit     time.Duration // of the timestamps
	Encoding Encoding
	// JSON is set if the body has readings in JSON, and not line protocol.
	JSON bool
	// Prefix is that to which its token is limited.
	Prefix string
}

// A Fault is a flaw in a request that no retry will mend.
type Fault struct {
	Status  int
	Message string
}

// TooLarge is the Fault of a body of over MaxBody.
var TooLarge = &Fault{http.StatusRequestEntityTooLarge, fmt.Sprintf("a request may hold %d MB once decompressed; send smaller batches", MaxBody>>20)}

// A Body is bytes in a borrowed buffer. The zero Body is empty.
type Body struct {
	Bytes  []byte
	buffer *[]byte
}

var buffers buffer.Pool

func bufferSize(bytes int) int { return buffer.Size(max(bytes, smallestBuffer)) }

// grow moves the bytes to a buffer of at least the given size.
func (b *Body) grow(size int) {
	larger := buffers.Get(bufferSize(size))
	kept := (*larger)[:copy(*larger, b.Bytes)]
	b.Release()
	b.Bytes, b.buffer = kept, larger
}

// Release gives the buffer back, and leaves the Body empty.
func (b *Body) Release() {
	if b.buffer != nil && len(*b.buffer) <= usualBody {
		buffers.Put(b.buffer)
	}
	*b = Body{}
}

// A decompressor reads one compressed body after another.
type decompressor interface {
	io.Reader
	Reset(io.Reader) error
}

var codecs = map[Encoding]*struct {
	magic []byte
	sync.Pool
}{
	Gzip: {[]byte{0x1f, 0x8b}, sync.Pool{New: func() any { return new(gzip.Reader) }}},
	Zstd: {[]byte{0x28, 0xb5, 0x2f, 0xfd}, sync.Pool{New: func() any {
		// These options are valid, and with them the decoder starts no goroutine.
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(MaxBody))
		return d
	}}},
}

// undeclared returns the Fault of a body that is compressed and does not say so, or nil.
func undeclared(text []byte) *Fault {
	for _, encoding := range [...]Encoding{Gzip, Zstd} {
		if len(text) > 0 && text[0] <= '(' && bytes.HasPrefix(text, codecs[encoding].magic) {
			return &Fault{http.StatusBadRequest, fmt.Sprintf("the body is %s, but the header Content-Encoding: %[1]s is missing", encoding)}
		}
	}
	return nil
}

// decompress returns TooLarge as soon as the text passes the limit, which is a power of two.
func decompress(packed []byte, encoding Encoding, limit int) (text Body, fault *Fault) {
	codec := codecs[encoding]
	from := codec.Get().(decompressor)
	defer codec.Put(from)
	err := from.Reset(bytes.NewReader(packed))
	for size := min(usualRatio*len(packed), limit); err == nil && len(text.Bytes) < limit; size = min(4*len(text.Bytes), limit) {
		text.grow(size)
		for err == nil && len(text.Bytes) < cap(text.Bytes) {
			var n int
			n, err = from.Read(text.Bytes[len(text.Bytes):cap(text.Bytes)])
			text.Bytes = text.Bytes[:len(text.Bytes)+n]
		}
	}
	if err == nil {
		_, err = io.ReadFull(from, make([]byte, 1))
	}
	if errors.Is(err, io.EOF) {
		return text, nil
	}
	text.Release()
	if err == nil {
		return Body{}, TooLarge
	}
	return Body{}, &Fault{http.StatusBadRequest, fmt.Sprintf("the body is not whole, valid %s: %v", encoding, err)}
}

// ReadWhole returns the text of a body that is no write, and so does not wait in a Queue. The reader must fail after MaxBody bytes.
func ReadWhole(body io.Reader, encoding Encoding) ([]byte, *Fault) {
	read, err := io.ReadAll(body)
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return nil, TooLarge
	} else if err != nil {
		return nil, &Fault{http.StatusRequestTimeout, fmt.Sprintf("the body did not arrive whole: %v", err)}
	} else if encoding == Identity {
		return read, undeclared(read)
	}
	text, fault := decompress(read, encoding, MaxBody)
	defer text.Release()
	return bytes.Clone(text.Bytes), fault
}
