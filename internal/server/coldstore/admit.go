package coldstore

import (
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

const (
	// A connection takes one open file, and its request up to four more, as when it renames a file between two folders.
	filesPerConnection = 5
	reservedFiles      = 32
	// maxConnections bounds memory where open files do not.
	maxConnections = 4096
	// A client that stalls loses its place after stallTimeout, plus the time that the object takes at slowestRate.
	stallTimeout = time.Minute
	slowestRate  = 256 << 10 // bytes a second
)

// connectionLimit returns how many connections the process has open files for.
func connectionLimit() (int, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	spare := max(files.Cur, reservedFiles) - reservedFiles
	return int(min(max(spare/filesPerConnection, 1), maxConnections)), err
}

// Admit returns a listener that takes only as many connections as the server can serve. Further callers wait in the
// system's queue.
func (s *Server) Admit(tcp net.Listener) net.Listener {
	closed := make(chan struct{})
	return &listener{Listener: tcp, places: s.places, closed: closed, close: sync.OnceFunc(func() { close(closed) })}
}

// shareConnections lets a client keep its connection only while half of the places are free, so idle connections never
// take more than the other half.
func (s *Server) shareConnections(w http.ResponseWriter) {
	if 2*len(s.places) > cap(s.places) {
		w.Header().Set("Connection", "close")
	}
}

// allowTime bounds the rest of a request that moves so many bytes.
func (s *Server) allowTime(w http.ResponseWriter, size int64) {
	deadline, conn := time.Now().Add(s.stallTimeout+time.Duration(size/slowestRate)*time.Second), http.NewResponseController(w)
	_, _ = conn.SetReadDeadline(deadline), conn.SetWriteDeadline(deadline) // these fail only without a connection
}

type listener struct {
	net.Listener
	places chan struct{}
	closed chan struct{}
	close  func()
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case l.places <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	leave := sync.OnceFunc(func() { <-l.places })
	conn, err := l.Listener.Accept()
	if err != nil {
		leave()
		return nil, err
	}
	return &admitted{conn.(*net.TCPConn), leave}, nil
}

func (l *listener) Close() error {
	l.close()
	return l.Listener.Close()
}

// admitted is still a TCP connection, so that the system copies files to it.
type admitted struct {
	*net.TCPConn
	leave func()
}

func (a *admitted) Close() error {
	defer a.leave()
	return a.TCPConn.Close()
}
