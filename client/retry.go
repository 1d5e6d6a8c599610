package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	firstPause = 10 * time.Millisecond
	maxPause   = time.Second
)

// retryable reports whether another attempt may end differently.
func retryable(err error) bool {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer.Status >= http.StatusInternalServerError || answer.Status == http.StatusTooManyRequests ||
			answer.Status == http.StatusRequestTimeout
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
