package coldstore_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

var (
	loadGroups  = flag.Int("groups", 900, "how many groups call the cold store in BenchmarkLifeOfABlock")
	loadObjects = flag.Int("objects", 100, "how many objects each of their folders has at first")
	loadBytes   = flag.Int("bytes", 400<<10, "the size of a block")
	loadAddress = flag.String("listen", "127.0.0.1:0", "where the cold store listens, for whoever wants its profile")
)

// BenchmarkLifeOfABlock has the stores of a large cluster make the requests that go with a block's copy, as fast as the cold store
// answers. It reports the processor time of the cold store's process.
func BenchmarkLifeOfABlock(b *testing.B) {
	dir := b.TempDir()
	for group := range *loadGroups {
		folder := filepath.Join(dir, "cold", "cluster", fmt.Sprint(group))
		localtest.Must(b, os.MkdirAll(folder, 0o700))
		for i := range *loadObjects {
			localtest.Must(b, os.WriteFile(filepath.Join(folder, fmt.Sprintf("%012d-old.sum.000000", i)), nil, 0o600))
		}
	}
	listener, err := net.Listen("tcp", *loadAddress)
	localtest.Must(b, errors.Join(err, listener.Close()))
	server := exec.Command(localtest.Binary(b), "cold-store", "--dir", dir, "--listen", listener.Addr().String())
	localtest.Must(b, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	clients := make([]*bucket.S3, *loadGroups)
	for i := range clients {
		clients[i], err = bucket.OpenS3("http://"+listener.Addr().String()+"/cold", nil)
		localtest.Must(b, err)
	}
	localtest.Eventually(b, func() error { return clients[0].PutNew("mark", []byte("mark")) })

	block := bytes.Repeat([]byte("watt"), *loadBytes/4)
	var begun atomic.Int64
	b.ResetTimer()
	localtest.Must(b, sched.Parallel(sched.Real{}, len(clients), len(clients), func(group int) (err error) {
		for n := begun.Add(1); n <= int64(b.N) && err == nil; n = begun.Add(1) {
			err = liveBlock(clients[group], fmt.Sprintf("cluster/%d/", group), int64(*loadObjects)+n, block)
		}
		return err
	}))
	b.StopTimer()
	_, _ = server.Process.Kill(), server.Wait()
	used := server.ProcessState.UserTime() + server.ProcessState.SystemTime()
	b.ReportMetric(used.Seconds()*1000/float64(b.N), "server-ms/op")
}

// liveBlock uploads a copy and a manifest, reads from the copy, and sweeps both away.
func liveBlock(b *bucket.S3, folder string, revision int64, block []byte) error {
	copied, manifest := fmt.Sprintf("%s%012d.block.000000", folder, revision), fmt.Sprintf("%smanifest-%012d", folder, revision)
	mark, page, ignore := make([]byte, 4), make([]byte, min(len(block), 64<<10)), func(string, int64) error { return nil }
	return errors.Join(
		b.ReadAt("mark", mark, 0), b.List("orders", ignore), b.List("home", ignore), b.PutNew(copied, block),
		b.ReadAt("mark", mark, 0), b.List(folder+"manifest-", ignore), b.Put(manifest, bytes.NewReader(page), min(int64(len(page)), 12<<10)),
		b.ReadAt(copied, page, 0), b.ReadAt(copied, page, 0),
		b.ReadAt("mark", mark, 0), b.ListAfter(folder, fmt.Sprintf("%s%012d", folder, revision), ignore), b.Delete(copied), b.Delete(manifest),
	)
}
