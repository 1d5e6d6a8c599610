package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/acks"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// The router takes both points for late, and the leader only the older, since its floor lags.
func TestARollingRestartRefusesNoCallOnBothSidesOfTheFloor(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		for sender := range 4 {
			router.spawn(func() {
				for {
					edge := t.Now() - int64(t.settings.LateWindow+time.Second)
					body := fmt.Appendf(nil, "reading,meter=x%d load=1 %d\nreading,meter=x%[1]d load=1 %[3]d\n", sender, edge, edge-int64(time.Hour))
					if result := router.router.Write(body, time.Nanosecond); result.Accepted != 2 {
						t.Fail(fmt.Errorf("a write is refused: %+v", result.Refused))
					}
				}
			})
		}
		for range 2 {
			for _, h := range t.with(cluster.Store) {
				t.check(h.Name, t.ask(h, func() error {
					h.node.Drain(2 * time.Second)
					return nil
				}))
				t.restart([]*host{h}, time.Second)
				t.Sleep(3 * time.Second)
				t.await("becoming whole", recoveryLimit, t.whole)
			}
		}
	})
}

func TestABacklogThatAddsAFieldToWidePointsLeavesRoomForLiveOnes(t *testing.T) {
	const meters, fields = 15000, 60
	inPoster(t, time.Hour, "", func(p *poster) {
		at := p.stamp(30 * time.Minute)
		send := func(first, end int, values func() []byte) {
			var body []byte
			for meter := first; meter < end; meter++ {
				body = fmt.Appendf(body, "r,meter=m%d %s %d\n", meter, values(), at)
			}
			p.must(p.ask(p.hosts[0], func() error {
				result := p.hosts[0].router.Write(body, time.Nanosecond)
				p.require(result.Accepted == end-first, "%d points are accepted", result.Accepted)
				return nil
			}))
		}
		for first := 0; first < meters; first += 3000 {
			send(first, first+3000, func() (values []byte) {
				for field := range fields {
					values = fmt.Appendf(values, ",f%d=%v", field, p.Random.Float64())
				}
				return values[1:]
			})
		}
		send(0, meters, func() []byte { return []byte("load=1") })
		p.awaitCatalog("reading the catalog", func(c *catalog.Catalog) bool {
			var amends int64
			for _, a := range c.Annexes {
				amends += a.Amends
				p.require(a.Level > 0 || a.Bytes < acks.MaxPendingBytes/3, "one posting has %d bytes", a.Bytes)
			}
			return amends == meters
		})
	}, func(s *cluster.Settings) {
		for field := range fields {
			s.Fields = append(s.Fields, fmt.Sprint("f", field))
		}
	})
}
