package coldstore_test

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// startWithFewFiles runs a cold store. stop ends it, and returns its log.
func startWithFewFiles(t *testing.T, openFiles int) (address string, stop func() []byte) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	localtest.Must(t, err)
	localtest.Must(t, listener.Close())
	var log bytes.Buffer
	server := exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFiles), "sh",
		localtest.Binary(t), "cold-store", "--dir", t.TempDir(), "--listen", listener.Addr().String(), "--delay", "10ms")
	server.Stderr = &log
	localtest.Must(t, server.Start())
	stop = func() []byte {
		_, _ = server.Process.Kill(), server.Wait()
		return log.Bytes()
	}
	t.Cleanup(func() { stop() })
	return listener.Addr().String(), stop
}

func TestACrowdOfStoresWaitsForAColdStoreWithFewOpenFiles(t *testing.T) {
	const openFiles, stores, callsEach = 200, 50, 16
	address, stop := startWithFewFiles(t, openFiles)
	clients := make([]*bucket.S3, stores)
	for i := range clients {
		var err error
		clients[i], err = bucket.OpenS3("http://"+address+"/cold", nil)
		localtest.Must(t, err)
	}
	localtest.Eventually(t, clients[0].Create)
	object := bytes.Repeat([]byte("watt"), 1<<14)
	localtest.Must(t, clients[0].Put("a/b/c", bytes.NewReader(object), int64(len(object))))

	// Connections that the first round leaves idle must not shut out the second.
	for round := range 2 {
		callers := stores / 2 * callsEach
		err := sched.Parallel(sched.Real{}, callers, callers, func(i int) error {
			client, got := clients[round*stores/2+i/callsEach], make([]byte, len(object))
			if i%callsEach == 0 {
				return client.Put(fmt.Sprint("a/b/", i), bytes.NewReader(object), int64(len(object)))
			}
			return client.ReadAt("a/b/c", got, 0)
		})
		if err != nil {
			t.Errorf("round %d: %d calls failed: %.200s", round, bytes.Count([]byte(err.Error()), []byte("\n"))+1, err)
		}
	}
	if n := bytes.Count(stop(), []byte("too many open files")); n > 0 {
		t.Errorf("the cold store ran out of open files %d times", n)
	}
}

func TestConnectionsThatWithholdABodyDoNotShutTheColdStore(t *testing.T) {
	const openFiles, silent = 100, 20
	address, _ := startWithFewFiles(t, openFiles)
	client, err := bucket.OpenS3("http://"+address+"/cold", nil)
	localtest.Must(t, err)
	localtest.Eventually(t, client.Create)
	for range silent {
		conn, err := net.Dial("tcp", address)
		localtest.Must(t, err)
		defer conn.Close()
		fmt.Fprint(conn, "GET /ready HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
	}
	answer, err := (&http.Client{Timeout: time.Minute}).Get("http://" + address + "/ready")
	localtest.Must(t, err)
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Errorf("the next caller got %s", answer.Status)
	}
}
