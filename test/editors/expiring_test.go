package editors

import "testing"

func TestAWholeColdBucketMayConflictOnlyIfSomeOfItsLinesHaveExpired(t *testing.T) {
	start := 100*second + int64(short.ColdRetention)
	for expired, just := range map[int]bool{0: false, 1: true} {
		change := Change{Kind: Replace, Turn: 1, Start: start, End: start + second}
		for slot := range slots {
			change.Lines = append(change.Lines, Line{"a", short.stamp(100*second, slot), Digits{7, 7}, Unknown})
		}
		refused := []Refusal{{Reason: "too_old", Lines: []int{expired}}, {Reason: "conflict", Meter: "a", Time: 100 * second, End: 101 * second}}
		judge(change.Lines, refused, Stored)
		if broken := Check(History{Settings: short, Meters: []string{"a"}, Changes: []Change{change}}).Broken; (len(broken) == 0) != just {
			t.Errorf("with %d lines expired, the check finds %q", expired, broken)
		}
	}
}
