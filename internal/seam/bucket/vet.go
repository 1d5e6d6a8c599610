package bucket

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// A Vet returns why a service with a certificate that has been verified must not be called, or nil.
type Vet func(*x509.Certificate) error

// vetted asks before each request, since a certificate may be revoked while its connection is in use.
type vetted struct {
	http.RoundTripper
	vet Vet
}

func (v vetted) RoundTrip(r *http.Request) (*http.Response, error) {
	var refusal atomic.Pointer[error]
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, secure := got.Conn.(*tls.Conn); secure && v.vet != nil {
			if err := v.vet(conn.ConnectionState().PeerCertificates[0]); err != nil {
				refusal.Store(&err)
				_ = conn.Close() // which fails the request before any of it is sent
			}
		}
	}}
	response, err := v.RoundTripper.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if err != nil && refusal.Load() != nil {
		return nil, *refusal.Load()
	}
	return response, err
}
