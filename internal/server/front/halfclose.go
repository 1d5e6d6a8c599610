package front

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A caller that has left and one that has only finished sending both end their streams. But the first resets the connection
// when a byte comes, so the server keeps sending it single bytes. At first they are those that every answer begins with. A request
// that may take long goes on with interim answers, and within its answer with bytes that its handler has held back.

const (
	answerStart = "HTTP/1."
	// interimStart begins the line that asks for a body. The answer is still to come.
	interimStart = "HTTP/1.1 100 "
	interimRest  = "1 100 Continue\r\n\r\n"
	// A proxy may need one byte to learn that its client has left, and another to say so.
	probeEvery = 250 * time.Millisecond
)

// earlyAnswer is what has been sent of the answer to the request that net/http has.
type earlyAnswer struct {
	mu    sync.Mutex
	sent  int  // bytes of answerStart
	begun bool // by net/http
	// interim is set if the caller may be sent interim answers.
	interim bool
	// filler, if set, sends more of an answer that has begun.
	filler func()
	// gathered, if set, takes what is written in the connection's place.
	gathered *gathered
}

type earlyKey struct{}

// AllowInterim lets a request that may take long be sent "100 Continue" while it is unknown whether its caller has left.
func AllowInterim(r *http.Request) {
	if e, lent := r.Context().Value(earlyKey{}).(*earlyAnswer); lent {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.interim = r.ProtoAtLeast(1, 1)
	}
}

// SetFiller gives a request a function that sends at least one more byte of its answer, if it can. Another task calls it now and
// then once the caller's stream has ended, and may do so just after the handler has returned. Without one, a caller whose stream
// ends within the answer counts as having left. SetFiller reports whether the function may be needed.
func SetFiller(request context.Context, filler func()) bool {
	e, lent := request.Value(earlyKey{}).(*earlyAnswer)
	if lent {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.filler = filler
	}
	return lent
}

func (e *earlyAnswer) reset() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sent, e.begun, e.interim, e.filler = 0, false, false, nil
}

// probe sends the caller something more, and reports whether it could.
func (e *earlyAnswer) probe(stream io.Writer) bool {
	e.mu.Lock()
	if filler := e.filler; e.begun {
		e.mu.Unlock()
		if filler != nil {
			filler()
		}
		return filler != nil
	}
	defer e.mu.Unlock()
	if e.sent < len(answerStart) {
		n, err := io.WriteString(stream, answerStart[e.sent:e.sent+1])
		e.sent += n
		return err == nil
	}
	if !e.interim {
		return false
	}
	_, err := io.WriteString(stream, interimRest)
	e.sent = 0
	return err == nil
}

// Write leaves out what has been sent ahead.
func (l *lentConn) Write(p []byte) (int, error) {
	l.early.mu.Lock()
	skip := min(l.early.sent, len(p))
	l.early.sent, l.early.begun = l.early.sent-skip, !bytes.HasPrefix(p, []byte(interimStart))
	g := l.early.gathered
	l.early.mu.Unlock()
	if g != nil {
		g.stream, g.bytes = l.Conn, append(g.bytes, p[skip:]...)
		return len(p), nil
	}
	n, err := l.Conn.Write(p[skip:])
	return skip + n, err
}

// awaitLeaving follows the end of the caller's stream. It returns io.EOF once the caller has left, or the error of a deadline.
func (l *lentConn) awaitLeaving() error {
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
