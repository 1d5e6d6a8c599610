package bucket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// path is a model of the way to a service, on which several clients send in step.
type path struct {
	clients, rate int // the second in bytes a second
	latency       time.Duration
}

// send returns the longest wait in the queue and the rate of all the clients, over the last half of some rounds.
func (way path) send(p *pacer, rounds int) (longest time.Duration, rate float64) {
	var round, bytes int
	var total time.Duration
	p.ping = func() time.Duration {
		queued := time.Duration(float64(way.clients*p.sent) / float64(way.rate) * float64(time.Second))
		if round++; round > rounds/2 {
			longest, bytes, total = max(longest, queued), bytes+way.clients*p.sent, total+queued+way.latency
		}
		return queued + way.latency
	}
	for round < rounds {
		p.admit(stepBytes)
	}
	return longest, float64(bytes) / total.Seconds()
}

func TestUploadsUseMostOfALinkAndKeepItsQueueShort(t *testing.T) {
	p := new(pacer)
	// Each case starts with the window and the usual time that the last has left, unless a pause comes first.
	for _, c := range []struct {
		name  string
		way   path
		share float64
		pause bool
	}{
		{"a quick link", path{1, 1 << 30, time.Millisecond}, 0.9, false},
		{"many clients", path{900, 1 << 30, time.Millisecond}, 0.9, false},
		{"a slow link", path{3, 250_000, time.Millisecond}, 0.9, false},
		{"a service that has become slow", path{1, 100 << 20, 1500 * time.Millisecond}, 0.15, false},
		{"a slow link again", path{3, 250_000, time.Millisecond}, 0.9, true},
	} {
		if c.pause {
			p.last = time.Time{}
		}
		longest, rate := c.way.send(p, 30)
		if longest > 3*queueTarget || rate < c.share*float64(c.way.rate) {
			t.Errorf("%s: requests waited up to %v behind %.0f bytes a second", c.name, longest, rate)
		}
	}
}

// sharedLink carries the bytes of several clients in order, at 2 Mbit/s. It needs a synctest bubble.
type sharedLink struct {
	mu      sync.Mutex
	drained time.Time
	longest time.Duration
}

// queue adds some bytes, and returns how long they take to arrive.
func (l *sharedLink) queue(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(time.Until(l.drained), 0) + time.Duration(bytes)*time.Second/250_000
	l.drained, l.longest = time.Now().Add(wait), max(l.longest, wait)
	return wait
}

func (l *sharedLink) request() time.Duration {
	took := l.queue(1000)
	time.Sleep(took)
	return took
}

// uploadWithPauses has a client send objects from two tasks, for five minutes.
func (l *sharedLink) uploadWithPauses(tasks *sync.WaitGroup, seed uint64) {
	p, turn := &pacer{ping: l.request}, make(chan struct{}, 1) // A bubble's clock stands while a task waits for a mutex.
	for task := range uint64(2) {
		tasks.Go(func() {
			random := rand.New(rand.NewPCG(seed, task))
			for end := time.Now().Add(5 * time.Minute); time.Now().Before(end); l.request() {
				time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
				l.request()
				lag := time.Duration(random.IntN(25_000)) * time.Microsecond // For so long the bytes stay in the socket, and pings pass them.
				for range 2 + random.IntN(20) {
					turn <- struct{}{}
					p.admit(stepBytes)
					<-turn
					time.AfterFunc(lag, func() { l.queue(stepBytes) })
				}
				time.Sleep(lag + time.Microsecond)
			}
		})
	}
}

func TestClientsThatUploadWithPausesKeepASharedQueueShort(t *testing.T) {
	const takenForHung = 4 * time.Second
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			var link sharedLink
			var tasks sync.WaitGroup
			for client := range uint64(3) {
				link.uploadWithPauses(&tasks, 3*seed+client)
			}
			if tasks.Wait(); link.longest >= takenForHung {
				t.Errorf("with seed %d, a request waited for %v", seed, link.longest)
			}
		})
	}
}

func TestALargeUploadWaitsForARequestThatQueuesBehindItsFirstBytes(t *testing.T) {
	var received, pings, atSecondPing atomic.Int64 // the first comes before any byte
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead && pings.Add(1) == 2 {
			atSecondPing.Store(received.Load())
		}
		for n := int64(1); n > 0; received.Add(n) {
			n, _ = io.CopyN(io.Discard, r.Body, 1<<10)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b, err := OpenS3(server.URL+"/cold", nil)
	if err != nil {
		t.Fatal(err)
	}
	const size = 1 << 20
	if err := b.Put("large", bytes.NewReader(make([]byte, size)), size); err != nil || received.Load() != size {
		t.Fatalf("%d bytes arrived: %v", received.Load(), err)
	}
	if sent := atSecondPing.Load(); pings.Load() < 2 || sent > firstWindow+stepBytes {
		t.Errorf("of %d such requests, the second came after %d bytes", pings.Load(), sent)
	}
}

func TestAServiceThatIsSlowEverySecondTimeDoesNotThrottleUploads(t *testing.T) {
	pings := 0
	p := &pacer{ping: func() time.Duration {
		pings++
		return time.Millisecond + time.Duration(pings%2)*2500*time.Millisecond
	}}
	for range (24 << 20) / stepBytes {
		p.admit(stepBytes)
	}
	if pings > 20 {
		t.Errorf("24 MiB waited for %d requests", pings)
	}
}

func TestAServiceThatIsSlowTwoTimesInThreeDoesNotThrottleUploads(t *testing.T) {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead && requests.Add(1)%3 != 1 {
			time.Sleep(2500 * time.Millisecond)
		}
		_, _ = io.Copy(io.Discard, r.Body)
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b, err := OpenS3(server.URL+"/cold", nil)
	if err != nil {
		t.Fatal(err)
	}
	const size = 2 << 20
	began := time.Now()
	if err := b.Put("large", bytes.NewReader(make([]byte, size)), size); err != nil || time.Since(began) > 15*time.Second {
		t.Errorf("2 MiB took %v: %v", time.Since(began), err)
	}
}
