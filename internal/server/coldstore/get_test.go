package coldstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// badSector is a file whose second 4 KiB cannot be read.
type badSector struct{}

func (badSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 8192 && offset+int64(len(p)) > 4096 {
		return 0, syscall.EIO
	}
	return len(p), nil
}

func TestABadSectorIsDamageAndNotABrokenConnection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answer, failed := errors.AsType[*s3Error](serveFile(w, r, time.Now(), io.NewSectionReader(badSector{}, 0, 1<<20))); failed {
			writeXML(w, answer.status, answer)
		}
	}))
	defer server.Close()
	objects, err := bucket.OpenS3(server.URL+"/bucket", nil)
	if err != nil {
		t.Fatal(err)
	}
	if sound, bad := objects.ReadAt("a", make([]byte, 4096), 0), objects.ReadAt("a", make([]byte, 4096), 100); sound != nil || !errors.Is(bad, io.ErrUnexpectedEOF) {
		t.Errorf("the reads gave %v and %v", sound, bad)
	}
}
