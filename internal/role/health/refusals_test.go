package health

import (
	"testing"
	"time"
)

// A round whose probes time out ends late, and the next one ends just after it.
func TestRefusalsLastThroughRoundsThatEndCloseTogether(t *testing.T) {
	var r refusals
	var totals Writes
	now := time.Minute
	round := func(after time.Duration, deferred int64) {
		now, totals.Deferred = now+after, totals.Deferred+deferred
		r.count(totals, now)
	}
	round(roundPause, 1)
	round(roundPause+probeTimeout, 1)
	if round(eagerPause, 0); !r.lasts() {
		t.Error("a tenth of a second with no refusal ended the trouble")
	}
	if round(roundPause, 0); r.lasts() {
		t.Error("a whole round with no refusal did not end the trouble")
	}
}
