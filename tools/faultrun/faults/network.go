package faults

import (
	"io"
	"net"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

const stallPoll = 10 * time.Millisecond

// link is one direction between two nodes.
type link struct{ from, to string }

// network puts a proxy before each node. A cut link holds its bytes back, as a real one would while
// TCP keeps trying, so that they arrive late if the connection outlives the cut.
type network struct {
	mu      sync.Mutex
	proxies map[string]net.Listener
	cut     map[link]bool
	cluster *local.Cluster
	callers callers
}

func newNetwork() *network { return &network{proxies: map[string]net.Listener{}, cut: map[link]bool{}} }

// advertise returns the address of the node's proxy, which it starts on the first call.
func (n *network) advertise(node local.Spec) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proxies[node.Name] == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			panic(err)
		}
		n.proxies[node.Name] = listener
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				go n.relay(caller, node)
			}
		}()
	}
	return n.proxies[node.Name].Addr().String()
}

func (n *network) relay(caller net.Conn, node local.Spec) {
	defer caller.Close()
	callee, err := net.Dial("tcp", node.Listen)
	if err != nil {
		return
	}
	// The caller is looked up only once there is a cut, by when the cluster's processes are known.
	accepted := time.Now()
	name := sync.OnceValue(func() string { return n.callers.find(n.cluster, caller, accepted) })
	go n.carry(caller, callee, func() link { return link{node.Name, name()} })
	n.carry(callee, caller, func() link { return link{name(), node.Name} })
}

func (n *network) carry(to io.WriteCloser, from io.Reader, way func() link) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readErr := from.Read(buffer)
		for cut := n.cuts(); len(cut) > 0 && cut[way()]; cut = n.cuts() {
			time.Sleep(stallPoll)
		}
		if _, err := to.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *network) cuts() map[link]bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cut
}

// setCuts takes a map that no one changes afterwards.
func (n *network) setCuts(cut map[link]bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = cut
}

func (n *network) close() {
	for _, listener := range n.proxies {
		listener.Close()
	}
}
