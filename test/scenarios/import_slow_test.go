package scenarios_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

func TestSlowSendersTakeNoTurnsOfImports(t *testing.T) {
	r := start(t, local.Config{})
	if status, answer := r.call(http.MethodPost, "/v1/edits", `{"request_id":"slow","kind":"import"}`); status != http.StatusOK {
		t.Fatal(answer)
	}
	for piece := range 8 {
		link, err := net.Dial("tcp", strings.TrimPrefix(r.RouterURLs()[0], "http://"))
		r.must(err)
		t.Cleanup(func() { link.Close() })
		_, err = fmt.Fprintf(link, "POST /v1/edits/1/points?piece=%d HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%100000s", piece, link.RemoteAddr(), 1<<20, "")
		r.must(err)
	}
	for meter := range 3 {
		line := fmt.Sprintf("r,meter=m%d load=1 %d\n", meter, daysAgo(1).UnixNano())
		if status, answer := r.call(http.MethodPost, "/v1/edits/1/points?piece=9", line); status != http.StatusOK {
			t.Fatal(answer)
		}
	}
}
