package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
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
			answer.Status == http.StatusRequestTimeout || answer.Status == http.StatusUnprocessableEntity && answer.cut
	}
	_, final := errors.AsType[wrongURLs](err)
	return !final
}

// wrongURLs is a failure of TLS that lies in the client's configuration.
type wrongURLs struct{ error }

func (w wrongURLs) Unwrap() error { return w.error }

// blame marks a failure of TLS as final once every URL has had one, and none has ever worked. Otherwise it is one
// router's fault, as is a certificate that has expired and will be renewed.
func (r *routers) blame(to *router, err error) error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	if !untrusted && !errors.Is(err, http.ErrSchemeMismatch) || isInvalid && invalid.Reason == x509.Expired {
		return err
	}
	to.unfit.Store(true)
	if slices.ContainsFunc(r.list, func(other *router) bool { return other.reached.Load() || !other.unfit.Load() }) {
		return err
	}
	return wrongURLs{err}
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
