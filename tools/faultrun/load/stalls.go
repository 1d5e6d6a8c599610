package load

import (
	"context"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// A sleep of stallProbe that ends minStall late shows that this process stood still, which is more than busy cores do to it.
const stallProbe, minStall = 50 * time.Millisecond, time.Second

// noteStalls records this process's own stalls until stop is called.
func (c *Clients) noteStalls() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for last, more := time.Now(), true; more; last = time.Now() {
			more = Sleep(ctx, stallProbe)
			due, now := last.Add(stallProbe), time.Now()
			if now.Sub(due) > minStall {
				c.Note(func(r *record.Record) {
					r.Stalls = append(r.Stalls, record.Stall{Start: due.UnixNano(), End: now.UnixNano()})
				})
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}
