package coldstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// trickle gives a step's bytes after each pause.
type trickle struct {
	io.Reader
	pause time.Duration
}

func (r trickle) Read(p []byte) (int, error) {
	time.Sleep(r.pause)
	return r.Reader.Read(p[:min(len(p), stepBytes)])
}

func TestAnUploadThatKeepsMovingIsNotCutOff(t *testing.T) {
	t.Parallel()
	server := openServer(t, t.TempDir(), Key{})
	server.stallTimeout = 3 * time.Second
	web := httptest.NewServer(server)
	defer web.Close()
	text := strings.Repeat("x", 7*stepBytes)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, web.URL+"/cold/a", trickle{strings.NewReader(text), server.stallTimeout / 5})
	request.ContentLength = int64(len(text))
	request.Header.Set("Content-MD5", digestOf(text))
	answer, err := web.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Errorf("the upload got %s", answer.Status)
	}
}
