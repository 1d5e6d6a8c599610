package bucket

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// Unlimited uploads fill every buffer on the way to the service, and all its readers' requests then
// wait behind them. So a client sends one window of bytes at a time. It then times a request that
// queues behind those bytes, and sizes the next window by how much longer than usual that took. On
// a link with room, this costs one round trip for each maxWindow or longestRound.

const (
	// queueTarget is the wait that uploads may cause. A cold read takes several round trips, and has seconds for them.
	queueTarget                       = 400 * time.Millisecond
	minWindow, firstWindow, maxWindow = 32 << 10, 64 << 10, 64 << 20
	maxGrowth                         = 4
	// A window is at most what has been seen to pass in longestRound. One that was sent with pauses leaves no queue even on a slow link.
	longestRound = 2 * queueTarget
	// A ping passes the bytes that are still in a socket, so it gives them shortestRound to reach the queue.
	shortestRound = 30 * time.Millisecond
	// After a pause of restartAfter, others may have taken the room that the window stood for.
	restartAfter = 10 * time.Second
	// A wait that outlasts stubbornRounds and the smallest window is the service's own, and sending less would not end it. Fewer rounds
	// would take other clients' bytes for that, and each client would then allow for the others' queue and add its own.
	stubbornRounds = 10
	pingTimeout    = 5 * time.Second
	// The last try of a ping is early enough to let the window grow.
	pingTries, pingAgain = 4, 75 * time.Millisecond
)

// pacer is shared by all the uploads of a client.
type pacer struct {
	ping func() time.Duration // times a request with no body

	mu           sync.Mutex
	usual        time.Duration // the quickest ping; 0 until there has been one
	window, sent int
	stubborn     int           // the slow rounds in a row
	least        time.Duration // the shortest wait of those
	slow         bool          // the last round waited longer than the target
	began, last  time.Time     // of the round, and of its last bytes
}

// admit returns once some more bytes may be sent.
func (p *pacer) admit(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.last) > restartAfter {
		p.window, p.sent = firstWindow, 0
		p.queued()
	}
	if p.sent >= p.window {
		time.Sleep(shortestRound - time.Since(p.began))
		sending := time.Since(p.began)
		p.resize(sending, p.queued())
	}
	if p.last = time.Now(); p.sent == 0 {
		p.began = p.last
	}
	p.sent += bytes
}

// queued returns how much longer than usual a request takes now.
func (p *pacer) queued() time.Duration {
	took := p.ping()
	p.usual = min(cmp.Or(p.usual, took), took)
	return took - p.usual
}

func (p *pacer) resize(sending, queued time.Duration) {
	if p.stubborn++; queued <= queueTarget {
		p.stubborn = 0
	} else if p.stubborn == 1 || queued < p.least {
		p.least = queued
	}
	if p.stubborn >= stubbornRounds && p.window == minWindow {
		p.usual, p.stubborn = p.usual+p.least, 0
	}
	growth := float64(queueTarget) / float64(max(queued, queueTarget/maxGrowth))
	growth = min(growth, float64(longestRound)/float64(sending+queued))
	// One slow answer may be the service's own fault. It shrinks the window by at most half, so such
	// answers alone cannot keep the window small.
	if !p.slow {
		growth = max(growth, 0.5)
	}
	p.slow = queued > queueTarget
	p.window, p.sent = min(max(int(growth*float64(p.window)), minWindow), maxWindow), 0
}

// ping asks for an object that does not exist. Any answer will do.
func (s *S3) ping() time.Duration {
	return firstAnswer(func() {
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		_, _ = s.core.StatObject(ctx, s.bucket, s.folder+"ping", minio.StatObjectOptions{})
	})
}

// firstAnswer repeats a request that is slow, and returns the time until any of the tries is
// answered. A queue on the way delays them all, while a service that is slow by itself delays only
// some.
func firstAnswer(ask func()) time.Duration {
	began, answered := time.Now(), make(chan struct{}, pingTries)
	for range pingTries {
		go func() {
			ask()
			answered <- struct{}{}
		}()
		select {
		case <-answered:
			return time.Since(began)
		case <-time.After(pingAgain):
		}
	}
	<-answered
	return time.Since(began)
}
