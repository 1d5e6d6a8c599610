package coldstore_test

import (
	"bufio"
	"bytes"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

// serveBucket returns a cold store whose bucket has the object "small", and a function that gives a new client of it.
func serveBucket(t testing.TB) (*httptest.Server, func() *bucket.S3) {
	store, err := coldstore.Open(t.Context(), coldstore.Config{Dir: t.TempDir(), Log: slog.Default()})
	localtest.Must(t, err)
	server := httptest.NewServer(store)
	t.Cleanup(func() { server.Close(); store.Close() })
	connect := func() *bucket.S3 {
		client, err := bucket.OpenS3(server.URL+"/cold", nil)
		localtest.Must(t, err)
		return client
	}
	localtest.Must(t, connect().Create())
	localtest.Must(t, connect().PutNew("small", make([]byte, 64<<10)))
	return server, connect
}

func TestOnlySomeUploadsRunAtOnceAndOneThatStallsLosesItsPlace(t *testing.T) {
	t.Run("large", func(t *testing.T) { fillPlaces(t, 8<<20, 300<<10) })
	t.Run("lesser", func(t *testing.T) { fillPlaces(t, 400<<10, 1<<10) })
}

// fillPlaces begins uploads of one size until one is refused. An upload of another size must still get through.
func fillPlaces(t *testing.T, size, other int) {
	server, connect := serveBucket(t)
	var stall atomic.Bool
	begin := func() (status int) {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		localtest.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "PUT /cold/large HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\nContent-Length: %d\r\n\r\n", size)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		localtest.Must(t, err)
		go func() {
			for err := error(nil); err == nil && !stall.Load(); time.Sleep(20 * time.Millisecond) {
				_, err = conn.Write([]byte{0})
			}
		}()
		answer.Body.Close()
		return answer.StatusCode
	}
	status := begin()
	for running := 1; status == http.StatusContinue; running++ {
		if status = begin(); running == 100 {
			t.Fatal("100 uploads run at once")
		}
	}
	if status != http.StatusServiceUnavailable {
		t.Fatalf("an upload with no place got status %d", status)
	}
	localtest.Must(t, connect().PutNew("manifest", make([]byte, other)))
	localtest.Must(t, connect().ReadAt("small", make([]byte, 10), 0))
	stall.Store(true)
	for refusals := 0; begin() != http.StatusContinue; refusals++ {
		if refusals == 20 {
			t.Fatal("uploads that have stalled keep their places")
		}
	}
}

// BenchmarkReadBesideUploads shows most on a loopback whose bandwidth is capped, as journal/bucket-upkeep.md describes.
func BenchmarkReadBesideUploads(b *testing.B) {
	for _, size := range []int{20 << 10, 400 << 10, 2 << 20} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) { readBesideUploads(b, size) })
	}
}

func readBesideUploads(b *testing.B, size int) {
	_, connect := serveBucket(b)
	object, reader := make([]byte, size), connect()
	var stores sync.WaitGroup
	var ended atomic.Bool
	var put, failed atomic.Int64
	began := time.Now()
	for store := range 900 {
		stores.Go(func() {
			for client := connect(); !ended.Load(); {
				if client.Put(fmt.Sprint(store), bytes.NewReader(object), int64(len(object))) == nil {
					put.Add(int64(len(object)))
				} else {
					failed.Add(1)
				}
			}
		})
	}
	var waits []time.Duration
	for b.Loop() {
		asked := time.Now()
		if reader.ReadAt("small", make([]byte, 64<<10), 0) != nil {
			failed.Add(1)
		}
		waits = append(waits, time.Since(asked))
	}
	ended.Store(true)
	stores.Wait()
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(put.Load())/1e6/time.Since(began).Seconds(), "put-MB/s")
	b.ReportMetric(float64(failed.Load()), "failures")
}
