package api

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/role/router/routertest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/front"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

// patience is far longer than any step takes.
const patience = time.Minute

// portKind says how a rig's port serves writes.
type portKind struct{ loop, secure bool }

func (k portKind) String() string { return fmt.Sprintf("loop=%t,tls=%t", k.loop, k.secure) }

var portKinds = []portKind{{false, false}, {true, false}, {true, true}}

// writeRig is a port in front of two groups, which hold the meters below and from m.
type writeRig struct {
	portKind
	t        testing.TB
	cluster  *routertest.Cluster
	server   *front.Server
	registry *prometheus.Registry
	address  string
	stop     context.CancelFunc
	now      time.Time
	// A revocation makes the token "writer" unknown, and looped counts the answers that the loop gives.
	revocations atomic.Uint64
	looped      atomic.Int64
}

var testCertificates = sync.OnceValue(func() []tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS.Certificates
})

// unhurried is a runtime whose time passes slowness times as slowly. A router on it has most of patience to answer a write, so
// the answer does not depend on how fast the machine parses. The port's own limits keep to the real clock.
type unhurried struct{ sched.Real }

const slowness = 15

func (u unhurried) Elapsed() time.Duration  { return u.Real.Elapsed() / slowness }
func (u unhurried) NewSignal() sched.Signal { return unhurriedSignal{u.Real.NewSignal()} }

type unhurriedSignal struct{ sched.Signal }

func (s unhurriedSignal) Wait(timeout time.Duration) bool {
	if timeout < sched.Forever/slowness {
		timeout *= slowness
	}
	return s.Signal.Wait(timeout)
}

func newWriteRig(t testing.TB, kind portKind, adjust ...func(*front.Config)) *writeRig {
	return newWriteRigOn(t, unhurried{}, kind, adjust...)
}

func newWriteRigOn(t testing.TB, rt sched.Runtime, kind portKind, adjust ...func(*front.Config)) *writeRig {
	r := &writeRig{portKind: kind, t: t, cluster: routertest.New(rt, 2, "m"), registry: prometheus.NewRegistry(), now: time.Now()}
	guard := &auth.Guard{LoopbackOnly: true, Credentials: &auth.Credentials{}, Tokens: func(hash auth.Hash) (auth.Grant, bool) {
		if r.revocations.Load() > 0 {
			return auth.Grant{}, true
		}
		return map[auth.Hash]auth.Grant{auth.HashToken("writer"): {Rights: auth.Rights(auth.Write)}, auth.HashToken("reader"): {Rights: auth.Rights(auth.Read)}}[hash], true
	}}
	queue := intake.NewQueue(router.New(rt, r.cluster, 2, admit.NewMemory(rt, 0, false, true).Writes), 2)
	handler := NewHandler(WriteRoutes(queue, func() error { return nil }), guard, r.registry)
	config := front.Config{
		HTTP:   &http.Server{Handler: handler, MaxHeaderBytes: 1 << 20, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelWarn)},
		Places: 1000, Queue: queue, Cores: 2, Explain: ExplainWrite,
	}
	config.Stop, r.stop = context.WithCancel(context.Background())
	if kind.secure {
		config.TLS = &tls.Config{Certificates: testCertificates()}
	}
	if kind.loop {
		config.Recognise = r.counting(handler.PlainWrites(guard))
	}
	for _, adjust := range adjust {
		adjust(&config)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.address = listener.Addr().String()
	r.server, err = front.New(config)
	r.must(err)
	go r.server.Serve(listener) //nolint:errcheck // it ends with the test
	t.Cleanup(func() {
		r.server.Close()
		r.await("all memory and places to be given back", func() bool {
			all, looped := r.server.Connections()
			return all == 0 && looped == 0 && r.server.Uploads.Granted() == 0 && r.server.Heads.Granted() == 0
		})
	})
	return r
}

func (r *writeRig) counting(recognise func(*http.Request) *front.Plain) func(*http.Request) *front.Plain {
	return func(req *http.Request) *front.Plain {
		plain := recognise(req)
		if plain != nil {
			count := plain.Count
			plain.Count = func(status int, took time.Duration) {
				r.looped.Add(1)
				count(status, took)
			}
		}
		return plain
	}
}

func eachPort(t *testing.T, test func(*writeRig)) {
	for _, kind := range portKinds {
		t.Run(kind.String(), func(t *testing.T) { test(newWriteRig(t, kind)) })
	}
}

func (r *writeRig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *writeRig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Microsecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (r *writeRig) line(meter string) string {
	return fmt.Sprintf("r,meter=%s load=1 %d\n", meter, r.now.UnixNano())
}

// A writer is one connection to a rig.
type writer struct {
	*writeRig
	net.Conn
	answers *bufio.Reader
}

// dial returns a connection on which nothing has been sent.
func (r *writeRig) dial() *writer {
	conn, err := net.Dial("tcp", r.address)
	r.must(err)
	r.must(conn.SetDeadline(time.Now().Add(patience)))
	if r.secure {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return &writer{r, conn, bufio.NewReader(conn)}
}

// connect returns a connection that has made empty writes until the loop, if there is one, serves it.
func (r *writeRig) connect() *writer {
	w := r.dial()
	for before, writes := r.looped.Load(), 0; writes == 0 || r.loop && r.looped.Load() == before; writes++ {
		w.post("", "", "", http.StatusNoContent, "")
	}
	return w
}

func writeHead(target string, headers ...string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Token writer\r\n%s\r\n", target, strings.Join(append(headers, ""), "\r\n"))
}

func (w *writer) send(text string) {
	w.t.Helper()
	_, err := io.WriteString(w, text)
	w.must(err)
}

// expect reads an answer, and checks its status and a part of its body.
func (w *writer) expect(status int, part string) (header http.Header, body string, last bool) {
	w.t.Helper()
	answer, err := http.ReadResponse(w.answers, nil)
	w.must(err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != status || !bytes.Contains(text, []byte(part)) || len(text) > 0 && !json.Valid(text) {
		w.t.Errorf("got %d %.400s (%v), want %d with %s", answer.StatusCode, text, err, status, part)
	}
	return answer.Header, string(text), answer.Close
}

func (w *writer) post(query, encoding, body string, status int, part string) (header http.Header, text string) {
	w.t.Helper()
	w.send(writeHead("/write?"+query, "Content-Encoding: "+encoding, fmt.Sprint("Content-Length: ", len(body))) + body)
	header, text, _ = w.expect(status, part)
	return header, text
}

func (w *writer) closeWrite() { _ = w.Conn.(interface{ CloseWrite() error }).CloseWrite() }

func inChunks(body string, size int) string {
	var out strings.Builder
	for ; body != ""; body = body[min(size, len(body)):] {
		fmt.Fprintf(&out, "%x\r\n%s\r\n", min(size, len(body)), body[:min(size, len(body))])
	}
	return out.String() + "0\r\n\r\n"
}

func gzipped(text string) string {
	var out strings.Builder
	z := gzip.NewWriter(&out)
	_, _ = io.WriteString(z, text)
	_ = z.Close()
	return out.String()
}
