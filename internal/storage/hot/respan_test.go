package hot

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// live stores a point for each of two meters in every second of [from, to), and seals and merges all that it can.
func (b *onDisk) live(from, to int, m *model) {
	for second := from; second < to; second++ {
		rows := round(second, 2)
		check(b.apply(rows, point.Stored))
		for _, r := range rows {
			m.apply(r)
		}
		b.RaiseFloor(int64(second+1) * 1e9)
		b.checkpoint()
		check(b.maintain())
	}
	b.checkpoint()
}

// restartWith opens the engine with a late window of 3 s and another retention, which sets the spans of its merges.
func (b *onDisk) restartWith(retention time.Duration) {
	b.Close()
	b.cfg.LateWindow, b.cfg.HotRetention = 3*time.Second, retention
	check(b.open())
}

func TestChangingTheRetentionLosesNoPoint(t *testing.T) {
	for _, c := range [][2]time.Duration{{160, 240}, {240, 160}, {60, 100}, {60, 160}} {
		t.Run(fmt.Sprintf("%d s to %d s", c[0], c[1]), func(t *testing.T) {
			b, m := newOnDisk(t), newModel()
			b.restartWith(c[0] * time.Second)
			b.live(0, 17, m)
			b.restartWith(c[1] * time.Second)
			b.live(17, 33, m)
			got, err := b.read(everything)
			if err := errors.Join(err, difference(got, m.scan(everything))); err != nil {
				t.Error(err)
			}
		})
	}
}
