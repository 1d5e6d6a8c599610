package bucket

import (
	"net/http"
	"sync/atomic"
)

// A proxy may deliver an upload again after its object was deleted. A service refuses an old signature, but an unsigned request has
// no age. So a cold-store tells its time in each answer, and an upload repeats the last that its sender was told.

// TimeHeader has a cold-store's time, in seconds since 1970.
const TimeHeader = "X-Wattshed-Time"

// Expiring is a Bucket that can tell whether its service would take an upload of any age.
type Expiring interface {
	// TakesOldUploads goes by the last answer.
	TakesOldUploads() bool
}

// TakesOldUploads uses that method of a bucket that has it.
func TakesOldUploads(b Bucket) bool {
	expiring, ok := b.(Expiring)
	return ok && expiring.TakesOldUploads()
}

// TakesOldUploads implements Expiring.
func (s *S3) TakesOldUploads() bool { return !s.expiry.enforced.Load() }

// expiry is what a client has learnt of how its uploads age.
type expiry struct {
	told     atomic.Pointer[string]
	enforced atomic.Bool
}

// withExpiry adds TimeHeader to uploads.
type withExpiry struct {
	http.RoundTripper
	*expiry
}

func (w withExpiry) RoundTrip(r *http.Request) (*http.Response, error) {
	if told := w.told.Load(); told != nil && r.Method == http.MethodPut {
		r = r.Clone(r.Context())
		r.Header.Set(TimeHeader, *told)
	}
	answer, err := w.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	told := answer.Header.Get(TimeHeader)
	if told != "" {
		w.told.Store(&told)
	}
	w.enforced.Store(told != "" || r.Header.Get("Authorization") != "")
	return answer, nil
}
