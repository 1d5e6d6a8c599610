package front

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// leavingProbes is how many bytes a caller whose stream has ended must take to count as still listening.
const leavingProbes = 4

type lentKey struct{}

// CallerLeft reports whether a request's caller has stopped waiting for the answer. The request's context ends then too, but
// only some time later. CallerLeft asks the socket, so it is right at once in a process that has just woken from a pause.
// It takes a second if the caller has only finished sending.
func CallerLeft(request context.Context) bool {
	l, lent := request.Value(lentKey{}).(*lentConn)
	if !lent || !l.shows(unix.POLLRDHUP) {
		return request.Err() != nil
	}
	for range leavingProbes {
		l.early.probe(l.Conn)
		select {
		case <-request.Done():
			return true
		case <-time.After(probeEvery):
		}
		if l.shows(0) {
			return true
		}
	}
	return false
}

// shows reports whether the socket has one of the events, or is reset or closed.
func (l *lentConn) shows(events int16) bool {
	ready := 0
	raw, err := l.owner.socket.polled.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			for ready = -1; ready < 0; { // A signal interrupts it.
				ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, 0)
			}
		})
	}
	return err != nil || ready > 0
}
