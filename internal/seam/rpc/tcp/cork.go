package tcp

import (
	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"
)

const corkBytes = 256 << 10

var corkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// cork is a socket that can gather writes. TLS would otherwise make a system call for each record of at most
// 16 KiB, and could not leave a write half done.
type cork struct {
	net.Conn
	raw syscall.RawConn
	// mu is needed because TLS also writes of its own accord, from the reader.
	mu      sync.Mutex
	held    *[]byte
	vectors []syscall.Iovec
}

func newCork(conn net.Conn) *cork {
	raw, _ := conn.(*net.TCPConn).SyscallConn() // it fails only for a nil socket
	return &cork{Conn: conn, raw: raw}
}

// transfer reads or writes a non-blocking socket with a raw system call. An ordinary one would wake
// the runtime's monitor thread each time in an idle process, which costs more than a small message
// does.
func transfer[T byte | syscall.Iovec](call, fd uintptr, p []T) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (c *cork) Read(p []byte) (n int, err error) {
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_READ, fd, p)
		if n > 0 && rival.Knob("qa") == 1 {
			var off int32
			_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, fd, syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), 4, 0)
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func (c *cork) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(p)
	}
	*c.held = append(*c.held, p...)
	if len(*c.held) < corkBytes {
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

// offer writes as much of the vectors as the socket takes without waiting, and holds a copy of the rest. It must directly
// follow hold. An error shows when the rest is released.
func (c *cork) offer(vectors net.Buffers) (total int64, _ error) {
	const maxVectors = 1024 // in one system call
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, v := range vectors[:min(len(vectors), maxVectors)] {
		c.vectors = append(c.vectors, syscall.Iovec{Base: unsafe.SliceData(v), Len: uint64(len(v))})
	}
	var written int
	_ = c.raw.Write(func(fd uintptr) bool {
		written, _ = transfer(syscall.SYS_WRITEV, fd, c.vectors)
		return true
	})
	clear(c.vectors)
	c.vectors = c.vectors[:0]
	for _, v := range vectors {
		n := min(written, len(v))
		*c.held, written, total = append(*c.held, v[n:]...), written-n, total+int64(len(v))
	}
	return total, nil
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
	if len(*c.held) > 0 {
		// An error shows again when the rest is released.
		_ = c.raw.Write(func(fd uintptr) bool {
			n, _ = transfer(syscall.SYS_WRITE, fd, *c.held)
			return true
		})
	}
	if n < len(*c.held) {
		*c.held = (*c.held)[n:]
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
