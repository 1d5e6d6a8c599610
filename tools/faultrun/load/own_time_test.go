package load

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"
)

const delay = 300 * time.Millisecond

func TestARoutersDelayIsNeverTakenForTheLoadsOwn(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(delay)
		_, _ = w.Write([]byte("{"))
		w.(http.Flusher).Flush()
		time.Sleep(delay)
		_, _ = w.Write([]byte("}"))
	}))
	defer router.Close()
	for range 2 { // The second call reuses the connection.
		call, err := callWith(router.Client(), router.URL, "/", "a line", new(struct{}))
		if waited := time.Duration(call.End - call.Start - call.Own); err != nil || waited < 2*delay*9/10 {
			t.Errorf("the router is charged %v: %v", waited, err)
		}
	}
}

func TestTheKernelTellsHowLongAnAnswerLayUnread(t *testing.T) {
	router := httptest.NewServer(http.NotFoundHandler())
	defer router.Close()
	conn, err := net.Dial("tcp", router.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, _ = conn.Write([]byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	if _, err = conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(delay)
	unread := sinceLastData(conn)
	conn.Close()
	if unread < delay*9/10 || sinceLastData(conn) != 0 {
		t.Errorf("it lay unread for %v, and for %v once closed", unread, sinceLastData(conn))
	}
}

func TestAnAnswerOfARouterThatHasDiedSinceIsTimedToo(t *testing.T) {
	router := httptest.NewServer(http.NotFoundHandler())
	conn, err := net.Dial("tcp", router.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	watch, ctx := startStopwatch()
	trace := httptrace.ContextClientTrace(ctx)
	trace.GotConn(httptrace.GotConnInfo{Conn: conn})
	_, _ = conn.Write([]byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	if _, err = conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	router.Close()
	time.Sleep(delay)
	trace.GotFirstResponseByte()
	conn.Close()
	if own := watch.own(); own < delay*9/10 {
		t.Errorf("the load's own part is %v", own)
	}
}
