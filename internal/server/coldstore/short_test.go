package coldstore

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

type countedFile struct {
	io.ReadSeeker
	read int
}

func (f *countedFile) Read(p []byte) (int, error) {
	n, err := f.ReadSeeker.Read(p)
	f.read += n
	return n, err
}

func TestAShortRangeIsReadOnce(t *testing.T) {
	content := make([]byte, 3*keptBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	const from = 7
	for length, passes := range map[int]int{1: 1, 5000: 1, keptBytes: 1, keptBytes + 1: 2, 2 * keptBytes: 2} {
		file, answer := &countedFile{ReadSeeker: bytes.NewReader(content)}, httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodGet, "/bucket/a", nil)
		span := fmt.Sprintf("%d-%d", from, from+length-1)
		request.Header.Set("Range", "bytes="+span)
		if err := serveFile(answer, request, time.Now(), file); err != nil {
			t.Fatal(err)
		}
		wantRange := fmt.Sprintf("bytes %s/%d", span, len(content))
		if answer.Code != http.StatusPartialContent || answer.Header().Get("Content-Range") != wantRange || !bytes.Equal(answer.Body.Bytes(), content[from:from+length]) {
			t.Errorf("bytes %s gave status %d, %v and %d bytes", span, answer.Code, answer.Header(), answer.Body.Len())
		}
		if file.read != passes*length {
			t.Errorf("%d bytes were read for a range of %d", file.read, length)
		}
	}
}
