package front

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestAWriteGoesOnOnceItsClientHasReadALittle(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	_ = client.(*net.TCPConn).SetReadBuffer(maxUnsent / 2)
	written := make(chan struct{})
	go func() {
		for part := make([]byte, maxUnsent/2); ; {
			if _, err := server.Write(part); err != nil {
				return
			}
			select {
			case written <- struct{}{}:
			case <-t.Context().Done():
			}
		}
	}()
	goesOn := func(patience time.Duration) bool {
		select {
		case <-written:
			return true
		case <-time.After(patience):
			return false
		}
	}
	for more := goesOn(10 * time.Second); more; {
		more = goesOn(time.Second)
	}
	if _, err := io.CopyN(io.Discard, client, 2*maxUnsent); err != nil || !goesOn(10*time.Second) {
		t.Errorf("the write still waits: %v", err)
	}
}
