package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	firstPause = 10 * time.Millisecond
	maxPause   = time.Second
	// avoidFor keeps requests away from a router that did not answer.
	avoidFor = 5 * time.Second
)

// routers deals requests among the routers that have answered lately.
type routers struct {
	bases      []string
	inOrder    bool
	avoidUntil []atomic.Int64
	turn       atomic.Uint64
}

func newRouters(bases []string, inOrder bool) *routers {
	r := &routers{bases: bases, inOrder: inOrder, avoidUntil: make([]atomic.Int64, len(bases))}
	if !inOrder {
		r.turn.Store(rand.Uint64N(uint64(len(bases))))
	}
	return r
}

func (r *routers) pick() int {
	now := time.Now().UnixNano()
	if current := int(r.turn.Load() % uint64(len(r.bases))); r.inOrder && r.avoidUntil[current].Load() < now {
		return current
	}
	for range r.bases {
		if i := r.next(); r.avoidUntil[i].Load() < now {
			return i
		}
	}
	return r.next()
}

func (r *routers) next() int { return int(r.turn.Add(1) % uint64(len(r.bases))) }

func (r *routers) avoid(i int) { r.avoidUntil[i].Store(time.Now().Add(avoidFor).UnixNano()) }

// retryable reports whether another attempt may end differently.
func retryable(err error) bool {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer.Status >= http.StatusInternalServerError || answer.Status == http.StatusTooManyRequests
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !untrusted && !errors.Is(err, http.ErrSchemeMismatch)
}

// backoff spaces the attempts of one call.
type backoff struct {
	deadline time.Time
	pause    time.Duration
}

func newBackoff(retryFor time.Duration) backoff {
	return backoff{deadline: time.Now().Add(retryFor), pause: firstPause}
}

// wait sleeps before the next attempt, or reports false if there is to be none.
func (b *backoff) wait(ctx context.Context) bool {
	pause := b.pause/2 + rand.N(b.pause/2)
	if time.Until(b.deadline) < pause {
		return false
	}
	b.pause = min(2*b.pause, maxPause)
	select {
	case <-time.After(pause):
		return true
	case <-ctx.Done():
		return false
	}
}
