package coldstore

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

// serveFile answers a GET, after first reading the bytes that it asks for. Once the header has gone, a bad sector could only cut the
// answer, which the caller would take for a broken connection.
func serveFile(w http.ResponseWriter, r *http.Request, modified time.Time, file io.ReadSeeker) error {
	watched, first := &watchedFile{ReadSeeker: file}, rehearsals.Get().(*rehearsal)
	defer rehearsals.Put(first)
	first.header, first.whole = http.Header{"Content-Type": {contentType}}, nil
	http.ServeContent(first, r, "", modified, watched)
	if watched.failure != nil {
		return refusal(http.StatusUnprocessableEntity, bucket.CodeUnreadable, watched.failure.Error())
	}
	if first.whole != nil {
		first.send(w, r)
		return nil
	}
	w.Header().Set("Content-Type", contentType)
	http.ServeContent(w, r, "", modified, file)
	return nil
}

const contentType = "application/octet-stream"

type watchedFile struct {
	io.ReadSeeker
	failure error
}

func (f *watchedFile) Read(p []byte) (int, error) {
	n, err := f.ReadSeeker.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		f.failure = err
	}
	return n, err
}

// keptBytes is the longest body that a rehearsal keeps. A small query's reads are shorter.
const keptBytes = 64 << 10

// rehearsal is an http.ResponseWriter that sends nothing. It keeps a short answer, which then need not be read again.
type rehearsal struct {
	header http.Header
	status int
	whole  []byte // the body, or nil if it was not kept
	room   [keptBytes]byte
}

var rehearsals = sync.Pool{New: func() any { return new(rehearsal) }}

func (h *rehearsal) Header() http.Header       { return h.header }
func (h *rehearsal) WriteHeader(status int)    { h.status = status }
func (*rehearsal) Write(p []byte) (int, error) { return len(p), nil }

// ReadFrom takes all of the body.
func (h *rehearsal) ReadFrom(body io.Reader) (int64, error) {
	kept, _ := io.ReadFull(body, h.room[:])                             // It may be shorter, and a watchedFile notes any real failure.
	rest, err := io.CopyBuffer(struct{ io.Writer }{h}, body, h.room[:]) // Any more overwrites it.
	if rest == 0 {
		h.whole = h.room[:kept]
	}
	return int64(kept) + rest, err
}

// send gives the answer that was kept whole.
func (h *rehearsal) send(w http.ResponseWriter, r *http.Request) {
	maps.Copy(w.Header(), h.header)
	w.WriteHeader(h.status)
	if !front.SendWhole(r.Context(), w, h.whole) {
		_, _ = w.Write(h.whole) // There is no one to tell of a failure.
	}
}
