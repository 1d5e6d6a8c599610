package coldstore_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A part whose disk has failed still answers the cold store's greeting, which it refuses before it looks at anything.
func TestAPartThatGreetsAndCannotReadIsAnOutage(t *testing.T) {
	first, parts, _ := startSpread(t)
	b := first.client(t)
	_, _, err := listAll(b, "")
	check(t, err)
	check(t, b.Outage())
	sound := *parts[1].handler.Load()
	parts[1].handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id := r.Header.Get(bucket.PartHeader); id != "" {
			w.Header().Set(bucket.PartHeader, id)
			w.WriteHeader(http.StatusForbidden)
			return
		}
		sound.ServeHTTP(w, r)
	}))))
	if err := b.Outage(); err == nil || !strings.Contains(err.Error(), parts[1].address) {
		t.Errorf("the outage is %v", err)
	}
	parts[1].handler.Store(&sound)
	check(t, b.Outage())
}
