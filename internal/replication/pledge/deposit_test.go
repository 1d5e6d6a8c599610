package pledge

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestALateRequestChangesNoBox(t *testing.T) {
	v, pledge := new(vault), &cluster.Pledge{Below: 7}
	v.restore(nil, 1)
	for i, step := range []struct {
		what          string
		version       uint64
		deposit, held *cluster.Pledge
		changed       bool
	}{
		{"a deposit that was meant for the holder's last process", 9, pledge, nil, false},
		{"a deposit", 1, pledge, pledge, true},
		{"a read", 0, nil, pledge, false},
		{"a withdrawal from before the deposit", 1, nil, pledge, false},
		{"a withdrawal", 2, nil, nil, true},
		{"a deposit from before the withdrawal", 2, pledge, nil, false},
	} {
		b, changed := v.exchange(depositRequest{From: 1, Version: step.version, Pledge: step.deposit}, uint64(i+1))
		if b.Pledge != step.held || changed != step.changed {
			t.Fatalf("after %s, the box is %+v, and changed is %v", step.what, b, changed)
		}
	}
}

func TestWhenAStoreMayFenceAlone(t *testing.T) {
	for name, c := range map[string]struct {
		second peer
		want   bool
	}{
		"all is withdrawn":                 {peer{state: withdrawn, pledgedBelow: 10}, true},
		"a peer has used a higher pledge":  {peer{state: withdrawn, pledgedBelow: 11}, false},
		"a peer holds a deposit":           {peer{state: deposited}, false},
		"a call to a peer went unanswered": {peer{state: uncertain}, false},
		"a peer is silent since the start": {peer{}, false},
	} {
		p := peers{byDisk: map[uint64]peer{1: {state: withdrawn}, 2: c.second, 3: {state: deposited}}}
		if got := p.allowAlone([]uint64{1, 2}, 10, 0); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAWithdrawalCountsOnlyOnceTheDepositIsOffTheDisk(t *testing.T) {
	v := new(vault)
	v.restore(map[uint64]*cluster.Pledge{1: {Below: 7}}, 1)
	withdraw := func(version uint64) bool {
		_, changed := v.exchange(depositRequest{From: 1, Version: version}, version+1)
		return changed
	}
	early := withdraw(1)
	v.save(func(held map[uint64]*cluster.Pledge) { early = withdraw(2) || early || len(held) > 0 })
	if late := withdraw(3); early || !late {
		t.Errorf("it counts before the save: %v, and after it: %v", early, late)
	}
}
