package front

import (
	"bytes"
	"io"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A caller that has left and one that has only finished sending both end their streams. But the first resets the connection
// when a byte comes. So the first bytes of the answer, which are the same in all, are sent ahead.

const (
	answerStart = "HTTP/1."
	// interimStart begins the line that asks for a body. The answer is still to come.
	interimStart = "HTTP/1.1 100 "
	// A proxy may need one byte to learn that its client has left, and another to say so.
	probeEvery = 250 * time.Millisecond
)

// earlyAnswer is what has been sent of the answer to the request that net/http has.
type earlyAnswer struct {
	mu    sync.Mutex
	sent  int  // bytes of answerStart
	begun bool // by net/http
}

func (e *earlyAnswer) reset() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sent, e.begun = 0, false
}

// probe sends one more byte ahead, and reports whether it could.
func (e *earlyAnswer) probe(stream io.Writer) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.begun || e.sent == len(answerStart) {
		return false
	}
	n, err := io.WriteString(stream, answerStart[e.sent:e.sent+1])
	e.sent += n
	return err == nil
}

// Write leaves out what has been sent ahead.
func (l *loan) Write(p []byte) (int, error) {
	l.early.mu.Lock()
	skip := min(l.early.sent, len(p))
	l.early.sent, l.early.begun = l.early.sent-skip, !bytes.HasPrefix(p, []byte(interimStart))
	l.early.mu.Unlock()
	n, err := l.Conn.Write(p[skip:])
	return skip + n, err
}

// awaitLeaving follows the end of the caller's stream. It returns io.EOF once the caller has left, or the error of a deadline. A
// caller whose stream ends within the answer has left.
func (l *loan) awaitLeaving() error {
	raw, err := l.owner.socket.polled.SyscallConn()
	if err != nil || !l.early.probe(l.Conn) {
		return io.EOF
	}
	done := make(chan struct{})
	var probing sync.WaitGroup
	probing.Go(func() {
		for again := true; again; {
			select {
			case <-done:
				return
			case <-time.After(probeEvery):
				again = l.early.probe(l.Conn)
			}
		}
	})
	defer probing.Wait()
	defer close(done)
	if err := raw.Read(wasReset); err != nil {
		return err
	}
	return io.EOF
}

func wasReset(fd uintptr) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, 0) // Errors and hang-ups are reported unasked.
	return n > 0
}
