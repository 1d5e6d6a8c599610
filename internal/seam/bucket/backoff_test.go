package bucket

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestAThrottledCallIsRepeatedEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		calls := 0
		err := patiently(ctx, func() error {
			calls++
			return minio.ErrorResponse{Code: "SlowDown"}
		})
		if !throttled(err) || calls < 15 || calls > 36 {
			t.Errorf("two minutes of throttling made %d calls, and gave %v", calls, err)
		}
	})
}

type answering func(*http.Request) int

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: a(r), Body: http.NoBody}, nil
}

func TestOnlyLargeUploadsWaitAfterReadsWereThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := new(yielding)
		send := func(method string, size int64, status int) (waited time.Duration) {
			client.RoundTripper = answering(func(r *http.Request) int {
				if asks := r.Header.Get("Expect") != ""; asks != (size >= PlacedUpload) {
					t.Errorf("a request of %d bytes asks before it sends: %t", size, asks)
				}
				return status
			})
			time.Sleep(time.Millisecond)
			r, began := httptest.NewRequest(method, "/cold/a", nil), time.Now()
			r.ContentLength = size
			answer, _ := client.RoundTrip(r)
			answer.Body.Close()
			return time.Since(began)
		}
		for range 10 {
			if waited := send(http.MethodGet, 0, http.StatusServiceUnavailable) + send(http.MethodPut, 1000, http.StatusOK); waited > 0 {
				t.Fatalf("a read and a small upload waited %v", waited)
			}
		}
		if waited := send(http.MethodPut, 8<<20, http.StatusOK); waited < longestPause/3 || waited > longestPause {
			t.Errorf("a large upload waited %v after ten refused reads", waited)
		}
		if waited := send(http.MethodPut, 8<<20, http.StatusOK); waited > time.Millisecond {
			t.Errorf("it waited %v after one had been taken", waited)
		}
	})
}
