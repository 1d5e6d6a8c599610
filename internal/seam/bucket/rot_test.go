package bucket_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/miniotest"
)

func TestAnObjectThatRotsOnMinIOIsDamaged(t *testing.T) {
	server := miniotest.Start(t)
	b := openS3(t, server.URL)
	must(t, b.Create())
	must(t, b.Put("sound", strings.NewReader("content"), 7))
	for _, object := range []struct {
		name, file string
		size       int
	}{{"inline", "xl.meta", 1000}, {"large", "*/part.1", 3 << 20}} {
		content := make([]byte, object.size)
		must(t, b.Put(object.name, bytes.NewReader(content), int64(object.size)))
		files, err := filepath.Glob(filepath.Join(server.Dir, "cold/a/prefix", object.name, object.file))
		if err != nil || len(files) != 1 {
			t.Fatalf("%s is stored in %q: %v", object.name, files, err)
		}
		stored, err := os.ReadFile(files[0])
		must(t, err)
		stored[len(stored)-20] ^= 1
		must(t, os.WriteFile(files[0], stored, 0o600))
		for _, off := range []int{0, 100, object.size - 1} {
			if err := b.ReadAt(object.name, content[off:], int64(off)); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("reading %s from %d gave %v", object.name, off, err)
			}
		}
	}
}

func TestOnlyAnswersThatBreakOffAtOneByteOfOneObjectAreDamage(t *testing.T) {
	const whole, size = 1 << 20, 1000
	until := func(last int64) func(int64, bool) int {
		return func(read int64, _ bool) int { return whole * int(min(1, max(0, read-last))) }
	}
	// Each gives how many bytes of a body get through, from the number of the read and whether it is of the object.
	faults := map[string]func(read int64, suspect bool) int{
		"rot":                        func(_ int64, suspect bool) int { return map[bool]int{false: whole}[suspect] },
		"long bodies are cut":        func(int64, bool) int { return 100 },
		"all bodies are cut":         func(int64, bool) int { return 0 },
		"an outage ends at once":     until(4),
		"an outage ends a bit later": until(5),
		"an outage comes back":       func(read int64, _ bool) int { return map[int64]int{6: whole}[read] },
		"a link is flaky":            func(read int64, _ bool) int { return map[int64]int{6: whole, 8: whole, 10: whole, 11: whole}[read] },
	}
	for name, passes := range faults {
		t.Run(name, func(t *testing.T) {
			var reads atomic.Int64
			b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Range") == "" {
					store.ServeHTTP(w, r)
					return
				}
				answer := httptest.NewRecorder()
				store.ServeHTTP(answer, r)
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				_, _ = w.Write(answer.Body.Next(passes(reads.Add(1), strings.HasSuffix(r.URL.Path, "/suspect"))))
			})
			for _, object := range []string{"other", "suspect"} {
				must(t, b.Put(object, bytes.NewReader(make([]byte, size)), size))
			}
			err := b.ReadAt("suspect", make([]byte, size), 0)
			if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF) != (name == "rot") {
				t.Errorf("the read gave %v", err)
			}
		})
	}
}

func TestAnAnswerThatAProxyHasShortenedIsNoDamage(t *testing.T) {
	const size = 1000
	for name, c := range map[string]struct {
		altered int64
		alter   func(*httptest.ResponseRecorder)
	}{
		"one is replaced by a page": {1, func(answer *httptest.ResponseRecorder) {
			answer.Header().Del("Content-Range")
			answer.Code, answer.Body = http.StatusOK, bytes.NewBufferString("back soon")
		}},
		"each is cut, and given its own length": {math.MaxInt64, func(answer *httptest.ResponseRecorder) { answer.Body.Truncate(min(100, answer.Body.Len())) }},
	} {
		t.Run(name, func(t *testing.T) {
			var reads atomic.Int64
			b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Range") == "" || reads.Add(1) > c.altered {
					store.ServeHTTP(w, r)
					return
				}
				answer := httptest.NewRecorder()
				store.ServeHTTP(answer, r)
				c.alter(answer)
				maps.Copy(w.Header(), answer.Header())
				w.Header().Set("Content-Length", strconv.Itoa(answer.Body.Len()))
				w.WriteHeader(answer.Code)
				_, _ = answer.Body.WriteTo(w)
			})
			must(t, b.Put("sound", bytes.NewReader(make([]byte, size)), size))
			if err := b.ReadAt("sound", make([]byte, size), 0); errors.Is(err, io.ErrUnexpectedEOF) || (err == nil) != (c.altered == 1) {
				t.Errorf("the read gave %v", err)
			}
		})
	}
}
