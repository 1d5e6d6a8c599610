package tcp

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// identify returns what a connection's certificate proves, or why the peer is refused.
func (n *Network) identify(conn net.Conn, from string) (*rpc.Sender, error) {
	secure, ok := conn.(*tls.Conn)
	if !ok || n.Vet == nil {
		return nil, nil
	}
	certificate := secure.ConnectionState().PeerCertificates[0]
	// A peer's connection replaces the others from its address, so it must not advertise another
	// host's.
	host, _, _ := net.SplitHostPort(from)
	if err := certificate.VerifyHostname(host); err != nil {
		return nil, fmt.Errorf("the peer advertises an address that is not its own: %w", err)
	}
	return n.Vet(certificate)
}

// A Vet returns what a certificate of the cluster's authority allows now, or why it allows nothing.
type Vet func(*x509.Certificate) (*rpc.Sender, error)

// Review ends the connections whose certificates Vet no longer accepts.
func (n *Network) Review() {
	n.mu.RLock()
	links := slices.Collect(maps.Values(n.links))
	n.mu.RUnlock()
	for _, l := range links {
		l.mu.Lock()
		conns := slices.Clone(l.conns)
		l.mu.Unlock()
		for _, conn := range conns {
			if _, err := n.identify(conn.Conn, conn.from); err != nil {
				l.drop(conn, err)
			}
		}
	}
}
