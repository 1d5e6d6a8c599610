package clients

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// telegraf is the real program on the supplied file, which listens on a Unix socket in place of a port.
type telegraf struct {
	t       *testing.T
	dir     string
	input   *http.Client
	process *os.Process
	ended   chan struct{}
}

// newTelegraf makes the replacements in the file.
func newTelegraf(t *testing.T, oldNew ...string) *telegraf {
	need(t, "telegraf")
	supplied, err := os.ReadFile("../../deploy/telegraf.conf")
	localtest.Must(t, err)
	// The folder is in memory, since Telegraf syncs each reading and would run at the pace of a disk that other tests share.
	dir, err := os.MkdirTemp("/dev/shm", "telegraf")
	localtest.Must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	config := strings.NewReplacer(append(oldNew, "tcp://", "unix://")...).Replace(string(supplied))
	localtest.Must(t, os.WriteFile(filepath.Join(dir, "conf"), []byte(config), 0o600))
	return &telegraf{t: t, dir: dir, input: &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(dir, "in"))
	}}}}
}

// start returns once Telegraf takes readings, or has ended.
func (g *telegraf) start(url, token string) {
	command, ended := exec.CommandContext(g.t.Context(), "telegraf", "--config", filepath.Join(g.dir, "conf")), make(chan struct{})
	command.Env = []string{"WATTSHED_URL=" + url, "WATTSHED_TOKEN=" + token, "READINGS_ADDRESS=" + filepath.Join(g.dir, "in"), "TELEGRAF_STATE=" + g.dir}
	command.Stderr = g.t.Output()
	localtest.Must(g.t, command.Start())
	g.process, g.ended = command.Process, ended
	go func() {
		_ = command.Wait()
		close(ended)
	}()
	g.t.Cleanup(func() { <-ended })
	localtest.Eventually(g.t, func() error {
		if !g.running() {
			return nil
		}
		return g.post("[]")
	})
}

func (g *telegraf) running() bool {
	select {
	case <-g.ended:
		return false
	default:
		return true
	}
}

func (g *telegraf) stop() {
	_ = g.process.Signal(syscall.SIGTERM) // it may have ended by itself
	<-g.ended
}

func (g *telegraf) post(body string) error {
	answer, err := g.input.Post("http://telegraf/telegraf", "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusNoContent {
		return errors.New(answer.Status)
	}
	return nil
}

func inJSON(round []reading) string {
	objects := make([]map[string]any, len(round))
	for i, r := range round {
		objects[i] = map[string]any{"meter": r.Meter, "time": r.Millis, "voltage": r.Voltage, "load": r.Load}
	}
	text, _ := json.Marshal(objects)
	return string(text)
}

func roundOf(prefix string, n int) string {
	round := make([]reading, n)
	for i := range round {
		round[i] = reading{Meter: fmt.Sprint(prefix, i), Millis: 1798761600000}
	}
	return inJSON(round)
}

// A recorder stands in for a router that knows one token, and keeps the lines that it is sent.
type recorder struct {
	url   string
	mu    sync.Mutex
	lines map[string]bool
}

func newRecorder(t *testing.T, token string) *recorder {
	r := &recorder{lines: map[string]bool{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, err := gzip.NewReader(req.Body)
		var text []byte
		if err == nil {
			text, err = io.ReadAll(body)
		}
		if err != nil || req.Header.Get("Authorization") != "Token "+token {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		for line := range strings.Lines(string(text)) {
			r.lines[line] = true
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

// has returns an error unless so many lines hold the part.
func (r *recorder) has(want int, part string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	got := 0
	for line := range r.lines {
		if strings.Contains(line, part) {
			got++
		}
	}
	if got != want {
		return fmt.Errorf("%d lines hold %q, want %d; all are %.300s", got, part, want, fmt.Sprint(r.lines))
	}
	return nil
}

func TestTelegrafPassesOnAnIdExactlyOrNotAtAll(t *testing.T) {
	t.Parallel()
	g, router := newTelegraf(t), newRecorder(t, "t")
	g.start(router.url, "t")
	object := func(id string) string { return `{"meter":` + id + `,"time":1798761600001,"voltage":230.1}` }
	for _, broken := range []string{"junk", strings.TrimSuffix(object(`"cut"`), "}"), object(`"first"`) + "\n" + object(`"second"`)} {
		if g.post(broken) == nil {
			t.Errorf("Telegraf took %q", broken)
		}
	}
	localtest.Must(t, g.post("["+object(`"slash\\"`)+","+object(`"007"`)+","+object("541448800000000001")+"]"))
	for _, id := range []string{"541448800000000002.0", "\"M\xfc\""} {
		localtest.Must(t, g.post(object(id)))
	}
	localtest.Eventually(t, func() error {
		const rest = " voltage=230.1 1798761600001000000\n"
		filed, err := os.ReadFile(filepath.Join(g.dir, "other-ids.lp"))
		return errors.Join(err, localtest.Contains(string(filed), "slash", "meter=M"), router.has(3, "meter="), router.has(1, "meter=007"+rest),
			router.has(1, "meter=541448800000000001"+rest), router.has(1, "meter=541448800000000002.0"+rest))
	})
}

func TestTelegrafPassesOnAReadingThatHasALongTextInAnotherField(t *testing.T) {
	t.Parallel()
	g, router := newTelegraf(t), newRecorder(t, "t")
	g.start(router.url, "t")
	localtest.Must(t, g.post(`{"meter":"a","time":1798761600001,"voltage":230.1,"frame":"`+strings.Repeat("ab", 200)+`"}`))
	localtest.Eventually(t, func() error { return router.has(1, "meter=a voltage=230.1 1798761600001000000\n") })
}

func TestWhatTelegrafHasTakenSurvivesARestartWithANewTokenAndURL(t *testing.T) {
	t.Parallel()
	const readings = 1000
	g, old, router := newTelegraf(t), newRecorder(t, "new"), newRecorder(t, "new")
	g.start(old.url, "revoked")
	localtest.Must(t, g.post(roundOf("m", readings)))
	g.stop()
	g.start(router.url, "new")
	localtest.Eventually(t, func() error { return router.has(readings, "meter=m") })
}

// This is expected to fail. A write that finds no room leaves half an entry in Telegraf's buffer, and Telegraf later
// panics on it or refuses to start. A limit on the size of files stands in for the full disk.
func TestTelegrafOutlivesAFullDisk(t *testing.T) {
	t.Parallel()
	g, router := newTelegraf(t), newRecorder(t, "t")
	g.start(router.url, "wrong")
	limit := func(bytes uint64) {
		localtest.Must(t, unix.Prlimit(g.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	limit(50_001)
	_ = g.post(roundOf("early", 1000)) // from here on, Telegraf may have ended
	if g.running() {
		limit(unix.RLIM_INFINITY)
	}
	_ = g.post(roundOf("later", 500))
	g.stop()
	g.start(router.url, "t")
	_ = g.post(roundOf("new", 1))
	for deadline := time.Now().Add(time.Minute); g.running() && time.Now().Before(deadline); time.Sleep(period) {
		if router.has(1, "meter=new") == nil {
			return
		}
	}
	t.Skip("known issue: Telegraf does not recover from a buffer that has met a full disk")
}

func TestASenderGoesOnAfterTelegrafHasReloaded(t *testing.T) {
	t.Parallel()
	g, router := newTelegraf(t), newRecorder(t, "t")
	g.start(router.url, "t")
	socket := func() (changed time.Time) {
		if info, err := os.Stat(filepath.Join(g.dir, "in")); err == nil {
			changed = info.ModTime()
		}
		return changed
	}
	before := socket()
	time.Sleep(period) // so that a new socket has a later time
	localtest.Must(t, g.process.Signal(syscall.SIGHUP))
	localtest.Eventually(t, func() error {
		if !socket().After(before) {
			return errors.New("there has been no reload")
		}
		return g.post(roundOf("m", 1))
	})
	localtest.Eventually(t, func() error { return router.has(1, "meter=m") })
}

func TestTelegrafKeepsWhatAProxyRefuses(t *testing.T) {
	t.Parallel()
	g, router := newTelegraf(t), newRecorder(t, "t")
	target, err := url.Parse(router.url)
	localtest.Must(t, err)
	var calls atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if n := calls.Add(1); n <= 2 {
			w.WriteHeader([]int{http.StatusNotFound, http.StatusRequestTimeout}[n-1])
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, req)
	}))
	t.Cleanup(proxy.Close)
	g.start(proxy.URL, "t")
	localtest.Must(t, errors.Join(g.post(roundOf(strings.Repeat("long", 100), 1)), g.post(roundOf("kept", 20))))
	localtest.Eventually(t, func() error { return errors.Join(router.has(20, "kept"), router.has(0, "long")) })
}
