package store

import (
	"testing"
	"time"
)

func TestAStoreStopsHoldingOtherCallsOnceTheCrowdHasGone(t *testing.T) {
	p := pacer{cores: 1}
	var now time.Duration
	for ; now < 3*pacePeriod; now += time.Millisecond {
		p.count(now, func() float64 { return 0 })
	}
	if !p.isCrowded(now) || p.isCrowded(now+2*pacePeriod) {
		t.Errorf("crowded is %t at once, and %t after the last call", p.isCrowded(now), p.isCrowded(now+2*pacePeriod))
	}
}
