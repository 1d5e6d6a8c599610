package bucket_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

func TestAVoidedUploadStoresNothingHoweverLateItArrives(t *testing.T) {
	late := make(chan func(), 2)
	b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		if kept := r.Clone(t.Context()); r.Method == http.MethodPut && r.ContentLength > 0 {
			kept.Body = io.NopCloser(strings.NewReader("x"))
			late <- func() { store.ServeHTTP(httptest.NewRecorder(), kept) }
		}
		store.ServeHTTP(w, r)
	})
	for _, name := range []string{"voided/a", "other/a"} {
		must(t, errors.Join(b.Put(name, strings.NewReader("x"), 1), b.Delete(name)))
	}
	must(t, bucket.VoidUploads(b, "voided"))
	(<-late)()
	(<-late)()
	must(t, b.ReadAt("other/a", make([]byte, 1), 0))
	if err := b.ReadAt("voided/a", make([]byte, 1), 0); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("reading the deleted object gives %v", err)
	}
}

func TestAPutOutlastsTheVoidingOfItsRequest(t *testing.T) {
	var b bucket.Bucket
	var attempts atomic.Int32
	b = coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && r.ContentLength > 0 && attempts.Add(1) == 1 {
			if err := bucket.VoidUploads(b, "voided"); err != nil {
				t.Error(err)
			}
		}
		store.ServeHTTP(w, r)
	})
	must(t, errors.Join(b.Put("voided/a", strings.NewReader("x"), 1), b.ReadAt("voided/a", make([]byte, 1), 0)))
	if doubts := bucket.Unanswered(b); attempts.Load() != 2 || len(doubts) > 0 {
		t.Errorf("it took %d attempts, and left the doubts %v", attempts.Load(), doubts)
	}
}
