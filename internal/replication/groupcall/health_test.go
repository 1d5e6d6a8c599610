package groupcall

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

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
	for name, c := range map[string]struct {
		kind            rpc.Kind
		answers, silent string // of a, b and c
	}{
		"all answer":            {rpc.KindWrite, "abc", ""},
		"one is silent":         {rpc.KindWrite, "ab", "c"},
		"most are overloaded":   {rpc.KindWrite, "a", ""},
		"most are beyond a cut": {rpc.KindProbe, "a", "bc"},
		"this node is cut off":  {rpc.KindProbe, "", ""},
		"a read may take long":  {rpc.KindQuery, "ab", ""},
	} {
		var h PeerHealth
		for _, store := range []string{"a", "b", "c"} {
			var err error
			if !strings.Contains(c.answers, store) {
				err = errBypassed
			}
			h.note(store, c.kind, err)
		}
		if silent := h.takeSilent(); strings.Join(silent, "") != c.silent || len(h.takeSilent()) > 0 {
			t.Errorf("%s: %v are silent", name, silent)
		}
	}
}
