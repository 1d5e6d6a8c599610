package tcp

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"sync"
)

const corkBytes = 256 << 10

var corkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkBytes) }}

// cork lies under a TLS connection, which would otherwise make a system call for each record of at most 16 KiB.
type cork struct {
	net.Conn
	// mu is needed because TLS also writes of its own accord, from the reader.
	mu     sync.Mutex
	buffer *bufio.Writer
}

func (c *cork) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer == nil {
		return c.Conn.Write(p)
	}
	return c.buffer.Write(p)
}

// hold gathers writes until release.
func (c *cork) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.buffer = corkBuffers.Get().(*bufio.Writer)
	c.buffer.Reset(c.Conn)
}

func (c *cork) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.buffer.Flush()
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}

// writeAll sends vectors in as few system calls as the connection allows.
func writeAll(conn net.Conn, vectors net.Buffers) (int64, error) {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return vectors.WriteTo(conn)
	}
	c := secure.NetConn().(*cork)
	c.hold()
	n, err := vectors.WriteTo(conn)
	return n, errors.Join(err, c.release())
}
