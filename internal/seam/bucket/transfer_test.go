package bucket

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestATransferGoesOnForAsLongAsItMoves(t *testing.T) {
	const patience, steps = 3 * time.Second, 20
	object := bytes.Repeat([]byte("x"), steps*stepBytes)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if r.Method == http.MethodGet {
			w.Header().Set("Content-Length", strconv.Itoa(len(object)))
		}
		for step := range steps {
			time.Sleep(patience / 15)
			if r.Method == http.MethodPut {
				_, _ = io.CopyN(io.Discard, r.Body, stepBytes)
				continue
			}
			if step == 1 && strings.HasSuffix(r.URL.Path, "stalled") {
				<-r.Context().Done()
				return
			}
			_, _ = w.Write(object[:stepBytes])
			_ = http.NewResponseController(w).Flush()
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b, err := OpenS3(server.URL+"/cold", nil)
	if err != nil {
		t.Fatal(err)
	}
	b.patience = patience
	calls := []func() error{
		func() error { return b.Put("slow", bytes.NewReader(object), int64(len(object))) },
		func() error { return b.ReadAt("slow", make([]byte, len(object)), 0) },
		func() error {
			if err := b.ReadAt("stalled", make([]byte, len(object)), 0); !errors.Is(err, errStalled) {
				return errors.Join(errors.New("a read that stalled did not say so"), err)
			}
			return nil
		},
	}
	if err := sched.Parallel(sched.Real{}, len(calls), len(calls), func(i int) error { return calls[i]() }); err != nil {
		t.Error(err)
	}
}
