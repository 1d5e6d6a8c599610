package tcp

import (
	"context"
	"net"
	"time"
)

const (
	// lookupTimeout outlasts the resolver's tries of several silent name servers.
	lookupTimeout = 30 * time.Second
	slowLookup    = time.Second
)

// connect looks up a peer's name and dials it. The look-up does not count against dialTimeout.
func (n *Network) connect(peer string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(peer)
	if err != nil {
		return nil, err
	}
	addrs, err := n.lookUp(host)
	for _, addr := range addrs {
		dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: keepAlive, Control: limitSilence}
		var conn net.Conn
		if conn, err = dialer.DialContext(n.life, "tcp", net.JoinHostPort(addr, port)); err == nil {
			return conn, nil
		}
	}
	return nil, err
}

func (n *Network) lookUp(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(n.life, lookupTimeout)
	defer cancel()
	began := time.Now()
	addrs, err := n.Resolver.LookupHost(ctx, host)
	if took := time.Since(began); err != nil || took > slowLookup {
		n.complain("looking up a node's name is slow or fails; check the name servers", "host", host, "took", took.Round(time.Millisecond), "error", err)
	}
	return addrs, err
}

// complain logs a warning, unless it has lately logged the same message about
// any peer.
func (n *Network) complain(message string, details ...any) {
	const pause = 10 * time.Second
	if last, ok := n.complaints.Load(message); !ok || time.Since(last.(time.Time)) > pause {
		n.complaints.Store(message, time.Now())
		n.Log.Warn(message, details...)
	}
}
