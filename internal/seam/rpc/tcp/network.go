// Package tcp is the rpc.Network of real nodes. Two nodes share a main and a bulk connection, which either may
// dial and both write to.
package tcp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// dialTimeout allows for one repeat of a lost SYN. A fresh dial then beats the kernel's longer back-off.
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// silenceTimeout ends a connection whose bytes go unacknowledged. Without it, the kernel's back-off would
	// keep a connection silent for about as long again as a network cut had lasted.
	silenceTimeout = 3 * time.Second
	// keepAlive is under the half minute after which firewalls and tunnels may forget a quiet peer.
	keepAlive = 20 * time.Second
	// retryPause follows a failed dial or accept.
	retryPause = 50 * time.Millisecond
)

// Network is a listener and the connections to other nodes.
type Network struct {
	// These may be set before Attach. With no Vet, any certificate of the authority may do anything.
	Vet      Vet
	Log      *slog.Logger
	Resolver *net.Resolver

	addr       string
	listener   net.Listener
	tls        *tls.Config
	receiver   rpc.Receiver
	life       context.Context
	end        context.CancelFunc
	strangers  strangers
	congestion congestion
	complaints sync.Map    // when each was last logged
	called     atomic.Bool // a peer has dialled this node

	mu    sync.RWMutex
	links map[route]*link

	messagesReceived, bytesReceived, connections atomic.Int64
	messagesSent, bytesSent                      [rpc.Purposes]atomic.Int64
}

// route names the main or the bulk connection to one peer.
type route struct {
	peer string
	bulk bool
}

// Listen binds listen. Other nodes know this one as advertise, or by the bound address if that is empty. A
// tlsConfig serves for both dialling and accepting, and nil means plain TCP.
func Listen(listen, advertise string, tlsConfig *tls.Config) (*Network, error) {
	config := net.ListenConfig{KeepAlive: keepAlive, Control: limitSilence}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", listen)
	if err != nil {
		return nil, err
	}
	n := &Network{addr: cmp.Or(advertise, listener.Addr().String()), listener: listener, tls: tlsConfig, Log: slog.Default()}
	n.links, n.strangers.limit = map[route]*link{}, strangerLimit()
	n.life, n.end = context.WithCancel(context.Background())
	return n, nil
}

// limitSilence sets silenceTimeout on a socket. Accepted sockets inherit it from the listener.
func limitSilence(_, _ string, socket syscall.RawConn) error {
	var err error
	controlErr := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}

// Addr implements rpc.Network.
func (n *Network) Addr() string { return n.addr }

// Attach implements rpc.Network.
func (n *Network) Attach(receiver rpc.Receiver) {
	n.receiver = receiver
	go func() {
		for n.life.Err() == nil {
			if conn, err := n.listener.Accept(); err == nil {
				n.strangers.add(conn)
				go n.welcome(conn)
			} else {
				time.Sleep(retryPause)
			}
		}
	}()
}

// Send implements rpc.Network.
func (n *Network) Send(to string, header rpc.Header, body [][]byte) error {
	return n.link(route{to, header.Kind.Bulk()}).send(header, body)
}

// Transit implements rpc.Network.
func (n *Network) Transit(from string) time.Duration {
	return n.link(route{from, true}).transit.total()
}

// Congested implements rpc.Network.
func (n *Network) Congested() time.Duration { return n.congestion.total() }

// Stats implements rpc.Network.
func (n *Network) Stats() rpc.Stats {
	s := rpc.Stats{MessagesReceived: n.messagesReceived.Load(), BytesReceived: n.bytesReceived.Load(), Connections: n.connections.Load()}
	for p := range rpc.Purposes {
		s.MessagesFor[p], s.BytesFor[p] = n.messagesSent[p].Load(), n.bytesSent[p].Load()
		s.MessagesSent, s.BytesSent = s.MessagesSent+s.MessagesFor[p], s.BytesSent+s.BytesFor[p]
	}
	return s
}

// Close stops listening and then ends every connection, so the port is free by the time that a peer notices.
func (n *Network) Close() error {
	defer n.end()
	return n.listener.Close()
}

func (n *Network) link(r route) *link {
	n.mu.RLock()
	l := n.links[r]
	n.mu.RUnlock()
	if l != nil {
		return l
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[r] == nil {
		n.links[r] = &link{network: n, route: r}
	}
	return n.links[r]
}

func (n *Network) welcome(accepted net.Conn) {
	socket := newCork(accepted)
	var conn net.Conn = socket
	if n.tls != nil {
		conn = tls.Server(socket, n.tls)
	}
	peer, sender, err := n.meet(conn, hello{addr: n.addr})
	if waited := n.strangers.remove(accepted); waited && err == nil {
		n.called.Store(true)
		n.link(route{peer.addr, peer.bulk}).adopt(&connection{Conn: conn, socket: socket, from: peer.addr, sender: sender, since: time.Now()})
	}
}

func (n *Network) dial(r route) (*connection, error) {
	conn, err := n.connect(r.peer)
	if err != nil {
		return nil, err
	}
	socket := newCork(conn)
	conn = socket
	if n.tls != nil {
		config := n.tls.Clone()
		host, _, _ := net.SplitHostPort(r.peer)
		config.ServerName = cmp.Or(config.ServerName, host)
		conn = tls.Client(socket, config)
	}
	peer, sender, err := n.meet(conn, hello{n.addr, r.bulk})
	if err != nil {
		return nil, err
	}
	return &connection{Conn: conn, socket: socket, from: peer.addr, sender: sender, dialled: true, since: time.Now()}, nil
}

// meet greets a peer and vets its certificate. It closes the connection if either fails.
func (n *Network) meet(conn net.Conn, own hello) (hello, *rpc.Sender, error) {
	peer, err := greet(conn, own)
	if errors.Is(err, errOtherVersion) {
		n.complain("refused a peer", "peer", conn.RemoteAddr().String(), "error", err)
	}
	if err != nil {
		return peer, nil, err
	}
	sender, err := n.identify(conn, peer.addr)
	if err != nil {
		n.complain("refused a peer", "peer", peer.addr, "error", err)
		_ = conn.Close()
	}
	return peer, sender, err
}

// greet exchanges hellos, and closes the connection if that fails.
func greet(conn net.Conn, own hello) (peer hello, err error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if _, err = conn.Write(own.encode()); err == nil {
		peer, err = readHello(conn)
	}
	if err != nil {
		_ = conn.Close()
		return hello{}, err
	}
	return peer, conn.SetDeadline(time.Time{})
}
