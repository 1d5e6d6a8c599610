package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// deadlines remembers the last deadline for reading that a handler set.
type deadlines struct {
	*httptest.ResponseRecorder
	read time.Time
}

func (d *deadlines) SetReadDeadline(t time.Time) error {
	d.read = t
	return nil
}

// One that passes after the body's end cancels every later request of its connection.
func TestNoDeadlineForTheBodyOutlastsIt(t *testing.T) {
	w := &deadlines{ResponseRecorder: httptest.NewRecorder()}
	inTurns(1, func(http.ResponseWriter, *http.Request) {
		_, _ = io.WriteString(w, fmt.Sprint(w.read.IsZero()))
	})(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader("{}")))
	if w.Body.String() != "true" {
		t.Errorf("the handler ran with the deadline %v: %s", w.read, w.Body)
	}
}
