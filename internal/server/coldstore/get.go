package coldstore

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// serveFile answers a GET, after first reading the bytes that it asks for. Once the header has gone, a bad sector could only cut the
// answer, which the caller would take for a broken connection.
func serveFile(w http.ResponseWriter, r *http.Request, modified time.Time, file io.ReadSeeker) error {
	watched := &watchedFile{ReadSeeker: file}
	http.ServeContent(rehearsal{"Content-Type": {contentType}}, r, "", modified, watched)
	if watched.failure != nil {
		return refusal(http.StatusUnprocessableEntity, bucket.CodeUnreadable, watched.failure.Error())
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

// rehearsal is an http.ResponseWriter that sends nothing.
type rehearsal http.Header

func (h rehearsal) Header() http.Header       { return http.Header(h) }
func (rehearsal) Write(p []byte) (int, error) { return len(p), nil }
func (rehearsal) WriteHeader(int)             {}
