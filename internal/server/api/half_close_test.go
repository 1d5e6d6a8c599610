package api

import (
	"net/http"
	"testing"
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
