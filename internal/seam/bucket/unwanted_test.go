package bucket

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAThrottledUploadSaysSoAndEndsWithItsContext(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(w, "<Error><Code>SlowDown</Code><Message>Too busy.</Message></Error>")
	}))
	defer service.Close()
	s, err := OpenS3(service.URL+"/lake", nil)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancelCause(t.Context())
	began := time.Now()
	err = s.PutNewWhile(ctx, "x", []byte("x"), stop)
	if took := time.Since(began); err == nil || !throttled(context.Cause(ctx)) || took >= callTimeout {
		t.Errorf("it gave %v after %v, and told of %v", err, took, context.Cause(ctx))
	}
}
