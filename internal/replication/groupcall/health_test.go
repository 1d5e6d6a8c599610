package groupcall

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestAStoreThatGetsFewCallsIsNamedOnlyForSeveralLongWaitsInARow(t *testing.T) {
	const quick, long = 10 * time.Millisecond, 900 * time.Millisecond
	var w PeerHealth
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

func TestTheRouteToAStore(t *testing.T) {
	type step func(h *PeerHealth)
	silence := func(h *PeerHealth) { h.beginScouting("s", 0) }
	round := func(at time.Duration, routers ...string) step {
		return func(h *PeerHealth) { h.scouted("s", ways{main: slices.Contains(routers, ""), routers: routers}, at) }
	}
	noBulk := func(h *PeerHealth) { h.scouted("s", ways{main: true, noBulk: true}, 0) }
	call := func(at time.Duration) step { return func(h *PeerHealth) { h.take("s", at) } }
	end := func(h *PeerHealth) { h.endScouting("s") }
	down := func(h *PeerHealth) { h.keepOnly(cluster.EmptyView()) }
	for name, c := range map[string]struct {
		steps []step
		route route
		via   string
	}{
		"it answers":                  {[]step{call(0)}, direct, ""},
		"it is silent once":           {[]step{silence}, scouting, ""},
		"it is dead":                  {[]step{silence, round(0)}, lost, ""},
		"no call wants a dead one":    {[]step{silence, round(0), round(detourFor + 1), end}, direct, ""},
		"its bulk connection is cut":  {[]step{silence, noBulk}, narrow, ""},
		"that connection is mended":   {[]step{silence, noBulk, round(1, ""), end}, direct, ""},
		"it was only slow":            {[]step{silence, round(0, "", "r1"), end}, direct, ""},
		"it answers only others":      {[]step{silence, round(0, "r1", "r2")}, detoured, "r1"},
		"a round of that is lost":     {[]step{silence, round(0, "r1"), round(1)}, detoured, "r1"},
		"the other router fails":      {[]step{silence, round(0, "r1"), round(1, "r2")}, detoured, "r2"},
		"the link is mended":          {[]step{silence, round(0, "r1"), round(1, "", "r1"), end}, direct, ""},
		"no call takes the detour":    {[]step{silence, round(0, "r1"), round(detourFor+1, "r1"), end}, direct, ""},
		"calls keep taking it":        {[]step{silence, round(0, "r1"), call(detourFor), round(detourFor+1, "r1")}, detoured, "r1"},
		"control does not hear of it": {[]step{silence, round(0, "r1"), down}, detoured, "r1"},
	} {
		var h PeerHealth
		for _, step := range c.steps {
			step(&h)
		}
		if got, via := h.take("s", 0); got != c.route || via != c.via || h.unheard("s") != (got == scouting || got == lost) ||
			h.beginScouting("s", 0) != (got == direct) {
			t.Errorf("%s: the route is %d, through %q", name, got, via)
		}
	}
}

func TestWhichStoresAreNamedToControl(t *testing.T) {
	const quick, long, none = 10 * time.Millisecond, 500 * time.Millisecond, -1
	for name, c := range map[string]struct {
		kind         rpc.Kind
		waits        [3]time.Duration // of a, b and c
		slow, silent string
	}{
		"all are quick":         {rpc.KindWrite, [...]time.Duration{quick, quick, quick}, "", ""},
		"one is slow":           {rpc.KindWrite, [...]time.Duration{quick, quick, long}, "c", ""},
		"all are slow":          {rpc.KindWrite, [...]time.Duration{long, long, long}, "", ""},
		"one is silent":         {rpc.KindWrite, [...]time.Duration{quick, quick, none}, "c", "c"},
		"most are beyond a cut": {rpc.KindProbe, [...]time.Duration{quick, none, none}, "bc", "bc"},
		"this node is cut off":  {rpc.KindProbe, [...]time.Duration{none, none, none}, "", ""},
		"a probe is slow":       {rpc.KindProbe, [...]time.Duration{quick, quick, long}, "", ""},
		"a read may take long":  {rpc.KindQuery, [...]time.Duration{quick, long, none}, "", ""},
	} {
		var h PeerHealth
		for range leastLong {
			for i, wait := range c.waits {
				var err error
				if wait == none {
					err = errBypassed
				}
				h.note("abc"[i:i+1], c.kind, wait, err)
			}
		}
		if slow, silent := h.takeSlow(); strings.Join(slow, "") != c.slow || strings.Join(silent, "") != c.silent {
			t.Errorf("%s: %v are slow and %v silent", name, slow, silent)
		}
	}
}
