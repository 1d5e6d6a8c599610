package coldstore

import (
	"io"
	"net/http"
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
	// stepBytes is how much a transfer must move to get that time again.
	stepBytes = 32 << 10
)

// ConnectionLimit returns how many connections the process has open files for.
func ConnectionLimit() (int, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	spare := max(files.Cur, reservedFiles) - reservedFiles
	return int(min(max(spare/filesPerConnection, 1), maxConnections)), err
}

// allowTime bounds the rest of a request that moves so many bytes.
func (s *Server) allowTime(w http.ResponseWriter, size int64) {
	deadline, conn := time.Now().Add(s.stallTimeout+time.Duration(size/slowestRate)*time.Second), http.NewResponseController(w)
	_, _ = conn.SetReadDeadline(deadline), conn.SetWriteDeadline(deadline) // these fail only without a connection
}

// moving is the source of a transfer that may go on for as long as it moves.
type moving struct {
	io.Reader
	allow func()
	moved int
}

func (s *Server) whileMoving(w http.ResponseWriter, source io.Reader, size int64) io.Reader {
	s.allowTime(w, size)
	return &moving{Reader: source, allow: func() { s.allowTime(w, size) }}
}

func (m *moving) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if m.moved += n; m.moved >= stepBytes {
		m.moved = 0
		m.allow()
	}
	return n, err
}
