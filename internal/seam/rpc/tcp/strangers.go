package tcp

import (
	"net"
	"slices"
	"sync"
	"syscall"
)

// strangers bounds the accepted connections that have not said hello yet, so that silent ones cannot use up the
// process's open files. A node says hello at once, so the one that has been silent longest makes room.
type strangers struct {
	limit int

	mu    sync.Mutex
	conns []net.Conn // oldest first
}

// strangerLimit returns a sixteenth of the limit on open files, from 16 to
// 4,096.
func strangerLimit() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it cannot fail for this resource
	return int(min(max(files.Cur/16, 16), 4096))
}

func (s *strangers) add(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) >= s.limit {
		s.conns[0].Close()
		s.conns = slices.Delete(s.conns, 0, 1)
	}
	s.conns = append(s.conns, conn)
}

// remove reports false if the connection has been closed to make room.
func (s *strangers) remove(conn net.Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.conns, conn)
	if i >= 0 {
		s.conns = slices.Delete(s.conns, i, i+1)
	}
	return i >= 0
}
