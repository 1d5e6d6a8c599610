package front

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller tells which sockets have new bytes. Their arrival wakes a thread only while someone is in wait.
//
// The sockets are in one epoll set. A second set, the bell, holds only the first, and is itself in Go's poller. It rings
// once each time that it is armed.
type poller struct {
	sockets int
	bell    *os.File
	ringing syscall.RawConn
}

func newPoller() (*poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(sockets))
	}
	err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p := &poller{sockets: sockets, bell: os.NewFile(uintptr(bell), "bell")}
	if err == nil {
		p.ringing, err = p.bell.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, p.bell.Close(), unix.Close(sockets))
	}
	return p, nil
}

// watch reports the socket once for each arrival, and at once if it has bytes.
func (p *poller) watch(fd int) error {
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

// forget fails only for a socket that is not watched.
func (p *poller) forget(fd int) { _ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) }

// poll fills the start of events without waiting, and returns that part.
func (p *poller) poll(events []unix.EpollEvent) []unix.EpollEvent {
	return pollSet(uintptr(p.sockets), events)
}

func pollSet(set uintptr, events []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}

// wait is poll, but waits for an event. It fails once the bell is closed.
func (p *poller) wait(events []unix.EpollEvent) (ready []unix.EpollEvent, err error) {
	armed := false
	err = p.ringing.Read(func(bell uintptr) bool {
		if armed {
			// Taking the bell's event is what disarms it.
			pollSet(bell, events[:1])
		}
		ready = p.poll(events)
		if len(ready) > 0 {
			return true
		}
		arm := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, bell, unix.EPOLL_CTL_MOD, uintptr(p.sockets), uintptr(unsafe.Pointer(&arm)), 0, 0)
		armed = true
		return false
	})
	return ready, err
}
