package batch

import "testing"

func TestTheFirstCreditsOfAllCallersDoNotGrowWithTheirNumber(t *testing.T) {
	for _, callers := range []int{1, 4, 60, 1000} {
		if all := callers * FirstCredit(callers); all < LeastCredit || all > 2*LeastCredit {
			t.Errorf("%d callers may send %d points", callers, all)
		}
	}
}
