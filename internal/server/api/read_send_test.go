package api

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// slowClient reads 32 kB a second.
type slowClient struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (c *slowClient) SetWriteDeadline(t time.Time) error {
	c.deadline = t
	return nil
}

func (c *slowClient) Write(p []byte) (int, error) {
	if time.Sleep(time.Duration(len(p)) * time.Second / 32_000); time.Now().After(c.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return c.ResponseRecorder.Write(p)
}

func TestAClientThatKeepsReadingGetsALargePartWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowGroup = 3 << 20
		client := &slowClient{ResponseRecorder: httptest.NewRecorder()}
		out := newSender(t.Context(), client)
		defer out.release()
		out.bytes = make([]byte, rowGroup)
		if err := out.sendIfFull(); err != nil || client.Code != http.StatusOK || client.Body.Len() != rowGroup {
			t.Errorf("it got %d bytes: %v", client.Body.Len(), err)
		}
	})
}
