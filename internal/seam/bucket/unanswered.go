package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

// Tracking is a Bucket that makes several attempts at an upload, and so can succeed while an earlier one is still on its way.
type Tracking interface {
	// PutNewTracked is PutNew that also reports whether any attempt got no answer from the service itself. That one may yet arrive.
	PutNewTracked(name string, data []byte) (unanswered bool, _ error)
}

// PutNewTracked uses that method of a bucket that has it. In any other, each failure counts as unanswered.
func PutNewTracked(b Bucket, name string, data []byte) (unanswered bool, _ error) {
	if tracking, ok := b.(Tracking); ok {
		return tracking.PutNewTracked(name, data)
	}
	err := b.PutNew(name, data)
	return err != nil, err
}

type unansweredKey struct{}

// PutNewTracked implements Tracking.
func (s *S3) PutNewTracked(name string, data []byte) (bool, error) {
	unanswered := new(atomic.Bool)
	err := s.PutNewWhile(context.WithValue(context.Background(), unansweredKey{}, unanswered), name, data, func(error) {})
	return unanswered.Load(), err
}

// withTracking sees each attempt, since the library repeats them without a word.
type withTracking struct{ http.RoundTripper }

func (w withTracking) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := w.RoundTripper.RoundTrip(r)
	unanswered, tracked := r.Context().Value(unansweredKey{}).(*atomic.Bool)
	if failure, ok := errors.AsType[*net.OpError](err); !tracked || ok && failure.Op == "dial" {
		return answer, err
	}
	if err != nil || !isServices(answer) {
		unanswered.Store(true)
	}
	return answer, err
}

// isServices reports whether the service itself has answered an upload. A proxy that gives up on one may answer with any status, so only
// a success or an S3 error document shows that. A gateway's status never does, since what lies behind it may yet act.
func isServices(answer *http.Response) bool {
	const maxDocumentBytes = 64 << 10
	switch answer.StatusCode {
	case http.StatusOK, http.StatusNoContent:
		return true
	case http.StatusBadGateway, http.StatusGatewayTimeout:
		return false
	}
	var read bytes.Buffer
	var document minio.ErrorResponse
	body := answer.Body
	err := xml.NewDecoder(io.TeeReader(io.LimitReader(body, maxDocumentBytes), &read)).Decode(&document)
	answer.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, body), body}
	return err == nil && document.Code != ""
}

// withValues is a context that also has the values of another.
type withValues struct {
	context.Context
	other context.Context
}

func (c withValues) Value(key any) any {
	if value := c.Context.Value(key); value != nil {
		return value
	}
	return context.WithoutCancel(c.other).Value(key)
}
