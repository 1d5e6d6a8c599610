package front

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/intake"
)

// shortAnswer bounds the answers that are sent without blocking. A list of refused lines can be far longer.
const shortAnswer = 16 << 10

// reservePatience outlasts the time that it takes for an upload to count as stalled.
const reservePatience = 2 * time.Second

// finish answers the connection's write. It does not block.
func (c *conn) finish(outcome intake.Outcome) {
	now := elapsed()
	if !outcome.Stored() {
		c.startRefusal(outcome, now)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == closed {
		return
	}
	next, ended := c.peek()
	ending := c.server.ends(c, now)
	c.answer = append(c.server.appendHead(c.answer[:0], http.StatusNoContent, ending), lineEnd...)
	_, err := c.stream.Write(c.answer)
	c.answeredLocked(http.StatusNoContent, next, ended || ending || err != nil, now)
}

// startRefusal does not block. On a full machine a new goroutine can wait for tenths of a second, so an answer that is soon due does
// without one if it is final and short.
func (c *conn) startRefusal(outcome intake.Outcome, now time.Duration) {
	const pressingAfter, fewLinesBytes = 2 * time.Second, 256
	if now-c.write.WholeAt < pressingAfter || outcome.Unconfirmed != nil || pinnedBy(outcome) > fewLinesBytes {
		go c.refuse(outcome, false)
	} else if r := c.server.explain(c, outcome); r.length > shortAnswer {
		go c.send(r, false)
	} else {
		c.send(r, false)
	}
}

// refuse answers a write that was not stored whole, and closes the connection if its body was not read to its end.
func (c *conn) refuse(outcome intake.Outcome, broken bool) {
	c.send(c.server.explain(c, outcome), broken)
}

// send blocks only for a refusal that is longer than shortAnswer.
func (c *conn) send(r refusal, broken bool) {
	defer r.release()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == closed {
		return
	}
	next, ended := c.peek()
	ending := broken || c.server.ends(c, elapsed())
	out := bufio.NewWriter(c.stream)
	_, _ = out.Write(c.server.appendHead(out.AvailableBuffer(), r.status, ending))
	if r.groupsFull {
		_, _ = out.WriteString(GroupsFullHeader + ": true\r\n")
	}
	_, _ = out.WriteString("Content-Type: application/json\r\nContent-Length: " + strconv.Itoa(r.length) + "\r\n\r\n")
	var err error
	if r.length <= shortAnswer {
		r.body(out)
		err = out.Flush()
	} else if err = c.blockLocked(); err == nil {
		_ = c.stream.SetWriteDeadline(time.Now().Add(transferTimeout))
		c.mu.Unlock()
		r.body(out)
		err = out.Flush()
		c.mu.Lock()
		_ = c.stream.SetWriteDeadline(time.Time{})
	}
	if c.state != closed {
		c.answeredLocked(r.status, next, ended || ending || err != nil, elapsed())
	}
}

func (c *conn) answeredLocked(status int, next []byte, ended bool, now time.Duration) {
	c.head.plain.Count(status, now-c.began)
	c.server.wrote(now)
	c.resumeLocked(next, ended, now)
}

// appendHead appends the lines that net/http and the API's handler give every answer.
func (s *Server) appendHead(dst []byte, status int, ending bool) []byte {
	dst = strconv.AppendInt(append(dst, "HTTP/1.1 "...), int64(status), 10)
	dst = append(append(dst, ' '), http.StatusText(status)...)
	dst = append(append(dst, "\r\nX-Content-Type-Options: nosniff\r\nDate: "...), currentDate()...)
	if ending {
		dst = append(dst, "\r\nConnection: close"...)
	}
	if s.unready.Load() {
		dst = append(dst, "\r\n"+UnreadyHeader+": true"...)
	}
	if plight := s.plight(); plight != "" {
		dst = append(append(dst, "\r\n"+TimeHeader+": "...), plight...)
	}
	if ending && s.stopping.Load() {
		dst = append(dst, "\r\n"+StoppingHeader+": true"...)
	}
	return append(dst, lineEnd...)
}

// A date is one second, as the Date header spells it.
type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

func currentDate() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}

// A refusal is the answer for an outcome that is not Stored.
type refusal struct {
	status, length int
	groupsFull     bool
	body           func(*bufio.Writer)
	release        func()
}

// pinnedBy returns the memory of an outcome's lines.
func pinnedBy(outcome intake.Outcome) (bytes int) {
	for _, refused := range outcome.Refused {
		bytes += refused.Lines.Bytes()
	}
	return bytes
}

// explain concludes an outcome, and returns its answer. A set of millions of lines is memory that a slow reader pins, like a body,
// so it is counted until release is called.
func (s *Server) explain(c *conn, outcome intake.Outcome) refusal {
	r := refusal{groupsFull: outcome.GroupsFull, release: func() {}}
	if pinned := pinnedBy(outcome); pinned > intake.SmallBytes {
		r.release = c.reserve(s.Uploads, pinned)
	}
	r.status, r.body = s.Explain(s.Queue.Conclude(outcome))
	var size counter
	out := bufio.NewWriter(&size)
	r.body(out)
	_ = out.Flush()
	r.length = int(size)
	return r
}

type counter int

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// ServeWrite stores the body of a request that net/http has read the head of, and answers as the loop would.
func ServeWrite(w http.ResponseWriter, r *http.Request, format intake.Format) {
	c, began := connOf(r), elapsed()
	body, outcome := c.readBody(w, r)
	if outcome.Stored() {
		done := make(chan intake.Outcome, 1)
		c.working.Store(true)
		c.server.Queue.Offer(&intake.Write{Body: body, Format: format, Sender: &c.sender,
			BeganAt: began, WholeAt: c.socket.lastArrival(), Done: func(o intake.Outcome) { done <- o }})
		outcome = <-done
		c.lentWrites++
		c.raise(writer)
	}
	ServeOutcome(w, r, outcome)
}

// ServeOutcome answers as a write with the outcome is answered.
func ServeOutcome(w http.ResponseWriter, r *http.Request, outcome intake.Outcome) {
	c := connOf(r)
	c.server.wrote(elapsed())
	if outcome.Stored() {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	refused := c.server.explain(c, outcome)
	defer refused.release()
	// Setting a deadline fails only on a connection that has ended, and writing only when there is no one to tell.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	if refused.groupsFull {
		w.Header().Set(GroupsFullHeader, "true")
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(refused.length))
	w.WriteHeader(refused.status)
	out := bufio.NewWriter(w)
	refused.body(out)
	_ = out.Flush()
}

// readBody returns a request's body, and an outcome that is not Stored if it could not be read whole.
func (c *conn) readBody(w http.ResponseWriter, r *http.Request) (intake.Body, intake.Outcome) {
	if r.ContentLength > intake.MaxBody {
		Discard(r)
		return intake.Body{}, intake.Outcome{Fault: intake.TooLarge}
	}
	limit, deadline := intake.MaxBody, time.Now().Add(transferTimeout)
	if r.ContentLength >= 0 {
		limit = int(r.ContentLength)
	}
	upload := c.server.Uploads.Begin(limit, c.interrupt)
	var err error
	for err == nil && len(upload.Bytes) < limit && time.Now().Before(deadline) {
		space := upload.Space()
		if len(space) == 0 {
			time.Sleep(retryEvery)
			continue
		}
		var n int
		n, err = r.Body.Read(space)
		upload.Filled(n)
	}
	body, beyond := upload.End(), 0
	if err == nil && len(body.Bytes) == limit {
		beyond, err = io.ReadFull(r.Body, make([]byte, 1))
	}
	if err == io.EOF {
		return body, intake.Outcome{}
	}
	body.Release()
	if beyond > 0 {
		Discard(r)
		return intake.Body{}, intake.Outcome{Fault: intake.TooLarge}
	}
	w.Header().Set("Connection", "close")
	return intake.Body{}, c.server.Queue.Broken()
}

// reserve waits for memory that the connection will keep in use for as long as its peer likes. If none comes in time,
// or others need it later, the connection is closed.
func (c *conn) reserve(memory *intake.Memory, bytes int) (release func()) {
	for deadline := elapsed() + reservePatience; elapsed() < deadline; time.Sleep(retryEvery) {
		release = memory.Reserve(bytes, c.abort)
		if release != nil {
			return release
		}
	}
	c.abort()
	return func() {}
}

// interrupt makes the read fail that net/http is in.
func (c *conn) interrupt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == lent {
		_ = c.stream.SetReadDeadline(time.Unix(1, 0))
	}
}

// Discard skips the body of a write that is refused unread. A client that is still sending when the connection closes
// sees a reset in place of the answer.
func Discard(r *http.Request) {
	_, _ = io.Copy(io.Discard, io.LimitReader(r.Body, 2*intake.MaxBody))
}
