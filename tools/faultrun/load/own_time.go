package load

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A flood fills the load's own cores, so a request can wait to be sent and an answer can lie unread. A stopwatch asks the kernel for
// those two parts of a call, which are not the router's time. What the kernel cannot tell counts against the router.
type stopwatch struct {
	mu     sync.Mutex
	conn   net.Conn
	resent uint32 // by the connection before this call
	unsent time.Duration
	// arrived is set if the router had already ended the connection when the answer was first read. All of it was there by then.
	arrived time.Time
}

func startStopwatch() (*stopwatch, context.Context) {
	s, start := new(stopwatch), time.Now()
	return s, httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.conn, s.resent = got.Conn, 0
			if info := tcpInfo(s.conn); info != nil && got.Reused {
				s.resent = info.Total_retrans
			}
		},
		GotFirstResponseByte: func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			elapsed, info := time.Since(start), tcpInfo(s.conn)
			// A router whose queue of connections is full makes the kernel send again, and that delay is the router's.
			if info != nil && info.Total_retrans == s.resent {
				s.unsent = max(0, elapsed-time.Duration(info.Last_data_sent)*time.Millisecond)
			}
			if info != nil && info.State != unix.BPF_TCP_ESTABLISHED {
				s.arrived = time.Now().Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
			}
		},
	})
}

// own returns the load's own part of a call whose whole answer has just been read.
func (s *stopwatch) own() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.arrived.IsZero() {
		return s.unsent + time.Since(s.arrived)
	}
	return s.unsent + sinceLastData(s.conn)
}

// sinceLastData returns how long ago the connection last received anything, or 0 if it is closed.
func sinceLastData(conn net.Conn) time.Duration {
	if info := tcpInfo(conn); info != nil {
		return time.Duration(info.Last_data_recv) * time.Millisecond
	}
	return 0
}

// tcpInfo returns nil for a connection that is closed.
func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only if the connection is closed.
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = got
			}
		})
	}
	return info
}
