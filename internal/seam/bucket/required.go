package bucket

import (
	"bytes"
	"context"
	"net/http"
	"net/url"

	"github.com/minio/minio-go/v7"
)

// RequiredHeader names, escaped as in a query, the key of an object without which a cold-store refuses a DELETE or a PUT. S3 has no
// condition on another object, and other services ignore it.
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

// withRequired adds RequiredHeader, since the library has no option for it.
type withRequired struct{ http.RoundTripper }

func (w withRequired) RoundTrip(r *http.Request) (*http.Response, error) {
	if key, ok := r.Context().Value(requiredKey{}).(string); ok {
		r = r.Clone(r.Context())
		r.Header.Set(RequiredHeader, url.QueryEscape(key))
	}
	return w.RoundTripper.RoundTrip(r)
}
