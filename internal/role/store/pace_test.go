package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// callFor has some routers call some of a store's groups for 100 beats, at the pace that they are told. It returns the last.
func callFor(p *pacer, now *time.Duration, routers, groups int) (pace int) {
	pace = 1
	for beat := range 100 {
		*now += rpc.BeatLength
		for call := range routers * groups * (1 - beat%pace) {
			pace = p.count(*now, strconv.Itoa(call%routers), int64(*now/rpc.BeatLength))
		}
	}
	return pace
}

func TestOnlyAStoreWithManyCallersAsksForEverySecondBeat(t *testing.T) {
	p := newPacer(1)
	var now time.Duration
	for i, c := range []struct{ routers, groups, pace int }{{12, 1, 1}, {24, 1, 2}, {24, 1, 2}, {12, 1, 1}, {9, 3, 1}} {
		if got := callFor(p, &now, c.routers, c.groups); got != c.pace {
			t.Errorf("step %d, %+v: got the pace %d", i, c, got)
		}
	}
}

func TestAStoreStopsHoldingOtherCallsOnceTheCrowdHasGone(t *testing.T) {
	p := newPacer(1)
	var now time.Duration
	callFor(p, &now, 40, 1)
	if !p.isCrowded(now) || p.isCrowded(now+2*pacePeriod) {
		t.Errorf("crowded is %t at once, and %t after the last call", p.isCrowded(now), p.isCrowded(now+2*pacePeriod))
	}
}
