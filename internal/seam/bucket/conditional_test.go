package bucket_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestOnlyOneOfManyWritersPutsANewObject(t *testing.T) {
	for name, open := range buckets {
		t.Run(name, func(t *testing.T) {
			b := open(t)
			for round := range 20 {
				object, outcomes := fmt.Sprint("claims/", round), make([]error, 8)
				_ = sched.Parallel(sched.Real{}, len(outcomes), len(outcomes), func(i int) error {
					outcomes[i] = b.PutNew(object, []byte{byte(i)})
					return nil
				})
				stored := make([]byte, 1)
				must(t, b.ReadAt(object, stored, 0))
				for i, err := range outcomes {
					if won := i == int(stored[0]); won && err != nil || !won && !errors.Is(err, bucket.ErrExists) {
						t.Fatalf("the object is that of writer %d, and writer %d got %v", stored[0], i, err)
					}
				}
			}
			must(t, b.Delete("claims/0"))
			must(t, b.PutNew("claims/0", []byte("again")))
		})
	}
}

// answering is a cold store that gives an error to the requests that are chosen.
func answering(t *testing.T, status int, code string, chosen func(*http.Request) bool) bucket.Bucket {
	return coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		if !chosen(r) {
			store.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>no</Message></Error>", code)
	})
}

func TestAServiceWithoutConditionalWritesIsNamedAsSuch(t *testing.T) {
	b := answering(t, http.StatusNotImplemented, "NotImplemented", func(r *http.Request) bool { return r.Header.Get("If-None-Match") != "" })
	if err := b.PutNew("claim", []byte("x")); !errors.Is(err, bucket.ErrUnconditional) {
		t.Errorf("PutNew gives %v", err)
	}
}

func TestAPurgeFailsUnlessItHasListedTheVersionsOrTheServiceHasNone(t *testing.T) {
	for code, status := range map[string]int{
		"AccessDenied": http.StatusForbidden, "InternalError": http.StatusInternalServerError, "NoSuchBucket": http.StatusNotFound,
		"NotImplemented": http.StatusNotImplemented,
	} {
		b := answering(t, status, code, func(r *http.Request) bool { return r.URL.Query().Has("versions") })
		if err := b.(bucket.Versioned).Purge("", func(string) bool { return true }); (err == nil) != (code == "NotImplemented") {
			t.Errorf("after %s, a purge gives %v", code, err)
		}
	}
	for _, name := range []string{"cold-store", "minio"} {
		t.Run(name, func(t *testing.T) {
			must(t, buckets[name](t).(bucket.Versioned).Purge("", func(string) bool { return true }))
		})
	}
}
