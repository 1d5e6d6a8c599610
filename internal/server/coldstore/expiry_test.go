package coldstore_test

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

func TestAnUnsignedUploadExpires(t *testing.T) {
	store, _ := serveBucket(t)
	var toDelay atomic.Int32
	var plain atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if told, err := strconv.ParseInt(r.Header.Get(bucket.TimeHeader), 10, 64); err == nil && toDelay.Add(-1) >= 0 {
			r.Header.Set(bucket.TimeHeader, strconv.FormatInt(time.Unix(told, 0).Add(-time.Hour).Unix(), 10))
		}
		if !plain.Load() {
			store.Config.Handler.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	client, err := bucket.OpenS3(proxy.URL+"/cold", nil)
	localtest.Must(t, err)
	localtest.Must(t, client.Create())
	toDelay.Store(100)
	if err := client.PutNew("late", []byte("values")); err == nil || client.TakesOldUploads() {
		t.Errorf("an upload that arrives after an hour got %v", err)
	}
	toDelay.Store(1) // So it is for a client that has been idle.
	localtest.Must(t, client.PutNew("late", []byte("values")))
	plain.Store(true)
	if localtest.Must(t, client.PutNew("other", nil)); !client.TakesOldUploads() {
		t.Error("another service is taken to refuse an old upload with no signature")
	}
}
