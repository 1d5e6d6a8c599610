package rpc

import "github.com/veltra-grid/wattshed/internal/seam/buffer"

// The bodies of writes are most of what a store would allocate, so their memory is used again.
var bodies buffer.Pool

// NewBody returns memory with arbitrary contents, for a Network to read the body of a frame into.
func NewBody(header Header, size int) []byte {
	if header.Kind != KindWrite || header.Role != Question || size == 0 {
		return make([]byte, size)
	}
	return (*bodies.Get(size))[:size]
}

// JoinBody returns a NewBody with a copy of the parts.
func JoinBody(header Header, parts [][]byte) []byte {
	body := NewBody(header, BodySize(parts))[:0]
	for _, part := range parts {
		body = append(body, part...)
	}
	return body
}

// Release returns the memory of Body to a pool. Nothing may refer to it afterwards.
func (r *Request) Release() {
	if size := cap(r.Body); size > 0 && size == buffer.Size(size) {
		bodies.Put(new(r.Body[:size]))
	}
	r.Body = nil
}
