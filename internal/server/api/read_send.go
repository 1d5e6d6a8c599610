package api

import (
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

const (
	// sendBytes is how much of an answer is gathered before it is sent. A failure before then still gets its
	// own status.
	sendBytes = 256 << 10
	// stallTimeout is how long a client may leave an answer unread while its query holds memory.
	stallTimeout = time.Minute
)

// rowFormat spells an answer.
type rowFormat interface {
	// begin sets the headers and appends what comes before the rows.
	begin(dst []byte, header http.Header) []byte
	appendRows(dst []byte, rows *query.Rows) []byte
	// end appends what follows the rows, of a whole answer if err is nil.
	end(dst []byte, err error) []byte
}

// send streams the answer to the client.
func (f *readForm) send(w http.ResponseWriter, answer *query.Answer) {
	format, next := newJSONFormat(f, answer), answer.Next
	switch f.format {
	case "csv":
		format = &csvFormat{form: f, answer: answer}
	case "parquet":
		table := newParquetFormat(f, answer)
		format, next = table, table.next
	}
	if f.endMark != "" {
		format = &markedFormat{rowFormat: format, ending: jsonFormat{form: f, answer: answer}}
	}
	out := newSender(w)
	defer out.release()
	out.bytes = format.begin(out.bytes, w.Header())
	resetOnClose(f.socket, true)
	rows, err := next()
	for ; rows != nil; rows, err = next() {
		out.bytes = format.appendRows(out.bytes, rows)
		if !out.sendIfFull() {
			return
		}
	}
	// An answer that touches a known loss still has all its rows.
	if _, lost := errors.AsType[*query.LostError](err); err != nil && !lost && !out.begun {
		writeReadError(w, err)
	} else {
		out.bytes = format.end(out.bytes, err)
		out.begun = out.begun || err != nil // A length would pass the answer off as whole.
		out.finish()
	}
	if err != nil && out.begun && f.format != "json" && f.endMark == "" {
		breakOff(w, f.socket)
	}
	resetOnClose(f.socket, false)
}

// sender gathers the bytes of an answer and sends them in large parts.
type sender struct {
	w     http.ResponseWriter
	bytes []byte
	begun bool
}

var senders = sync.Pool{New: func() any { return new(sender) }}

func newSender(w http.ResponseWriter) *sender {
	s := senders.Get().(*sender)
	*s = sender{w: w, bytes: s.bytes[:0]}
	return s
}

func (s *sender) release() {
	s.w = nil
	senders.Put(s)
}

// sendIfFull reports whether the client is still there.
func (s *sender) sendIfFull() bool {
	if len(s.bytes) < sendBytes {
		return true
	}
	// HTTP/2 ends a stream at its deadline even if nothing is being written, and the next rows may be far off.
	defer s.setDeadline(time.Time{})
	return s.send()
}

func (s *sender) setDeadline(t time.Time) {
	// A writer that has no deadlines cannot stall either.
	_ = http.NewResponseController(s.w).SetWriteDeadline(t)
}

func (s *sender) finish() {
	if !s.begun {
		s.w.Header().Set("Content-Length", strconv.Itoa(len(s.bytes)))
	}
	s.send()
}

func (s *sender) send() bool {
	s.setDeadline(time.Now().Add(stallTimeout))
	_, err := s.w.Write(s.bytes)
	s.bytes, s.begun = s.bytes[:0], true
	return err == nil
}
