package planner

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

type ids = []timeline.PartitionID

func (w *world) request(changes ...cluster.Change) timeline.Scheme {
	w.Helper()
	s, err := w.Resolve(w.view, changes)
	if err != nil {
		w.Fatalf("%+v: %v", changes, err)
	}
	s.RequestID = "request"
	w.commit(s)
	return s
}

func TestRefusedRequests(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.planGroups()
	w.planGroups()
	w.append(w.First(w.view, []string{"b", "d", "d\x00", "f"}))
	w.request(cluster.Change{Move: 5})
	w.addNode("r1", "", cluster.Router)
	w.addNode("new", "", cluster.Store)
	w.view.Node("s0003").Retiring, w.view.Node("s0004").Down = true, true
	for _, c := range []struct {
		changes []cluster.Change
		code    rpc.Code
		says    string
	}{
		{nil, rpc.Invalid, "no change"},
		{[]cluster.Change{{}}, rpc.Invalid, "exactly one"},
		{[]cluster.Change{{Split: 1, Move: 2}}, rpc.Invalid, "exactly one"},
		{[]cluster.Change{{Move: 1, At: []string{"a"}}}, rpc.Invalid, "only with a split"},
		{[]cluster.Change{{Split: 1, To: "s0001"}}, rpc.Invalid, "only with a move"},
		{[]cluster.Change{{Split: 99}}, rpc.NotFound, "does not exist"},
		{[]cluster.Change{{Move: 1}, {Split: 5}}, rpc.Conflict, "already has an end"},
		{[]cluster.Change{{Split: 1}, {Move: 1}}, rpc.Invalid, "twice"},
		{[]cluster.Change{{Split: 2, At: []string{"b"}}}, rpc.Invalid, "inside"},
		{[]cluster.Change{{Split: 2, At: []string{"d"}}}, rpc.Invalid, "inside"},
		{[]cluster.Change{{Split: 2, At: []string{"c", "c"}}}, rpc.Invalid, "distinct"},
		{[]cluster.Change{{Split: 2, At: []string{"c\xff"}}}, rpc.Invalid, "cannot split"},
		{[]cluster.Change{{Split: 2, At: []string{strings.Repeat("c", 129)}}}, rpc.Invalid, "128 bytes"},
		{[]cluster.Change{{Split: 2, At: make([]string, maxRequestPieces+1)}}, rpc.Invalid, "at most"},
		{[]cluster.Change{{Split: 3}}, rpc.Invalid, "too narrow"},
		{[]cluster.Change{{Merge: ids{1}}}, rpc.Invalid, "at least two"},
		{[]cluster.Change{{Merge: ids{1, 1}}}, rpc.Invalid, "twice"},
		{[]cluster.Change{{Merge: ids{1, 3}}}, rpc.Invalid, "neighbours"},
		{[]cluster.Change{{Merge: ids{6, 1}}}, rpc.Invalid, "neighbours"},
		{[]cluster.Change{{Move: 1, To: "nobody"}}, rpc.NotFound, "no node"},
		{[]cluster.Change{{Move: 1, To: "r1"}}, rpc.Invalid, "not a store"},
		{[]cluster.Change{{Move: 1, To: "s0003"}}, rpc.Invalid, "retiring"},
		{[]cluster.Change{{Move: 1, To: "s0004"}}, rpc.Unavailable, "down"},
		{[]cluster.Change{{Move: 1, To: "new"}}, rpc.Unavailable, "no live"},
	} {
		if _, err := w.Resolve(w.view, c.changes); rpc.CodeOf(err) != c.code || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%.200v: got %v, want code %d with %q", c.changes, err, c.code, c.says)
		}
	}
}

func TestASplitHalvesTheLoad(t *testing.T) {
	w := newWorld(t, 1, 6).addCollectors(40, false).form(1)
	w.view.Settings.Autopilot = false
	w.pace(w.fleet[:10], period/3)
	w.run(40 * time.Second)
	s := w.request(cluster.Change{Split: 1})
	w.run(5 * time.Second)
	_, groups := w.loads()
	if lower, upper := groups[s.Begins[0].Group], groups[s.Begins[1].Group]; lower < 0.85*upper || upper < 0.85*lower || !w.balanced() {
		t.Fatalf("%+v gives %v", s.Begins, groups)
	}
}

func TestRandomRequestsKeepTheTiling(t *testing.T) {
	w := newWorld(t, 1, 7).addCollectors(20, false).form(4)
	w.view.Settings.Autopilot = false
	w.view.Node("s0000").Down, w.view.Node("s0001").Down = true, true
	for range 300 {
		w.run(step)
		current := w.view.Timeline.Current()
		i, to := w.rng.IntN(len(current)), storeName(3+w.rng.IntN(4))
		change := []cluster.Change{{Split: current[i].ID}, {Move: current[i].ID}, {Move: current[i].ID, To: to}}[w.rng.IntN(3)]
		if i > 0 && w.rng.IntN(4) == 0 {
			change = cluster.Change{Merge: ids{current[i].ID, current[i-1].ID}}
		}
		for _, part := range w.request(change).Begins {
			g := &w.view.Groups[part.Group]
			if !w.hasMajority(w.view, g) || change.Move != 0 && part.Group == current[i].Group || change.To != "" && g.On(w.view.Node(to).Disk) == nil {
				t.Fatalf("%+v of %+v went to %+v", change, current[i], g)
			}
		}
	}
}

func TestCutsLieBetweenTheirBounds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	alphabet := []rune("\x00\x01 09az~\x7fé\ud7ff\ue000\U0010ffff")
	word := func() string {
		letters := make([]rune, rng.IntN(4))
		for i := range letters {
			letters[i] = alphabet[rng.IntN(len(alphabet))]
		}
		return string(letters)
	}
	for range 100_000 {
		keys := point.KeyRange{Start: word(), End: word()}
		if keys.End != "" && keys.End <= keys.Start {
			continue
		}
		if cut, ok := midpoint(keys); ok != (keys.End != keys.Start+"\x00") || ok && !cutsInside(keys, cut) {
			t.Fatalf("midpoint(%q) = %q, %v", keys, cut, ok)
		}
		if cut := cutBetween(keys.Start, keys.End); keys.End != "" && cut != keys.End && !cutsInside(keys, cut) {
			t.Fatalf("cutBetween(%q) = %q", keys, cut)
		}
	}
}
