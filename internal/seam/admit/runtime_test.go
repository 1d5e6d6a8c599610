package admit_test

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// Go would leave the reader unseen for up to 10 ms, however often the caller yielded.
func TestStandingBackLetsWhatHasArrivedGoFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	var read atomic.Int64
	go func() {
		defer r.Close()
		for n, err := 0, error(nil); err == nil; read.Add(int64(n)) {
			n, err = r.Read(make([]byte, 1))
		}
	}()
	missed := 0
	for sent := range int64(1000) {
		if _, err := w.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		for vacant := false; !vacant; {
			vacant = admit.StandBack()
		}
		if read.Load() <= sent {
			missed++
		}
		for read.Load() <= sent { // Otherwise one suspension of the reader would count for every message until it ends.
			time.Sleep(100 * time.Microsecond)
		}
	}
	// The reader counts as waiting if the kernel suspends it within its system call.
	if missed > 100 {
		t.Errorf("%d of 1000 messages were still unread when the core counted as vacant", missed)
	}
}

func BenchmarkStandBack(b *testing.B) {
	for b.Loop() {
		admit.StandBack()
	}
}

func BenchmarkThread(b *testing.B) {
	for b.Loop() {
		admit.Thread()
	}
}
