package tcp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestSilentConnectionsMakeRoomForANode(t *testing.T) {
	var ends [2]*rpc.Endpoint
	for i := range ends {
		network, err := Listen("127.0.0.1:0", "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer network.Close()
		network.strangers.limit = 4
		ends[i] = rpc.NewEndpoint(sched.Real{}, network)
	}
	ends[0].Handle(rpc.KindWrite, func(r *rpc.Request) { r.Reply(nil, nil) })
	var silent [20]net.Conn
	start := time.Now()
	for i := range silent {
		var err error
		if silent[i], err = net.Dial("tcp", ends[0].Addr()); err != nil {
			t.Fatal(err)
		}
		defer silent[i].Close()
	}
	for _, conn := range silent[:16] {
		_ = conn.SetReadDeadline(start.Add(handshakeTimeout))
		if _, err := io.Copy(io.Discard, conn); err != nil {
			t.Fatalf("a silent connection was kept: %v", err)
		}
	}
	if _, err := ends[1].Call(ends[0].Addr(), rpc.KindWrite, time.Minute); err != nil {
		t.Error(err)
	}
}
