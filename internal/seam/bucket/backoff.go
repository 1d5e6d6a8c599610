package bucket

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// LargeUpload is the size from which an upload gives way to all other requests.
	LargeUpload = 1 << 20
	// PlacedUpload is the size from which an upload asks before it sends its body, so that the service can make it wait for a place.
	PlacedUpload = 16 << 10
	// Such an upload waits this long for the service to ask for its body, and then sends it anyway.
	continueTimeout = 3 * time.Second
	// It outwaits throttling for this long, since its failure costs the whole file that it is a part of.
	uploadPatience = 4 * time.Minute
	// The pause after a refusal doubles from firstPause up to longestPause.
	firstPause, longestPause = 250 * time.Millisecond, 8 * time.Second
)

func longer(pause time.Duration) time.Duration { return min(max(2*pause, firstPause), longestPause) }

// rest waits for a random half or more of a pause, so that clients which were refused together do not return together. It reports
// whether the context has lasted.
func rest(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause - rand.N(pause/2+1)):
		return true
	}
}

func throttled(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return strings.HasPrefix(answer.Code, "SlowDown") || answer.StatusCode == http.StatusTooManyRequests
}

// patiently repeats a call for as long as the service throttles it, and the context lasts. The
// library's own retries give up within a second, which suits only a service that is down.
func patiently(ctx context.Context, call func() error) error {
	for pause := firstPause; ; pause = longer(pause) {
		if err := call(); !throttled(err) || !rest(ctx, pause) {
			return err
		}
	}
}

// yielding holds back a client's large uploads after the service has been too busy for any of its requests. So under
// throttling, what the service can still do goes to reads. It also has all but the smallest uploads ask before they send their bodies, so that
// a refusal costs the link nothing.
type yielding struct {
	http.RoundTripper

	mu        sync.Mutex
	pause     time.Duration // grows with refusals, and shrinks with each large upload that the service takes
	refusedAt time.Time
}

func (y *yielding) RoundTrip(r *http.Request) (*http.Response, error) {
	large := r.Method == http.MethodPut && r.ContentLength >= LargeUpload
	if wait := y.wait(); large && wait > 0 {
		rest(r.Context(), wait) // The transport fails a request whose context has ended.
	}
	if r.Method == http.MethodPut && r.ContentLength >= PlacedUpload {
		r = r.Clone(r.Context())
		r.Header.Set("Expect", "100-continue")
	}
	sent := time.Now()
	answer, err := y.RoundTripper.RoundTrip(r)
	y.mu.Lock()
	defer y.mu.Unlock()
	switch {
	case err != nil:
	case answer.StatusCode == http.StatusServiceUnavailable || answer.StatusCode == http.StatusTooManyRequests:
		if sent.After(y.refusedAt) { // Requests that were under way together count as one.
			y.pause, y.refusedAt = longer(y.pause), time.Now()
		}
	case large:
		y.pause /= 2
	}
	return answer, err
}

// wait returns what is left of the pause.
func (y *yielding) wait() time.Duration {
	y.mu.Lock()
	defer y.mu.Unlock()
	return time.Until(y.refusedAt.Add(y.pause))
}
