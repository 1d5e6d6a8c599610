package scenarios

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// A body is unpacked, JSON is made into lines, and each refused line is listed. All of that must come out of the router's memory for writes.
func TestTheLargestWritesOfEveryShapeKeepARouterWithinItsMemory(t *testing.T) {
	breadth.FullOnly(t, "it sends over a gigabyte")
	const size, atOnce, linesPath, jsonPath = 30 << 20, 8, "/api/v2/write?precision=ms", "/v1/write/json"
	c, api := startCapped(t)
	fill := func(item string) string { return strings.Repeat(item, size/len(item)) }
	now := time.Now().UnixMilli()
	for _, shape := range []struct {
		name, path, body string
		want             int
	}{
		{"lines", linesPath, fill(fmt.Sprintf("r,meter=a load=1 %d\n", now)), http.StatusNoContent},
		{"lines of junk", linesPath, fill("x\n"), http.StatusUnprocessableEntity},
		{"readings", jsonPath, fill(fmt.Sprintf(`{"meter":1,"time":%d,"load":1}`, now)), http.StatusNoContent},
		{"numbers in place of readings", jsonPath, "[" + fill("0,") + "0]", http.StatusUnprocessableEntity},
		{"an id that must be escaped", jsonPath, `{"time":1,"load":1,"meter":"` + fill(",") + `"}`, http.StatusUnprocessableEntity},
		{"one reading of many fields", jsonPath, `{"meter":1,"time":1` + fill(`,"=":1`) + "}", http.StatusUnprocessableEntity},
		{"nested arrays", jsonPath, fill("["), http.StatusBadRequest},
	} {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = io.WriteString(packer, shape.body)
		localtest.Must(t, packer.Close())
		bodies := map[string]string{"identity": shape.body, "gzip": packed.String()}
		send := func(encoding string) error {
			return expectStatus(t, c.RouterURLs()[0]+shape.path, encoding, bodies[encoding], shape.want)
		}
		var uploads sync.WaitGroup
		for range atOnce {
			for encoding := range bodies {
				uploads.Go(func() { _ = send(encoding) }) // It may be put off.
			}
		}
		uploads.Wait()
		t.Log("sent", shape.name)
		// A router that refused all such bodies would keep within its memory too.
		localtest.Eventually(t, func() error { return send("identity") })
	}
	localtest.AwaitStates(t, api, "up", "r1")
}

func expectStatus(t *testing.T, url, encoding, body string, want int) error {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Encoding", encoding)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != want {
		err = fmt.Errorf("the answer is %s, want %d", response.Status, want)
	}
	return err
}
