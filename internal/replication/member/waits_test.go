package member

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestAStoreThatGetsFewCallsIsNamedOnlyForSeveralLongWaitsInARow(t *testing.T) {
	const quick, long = 10 * time.Millisecond, 900 * time.Millisecond
	var w waits
	for i, second := range []struct {
		wait  time.Duration
		named bool
	}{{long, false}, {long, false}, {quick, false}, {long, false}, {long, false}, {long, true}, {long, true}, {quick, false}} {
		w.note("a", rpc.KindWrite, quick, nil)
		w.note("b", rpc.KindWrite, quick, nil)
		w.note("c", rpc.KindWrite, second.wait, nil)
		slow, silent := w.takeSlow()
		if slices.Contains(slow, "c") != second.named || len(slow) > 1 || len(silent) > 0 {
			t.Errorf("in second %d, %v are slow and %v silent", i, slow, silent)
		}
	}
}

func TestAStoreThatIsStoppedForAPartOfEachSecondIsNamed(t *testing.T) {
	const quick, stopped = 45 * time.Millisecond, 250 * time.Millisecond
	var w waits
	var slow []string
	for range leastLong {
		for _, wait := range []time.Duration{quick, quick, quick, stopped} {
			w.note("a", rpc.KindWrite, quick, nil)
			w.note("b", rpc.KindWrite, quick, nil)
			w.note("c", rpc.KindWrite, wait, nil)
		}
		slow, _ = w.takeSlow()
	}
	if !slices.Equal(slow, []string{"c"}) {
		t.Errorf("%v are slow", slow)
	}
}
