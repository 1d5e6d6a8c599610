package tcp

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// answerLate is a name server that gives the loopback address for any name, once a dial's time has passed.
func answerLate(server net.PacketConn) {
	for {
		packet := make([]byte, 512)
		n, from, err := server.ReadFrom(packet)
		var m dnsmessage.Message
		if err != nil || m.Unpack(packet[:n]) != nil {
			return
		}
		m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
		}
		answer, _ := m.Pack()
		time.AfterFunc(dialTimeout+100*time.Millisecond, func() { _, _ = server.WriteTo(answer, from) })
	}
}

func TestASlowNameServerIsLoggedAndKeepsNoNodeOut(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go answerLate(server)
	n, err := Listen("127.0.0.1:0", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	var log bytes.Buffer
	n.Log = slog.New(slog.NewTextHandler(&log, nil))
	n.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}
	_, port, _ := net.SplitHostPort(n.Addr())
	conn, err := n.connect("db1.example.:" + port)
	if err != nil || !strings.Contains(log.String(), "name servers") {
		t.Fatalf("got %v, and logged %q", err, log.String())
	}
	conn.Close()
}
