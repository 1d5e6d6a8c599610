package coldstore

import (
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
