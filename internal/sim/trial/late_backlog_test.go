package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A backlog that takes all of a disk's time keeps a queue before it, in which every live point waits.
func TestABacklogGivesWayToLivePointsOnASlowDisk(t *testing.T) {
	const collectors, meters, seconds = 16, 4000, 4
	inPoster(t, 24*time.Hour, "", func(p *poster) {
		p.live(2)
		p.post(0)
		for _, h := range p.hosts[1:] {
			h.machine.Disk.BytesPerSecond = 2 << 20
		}
		h, first, delivered, ended := p.hosts[0], p.stamp(time.Hour), 0, false
		for collector := range collectors {
			h.process.Go(func() {
				for at := first; !ended; at += int64(time.Second) {
					var lines []byte
					for meter := range meters {
						lines = fmt.Appendf(lines, "r,meter=a%02d-%04d load=%d %d\n", collector, meter, p.Random.IntN(1e9), at)
					}
					accepted := h.router.Write(lines, time.Nanosecond).Accepted
					delivered += accepted
					p.Sleep(time.Duration(meters-accepted) * time.Second / meters)
				}
			})
		}
		var waits []time.Duration
		for range 50 * seconds {
			h.process.Go(func() {
				began := p.Elapsed()
				p.require(p.offer(h, p.stamp(0), loadField, 1) == point.Stored, "a live point is refused")
				waits = append(waits, p.Elapsed()-began)
			})
			p.Sleep(20 * time.Millisecond)
		}
		ended = true
		p.Sleep(5 * time.Second)
		slices.Sort(waits)
		if median := waits[len(waits)/2]; median > 200*time.Millisecond || delivered < 2*collectors*meters {
			t.Errorf("half of the live points waited %v or longer, beside %d late ones", median, delivered)
		}
	})
}
