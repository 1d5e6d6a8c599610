package deploy

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// balance deals connections in turn among the routers that are ready, and returns its URL.
func balance(t *testing.T, routers []*local.Process) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for turn := 0; ; turn++ {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer front.Close()
				for i := range routers {
					if relay(front, routers[(turn+i)%len(routers)]) {
						return
					}
				}
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

// relay serves a connection through a router, or reports false if that is not ready.
func relay(front net.Conn, router *local.Process) bool {
	check, err := http.Get(router.URL() + "/ready")
	if err != nil {
		return false
	}
	if check.Body.Close(); check.StatusCode != http.StatusOK {
		return false
	}
	back, err := net.Dial("tcp", router.HTTP)
	if err != nil {
		return false
	}
	go func() {
		_, _ = io.Copy(back, front)
		back.Close()
	}()
	_, _ = io.Copy(front, back)
	return true
}

func TestCollectorsBehindABalancerLoseNoRequestAndReturnToARestartedRouter(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 2})
	routers, api := c.WithRole(cluster.Router), localtest.Client(t, c)
	url := balance(t, routers)
	var finished atomic.Bool
	var collectors sync.WaitGroup
	defer collectors.Wait()
	defer finished.Store(true)
	for meter := range 8 {
		collectors.Go(func() {
			// Each keeps its connection for as long as it may, and never sends a request again.
			collector := &http.Client{Transport: &http.Transport{}}
			for ; !finished.Load(); time.Sleep(time.Millisecond) {
				if err := post(collector, url, fmt.Sprintf("r,meter=%d load=1 %d", meter, time.Now().UnixNano())); err != nil {
					t.Error(err)
				}
			}
		})
	}
	awaitWrites := func(router *local.Process) {
		localtest.Eventually(t, func() error {
			if strings.Contains(scrape(t, api, router), "\nwattshed_points_accepted_total 0\n") {
				return fmt.Errorf("no collector uses %s", router.Name)
			}
			return nil
		})
	}
	for _, router := range routers {
		awaitWrites(router)
		router.Stop()
		must(t, router.Start())
		must(t, router.WaitReady(t.Context()))
		awaitWrites(router)
	}
}
