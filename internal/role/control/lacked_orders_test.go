package control

import (
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestWhichEntriesNeedAChoice(t *testing.T) {
	revocation := func(slot uint64) cluster.Order {
		return cluster.Order{ID: 100 + slot, Slot: slot, Tokens: map[string]int64{"a": 1}}
	}
	seal := cluster.Order{ID: 9, Slot: 4, Incarnation: 1, Seal: &cluster.OrderChoice{}}
	for name, c := range map[string]struct {
		entries, pending []cluster.Order
		recovers         bool
		want             []uint64
	}{
		"an order":                        {entries: []cluster.Order{revocation(4), {Slot: 5}}, want: []uint64{104}},
		"a void one":                      {entries: []cluster.Order{revocation(4), {Slot: 5, VoidsLast: true}}},
		"one that is in force":            {entries: []cluster.Order{revocation(4)}, pending: []cluster.Order{revocation(4)}},
		"one of which only the id is had": {entries: []cluster.Order{revocation(4)}, pending: []cluster.Order{{ID: 104}}, want: []uint64{104}},
		"a gap":                           {entries: []cluster.Order{{Slot: 6}}, want: []uint64{5}},
		"a gap of a void entry":           {entries: []cluster.Order{{Slot: 5, VoidsLast: true}}},
		"a gap that ends in one":          {entries: []cluster.Order{{Slot: 6, VoidsLast: true}}, want: []uint64{4}},
		"another control's seal":          {entries: []cluster.Order{seal}, want: []uint64{9}},
		"that seal in a recovery":         {entries: []cluster.Order{seal}, recovers: true},
	} {
		var got []uint64
		for _, o := range lackedOf(&cluster.View{Record: cluster.Record{Last: 3, Pending: c.pending}}, c.entries, c.recovers) {
			got = append(got, o.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the orders %v need a choice, want %v", name, got, c.want)
		}
	}
}

func TestAnOrderMustBeNamedOnce(t *testing.T) {
	lacked, name := []cluster.Order{{ID: 0xab, Unknown: true}}, []string{"000000ab"}
	for _, c := range []struct {
		choice cluster.OrderChoice
		passes bool
	}{{cluster.OrderChoice{}, false}, {cluster.OrderChoice{Take: []string{"ab"}}, false}, {cluster.OrderChoice{Take: name, Drop: name}, false}, {cluster.OrderChoice{Drop: name}, true}} {
		if _, err := listOrders(lacked, &c.choice); (err == nil) != c.passes {
			t.Errorf("%+v gets %v", c.choice, err)
		}
	}
}
