package load

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A flood fills the load's own cores, so a request can wait to be sent and an answer can lie unread. A stopwatch finds those two
// parts of a call, which are not the router's time. What it cannot tell counts against the router, and so does connecting.
type stopwatch struct {
	mu              sync.Mutex
	conn            net.Conn
	start, dialed   time.Time
	dialing, unsent time.Duration
}

func startStopwatch() (*stopwatch, context.Context) {
	s := &stopwatch{start: time.Now()}
	note := func(event func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		event()
	}
	return s, httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
		ConnectStart: func(_, _ string) { note(func() { s.dialed = time.Now() }) },
		ConnectDone:  func(_, _ string, _ error) { note(func() { s.dialing += time.Since(s.dialed) }) },
		GotConn:      func(got httptrace.GotConnInfo) { note(func() { s.conn = got.Conn }) },
		WroteRequest: func(wrote httptrace.WroteRequestInfo) {
			note(func() {
				if wrote.Err == nil && s.unsent == 0 {
					s.unsent = time.Since(s.start)
				}
			})
		},
	})
}

// own returns the load's own part of a call whose whole answer has just been read.
func (s *stopwatch) own() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(0, s.unsent-s.dialing) + sinceLastData(s.conn)
}

// sinceLastData asks the kernel how long ago the connection last received anything. It returns 0 for one that is closed.
func sinceLastData(conn net.Conn) (since time.Duration) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return 0
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // It fails only if the connection is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			since = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return since
}
