package conformance

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// open returns a connection on which the text is being sent. The server may end it.
func (s *site) open(address, text string) net.Conn {
	conn, err := net.Dial("tcp", address)
	localtest.Must(s, err)
	s.Cleanup(func() { conn.Close() })
	go io.WriteString(conn, text) //nolint:errcheck // see above
	return conn
}

func TestAGoodSenderIsServedBesideIdleStalledAndJunkOnes(t *testing.T) {
	const files = 512
	s := newSite(t)
	n := &node{site: s, listen: s.address(), http: s.address()}
	cmd := s.command("node --name n --roles control,store,router --dir n --listen %s --http %s --control %[1]s", n.listen, n.http)
	shell, err := exec.LookPath("sh")
	localtest.Must(t, err)
	var log strings.Builder
	cmd.Path, cmd.Args, cmd.Stderr = shell, append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, files)}, cmd.Args...), &log
	localtest.Must(t, cmd.Start())
	defer func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if strings.Contains(log.String(), "too many open files") {
			t.Error("the node ran out of open files")
		}
	}()
	s.run("init --url http://%s --stores 1 --replicas 1", n.http)
	n.awaitReady()

	written := 0
	writeWell := func() {
		t.Helper()
		for _, points := range []int{1, 100, 5000} {
			var body strings.Builder
			for range points {
				written++
				fmt.Fprintf(&body, "r,meter=m%d load=1 %d\n", written, time.Now().UnixNano())
			}
			n.send(http.MethodPost, "/write", body.String(), "Connection", "close").is(204, "")
		}
	}
	const head = "POST /write HTTP/1.1\r\nHost: localhost\r\n"
	for range files + 100 {
		s.open(n.listen, "")
		s.open(n.http, "")
	}
	writeWell()
	stalled := head + "Content-Length: 2000000\r\n\r\n" + strings.Repeat("#", 150_000)
	for range files {
		s.open(n.http, stalled)
	}
	writeWell()

	var junk sync.WaitGroup
	var done atomic.Bool
	newlines := zipped(strings.Repeat("\n", 32<<20))
	for range 4 {
		junk.Go(func() {
			for !done.Load() {
				n.send(http.MethodPost, "/write", newlines, "Content-Encoding", "gzip")
			}
		})
	}
	for range 5 {
		writeWell()
	}
	done.Store(true)
	junk.Wait()

	// A line that follows a head with no length is not a body, and must not be taken for a stored one.
	answer, err := http.ReadResponse(bufio.NewReader(s.open(n.http, fmt.Sprintf("%s\r\nr,meter=lost load=1 %d\n", head, thisSecond()))), nil)
	localtest.Must(t, err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusLengthRequired {
		t.Errorf("a write with no length got %s", answer.Status)
	}
	n.get("/v1/aggregate?prefix=&precision=ns&from=0&to=4000000000000000000").is(200, `{"rows":[{"count":%d}]}`, written)
}
