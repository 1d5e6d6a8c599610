package tcp

import (
	"net"
	"sync"
	"syscall"
)

const corkBytes = 256 << 10

var corkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// cork is a socket that can gather writes. TLS would otherwise make a system call for each record of at most
// 16 KiB, and could not leave a write half done.
type cork struct {
	net.Conn
	raw syscall.RawConn
	// mu is needed because TLS also writes of its own accord, from the reader.
	mu   sync.Mutex
	held *[]byte
}

func newCork(conn net.Conn) *cork {
	raw, _ := conn.(*net.TCPConn).SyscallConn() // it fails only for a nil socket
	return &cork{Conn: conn, raw: raw}
}

func (c *cork) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(p)
	}
	if *c.held = append(*c.held, p...); len(*c.held) < corkBytes {
		return len(p), nil
	}
	_, err := c.Conn.Write(*c.held)
	*c.held = (*c.held)[:0]
	return len(p), err
}

// hold gathers writes until release, or until there are corkBytes.
func (c *cork) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = corkBuffers.Get().(*[]byte)
}

// release writes what is held.
func (c *cork) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(*c.held)
	c.letGo()
	return err
}

// releaseAtOnce writes what the socket takes without waiting. If that is not all, the rest stays held.
func (c *cork) releaseAtOnce() (all bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var n int
	// An error shows again when the rest is released.
	_ = c.raw.Write(func(fd uintptr) bool {
		n, _ = syscall.Write(int(fd), *c.held)
		return true
	})
	if n < len(*c.held) {
		*c.held = (*c.held)[max(n, 0):]
		return false
	}
	c.letGo()
	return true
}

func (c *cork) letGo() {
	*c.held = (*c.held)[:0]
	corkBuffers.Put(c.held)
	c.held = nil
}
