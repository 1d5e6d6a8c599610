package bucket_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/miniotest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

var testKey = coldstore.Key{ID: miniotest.KeyID, Secret: miniotest.Secret}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openS3(t testing.TB, address string) *bucket.S3 {
	t.Setenv("AWS_ACCESS_KEY_ID", testKey.ID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", testKey.Secret)
	b, err := bucket.OpenS3(address+"/cold/a/prefix", nil)
	must(t, err)
	return b
}

// coldStoreBehind serves a cold store through a handler that may interfere with its requests.
func coldStoreBehind(t testing.TB, front func(store http.Handler, w http.ResponseWriter, r *http.Request)) bucket.Bucket {
	store, err := coldstore.Open(t.Context(), coldstore.Config{Dir: t.TempDir(), Key: testKey, Log: slog.Default()})
	must(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { front(store, w, r) }))
	t.Cleanup(func() { server.Close(); store.Close() })
	b := openS3(t, server.URL)
	must(t, b.Create())
	must(t, b.Create())
	return b
}

func startMinIO(t testing.TB) bucket.Bucket {
	b := openS3(t, miniotest.Start(t).URL)
	must(t, b.Create())
	return b
}

var buckets = map[string]func(testing.TB) bucket.Bucket{
	"memory":     func(testing.TB) bucket.Bucket { return membucket.New() },
	"cold-store": func(t testing.TB) bucket.Bucket { return coldStoreBehind(t, http.Handler.ServeHTTP) },
	"minio":      startMinIO,
}

func TestEveryBucketKeepsTheContract(t *testing.T) {
	for name, open := range buckets {
		t.Run(name, func(t *testing.T) {
			b := open(t)
			checkReads(t, b)
			checkListings(t, b)
		})
	}
}

func checkReads(t *testing.T, b bucket.Bucket) {
	content := make([]byte, 17<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	size := int64(len(content))
	must(t, b.Put("big/object", bytes.NewReader(content), size))
	for _, span := range [][2]int64{{0, 1}, {0, size}, {12345, 70000}, {size - 1, size}} {
		got := make([]byte, span[1]-span[0])
		must(t, b.ReadAt("big/object", got, span[0]))
		if !bytes.Equal(got, content[span[0]:span[1]]) {
			t.Errorf("bytes %v differ", span)
		}
	}
	for _, offset := range []int64{size - 1, size, size + 1} {
		if err := b.ReadAt("big/object", make([]byte, 2), offset); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("reading past the end from %d: %v", offset, err)
		}
	}
	if b.Put("short", strings.NewReader("abc"), 4) == nil {
		t.Error("an upload shorter than its size succeeded")
	}
	must(t, b.Delete("big/object"))
	must(t, b.Delete("big/object"))
	for _, name := range []string{"big/object", "short"} {
		if err := b.ReadAt(name, make([]byte, 1), 0); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("reading %s: %v", name, err)
		}
	}
}

func checkListings(t *testing.T, b bucket.Bucket) {
	names := []string{"a.b", "a/b", "a0", "odd/sp ace+&%=é"}
	for i := range 1100 {
		names = append(names, fmt.Sprintf("many/%d/%d", i%7, i))
	}
	slices.Sort(names)
	must(t, sched.Parallel(sched.Real{}, len(names), 16, func(i int) error {
		return b.Put(names[i], bytes.NewBufferString(names[i]), int64(len(names[i])))
	}))
	for _, prefix := range []string{"", "a", "a/", "many/3/1", "odd/sp a", "none/"} {
		var got []string
		must(t, b.List(prefix, func(name string, size int64) error {
			if got = append(got, name); size != int64(len(name)) {
				return fmt.Errorf("%s is listed with %d bytes", name, size)
			}
			return nil
		}))
		want := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		if !slices.Equal(got, want) {
			t.Errorf("prefix %q lists %d names, want these %d in order: %.20q", prefix, len(got), len(want), want[:min(5, len(want))])
		}
	}
	if err := b.List("", func(string, int64) error { return io.ErrClosedPipe }); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the visitor's error became %v", err)
	}
}

func TestAColdStoreDeletesOnlyBesideTheRequiredObject(t *testing.T) {
	const required = "odd/sp ace+&%=é"
	for name, open := range buckets {
		t.Run(name, func(t *testing.T) {
			b := open(t)
			there := func() bool { return b.ReadAt("dead", make([]byte, 1), 0) == nil }
			must(t, b.Put("dead", strings.NewReader("x"), 1))
			if err := bucket.DeleteBeside(b, "dead", required); name == "cold-store" && (err == nil || !there()) {
				t.Errorf("a deletion without the required object gave %v", err)
			}
			must(t, b.Put("dead", strings.NewReader("x"), 1))
			must(t, b.Put(required, strings.NewReader("x"), 1))
			if err := bucket.DeleteBeside(b, "dead", required); err != nil || there() {
				t.Errorf("a deletion beside the required object gave %v", err)
			}
			if honours := bucket.HonoursRequired(b); honours != (name == "cold-store") {
				t.Errorf("the service seems to honour the condition: %v", honours)
			}
		})
	}
}

func TestABlankTakesTheBytesAwayAndKeepsTheName(t *testing.T) {
	for name, open := range buckets {
		t.Run(name, func(t *testing.T) {
			b := open(t)
			must(t, errors.Join(b.PutNew("dead", []byte("x")), b.PutNew("never sent", nil)))
			if err := bucket.BlankBeside(b, "dead", "required"); name == "cold-store" && (err == nil || b.ReadAt("dead", make([]byte, 1), 0) != nil) {
				t.Errorf("blanking without the required object gave %v", err)
			}
			must(t, errors.Join(b.PutNew("required", []byte("x")), bucket.BlankBeside(b, "dead", "required")))
			for _, blank := range []string{"dead", "never sent"} {
				late, read := b.PutNew(blank, []byte("x")), b.ReadAt(blank, make([]byte, 1), 0)
				if !errors.Is(late, bucket.ErrExists) || !errors.Is(read, io.ErrUnexpectedEOF) {
					t.Errorf("%s: a late upload gave %v, and a read then %v", blank, late, read)
				}
			}
		})
	}
}

func TestRetriesRideOutAFailureAndAreBounded(t *testing.T) {
	var failures atomic.Int64
	b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		if failures.Add(-1) >= 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(w, r)
	})
	failures.Store(2)
	must(t, b.Put("a", strings.NewReader("content"), 7))
	failures.Store(100)
	if err := b.ReadAt("a", make([]byte, 7), 0); err == nil || errors.Is(err, bucket.ErrNotFound) || failures.Load() < 90 {
		t.Errorf("an outage gave %v after %d requests", err, 100-failures.Load())
	}
}

func TestAServiceThatIgnoresRangesGivesNoWrongBytes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(w, "the whole object")
	}))
	defer server.Close()
	if err := openS3(t, server.URL).ReadAt("a", make([]byte, 5), 4); err == nil {
		t.Error("the start of the object was taken for its middle")
	}
}

func TestABrokenConnectionIsNotAShortObject(t *testing.T) {
	var cut atomic.Bool
	b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		if !cut.Load() {
			store.ServeHTTP(w, r)
			return
		}
		whole := httptest.NewRecorder()
		store.ServeHTTP(whole, r)
		maps.Copy(w.Header(), whole.Header())
		w.WriteHeader(whole.Code)
		_, _ = w.Write(whole.Body.Bytes()[:3])
	})
	must(t, b.Put("a", strings.NewReader("content"), 7))
	cut.Store(true)
	if err := b.ReadAt("a", make([]byte, 7), 0); err == nil || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		t.Errorf("an answer that broke off gave %v", err)
	}
}

func TestBadURLsAreRefusedWithoutEchoingSecrets(t *testing.T) {
	for _, address := range []string{"", "host:9000/cold", "s3://cold", "http://host", "http://host/cold/../folder", "http://id:hunter2@host/cold"} {
		if _, err := bucket.OpenS3(address, nil); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gave %v", address, err)
		}
	}
}

func BenchmarkBucket(b *testing.B) {
	for name, open := range buckets {
		for _, size := range []int64{16 << 10, 64 << 20} {
			content := make([]byte, size)
			measure := func(b *testing.B, step func(bucket.Bucket) error) {
				store := open(b)
				must(b, store.Put("object", bytes.NewReader(content), size))
				b.SetBytes(size)
				for b.Loop() {
					must(b, step(store))
				}
			}
			b.Run(fmt.Sprintf("%s/put/%dKiB", name, size>>10), func(b *testing.B) {
				measure(b, func(store bucket.Bucket) error { return store.Put("object", bytes.NewReader(content), size) })
			})
			b.Run(fmt.Sprintf("%s/read/%dKiB", name, size>>10), func(b *testing.B) {
				measure(b, func(store bucket.Bucket) error { return store.ReadAt("object", content, 0) })
			})
		}
	}
}

func TestACutReadIsRepeatedAndAProxys404IsNoMissingObject(t *testing.T) {
	var reads atomic.Int64
	b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/elsewhere"):
			http.NotFound(w, r)
		case r.Method == http.MethodGet && reads.Add(1) == 1:
			answer := httptest.NewRecorder()
			store.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes()[:2])
		default:
			store.ServeHTTP(w, r)
		}
	})
	must(t, b.Put("a", strings.NewReader("content"), 7))
	got := make([]byte, 7)
	if err := b.ReadAt("a", got, 0); err != nil || string(got) != "content" {
		t.Errorf("a read that was cut once gave %q and %v", got, err)
	}
	if err := b.ReadAt("elsewhere", got, 0); err == nil || errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("a proxy's 404 gave %v", err)
	}
}

func TestAnErrorUnderStatus200IsNoEmptyListing(t *testing.T) {
	b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("list-type") {
			_, _ = io.WriteString(w, "<Error><Code>InternalError</Code></Error>")
			return
		}
		store.ServeHTTP(w, r)
	})
	if err := b.List("", func(string, int64) error { return nil }); err == nil {
		t.Error("the listing passed for empty")
	}
}
