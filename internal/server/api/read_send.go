package api

import (
	"cmp"
	"context"
	"errors"
	"io"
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
	// Rows that come slowly are sent once they have been gathered for sendAfter, so that the client and any proxy see progress.
	sendAfter = 2 * time.Second
	// stallTimeout is how long a client may leave stallBytes of an answer unread while its query holds memory.
	stallTimeout, stallBytes = time.Minute, 64 << 10
)

// rowFormat spells an answer.
type rowFormat interface {
	// begin sets the headers and appends what comes before the rows.
	begin(dst []byte, header http.Header) []byte
	appendRows(dst []byte, rows *query.Rows) []byte
	// fork returns a format that another task can use for rows which are not the first, or nil if there can be none.
	fork() rowFormat
	// end appends what follows the rows, of a whole answer if err is nil.
	end(dst []byte, err error) []byte
}

// spelling returns the format that the form asks for, and the source of its rows.
func (f *readForm) spelling(answer *query.Answer) (format rowFormat, next func() (*query.Rows, error)) {
	format, next = newJSONFormat(f, answer), answer.Next
	switch f.format {
	case "csv":
		format = &csvFormat{form: f, answer: answer}
	case "columns":
		format = &columnsFormat{ending: jsonFormat{form: f, answer: answer}}
	case "parquet":
		table := newParquetFormat(f, answer)
		format, next = table, table.next
	}
	if answer.Figures != nil && f.format != "parquet" && f.format != "columns" {
		format = newFigureFormat(f, answer, format)
	}
	if f.endMark != "" {
		format = &markedFormat{rowFormat: format, ending: jsonFormat{form: f, answer: answer}}
	}
	return format, next
}

// send streams the answer to the client.
func (f *readForm) send(w http.ResponseWriter, answer *query.Answer) {
	format, next := f.spelling(answer)
	// JSON, columns and an answer with a mark say themselves whether they are whole.
	table := f.isTable() && f.endMark == ""
	out := newSender(f.ctx, w)
	defer out.release()
	if table && f.needsLength(answer) {
		out.spool, out.spooling = newSpool(f.ctx), true
	}
	out.bytes = format.begin(out.bytes, w.Header())
	late := lateWarnings{answer: answer, header: w.Header(), given: answer.Warnings()}
	printer := printer{format: format, answer: answer, out: out, idle: f.printers}
	defer printer.close()
	var unsent error
	warn := func() {
		if answer.Figures != nil && f.isTable() && !out.begun {
			warnOfUnplaced(w.Header(), answer)
		}
	}
	rows, err := next()
	warn()
	for ; rows != nil && printer.err == nil; rows, err = next() {
		f.lastMeter = append(f.lastMeter[:0], rows.Meter...)
		if unsent = printer.print(rows); unsent != nil {
			break
		}
	}
	if unsent == nil {
		unsent = printer.flush()
	}
	if unsent != nil && out.begun {
		return
	}
	if answer.IsFeed() && f.isTable() && !out.begun {
		countRereads(w.Header(), f, answer)
	}
	err = cmp.Or(unsent, printer.err, answer.RereadFailure(), err)
	// An answer that touches a known loss still has all its rows.
	if _, lost := errors.AsType[*query.LostError](err); err != nil && !lost && !out.begun {
		writeReadError(w, err)
		return
	}
	warn()
	if f.isTable() {
		if unwarned := late.update(out.begun); table {
			err = cmp.Or(err, unwarned)
		}
	}
	f.spill = func(ending []byte) []byte {
		if unsent != nil {
			return ending[:0]
		}
		out.bytes = ending
		if out.due() {
			answer.Aside(func() { unsent = out.sendIfFull() })
		}
		return out.bytes
	}
	if out.bytes = format.end(out.bytes, err); unsent != nil {
		panic(http.ErrAbortHandler)
	}
	out.finish(err == nil)
	if err != nil && table {
		breakOff(w)
	}
}

// sender gathers the bytes of an answer and sends them in large parts.
type sender struct {
	*outlet
	bytes []byte
	begun bool
	// parts counts those that were sent because they were full, and sentAt is when the last of any kind was.
	parts  int
	sentAt time.Time
	// spool takes the parts in the client's place until the answer is whole, if spooling is set.
	spool    spool
	spooling bool
}

var senders = sync.Pool{New: func() any { return new(sender) }}

func newSender(request context.Context, w http.ResponseWriter) *sender {
	s := senders.Get().(*sender)
	*s = sender{outlet: newOutlet(request, w), bytes: s.bytes[:0], sentAt: time.Now()}
	return s
}

func (s *sender) release() {
	s.spool.close()
	s.close()
	s.outlet = nil
	senders.Put(s)
}

// due reports whether the bytes should be sent now.
func (s *sender) due() bool {
	return len(s.bytes) >= sendBytes || len(s.bytes) > heldBytes && time.Since(s.sentAt) >= sendAfter
}

// sendIfFull sends the bytes if they are due. It fails if the client has left, or the spool has no room.
func (s *sender) sendIfFull() error {
	if !s.due() {
		return nil
	}
	s.parts, s.sentAt = s.parts+len(s.bytes)/sendBytes, time.Now()
	if s.spooling {
		defer func() { s.bytes = s.bytes[:0] }()
		return s.spool.write(s.bytes)
	}
	gathered := s.bytes
	s.bytes, s.begun = s.bytes[:0], true
	return s.sendPart(gathered)
}

// finish sends the rest. An answer that is not whole gets no length, or one that it falls short of.
func (s *sender) finish(whole bool) {
	s.close()
	length := s.spool.size + int64(len(s.bytes))
	if !whole {
		length++
	}
	if !s.begun && (whole || s.spooling) {
		s.w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	}
	if whole && !s.begun && s.spool.size == 0 && s.sendWhole(s.bytes) {
		return
	}
	for at := int64(0); at < s.spool.size; at += stallBytes {
		s.setDeadline(time.Now().Add(stallTimeout))
		if _, err := io.Copy(s.w, io.NewSectionReader(s.spool.file, at, stallBytes)); err != nil {
			return
		}
	}
	_ = s.write(s.held, s.bytes) // there is no one to tell
}
