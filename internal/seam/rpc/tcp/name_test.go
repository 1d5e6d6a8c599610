package tcp

import (
	"net"
	"testing"
	"time"
)

func TestANodeWaitsOnlyForANameThatDidNotLeadToItAtOnce(t *testing.T) {
	const cached = 300 * time.Millisecond
	target, err := net.Listen("tcp", "127.0.0.3:0") // no outgoing connection takes a port of this host
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(target.Addr().String())
	n, err := Listen("127.0.0.1:0", "db1.test:"+port, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	names := &nameServer{}
	n.Resolver = names.start(t)

	names.addr.Store(&[4]byte{127, 0, 0, 3})
	n.AwaitName(time.Hour, time.Hour)

	names.addr.Store(&[4]byte{127, 0, 0, 4})
	returned := make(chan time.Time, 1)
	go func() {
		n.AwaitName(cached, time.Hour)
		returned <- time.Now()
	}()
	for asked := names.asked.Load(); names.asked.Load() < asked+2; time.Sleep(10 * time.Millisecond) {
		if len(returned) > 0 {
			t.Fatal("the wait ended while the name led elsewhere")
		}
	}
	moved := time.Now()
	names.addr.Store(&[4]byte{127, 0, 0, 3})
	if waited := (<-returned).Sub(moved); waited < cached {
		t.Errorf("the wait ended %v after the name had moved", waited)
	}
	_ = target.Close()
}
