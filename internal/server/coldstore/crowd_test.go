package coldstore_test

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestACrowdOfStoresWaitsForAColdStoreWithFewOpenFiles(t *testing.T) {
	const openFiles, stores, callsEach = 200, 50, 16
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	localtest.Must(t, err)
	localtest.Must(t, listener.Close())
	var log bytes.Buffer
	server := exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFiles), "sh",
		localtest.Binary(t), "cold-store", "--dir", t.TempDir(), "--listen", listener.Addr().String(), "--delay", "10ms")
	server.Stderr = &log
	localtest.Must(t, server.Start())
	stop := func() { _, _ = server.Process.Kill(), server.Wait() }
	defer stop()

	clients := make([]*bucket.S3, stores)
	for i := range clients {
		clients[i], err = bucket.OpenS3("http://"+listener.Addr().String()+"/cold", nil)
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
	stop()
	if n := bytes.Count(log.Bytes(), []byte("too many open files")); n > 0 {
		t.Errorf("the cold store ran out of open files %d times", n)
	}
}
