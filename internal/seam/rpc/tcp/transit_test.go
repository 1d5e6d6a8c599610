package tcp

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// idleListener is never called.
type idleListener struct {
	net.Listener
	life context.Context
}

func (l idleListener) Accept() (net.Conn, error) {
	<-l.life.Done()
	return nil, net.ErrClosed
}

// callPeer makes a query with a timeout of a second, to a peer that answers by a script.
func callPeer(t *testing.T, script func(conn io.Writer, question rpc.Header)) (reply []byte, took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		life, end := context.WithTimeout(t.Context(), time.Minute)
		defer end()
		n := &Network{addr: "router", links: map[route]*link{}, life: life, listener: idleListener{life: life}}
		endpoint := rpc.NewEndpoint(sched.Real{}, n)
		near, far := net.Pipe()
		n.link(route{"store", true}).adopt(&connection{Conn: near, socket: &cork{Conn: near}, from: "store"})
		go func() {
			question, _, _ := (&decoder{source: far}).next()
			question.Role = rpc.Answer
			script(far, question)
		}()
		began := time.Now()
		reply, err = endpoint.Call("store", rpc.KindQuery, time.Second, make([]byte, 2*directBytes))
		took = time.Since(began)
		time.Sleep(time.Hour)
	})
	return reply, took, err
}

// drip writes 10 kB a second.
func drip(conn io.Writer, stream []byte) {
	for rest := bytes.NewReader(stream); rest.Len() > 0; time.Sleep(100 * time.Millisecond) {
		_, _ = io.CopyN(conn, rest, 1000)
	}
}

func TestAQueryWaitsForAsLongAsPagesKeepArriving(t *testing.T) {
	page := make([]byte, 100_000)
	reply, _, err := callPeer(t, func(conn io.Writer, answer rpc.Header) {
		other := answer
		other.Call++
		time.Sleep(500 * time.Millisecond)
		drip(conn, encoded(frame{other, [][]byte{page}}, frame{answer, [][]byte{page}}))
	})
	if err != nil || len(reply) != len(page) {
		t.Errorf("got %d bytes: %v", len(reply), err)
	}
}

func TestAQueryEndsWhenItsLinkIsSilentOrHasTimeToSpare(t *testing.T) {
	for name, script := range map[string]func(io.Writer, rpc.Header){
		"a page that stops": func(conn io.Writer, answer rpc.Header) {
			drip(conn, encoded(frame{answer, [][]byte{make([]byte, 100_000)}})[:2000])
		},
		"quick pages of others": func(conn io.Writer, other rpc.Header) {
			other.Call++
			for range 100 {
				_, _ = conn.Write(encoded(frame{other, [][]byte{make([]byte, 100_000)}}))
				time.Sleep(100 * time.Millisecond)
			}
		},
	} {
		if _, took, err := callPeer(t, script); rpc.CodeOf(err) != rpc.Unavailable || took > 2*time.Second+maxStall {
			t.Errorf("%s: %v after %v", name, err, took)
		}
	}
}

func TestOnlyFramesThatArriveSlowlyShowCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		var slow congestion
		reader := &timedReader{Reader: near, transit: new(transit), congestion: &slow}
		receive := func(pieces int) time.Duration {
			go func() {
				for range pieces {
					time.Sleep(100 * time.Millisecond)
					_, _ = far.Write([]byte{0})
				}
			}()
			if _, err := io.ReadFull(reader, make([]byte, pieces)); err != nil {
				t.Fatal(err)
			}
			return slow.total()
		}
		for range 10 {
			if got := receive(4); got != 0 {
				t.Fatalf("frames of 0.4 s count for %v", got)
			}
		}
		if got := receive(20); got != 2*time.Second-slowFrame {
			t.Errorf("a frame of 2 s counts for %v", got)
		}
	})
}
