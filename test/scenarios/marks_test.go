package scenarios_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

func TestABucketThatTakesThePlaceOfTheMarkedOneDuringInitIsGivenNothing(t *testing.T) {
	store := newSwitchedStore(t)
	own, empty := store.serving.Load(), newSwitchedStore(t)
	var swapped atomic.Bool
	var marked sync.Once
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serving := own
		if swapped.Load() {
			serving = empty.serving.Load()
		}
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "wattshed-cluster-") {
			marked.Do(func() { swapped.Store(true) })
		}
		serving.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	r := start(t, local.Config{Stores: 1}, append(quicklyCold, "--cold-url="+front.URL+"/wattshed")...)
	if given := empty.objects(""); len(given) > 0 {
		t.Fatalf("init gave the empty bucket %v", given)
	}
	stop := r.load(r.api)
	r.awaitProblem("wrong_bucket", true)
	swapped.Store(false)
	store.awaitMore(2)
	stop()
	r.checkReadings()
	if given := empty.objects(""); len(given) > 0 {
		t.Errorf("the empty bucket was given %v", given)
	}
}
