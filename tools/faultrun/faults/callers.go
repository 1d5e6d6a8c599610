package faults

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

// callers finds which node made a connection. One look at /proc serves all that were open by then: a cut
// asks for every connection at once, and a look for each would starve the cluster and the clients.
type callers struct {
	mu     sync.Mutex
	looked time.Time
	names  map[[2]string]string // by a socket's own address and its peer's, as /proc spells them
}

// find names the node at the other end of an accepted connection, or is "" if it has gone.
func (c *callers) find(cluster *local.Cluster, conn net.Conn, accepted time.Time) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.looked.Before(accepted) {
		c.looked = time.Now()
		c.names = socketOwners(cluster)
	}
	spell := func(loopback net.Addr) string { return fmt.Sprintf("0100007F:%04X", loopback.(*net.TCPAddr).Port) }
	return c.names[[2]string{spell(conn.RemoteAddr()), spell(conn.LocalAddr())}]
}

func socketOwners(cluster *local.Cluster) map[[2]string]string {
	holders := map[string]string{}
	for _, p := range cluster.Processes() {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.PID()))
		for _, descriptor := range descriptors {
			target, _ := os.Readlink(descriptor)
			holders[target] = p.Name
		}
	}
	const ownColumn, peerColumn, inodeColumn = 1, 2, 9
	table, _ := os.ReadFile("/proc/self/net/tcp")
	names := map[[2]string]string{}
	for row := range strings.Lines(string(table)) {
		if columns := strings.Fields(row); len(columns) > inodeColumn {
			if name := holders["socket:["+columns[inodeColumn]+"]"]; name != "" {
				names[[2]string{columns[ownColumn], columns[peerColumn]}] = name
			}
		}
	}
	return names
}
