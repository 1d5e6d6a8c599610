package api

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/query"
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

var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// send streams the answer to the client.
func (f *readForm) send(w http.ResponseWriter, answer *query.Answer) {
	format := newJSONFormat(f, answer)
	if f.csv {
		format = &csvFormat{form: f, answer: answer}
	}
	buffer, control := sendBuffers.Get().(*[]byte), http.NewResponseController(w)
	out, begun := format.begin((*buffer)[:0], w.Header()), false
	defer func() {
		*buffer = out
		sendBuffers.Put(buffer)
	}()
	rows, err := answer.Next()
	for ; rows != nil; rows, err = answer.Next() {
		if out = format.appendRows(out, rows); len(out) >= sendBytes {
			if begun = true; !sendPart(w, control, out) {
				return
			}
			out = out[:0]
		}
	}
	if err != nil && !begun {
		writeReadError(w, err)
		return
	}
	if out = format.end(out, err); !begun {
		w.Header().Set("Content-Length", strconv.Itoa(len(out)))
	}
	sendPart(w, control, out)
}

// sendPart reports whether the client is still there.
func sendPart(w http.ResponseWriter, control *http.ResponseController, part []byte) bool {
	// A writer that has no deadlines cannot stall either.
	_ = control.SetWriteDeadline(time.Now().Add(stallTimeout))
	_, err := w.Write(part)
	return err == nil
}
