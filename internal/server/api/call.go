package api

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/member"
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

var errBodiesFull = rpc.Errorf(rpc.Overloaded, "this node holds as many large requests of this kind as its memory allows; ask again")

var statusOfCode = map[rpc.Code]int{
	rpc.Invalid:  http.StatusBadRequest,
	rpc.NotFound: http.StatusNotFound,
	rpc.Conflict: http.StatusConflict,
	rpc.Denied:   http.StatusForbidden,
	rpc.Stale:    http.StatusPreconditionFailed,
}

func statusOfCall(err error) int {
	if errors.Is(err, errNoTicket) {
		return http.StatusPreconditionRequired
	}
	return cmp.Or(statusOfCode[rpc.CodeOf(err)], http.StatusServiceUnavailable)
}

// answerJSON serves a call whose answer is one JSON value. An error's rpc code decides its status,
// and one with no final code asks for a retry. A GET or DELETE must have no body.
func answerJSON(success int, call func(*http.Request) (any, error)) http.HandlerFunc {
	withBody := withRoomForBody(maxJSONBytes, call)
	return answerLargeJSON(success, maxJSONBytes, func(r *http.Request) (any, error) {
		if r.Method == http.MethodGet || r.Method == http.MethodDelete {
			return withoutBody(call)(r)
		}
		return withBody(r)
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

// answerLargeJSON is answerJSON for a request with a limit of its own. The call must bound the memory of the bodies that it reads.
func answerLargeJSON(success int, limit int64, call func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Setting a deadline fails only on a connection that is already closed.
		connection, deadline := http.NewResponseController(w), time.Now().Add(jsonTimeout)
		_, _ = connection.SetReadDeadline(deadline), connection.SetWriteDeadline(deadline)
		r.Body = http.MaxBytesReader(w, r.Body, limit)
		answer, err := call(r)
		if err != nil {
			failure := newErrorBody(statusOfCall(err), err.Error())
			failure.Undecided = errors.Is(err, member.ErrOutcomeUnknown)
			writeJSON(w, statusOfCall(err), failure)
			return
		}
		if other, ok := answer.(withStatus); ok {
			writeJSON(w, other.status, other.answer)
			return
		}
		writeJSON(w, success, answer)
	}
}

// withRoomForBody makes the JSON bodies that a call serves at once share maxJSONBytes, since decoding can take a hundred times
// a body's size. A body takes its share only once it has arrived. Small ones never wait, and a larger one is served alone.
func withRoomForBody(limit int64, call func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	held, decoded := sched.NewSemaphore(sched.Real{}, 3*maxJSONBytes), sched.NewSemaphore(sched.Real{}, maxJSONBytes)
	return func(r *http.Request) (_ any, err error) {
		size := r.ContentLength
		if size < 0 {
			if size, err = sizeOfChunked(r, limit); err != nil {
				return nil, invalid(err)
			}
		}
		if size = min(size, maxJSONBytes); size <= smallFormBytes {
			return call(r)
		}
		defer awaitBody(r)()
		// A body leaves as much free as it takes, so that large ones cannot shut out smaller ones.
		if !held.AcquireLeaving(size, size, jsonWait) {
			// A client that is still sending would see a broken connection, and not the refusal.
			_, _ = io.Copy(io.Discard, r.Body)
			return nil, errBodiesFull
		}
		defer held.Release(size)
		body, err := readBody(r)
		if err != nil {
			return nil, err
		}
		r.Body, size = io.NopCloser(bytes.NewReader(body)), min(size, int64(len(body)))
		if !decoded.Acquire(size, jsonWait) {
			return nil, errBodiesFull
		}
		defer decoded.Release(size)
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
