package api

import (
	"bytes"
	"io"
	"net/http"
)

// awaitBody lets a request's body arrive in a spool, so that a slow sender holds no turn and no grant of memory. What the spool has no
// room for is left to the body's next reader, and so is an error, which the http.MaxBytesReader in the request gives again.
func awaitBody(r *http.Request) (release func()) {
	const chunkBytes = 32 << 10
	file, chunk := newSpool(r.Context()), make([]byte, chunkBytes)
	for kept := int64(0); ; kept += chunkBytes {
		if n, err := io.ReadFull(r.Body, chunk); err != nil || file.write(chunk) != nil {
			r.Body = io.NopCloser(io.MultiReader(io.NewSectionReader(file.file, 0, kept), bytes.NewReader(chunk[:n]), r.Body))
			return file.close
		}
	}
}
