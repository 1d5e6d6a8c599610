package front

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket is a TCP connection in one of two modes. In Go's poller, its calls block as usual. Outside it, they never
// block, and the arrival of bytes wakes no thread. TLS runs over it in both modes.
type socket struct {
	polled        *net.TCPConn // nil outside the poller
	fd            int          // valid only there
	local, remote net.Addr
	owner         *conn
	closing       sync.Once

	// Outside the poller, readable is false from a read that drained the socket until the loop's next event for it.
	// The peer's last bytes and its hang-up can be one event, so after a hang-up it stays true.
	readable, hungUp bool
	unsent           []byte // what the socket had no room for outside the poller
}

// errDrained is temporary, so crypto/tls keeps a part of a record for the next read.
var errDrained net.Error = syscall.EAGAIN

// leavePoller needs a spare file descriptor for a moment, as does enterPoller. After a failure, close the socket.
func (s *socket) leavePoller() error {
	raw, err := s.polled.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil || dupErr != nil {
		return errors.Join(err, dupErr)
	}
	s.polled.Close()
	s.polled, s.readable, s.hungUp = nil, false, false
	return nil
}

func (s *socket) enterPoller() error {
	file := os.NewFile(uintptr(s.fd), "socket")
	defer file.Close()
	s.fd = -1
	polled, err := net.FileConn(file)
	if err == nil {
		s.polled = polled.(*net.TCPConn)
	}
	return err
}

// transfer makes a call that cannot block. Telling the runtime of it would wake its monitor thread.
func transfer(call, fd uintptr, p []byte, flags int) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(flags|unix.MSG_DONTWAIT), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

func (s *socket) Read(p []byte) (int, error) {
	if s.polled != nil {
		if err := s.flush(); err != nil {
			return 0, err
		}
		return s.readPolled(p)
	}
	if !s.readable {
		return 0, errDrained
	}
	n, errno := transfer(unix.SYS_RECVFROM, uintptr(s.fd), p, 0)
	s.readable = n == len(p) || s.hungUp
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	if s.polled != nil {
		if err := s.flush(); err != nil {
			return 0, err
		}
		s.owner.beginWriting()
		defer s.owner.wrote()
		return s.writePolled(p)
	}
	sent := 0
	if len(s.unsent) == 0 {
		var errno syscall.Errno
		sent, errno = transfer(unix.SYS_SENDTO, uintptr(s.fd), p, unix.MSG_NOSIGNAL)
		if errno != 0 && errno != unix.EAGAIN {
			return 0, errno
		}
	}
	s.unsent = append(s.unsent, p[sent:]...)
	return len(p), nil
}

// lastArrival returns the elapsed time at which the kernel last got bytes for the socket, or the present if it does not say.
func (s *socket) lastArrival() time.Duration {
	at := elapsed()
	ask := func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			at = elapsed() - time.Duration(info.Last_data_recv)*time.Millisecond
		}
	}
	if s.polled == nil {
		ask(uintptr(s.fd))
	} else if raw, err := s.polled.SyscallConn(); err == nil {
		_ = raw.Control(ask) // It fails only on a socket that is closed.
	}
	return at
}

// readPolled is s.polled.Read, by way of transfer.
func (s *socket) readPolled(p []byte) (n int, _ error) {
	var errno syscall.Errno
	raw, err := s.polled.SyscallConn()
	if err == nil && len(p) > 0 {
		err = raw.Read(func(fd uintptr) bool {
			n, errno = transfer(unix.SYS_RECVFROM, fd, p, 0)
			return errno != unix.EAGAIN
		})
	}
	if err == nil && errno != 0 {
		err = errno
	}
	switch {
	case err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.local, Addr: s.remote, Err: err}
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

// writePolled is s.polled.Write, which gets only what the socket does not take at once. That also meets any error again.
func (s *socket) writePolled(p []byte) (sent int, _ error) {
	if raw, err := s.polled.SyscallConn(); err == nil {
		_ = raw.Write(func(fd uintptr) bool {
			sent, _ = transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
			return true
		})
	}
	if sent == len(p) {
		return sent, nil
	}
	n, err := s.polled.Write(p[sent:])
	return sent + n, err
}

// flush sends what is unsent. It happens in the first call after enterPoller, which no other call overlaps.
func (s *socket) flush() error {
	if len(s.unsent) == 0 {
		return nil
	}
	unsent := s.unsent
	s.unsent = nil
	_ = s.polled.SetWriteDeadline(time.Now().Add(transferTimeout))
	defer s.polled.SetWriteDeadline(time.Time{}) //nolint:errcheck // it fails only once the socket is closed
	_, err := s.polled.Write(unsent)
	return err
}

func (s *socket) Close() error {
	s.closing.Do(func() {
		if s.polled != nil {
			s.polled.Close()
		} else if s.fd >= 0 {
			unix.Close(s.fd)
		}
		s.owner.longHead.close()
		s.owner.server.places.leave(s.owner)
	})
	return nil
}

func (s *socket) LocalAddr() net.Addr  { return s.local }
func (s *socket) RemoteAddr() net.Addr { return s.remote }

// NetConn and CloseWrite are for net/http and its handlers, so the socket is in the poller.
func (s *socket) NetConn() net.Conn { return s.polled }
func (s *socket) CloseWrite() error { return s.polled.CloseWrite() }

// Outside the poller nothing blocks, so deadlines mean nothing.

func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *socket) SetReadDeadline(t time.Time) error {
	if s.polled == nil {
		return nil
	}
	return s.polled.SetReadDeadline(t)
}

func (s *socket) SetWriteDeadline(t time.Time) error {
	if s.polled == nil {
		return nil
	}
	return s.polled.SetWriteDeadline(t)
}
