package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// Each store in turn has little memory. One of them leads the group that the ids go to, one applies its log and one rests.
func TestInventedIdsFitInTheMemoryOfEveryReplica(test *testing.T) {
	const memory = 6 << 20
	for small := range 3 {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t := shapedTrial(w, nil, controlApart(3))
			h, router := t.with(cluster.Store)[small], t.with(cluster.Router)[0]
			h.memory = memory
			w.Sleep(15 * time.Second)
			flood := func(round int) {
				var body []byte
				for i := range 200 {
					body = fmt.Appendf(body, "reading,meter=z%060d%060d voltage=1 %d\n", round, i, t.Now())
				}
				_ = t.ask(router, func() error { router.router.Write(body, time.Nanosecond); return nil })
				w.Sleep(100 * time.Millisecond)
			}
			for round := range 200 {
				flood(round)
			}
			t.check(h.Name, t.ask(h, func() (err error) {
				for _, r := range h.node.Host.Replicas() {
					if err == nil {
						_, err = r.Read(10 * time.Second) // wakes it
					}
				}
				return err
			}))
			flood(0)
			w.Sleep(time.Second)
			if used := h.node.Store.Stats().Budget.Bytes; used > memory*2/3 || used < memory/5 {
				w.Fail(fmt.Errorf("the meters take %d bytes of %d", used, memory))
			}
		})
		if err != nil {
			test.Errorf("store %d: %v", small, err)
		}
	}
}
