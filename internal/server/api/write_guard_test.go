package api

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/front"
)

func TestLettersInOtherHeadersDoNotChangeTheLengthOfABody(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		w, body := r.connect(), r.line("a")
		body += strings.Repeat("\n", 400-len(body))
		w.send(writeHead("/write", "User-Agent: Z\xe4hler", "Content-Length: 400", "X-Site: İZMİR"))
		time.Sleep(50 * time.Millisecond) // so that the head arrives by itself
		w.send(body)
		w.expect(http.StatusNoContent, "")
		if stored := r.cluster.Stored(); stored != 1 {
			r.t.Errorf("%d points are stored", stored)
		}
	})
}

func TestLargeWritesWithARevokedTokenAreAllAnswered(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		r.revocations.Add(1)
		for i := range 50 {
			w := r.dial()
			defer w.Close()
			lines := 3000
			if i == 49 {
				lines = 500_000 // more than the sockets hold
			}
			w.post("", "", strings.Repeat(r.line("a"), lines), http.StatusUnauthorized, "revoked")
		}
		if granted := r.server.Uploads.Granted(); granted > 0 {
			r.t.Errorf("refused writes hold %d bytes of the uploads' memory", granted)
		}
	})
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestHeadsOfManyLinesWithNoTokenHoldBoundedMemory(t *testing.T) {
	r := newWriteRig(t, portKind{loop: true})
	var head strings.Builder
	head.WriteString("POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n")
	for i := range 100_000 {
		fmt.Fprintf(&head, "x%05x:\r\n", i)
	}
	before := liveHeap()
	for range 60 {
		w := r.dial()
		defer w.Close()
		_, _ = io.WriteString(w, head.String()+"\r\n") // the server may end the connection
	}
	// The heap stops growing once all heads are read.
	grown := 0
	for last := -1 << 20; grown-last >= 1<<20; grown = liveHeap() - before {
		last = grown
		time.Sleep(time.Second)
	}
	if grown > 300<<20 {
		t.Errorf("the heads hold %d MiB", grown>>20)
	}
	r.connect().post("", "", r.line("a"), http.StatusNoContent, "")
}

func TestAHeadThatStallsOrIsCutGetsNoFinalRefusal(t *testing.T) {
	for _, kind := range portKinds {
		r := newWriteRig(t, kind, func(c *front.Config) { c.HTTP.ReadHeaderTimeout = 200 * time.Millisecond })
		for i, stump := range []string{"POST /wri", "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Len"} {
			for _, cut := range []bool{false, true} {
				w := r.dial()
				_, _ = io.WriteString(w, stump) // on a busy machine, the time may run out before this
				if cut {
					w.closeWrite()
				}
				if answer, _ := io.ReadAll(w); len(answer) > 0 {
					t.Errorf("%v, stump %d, cut=%t: got %.40q", kind, i, cut, answer)
				}
				w.Close()
			}
		}
	}
}

func TestPlainHTTPToASecurePortIsToldSo(t *testing.T) {
	r := newWriteRig(t, portKind{loop: true, secure: true})
	answer, err := http.Get("http://" + r.address + "/ping")
	r.must(err)
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusForbidden || !strings.Contains(string(text), "HTTPS") {
		t.Errorf("got %s: %s", answer.Status, text)
	}
}
