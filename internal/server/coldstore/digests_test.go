package coldstore_test

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

func TestAnUploadIsCheckedByEitherDigest(t *testing.T) {
	key := coldstore.Key{ID: "id", Secret: "secret"}
	t.Setenv("AWS_ACCESS_KEY_ID", key.ID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", key.Secret)
	for name, c := range map[string]struct {
		key    coldstore.Key
		change func(*http.Request)
		stored bool
	}{
		"unchanged":         {key, func(*http.Request) {}, true},
		"with another body": {key, func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader("wrong")) }, false},
		"with no SHA-256":   {coldstore.Key{}, func(r *http.Request) { r.Header.Del(bucket.SHA256Header) }, true},
	} {
		store, err := coldstore.Open(t.Context(), coldstore.Config{Dir: t.TempDir(), Key: c.key, Log: slog.New(slog.DiscardHandler)})
		localtest.Must(t, err)
		sawSHA256 := make(chan bool, 8)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut && r.ContentLength > 0 {
				sawSHA256 <- r.Header.Get(bucket.SHA256Header) != ""
				c.change(r)
			}
			store.ServeHTTP(w, r)
		}))
		defer server.Close()
		client, err := bucket.OpenS3(server.URL+"/cold", nil)
		localtest.Must(t, err)
		localtest.Must(t, client.Create())
		put, read := client.PutNew("object", []byte("right")), make([]byte, 5)
		if err := client.ReadAt("object", read, 0); (put == nil) != c.stored || bytes.Equal(read, []byte("right")) != c.stored || (err == nil) != c.stored {
			t.Errorf("%s: the upload gets %v, and a read %q and %v", name, put, read, err)
		}
		if <-sawSHA256 != bucket.HasQuickSHA256() {
			t.Errorf("%s: the upload has the slower digest", name)
		}
	}
}
