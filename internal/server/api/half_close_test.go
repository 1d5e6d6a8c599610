package api

import (
	"io"
	"net/http"
	"strings"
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

// stallingRig serves a read that stalls until it is resumed or its caller leaves: with parts=1 after a first part, and otherwise at once.
func stallingRig(t *testing.T, kind portKind) (r *writeRig, resume, left chan struct{}) {
	resume, left = make(chan struct{}), make(chan struct{}, 1)
	r = newWriteRig(t, kind, func(c *front.Config) {
		c.HTTP.Handler = http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			front.AllowInterim(req)
			out := newSender(req.Context(), w)
			defer out.release()
			if req.FormValue("parts") == "1" {
				out.bytes = append(out.bytes, longPart...)
				_ = out.sendIfFull()
			}
			select {
			case <-req.Context().Done():
				left <- struct{}{}
			case <-resume:
				out.bytes = append(out.bytes, "end"...)
				out.finish(true)
			}
		})
	})
	return r, resume, left
}

var longPart = strings.Repeat("0123456789", sendBytes/10+1)

func TestAStalledReadLastsAsLongAsItsHalfClosedCallerListens(t *testing.T) {
	for _, kind := range portKinds {
		for name, c := range map[string]struct{ begun, leaves bool }{
			"listens": {}, "leaves": {leaves: true}, "listens within the answer": {begun: true}, "leaves within the answer": {true, true},
		} {
			t.Run(kind.String()+"/"+name, func(t *testing.T) {
				t.Parallel()
				r, resume, left := stallingRig(t, kind)
				w, want := r.dial(), "end"
				defer w.Close()
				var answer *http.Response
				var start []byte
				var err error
				if c.begun {
					// The stream ends within the answer, and the caller reads on into the bytes that were held back.
					w.send("GET /?parts=1 HTTP/1.1\r\nHost: x\r\n\r\n")
					answer, err = http.ReadResponse(w.answers, nil) //nolint:bodyclose // the connection is closed
					r.must(err)
					w.closeWrite()
					start, want = make([]byte, len(longPart)-heldBytes+3), longPart+want
					_, err = io.ReadFull(answer.Body, start)
					r.must(err)
				} else {
					w.send("GET / HTTP/1.1\r\nHost: x\r\n\r\n")
					w.closeWrite()
					w.expect(http.StatusContinue, "")
				}
				if c.leaves {
					w.Close()
					r.await("the request to end", func() bool { return len(left) == 1 })
					return
				}
				close(resume)
				for answer == nil || answer.StatusCode == http.StatusContinue {
					answer, err = http.ReadResponse(w.answers, nil) //nolint:bodyclose // the connection is closed
					r.must(err)
				}
				if rest, err := io.ReadAll(answer.Body); err != nil || string(start)+string(rest) != want {
					t.Errorf("got %d of %d bytes: %v", len(start)+len(rest), len(want), err)
				}
			})
		}
	}
}
