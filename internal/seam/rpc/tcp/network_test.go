package tcp_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/rpc/tcp"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// patience is far longer than any step takes, so a call that times out has failed the test.
const patience = time.Minute

type node struct {
	*rpc.Endpoint
	network *tcp.Network
}

// start runs a node that echoes writes and queries.
func start(t testing.TB, listen string, config *tls.Config) node {
	t.Helper()
	network, err := tcp.Listen(listen, "", config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = network.Close() })
	n := node{rpc.NewEndpoint(sched.Real{}, network), network}
	for _, kind := range []rpc.Kind{rpc.KindWrite, rpc.KindQuery} {
		n.Handle(kind, func(r *rpc.Request) { r.Reply(r.Body, nil) })
	}
	return n
}

func pair(t testing.TB, config *tls.Config) (a, b node) {
	address, err := ports.Reserve() // A test may stop this node and start it again.
	if err != nil {
		t.Fatal(err)
	}
	return start(t, "127.0.0.1:0", config), start(t, address, config)
}

// loopbackTLS borrows the certificate that httptest has for 127.0.0.1.
func loopbackTLS() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return &tls.Config{Certificates: server.TLS.Certificates, RootCAs: roots}
}

func TestConcurrentCallsInBothDirectionsGetTheirOwnReplies(t *testing.T) {
	for name, config := range map[string]*tls.Config{"plain": nil, "tls": loopbackTLS()} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, config)
			nodes, kinds := []node{a, b}, []rpc.Kind{rpc.KindWrite, rpc.KindQuery}
			err := sched.Parallel(sched.Real{}, 1000, 16, func(i int) error {
				source := rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)})
				body := make([]byte, rand.New(source).IntN(1<<(i%20)))
				_, _ = source.Read(body)
				got, err := nodes[i%2].Call(nodes[1-i%2].Addr(), kinds[i/2%2], patience, body[:len(body)/3], body[len(body)/3:])
				if err == nil && !bytes.Equal(got, body) {
					err = fmt.Errorf("call %d got other bytes than it sent", i)
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestACallThatOneSystemCallCannotTakeArrivesWhole(t *testing.T) {
	a, b := pair(t, nil)
	body := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	for _, partBytes := range []int{len(body), len(body), 4 << 10} {
		got, err := a.Call(b.Addr(), rpc.KindWrite, patience, slices.Collect(slices.Chunk(body, partBytes))...)
		if err != nil || !bytes.Equal(got, body) {
			t.Fatalf("in parts of %d bytes: got %d bytes and error %v", partBytes, len(got), err)
		}
	}
}

func TestMessagesKeepTheirOrderAndShareTheCallersConnection(t *testing.T) {
	a, b := pair(t, nil)
	if _, err := b.Call(a.Addr(), rpc.KindWrite, patience); err != nil {
		t.Fatal(err)
	}
	const count = 5000
	arrived := make(chan uint64, count)
	b.Handle(rpc.KindRaft, func(r *rpc.Request) { arrived <- binary.BigEndian.Uint64(r.Body) })
	for i := range uint64(count) {
		a.Send(b.Addr(), rpc.KindRaft, binary.BigEndian.AppendUint64(nil, i))
	}
	for want := range uint64(count) {
		if got := <-arrived; got != want {
			t.Fatalf("message %d arrived in place of %d", got, want)
		}
	}
	if got := a.Stats(); got.Connections != 1 || got.MessagesSent != count+1 {
		t.Errorf("stats are %+v", got)
	}
}

func TestALostPeerFailsItsCallsAndIsReachedAgainWhenItReturns(t *testing.T) {
	a, b := pair(t, nil)
	b.Handle(rpc.KindStatus, func(*rpc.Request) { _ = b.network.Close() })
	for range 2 {
		if _, err := a.Call(b.Addr(), rpc.KindStatus, patience); err == nil || !strings.Contains(err.Error(), "no connection") {
			t.Fatalf("got %v", err)
		}
	}
	start(t, b.Addr(), nil)
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		_, err := a.Call(b.Addr(), rpc.KindWrite, patience)
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestAPeerThatStopsReadingFillsABoundedQueue(t *testing.T) {
	a, b := pair(t, nil)
	stuck := make(chan struct{})
	defer close(stuck)
	b.Handle(rpc.KindRaft, func(*rpc.Request) { <-stuck })
	body := [][]byte{make([]byte, 1<<20)}
	for range 1000 {
		if rpc.CodeOf(a.network.Send(b.Addr(), rpc.Header{Kind: rpc.KindRaft, Role: rpc.Message}, body)) == rpc.Overloaded {
			if _, err := a.Call(b.Addr(), rpc.KindQuery, patience); err != nil {
				t.Errorf("the bulk connection failed too: %v", err)
			}
			return
		}
	}
	t.Error("the queue took a gigabyte")
}

// Frames that come slowly are written by their sender, until one meets a full socket.
func TestAFullSocketNeitherBlocksASenderNorTearsAFrame(t *testing.T) {
	const frames, size = 1200, 15_000
	for _, config := range []*tls.Config{nil, loopbackTLS()} {
		a, b := pair(t, config)
		sent, got := make(chan struct{}), make(chan []byte, frames)
		b.Handle(rpc.KindRaft, func(r *rpc.Request) {
			<-sent
			got <- r.Body
		})
		if _, err := a.Call(b.Addr(), rpc.KindWrite, patience); err != nil {
			t.Fatal(err)
		}
		for i := range frames {
			if a.Send(b.Addr(), rpc.KindRaft, bytes.Repeat([]byte{byte(i)}, size)); i < frames/2 {
				time.Sleep(200 * time.Microsecond)
			}
		}
		close(sent)
		for i := range frames {
			select {
			case body := <-got:
				if bytes.Count(body, []byte{byte(i)}) != size {
					t.Fatalf("frame %d came changed or out of order", i)
				}
			case <-time.After(patience):
				t.Fatalf("frame %d never came", i)
			}
		}
	}
}

func TestNodesWithAndWithoutTLSRefuseEachOther(t *testing.T) {
	a, b := start(t, "127.0.0.1:0", nil), start(t, "127.0.0.1:0", loopbackTLS())
	if _, err := a.Call(b.Addr(), rpc.KindWrite, patience); err == nil || !strings.Contains(err.Error(), "TLS") {
		t.Errorf("plain to TLS: %v", err)
	}
	if _, err := b.Call(a.Addr(), rpc.KindWrite, patience); err == nil {
		t.Error("TLS to plain succeeded")
	}
}

func BenchmarkCall(b *testing.B) {
	b.Run("plain", func(b *testing.B) { benchmarkCall(b, nil) })
	b.Run("tls", func(b *testing.B) { benchmarkCall(b, loopbackTLS()) })
}

func benchmarkCall(b *testing.B, config *tls.Config) {
	for _, size := range []int{100, 100_000} {
		for _, callers := range []int{1, 32} {
			b.Run(fmt.Sprintf("bytes=%d/callers=%d", size, callers), func(b *testing.B) {
				client, server := pair(b, config)
				server.Handle(rpc.KindWrite, func(r *rpc.Request) { go r.Reply(nil, nil) })
				body := make([]byte, size)
				b.SetBytes(int64(size))
				b.ReportAllocs()
				err := sched.Parallel(sched.Real{}, b.N, callers, func(int) error {
					_, err := client.Call(server.Addr(), rpc.KindWrite, patience, body)
					return err
				})
				if err != nil {
					b.Fatal(err)
				}
			})
		}
	}
}

func TestOnlyARefusalOfTheCallsOwnConnectionShowsNoListener(t *testing.T) {
	a, b := pair(t, nil)
	closed, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	nobody := closed.Addr().String()
	closed.Close()
	b.HandleBlocking(rpc.KindWrite, func(*rpc.Request) ([]byte, error) { return b.Call(nobody, rpc.KindWrite, patience) })
	for range 2 { // The second fails before it is sent.
		if _, err := a.Call(nobody, rpc.KindWrite, patience); !rpc.NoListener(err) {
			t.Errorf("a refused call fails with %v", err)
		}
	}
	if _, err := a.Call(b.Addr(), rpc.KindWrite, patience); rpc.CodeOf(err) != rpc.Unavailable || rpc.NoListener(err) {
		t.Errorf("a node that answers passes for one that does not run: %v", err)
	}
}
