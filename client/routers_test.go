package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// heldRouter holds writes until it is released, and checks too if it is paused.
type heldRouter struct {
	url     string
	release chan struct{}
	writes  atomic.Int64
}

func newHeldRouter(t *testing.T, paused bool) *heldRouter {
	h := &heldRouter{release: make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodPost {
			h.writes.Add(1)
		}
		if paused || r.Method == http.MethodPost {
			select {
			case <-h.release:
			case <-r.Context().Done():
			}
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	h.url = server.URL
	return h
}

func writeLine(t *testing.T, c *Client) (retried int) {
	t.Helper()
	result, err := c.WriteLines(t.Context(), []byte("a\n"), Seconds)
	assertEqual(t, []any{result.Accepted, err}, []any{1, nil})
	return result.Retried[Unavailable]
}

func TestAPausedRouterGetsOneWriteUntilItIsBack(t *testing.T) {
	t.Parallel()
	paused := newHeldRouter(t, true)
	// A write that waited for its own timeout could not be sent again.
	c := mustNew(t, Config{URLs: []string{paused.url, newScript(t, answer{status: 204}).url}, RetryFor: attemptTimeout - time.Second})
	for range 30 {
		writeLine(t, c)
		time.Sleep(recheckEvery / 10)
	}
	assertEqual(t, paused.writes.Load(), int64(1))
	close(paused.release)
	for tries := 0; paused.writes.Load() == 1; tries++ {
		writeLine(t, c)
		if tries == 300 {
			t.Fatal("the router is never used again")
		}
		time.Sleep(recheckEvery / 10)
	}
}

func TestAWriteStaysUnlessItsRouterAloneIsSilent(t *testing.T) {
	t.Parallel()
	for name, paused := range map[string]bool{"slow routers that answer checks": false, "all routers silent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := newHeldRouter(t, paused), newHeldRouter(t, paused)
			time.AfterFunc(2*(suspectAfter+checkTimeout), func() { close(first.release) })
			assertEqual(t, writeLine(t, mustNew(t, Config{URLs: []string{first.url, second.url}, InOrder: true})), 0)
		})
	}
}

// switchedRouter answers checks and writes as it is told to, and counts them.
type switchedRouter struct {
	url                        string
	stopping, unready, refuses atomic.Bool
	robbed, busy               atomic.Bool
	writes, checks             atomic.Int64
}

func newSwitchedRouter(t *testing.T) *switchedRouter {
	s := &switchedRouter{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.stopping.Load() {
			w.Header().Set(stoppingHeader, "true")
		}
		if s.robbed.Load() {
			w.Header().Set(timeHeader, "robbed")
		} else if s.busy.Load() {
			w.Header().Set(timeHeader, "busy")
		}
		if s.unready.Load() {
			w.Header().Set(unreadyHeader, "true")
		}
		fails, count := s.refuses.Load(), &s.writes
		if r.URL.Path == "/ready" {
			fails, count = s.stopping.Load() || s.unready.Load(), &s.checks
		}
		count.Add(1)
		if fails {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

// writeUntil goes on writing, with no retry, until done.
func writeUntil(t *testing.T, c *Client, what string, done func() bool) {
	t.Helper()
	for tries := 0; !done(); tries++ {
		assertEqual(t, writeLine(t, c), 0)
		if tries == 300 {
			t.Fatalf("it never happens that %s", what)
		}
		time.Sleep(recheckEvery / 10)
	}
}

func TestAClientAvoidsAThirdOfItsRoutersWhileTheyAreRobbedAndNoneIsBusy(t *testing.T) {
	t.Parallel()
	home, next, last := newSwitchedRouter(t), newSwitchedRouter(t), newSwitchedRouter(t)
	c := mustNew(t, Config{URLs: []string{home.url, next.url, last.url}, InOrder: true})
	writeTen := func(want ...int64) {
		t.Helper()
		for range 10 {
			assertEqual(t, writeLine(t, c), 0)
		}
		assertEqual(t, []int64{home.writes.Swap(0), next.writes.Swap(0), last.writes.Swap(0)}, want)
	}
	home.robbed.Store(true)
	next.robbed.Store(true)
	writeTen(1, 9, 0)
	home.robbed.Store(false)
	c.routers.list[0].avoidedUntil.Add(-int64(avoidFor))
	writeTen(10, 0, 0)
	home.robbed.Store(true)
	next.robbed.Store(false)
	next.busy.Store(true)
	writeTen(9, 1, 0)
}

func TestAClientLeavesARouterThatStopsAndReturnsOnceItIsReady(t *testing.T) {
	t.Parallel()
	home, other := newSwitchedRouter(t), newSwitchedRouter(t)
	c := mustNew(t, Config{URLs: []string{home.url, other.url}, InOrder: true})
	home.stopping.Store(true)
	writeUntil(t, c, "the stopping router is checked", func() bool { return home.checks.Load() >= 1 })
	home.unready.Store(true)
	home.stopping.Store(false)
	writeUntil(t, c, "the starting router is checked", func() bool { return home.checks.Load() >= 3 })
	assertEqual(t, home.writes.Load(), int64(1))
	home.unready.Store(false)
	writeUntil(t, c, "the client returns", func() bool { return home.writes.Load() > 1 })
	away := other.writes.Load()
	writeUntil(t, c, "it stays", func() bool { return home.writes.Load() > 5 })
	assertEqual(t, other.writes.Load(), away)
}

func TestAClientDoesNotReturnToARouterThatRefused(t *testing.T) {
	t.Parallel()
	full, other := newSwitchedRouter(t), newSwitchedRouter(t)
	full.refuses.Store(true)
	c := mustNew(t, Config{URLs: []string{full.url, other.url}, InOrder: true})
	assertEqual(t, writeLine(t, c), 1)
	full.refuses.Store(false)
	writeUntil(t, c, "the other router is used", func() bool { return other.writes.Load() > 20 })
	assertEqual(t, []int64{full.writes.Load(), full.checks.Load()}, []int64{1, 0})
}

func TestARouterThatRefusesAndIsNotReadyGetsNoMoreWritesUntilItIs(t *testing.T) {
	t.Parallel()
	cut, other := newSwitchedRouter(t), newSwitchedRouter(t)
	cut.refuses.Store(true)
	cut.unready.Store(true)
	c := mustNew(t, Config{URLs: []string{cut.url, other.url}})
	for range 10 {
		writeLine(t, c)
	}
	assertEqual(t, cut.writes.Load(), int64(1))
	cut.refuses.Store(false)
	cut.unready.Store(false)
	writeUntil(t, c, "the client returns", func() bool { return cut.writes.Load() > 1 })
}

func TestARouterThatAnswersOtherWritesIsNotChecked(t *testing.T) {
	t.Parallel()
	var checks atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			checks.Add(1)
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	c := mustNew(t, Config{URLs: []string{server.URL}})
	began := time.Now()
	writeLine(t, c)
	found := c.routers.check(c.routers.list[0])
	// If the machine has held this test up, the answer is too old to count.
	if isFresh := time.Since(began) < lookAgain; found != ready || isFresh && checks.Load() > 0 {
		t.Errorf("after %d checks the router's health is %d", checks.Load(), found)
	}
	time.Sleep(lookAgain)
	c.routers.check(c.routers.list[0])
	if checks.Load() == 0 {
		t.Error("an old answer stands in for a check")
	}
}

func TestAClientStaysWithARouterWhoseGroupsAreFull(t *testing.T) {
	t.Parallel()
	var refusals, writes atomic.Int64
	full := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		status := http.StatusNoContent
		if writes.Add(1); refusals.Add(-1) >= 0 {
			w.Header().Set(groupsFullHeader, "true")
			status = http.StatusServiceUnavailable
		}
		w.WriteHeader(status)
		_, _ = io.WriteString(w, `{"refused":[{"reason":"overloaded","retryable":true}]}`)
	}))
	t.Cleanup(full.Close)
	other := newSwitchedRouter(t)
	c := mustNew(t, Config{URLs: []string{full.URL, other.url}, InOrder: true})
	refusals.Store(2)
	writeLine(t, c)
	assertEqual(t, []int64{writes.Load(), other.writes.Load()}, []int64{3, 0})

	// A write that it keeps refusing tries another, and the next one comes back.
	refusals.Store(3)
	writeLine(t, c)
	writeLine(t, c)
	assertEqual(t, []int64{writes.Load(), other.writes.Load()}, []int64{7, 1})
}

func TestALongOverloadConnectsAWriteToFewRouters(t *testing.T) {
	t.Parallel()
	const routers, attempts = 20, 15 // as many attempts as fit in DefaultRetryFor
	var urls []string
	var connections atomic.Int64
	for range routers {
		full := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(groupsFullHeader, "true")
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, `{"refused":[{"reason":"overloaded","retryable":true}]}`)
		}))
		full.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				connections.Add(1)
			}
		}
		full.Start()
		t.Cleanup(full.Close)
		urls = append(urls, full.URL)
	}
	d := mustNew(t, Config{URLs: urls, InOrder: true}).newDelivery([]byte("a\n"), Seconds)
	for range attempts {
		assertEqual(t, retryable(d.attempt(t.Context())), true)
	}
	assertEqual(t, connections.Load(), int64(3))
}

// The client has one connection to each router. Its write takes the first, so the check of that router needs another.
func TestAClientThatIsOutOfFilesDoesNotBlameItsRouter(t *testing.T) {
	t.Parallel()
	slow, other := newHeldRouter(t, false), newSwitchedRouter(t)
	c := mustNew(t, Config{URLs: []string{slow.url, other.url}, InOrder: true})
	var outOfFiles atomic.Bool
	var failedDials atomic.Int64
	transport := c.routers.http.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if !outOfFiles.Load() || strings.HasSuffix(other.url, addr) {
			return dial(ctx, network, addr)
		}
		if failedDials.Add(1) == 3 {
			close(slow.release)
		}
		return nil, &net.OpError{Op: "dial", Net: network, Err: os.NewSyscallError("socket", syscall.EMFILE)}
	}
	assertEqual(t, c.routers.check(c.routers.list[0]), ready)
	outOfFiles.Store(true)
	assertEqual(t, writeLine(t, c), 0)
	assertEqual(t, []int64{slow.writes.Load(), other.writes.Load()}, []int64{1, 0})

	// A write that gets no connection waits for one, and leaves the router in good standing.
	c.routers.http.CloseIdleConnections()
	d := c.newDelivery([]byte("a\n"), Seconds)
	assertEqual(t, lacksSockets(d.attempt(t.Context())), true)
	outOfFiles.Store(false)
	assertEqual(t, d.attempt(t.Context()), nil)
	assertEqual(t, []int64{slow.writes.Load(), other.writes.Load()}, []int64{2, 0})
}

func TestAQuestionForRoomDoesNotMakeTheNextWriteSeemLate(t *testing.T) {
	t.Parallel()
	c := mustNew(t, Config{URLs: []string{newSwitchedRouter(t).url}})
	c.routers.lastWait.Store(int64(time.Hour))
	assertEqual(t, c.askForRoom(t.Context(), c.routers.list[0], largeBody, time.Now()), nil)
	assertEqual(t, time.Duration(c.routers.lastWait.Load()), time.Hour)
}
