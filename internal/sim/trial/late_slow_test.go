package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Each point is sent twice, with different values, and the second comes while the first is still on its way through the log.
func TestSlowSyncsPutOffNoLatePoint(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		p.live(2)
		for _, h := range p.hosts[1:] {
			h.machine.Disk.MinSync, h.machine.Disk.MaxSync = 900*time.Millisecond, 900*time.Millisecond
		}
		p.live(10)
		const points = 100
		outcomes, first := map[point.Outcome]int{}, p.stamp(time.Minute)
		h := p.hosts[0]
		for i := range 2 * points {
			at, value := first+int64(i/2)*int64(time.Millisecond), float64(1+i)
			h.process.Go(func() {
				outcome := p.offer(h, at, loadField, value)
				if outcomes[outcome]++; outcome == point.Stored {
					p.want[at] = [3]float64{loadField: value}
				}
			})
			p.Sleep(150 * time.Millisecond)
		}
		if p.Sleep(5 * time.Second); outcomes[point.Stored] != points || outcomes[point.Conflict] != points {
			t.Errorf("the outcomes of %d points that were each sent with two values are %v", points, outcomes)
		}
		p.holds()
	})
}
