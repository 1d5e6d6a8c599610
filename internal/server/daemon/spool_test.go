package daemon

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestATableInHTTP10NeedsNoTemporaryFolder(t *testing.T) {
	t.Parallel()
	const rows = 20_000
	c := localtest.Start(t, local.Config{Stores: 1, Environment: []string{"TMPDIR=" + filepath.Join(t.TempDir(), "missing")}})
	var lines []byte
	for i := range rows {
		lines = fmt.Appendf(lines, "r,meter=m%d load=1 %d\n", i, time.Now().Unix())
	}
	_, err := localtest.Client(t, c).WriteLines(t.Context(), lines, client.Seconds)
	must(t, err)
	conn, err := net.Dial("tcp", c.Process("r1").HTTP)
	must(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET /v1/readings?prefix=&format=csv&precision=s&from=0&to=%d HTTP/1.0\r\nHost: localhost\r\n\r\n", time.Now().Unix()+1)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer answer.Body.Close()
	if table, err := io.ReadAll(answer.Body); err != nil || strings.Count(string(table), "\n") != rows+1 {
		t.Errorf("got %s and %.200s: %v", answer.Status, table, err)
	}
}
