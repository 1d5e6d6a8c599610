package api

import (
	"cmp"
	"io"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// maxJSONBytes is room for a request that cuts the key space at 30,000 of the longest ids.
	maxJSONBytes = 4 << 20
	// jsonTimeout bounds how long a client may take to send its request and read the answer.
	jsonTimeout = time.Minute
	// jsonWait is how long a large request waits for others of its kind.
	jsonWait = 10 * time.Second
)

var statusOfCode = map[rpc.Code]int{
	rpc.Invalid:  http.StatusBadRequest,
	rpc.NotFound: http.StatusNotFound,
	rpc.Conflict: http.StatusConflict,
	rpc.Denied:   http.StatusForbidden,
	rpc.Stale:    http.StatusPreconditionFailed,
}

// answerJSON serves a call whose answer is one JSON value. An error's rpc code decides its status,
// and one with no final code asks for a retry. A GET or DELETE must have no body.
func answerJSON(success int, call func(*http.Request) (any, error)) http.HandlerFunc {
	return answerLargeJSON(success, maxJSONBytes, func(r *http.Request) (any, error) {
		if r.Method == http.MethodGet || r.Method == http.MethodDelete {
			return withoutBody(call)(r)
		}
		return call(r)
	})
}

// withStatus is an answer that has a status of its own.
type withStatus struct {
	status int
	answer any
}

// withoutBody makes a call refuse a body, which it would not read.
func withoutBody(call func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		if err := refuseBody(r); err != nil {
			return nil, err
		}
		return call(r)
	}
}

// answerLargeJSON is answerJSON for a request with a limit of its own.
func answerLargeJSON(success int, limit int64, call func(*http.Request) (any, error)) http.HandlerFunc {
	call = withRoomForBody(limit, call)
	return func(w http.ResponseWriter, r *http.Request) {
		// Setting a deadline fails only on a connection that is already closed.
		connection, deadline := http.NewResponseController(w), time.Now().Add(jsonTimeout)
		_, _ = connection.SetReadDeadline(deadline), connection.SetWriteDeadline(deadline)
		r.Body = http.MaxBytesReader(w, r.Body, limit)
		answer, err := call(r)
		if err != nil {
			writeError(w, cmp.Or(statusOfCode[rpc.CodeOf(err)], http.StatusServiceUnavailable), err.Error())
			return
		}
		if other, ok := answer.(withStatus); ok {
			writeJSON(w, other.status, other.answer)
			return
		}
		writeJSON(w, success, answer)
	}
}

// withRoomForBody makes the bodies of all the requests that a call serves at once share maxJSONBytes, since decoding can take
// a hundred times a body's size. Small ones never wait, and a larger one is served alone.
func withRoomForBody(limit int64, call func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	room := sched.NewSemaphore(sched.Real{}, maxJSONBytes)
	return func(r *http.Request) (_ any, err error) {
		size := r.ContentLength
		if size < 0 {
			if size, err = sizeOfChunked(r, limit); err != nil {
				return nil, invalid(err)
			}
		}
		if size = min(size, maxJSONBytes); size > smallFormBytes {
			if !room.Acquire(size, jsonWait) {
				// A client that is still sending would see a broken connection, and not the refusal.
				_, _ = io.Copy(io.Discard, r.Body)
				return nil, rpc.Errorf(rpc.Overloaded, "this node holds as many large requests of this kind as its memory allows; ask again")
			}
			defer room.Release(size)
		}
		return call(r)
	}
}

// invalid marks an error as the request's own fault. It keeps nil as nil.
func invalid(err error) error {
	if err == nil {
		return nil
	}
	return rpc.Errorf(rpc.Invalid, "%v", err)
}
