package daemon

import "testing"

func TestOneCoreHasASecondThreadOnlyAroundItsBusyTimes(t *testing.T) {
	var load coreLoad
	want := []int{1, 2, 2, 2, 2, 2, 1, 1}
	for i, busy := range []float64{0.1, 0.9, 0.1, 0.5, 0.3, 0.3, 0.3, 0} {
		if got := load.threads(busy); got != want[i] {
			t.Errorf("review %d gives %d threads", i, got)
		}
	}
}
