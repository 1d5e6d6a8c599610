package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

func zstdPacked(text string) string {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	return string(encoder.EncodeAll([]byte(text), nil))
}

func (r *writeRig) expectStored(points int) {
	r.t.Helper()
	if got := r.cluster.Stored(); got != points {
		r.t.Errorf("%d points are stored, want %d", got, points)
	}
}

func TestWriteTakesEveryEncodingAndPrecision(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		w := r.connect()
		w.post("", "gzip", gzipped(r.line("a"))+gzipped(r.line("b")), http.StatusNoContent, "")
		w.post("", "zstd", zstdPacked(r.line("c"))+zstdPacked(r.line("d")), http.StatusNoContent, "")
		w.post("", "identity", strings.Repeat(r.line("a"), 50_000)+r.line("e"), http.StatusNoContent, "")
		w.send(writeHead("/write", "Transfer-Encoding: chunked") + inChunks(r.line("f"), 7))
		w.expect(http.StatusNoContent, "")
		w.send(writeHead("/write", "Transfer-Encoding: chunked") + inChunks(strings.Repeat(r.line("a"), 5000)+r.line("g"), 32<<10))
		w.expect(http.StatusNoContent, "")
		r.expectStored(7)

		w, r.now = r.connect(), r.now.Truncate(time.Second)
		line := func(unit int64) string { return fmt.Sprintf("r,meter=z load=1 %d\n", r.now.UnixNano()/unit) }
		for name, unit := range map[string]int64{"n": 1, "ns": 1, "u": 1e3, "us": 1e3, "ms": 1e6, "s": 1e9} {
			w.post("db=x&precision="+name, "", line(unit), http.StatusNoContent, "")
		}
		for name, body := range map[string]string{"second": line(1e9), "microsecond": line(1e3), "": line(1) + line(1e3) + line(1e6) + line(1e9) + line(1e9)} {
			w.send(writeHead("/api/v3/write_lp?db=x&precision="+name, fmt.Sprint("Content-Length: ", len(body))) + body)
			w.expect(http.StatusNoContent, "")
		}
		r.expectStored(8)
	})
}

func TestWriteListsRefusedLines(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		var full atomic.Bool // The race detector cannot see that an answer orders what came before it.
		r.cluster.Before = func(group timeline.GroupID, _ int, _ time.Duration) error {
			if group == 2 && full.Load() {
				return rpc.Errorf(rpc.Failed, "the disk is full")
			}
			return nil
		}
		r.cluster.Pulse() // The router sees Before with the new view.
		w, body := r.connect(), "x\n"+r.line("a")+"\n"+r.line("z")+"r,meter=a unable\\ to\\ parse=1 1\n"
		w.post("", "", body, http.StatusUnprocessableEntity, `"accepted":2,"refused":[{"reason":"invalid","retryable":false,`)
		w.post("", "", strings.Repeat("x\n", 1_000_000), http.StatusUnprocessableEntity, `,999999,1000000]}]}`)
		w.post("", "", body, http.StatusUnprocessableEntity, `"lines":[1,5]}]}`)
		w.post("", "", body, http.StatusUnprocessableEntity, `unable to parse`)
		full.Store(true)
		header, text := r.connect().post("", "", body, http.StatusServiceUnavailable, `the disk is full","lines":[4]}]}`)
		if strings.Contains(text, "unable") || header.Get("Retry-After") != "" {
			r.t.Errorf("got %v %s", header, text)
		}
	})
}

func TestARefusedBodyStoresNothing(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		good := r.line("a")
		full, packed, zstdGood := good+strings.Repeat("#", intake.MaxBody-len(good)), gzipped(good), zstdPacked(good)
		r.connect().post("precision=days", "", good, http.StatusBadRequest, "precision")
		r.connect().post("", "br", good, http.StatusUnsupportedMediaType, "gzip")
		r.connect().post("", "", full+"#", http.StatusRequestEntityTooLarge, "32 MB")
		w := r.connect()
		w.post("", "gzip", good, http.StatusBadRequest, "gzip")
		w.post("", "zstd", good, http.StatusBadRequest, "zstd")
		for cut := 1; cut < len(packed); cut++ {
			w.post("", "gzip", packed[:cut], http.StatusBadRequest, "gzip")
		}
		for cut := 1; cut < len(zstdGood); cut++ {
			w.post("", "zstd", zstdGood[:cut], http.StatusBadRequest, "zstd")
		}
		w.post("", "gzip", packed+good, http.StatusBadRequest, "gzip")
		w.post("", "", packed, http.StatusBadRequest, "Content-Encoding: gzip")
		w.post("", "", zstdGood, http.StatusBadRequest, "Content-Encoding: zstd")
		w.post("", "gzip", gzipped(full+"#"), http.StatusRequestEntityTooLarge, "32 MB")
		w.post("", "zstd", zstdPacked(full+"#"), http.StatusRequestEntityTooLarge, "32 MB")
		w.send(writeHead("/write", "Transfer-Encoding: chunked") + inChunks(full+"#", 1<<20))
		w.expect(http.StatusRequestEntityTooLarge, "32 MB")
		for head, status := range map[string]int{
			writeHead("/write", "Content-Length: 1000"):                   http.StatusServiceUnavailable,
			writeHead("/write", "Transfer-Encoding: chunked") + "fff\r\n": http.StatusServiceUnavailable,
			writeHead("/write"): http.StatusLengthRequired,
			writeHead("/query", "Content-Type: application/x-www-form-urlencoded"):                        http.StatusLengthRequired,
			strings.Replace(writeHead("/write", "Transfer-Encoding: chunked"), "HTTP/1.1", "HTTP/1.0", 1): http.StatusLengthRequired,
		} {
			w := r.connect()
			w.send(head + good)
			w.closeWrite()
			w.expect(status, "")
		}
		r.expectStored(0)
		r.connect().post("", "gzip", gzipped(full), http.StatusNoContent, "")
		r.connect().post("", "", full, http.StatusNoContent, "")
	})
}

func TestAdmitAnswersAsAWriteDoes(t *testing.T) {
	w := newWriteRig(t, portKind{loop: true}).connect()
	for query, want := range map[string]int{
		"bytes=500000": http.StatusNoContent, "bytes=500000&waited_ms=1200": http.StatusNoContent,
		"bytes=-1": http.StatusBadRequest, "bytes=500000&waited_ms=long": http.StatusBadRequest, "": http.StatusBadRequest,
	} {
		w.send(writeHead("/v1/admit?" + query))
		w.expect(want, "")
	}
}

func TestAVerbosePingGivesTheVersion(t *testing.T) {
	for query, want := range map[string]int{"": http.StatusNoContent, "verbose=false": http.StatusNoContent, "verbose=true": http.StatusOK} {
		answer := httptest.NewRecorder()
		influxPing(answer, httptest.NewRequest(http.MethodGet, "/ping?"+query, nil))
		if answer.Code != want || strings.Contains(answer.Body.String(), `"version"`) != (want == http.StatusOK) {
			t.Errorf("%s: got %d %s", query, answer.Code, answer.Body)
		}
	}
}

func TestInfluxQueryTakesOnlyCreateDatabase(t *testing.T) {
	for query, want := range map[string]int{`CREATE+DATABASE+"telegraf"`: http.StatusOK, "SELECT+*+FROM+reading": http.StatusBadRequest} {
		req, answer := httptest.NewRequest(http.MethodPost, "/query", strings.NewReader("q="+query)), httptest.NewRecorder()
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		influxQuery(answer, req)
		if answer.Code != want {
			t.Errorf("%s: got %d %s", query, answer.Code, answer.Body)
		}
	}
}
