package tcp

import (
	"net"
	"time"
)

// A node that restarts at another address can call its peers at once, but they reach it only when its name has followed.

const namePause = 250 * time.Millisecond

// AwaitName returns once the advertised name is likely to lead every peer to this node. It returns
// at once if this process reaches itself by that name at the first try. Otherwise it waits for a
// call to arrive, which shows that the name has changed, and then for the time cached, so that
// other caches expire. It gives up after limit, since some networks let no node call itself.
func (n *Network) AwaitName(cached, limit time.Duration) {
	if host, _, _ := net.SplitHostPort(n.addr); net.ParseIP(host) != nil {
		return
	}
	for tries, began := 0, time.Now(); time.Since(began) < limit && n.life.Err() == nil; tries++ {
		conn, err := n.connect(n.addr)
		if err == nil {
			_ = conn.Close()
		}
		switch {
		case err == nil && tries == 0:
			return
		case err == nil || n.called.Load():
			time.Sleep(cached)
			return
		}
		time.Sleep(namePause)
	}
}
