package tcp

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// nameServer gives one address for any name, after a delay.
type nameServer struct {
	delay time.Duration
	addr  atomic.Pointer[[4]byte]
	asked atomic.Int64
}

func (s *nameServer) start(t *testing.T) *net.Resolver {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	go s.answer(server)
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}
}

func (s *nameServer) answer(server net.PacketConn) {
	for {
		packet := make([]byte, 512)
		n, from, err := server.ReadFrom(packet)
		var m dnsmessage.Message
		if err != nil || m.Unpack(packet[:n]) != nil {
			return
		}
		m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: *s.addr.Load()}}}
			s.asked.Add(1)
		}
		answer, _ := m.Pack()
		time.AfterFunc(s.delay, func() { _, _ = server.WriteTo(answer, from) })
	}
}

func TestASlowNameServerIsLoggedAndKeepsNoNodeOut(t *testing.T) {
	names := &nameServer{delay: dialTimeout + 100*time.Millisecond}
	names.addr.Store(&[4]byte{127, 0, 0, 1})
	n, err := Listen("127.0.0.1:0", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	var log bytes.Buffer
	n.Log = slog.New(slog.NewTextHandler(&log, nil))
	n.Resolver = names.start(t)
	_, port, _ := net.SplitHostPort(n.Addr())
	conn, err := n.connect("db1.example.:" + port)
	if err != nil || !strings.Contains(log.String(), "name servers") {
		t.Fatalf("got %v, and logged %q", err, log.String())
	}
	conn.Close()
}
