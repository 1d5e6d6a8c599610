package client

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const gzipEncoding, zstdEncoding = "gzip", "zstd"

// The options of both are valid. Higher levels make line protocol no smaller.
var (
	gzipWriters = sync.Pool{New: func() any {
		w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
		return w
	}}
	zstdEncoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
		return e
	})
)

// compress returns a write's body as it is sent, and its Content-Encoding.
func (c *Client) compress(body []byte) (_ []byte, encoding string) {
	switch {
	case c.config.Zstd:
		return zstdEncoder().EncodeAll(body, make([]byte, 0, len(body)/4)), zstdEncoding
	case c.config.Gzip:
		return gzipped(body), gzipEncoding
	}
	return body, ""
}

func gzipped(body []byte) []byte {
	out := bytes.NewBuffer(make([]byte, 0, len(body)/4))
	w := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(w)
	w.Reset(out)
	// Writes to a bytes.Buffer cannot fail.
	_, _ = w.Write(body)
	_ = w.Close()
	return out.Bytes()
}
