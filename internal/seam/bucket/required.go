package bucket

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

// RequiredHeader names, escaped as in a query, the key of an object without which a cold-store refuses a DELETE or a PUT. S3 has no
// condition on another object, and other services ignore it. A cold-store repeats it in its answer.
const RequiredHeader = "X-Wattshed-Witness"

type requiredKey struct{}

// DeleteBeside implements Conditional.
func (s *S3) DeleteBeside(name, required string) error {
	ctx, cancel := callContext()
	defer cancel()
	return s.describe("delete", name, s.removeWithin(context.WithValue(ctx, requiredKey{}, s.folder+required), name, ""))
}

// BlankBeside implements Conditional.
func (s *S3) BlankBeside(name, required string) error {
	ctx := context.WithValue(context.Background(), requiredKey{}, s.folder+required)
	return s.put(ctx, name, bytes.NewReader(nil), 0, minio.PutObjectOptions{}, func(error) {})
}

// HonoursRequired implements Conditional. It goes by the last such request, since a proxy may drop the header.
func (s *S3) HonoursRequired() bool { return s.honoursRequired.Load() }

// withRequired adds RequiredHeader, since the library has no option for it.
type withRequired struct {
	http.RoundTripper
	honoured *atomic.Bool
}

func (w withRequired) RoundTrip(r *http.Request) (*http.Response, error) {
	key, ok := r.Context().Value(requiredKey{}).(string)
	if !ok {
		return w.RoundTripper.RoundTrip(r)
	}
	r = r.Clone(r.Context())
	r.Header.Set(RequiredHeader, url.QueryEscape(key))
	answer, err := w.RoundTripper.RoundTrip(r)
	w.honoured.Store(err == nil && answer.Header.Get(RequiredHeader) == url.QueryEscape(key))
	return answer, err
}
