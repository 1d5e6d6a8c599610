package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/role/router/routertest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// writeRig is a write handler in front of two groups, which hold the meters below and from m.
type writeRig struct {
	*writeHandler
	t       *testing.T
	cluster *routertest.Cluster
	now     time.Time
}

func newWriteRig(t *testing.T) *writeRig {
	c := routertest.New(sched.Real{}, 2, "m")
	r := &writeRig{newWriteHandler(router.New(sched.Real{}, c, 1)), t, c, time.Now()}
	t.Cleanup(func() {
		if used := r.bodies.used.Load(); used != 0 {
			t.Errorf("bodies still count %d bytes", used)
		}
	})
	return r
}

func (r *writeRig) line(meter string) string {
	return fmt.Sprintf("r,meter=%s load=1 %d\n", meter, r.now.UnixNano())
}

// post sends a body, and checks the status and a part of the answer.
func (r *writeRig) post(query, encoding string, body io.Reader, status int, part string) *httptest.ResponseRecorder {
	r.t.Helper()
	req, answer := httptest.NewRequest(http.MethodPost, "/write?"+query, body), httptest.NewRecorder()
	req.Header.Set("Content-Encoding", encoding)
	r.write(answer, req)
	if text := answer.Body.Bytes(); answer.Code != status || !bytes.Contains(text, []byte(part)) || len(text) > 0 && !json.Valid(text) {
		r.t.Errorf("got %d %.400s, want %d with %s", answer.Code, text, status, part)
	}
	return answer
}

func gzipped(text string) []byte {
	var out bytes.Buffer
	z := gzip.NewWriter(&out)
	_, _ = io.WriteString(z, text)
	_ = z.Close()
	return out.Bytes()
}

func TestWriteTakesEveryEncodingAndPrecision(t *testing.T) {
	r := newWriteRig(t)
	r.post("", "", http.NoBody, http.StatusNoContent, "")
	r.post("", "gzip", bytes.NewReader(append(gzipped(r.line("a")), gzipped(r.line("b"))...)), http.StatusNoContent, "")
	r.post("", "identity", iotest.OneByteReader(strings.NewReader(strings.Repeat(r.line("c"), 500))), http.StatusNoContent, "")
	r.now = r.now.Truncate(time.Second)
	for name, unit := range map[string]int64{"n": 1, "ns": 1, "u": 1e3, "us": 1e3, "ms": 1e6, "s": 1e9} {
		r.post("db=x&precision="+name, "", strings.NewReader(fmt.Sprint("r,meter=d load=1 ", r.now.UnixNano()/unit)), http.StatusNoContent, "")
	}
	if got := r.cluster.Stored(); got != 4 {
		t.Errorf("%d points are stored", got)
	}
}

func TestWriteListsRefusedLines(t *testing.T) {
	r := newWriteRig(t)
	body := "x\n" + r.line("a") + "\n" + r.line("z") + "r,meter=a unable\\ to\\ parse=1 1\n"
	r.post("", "", strings.NewReader(body), http.StatusUnprocessableEntity, `"accepted":2,"refused":[{"reason":"invalid","retryable":false,`)
	r.post("", "", strings.NewReader(body), http.StatusUnprocessableEntity, `"lines":[1,5]}]}`)
	r.cluster.Before = func(group timeline.GroupID, _ int, _ time.Duration) error {
		if group == 2 {
			return rpc.Errorf(rpc.Failed, "the disk is full")
		}
		return nil
	}
	answer := r.post("", "", strings.NewReader(body), http.StatusServiceUnavailable, `the disk is full","lines":[4]}]}`)
	if text := answer.Body.String(); strings.Contains(text, "unable") || answer.Header().Get("Retry-After") != "" {
		t.Errorf("got %v %s", answer.Header(), text)
	}
}

func TestARefusedBodyStoresNothing(t *testing.T) {
	r := newWriteRig(t)
	good := r.line("a")
	full := good + strings.Repeat("#", maxBodyBytes-len(good))
	packed := gzipped(good)
	r.post("precision=days", "", strings.NewReader(good), http.StatusBadRequest, "precision")
	r.post("", "br", strings.NewReader(good), http.StatusUnsupportedMediaType, "gzip")
	r.post("", "gzip", strings.NewReader(good), http.StatusBadRequest, "gzip")
	r.post("", "gzip", bytes.NewReader(packed[:len(packed)-1]), http.StatusBadRequest, "gzip")
	r.post("", "", bytes.NewReader(packed), http.StatusBadRequest, "Content-Encoding")
	r.post("", "", strings.NewReader(full+"#"), http.StatusRequestEntityTooLarge, "32 MB")
	r.post("", "", io.MultiReader(strings.NewReader(full+"#")), http.StatusRequestEntityTooLarge, "32 MB")
	r.post("", "gzip", bytes.NewReader(gzipped(full+"#")), http.StatusRequestEntityTooLarge, "32 MB")
	r.post("", "", io.MultiReader(strings.NewReader(good), iotest.ErrReader(io.ErrUnexpectedEOF)), http.StatusServiceUnavailable, "broke off")
	if got := r.cluster.Stored(); got != 0 {
		t.Errorf("%d points are stored", got)
	}
	r.post("", "gzip", bytes.NewReader(gzipped(full)), http.StatusNoContent, "")
}

func TestStalledUploadsLeaveRoomForCollectors(t *testing.T) {
	r := newWriteRig(t)
	stalled := int64(maxBodyMemory / 2)
	r.bodies.used.Add(stalled)
	r.post("", "", strings.NewReader(strings.Repeat("\n", 2*usualBody)), http.StatusServiceUnavailable, `"reason":"overloaded"`)
	r.post("", "", strings.NewReader(strings.Repeat(r.line("a"), 20_000)), http.StatusNoContent, "")
	r.bodies.used.Add(-stalled)
}

func TestInfluxQueryTakesOnlyCreateDatabase(t *testing.T) {
	for query, want := range map[string]int{`CREATE+DATABASE+"telegraf"`: http.StatusOK, "SELECT+*+FROM+reading": http.StatusBadRequest} {
		req, answer := httptest.NewRequest(http.MethodPost, "/query", strings.NewReader("q="+query)), httptest.NewRecorder()
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if influxQuery(answer, req); answer.Code != want {
			t.Errorf("%s: got %d %s", query, answer.Code, answer.Body)
		}
	}
}
