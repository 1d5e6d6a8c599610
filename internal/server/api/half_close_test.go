package api

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/front"
)

// net/http looks for the end of the stream as soon as a request with no body is read, which can be before its handler runs.
func TestAWholeRequestIsAnsweredThoughItsSenderHasEnded(t *testing.T) {
	r := newWriteRig(t, portKind{})
	for range 2000 {
		w := r.dial()
		w.send(writeHead("/write"))
		w.closeWrite()
		w.expect(http.StatusLengthRequired, "")
		w.Close()
	}
}

func TestARequestEndsWhenItsCallerLeavesAndNotWhenThatHasFinishedSending(t *testing.T) {
	for _, kind := range portKinds {
		began, left := make(chan struct{}, 1), make(chan struct{}, 1)
		r := newWriteRig(t, kind, func(c *front.Config) {
			c.HTTP.Handler = http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				takes, _ := time.ParseDuration(req.FormValue("takes"))
				began <- struct{}{}
				select {
				case <-req.Context().Done():
					left <- struct{}{}
				case <-time.After(takes):
					_, _ = io.WriteString(w, `"whole"`)
				}
			})
		})
		for _, request := range []string{
			"GET /?takes=20ms HTTP/1.1\r\nHost: x\r\n\r\n", "GET /?takes=2s HTTP/1.0\r\n\r\n",
			"POST / HTTP/1.1\r\nHost: x\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 10\r\n\r\ntakes=20ms",
		} {
			w := r.dial()
			w.send(request)
			w.closeWrite()
			<-began
			w.expect(http.StatusOK, "whole")
			w.Close()
		}
		w := r.dial()
		w.send("POST / HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 10\r\n\r\n")
		w.expect(http.StatusContinue, "")
		w.send("takes=20ms")
		w.closeWrite()
		<-began
		w.expect(http.StatusOK, "whole")
		w.Close()
		w = r.dial()
		w.send("GET /?takes=1h HTTP/1.1\r\nHost: x\r\n\r\n")
		<-began
		w.Close()
		r.await("the request to end", func() bool { return len(left) == 1 })
	}
}
