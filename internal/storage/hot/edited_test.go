package hot

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// editedTrio is a lateTrio that also takes deletes and replaces. Its model holds what is visible.
type editedTrio struct {
	*lateTrio
	edits   uint64
	erasers []catalog.Deletion
}

func (g *editedTrio) erased(r row) bool {
	return slices.ContainsFunc(g.erasers, func(d catalog.Deletion) bool { return d.Meters[0] == r.meter && d.From <= r.time && r.time < d.To })
}

func (g *editedTrio) propose(e catalog.Edit) {
	_, err := g.leader.Editor().Propose(e)
	check(err)
}

func (g *editedTrio) erase(meter string, from, to int64) {
	g.edits++
	d := catalog.Deletion{Edit: g.edits, Meters: []string{meter}, From: from, To: to}
	g.erasers = append(g.erasers, d)
	g.propose(catalog.Edit{Kind: catalog.Erase, Number: d.Edit, Now: g.now, Bucket: 1, Deletions: []catalog.Deletion{d}})
	maps.DeleteFunc(g.model.rows, func(key pointKey, _ row) bool { return key.meter == meter && from <= key.time && key.time < to })
}

// offer posts rows of one origin as a store would, and returns their outcomes.
func (g *editedTrio) offer(origin annex.Origin, rows ...row) []point.Outcome {
	points, outcomes := batchOf(rows), make([]point.Outcome, len(rows))
	if claims := g.leader.Claims(points, origin.Version); origin.Version.Edit() != 0 && len(claims) > 0 {
		g.propose(catalog.Edit{Kind: catalog.AddClaims, Number: origin.Version.Edit(), Claims: claims})
	}
	snapshot := g.leader.Snapshot()
	defer snapshot.Release()
	posting, err := snapshot.CompareLate(annex.Batch{
		Points: points, Origins: slices.Repeat([]annex.Origin{origin}, len(rows)), Outcomes: outcomes, Now: g.now, Known: g.known[g.leader],
	})
	if check(err); posting != nil && !g.post(posting) {
		g.Fatal("a posting that nothing overtook is void")
	}
	return outcomes
}

// write offers a row to the open window, and then as a late one if that refuses it.
func (g *editedTrio) write(r row) point.Outcome {
	outcomes := make([]point.Outcome, 1)
	g.commit(func(m *member) []byte {
		check(m.Apply(batchOf([]row{r}), outcomes))
		return nil
	})
	if outcomes[0] == point.TooOld {
		outcomes = g.offer(annex.Origin{}, r)
	}
	return outcomes[0]
}

func (g *editedTrio) writeAsModelled(r row) {
	g.Helper()
	g.model.floor = g.leader.Catalog().PostableFrom()
	before, had := g.model.rows[r.pointKey]
	want := g.model.apply(r)
	if want == point.Stored && g.erased(r) {
		if g.model.rows[r.pointKey], want = before, point.Conflict; !had {
			delete(g.model.rows, r.pointKey)
		}
	}
	if got := g.write(r); got != want {
		g.Fatalf("%v is %v, want %v", r, got, want)
	}
}

func (g *editedTrio) replace(r row) {
	g.edits++
	switch got := g.offer(annex.Origin{Version: point.ReplacedBy(g.edits)}, r)[0]; {
	case got == point.TooOld && r.time < g.leader.Catalog().PostableFrom():
		return
	case got != point.Stored:
		g.Fatalf("replacing %v gives %v", r, got)
	}
	if old, had := g.model.rows[r.pointKey]; had {
		for field, value := range r.values {
			if value != point.Missing {
				old.values[field] = value
			}
		}
		r = old
	}
	g.model.rows[r.pointKey] = r
}

func TestEditsAgreeWithAPlainMapWhateverBefallsTheReplicas(t *testing.T) {
	eachSeed(t, breadth.Of(6, 60), func(t *testing.T, seed uint64) {
		g, random := &editedTrio{lateTrio: newLateTrio(t)}, rand.New(rand.NewPCG(seed, 52))
		load := &traffic{Rand: random, window: 20 * time.Second, fleet: 1 + random.IntN(30), grain: 1e9}
		for g.now = 100e9; g.now < 140e9; g.now += 1e8 {
			for range random.IntN(12) {
				switch r := load.row(g.now - random.Int64N(2)*random.Int64N(30e9)); {
				case r.values == [...]point.Value{point.Missing, point.Missing, point.Missing}:
				case random.IntN(40) == 0:
					g.erase(r.meter, r.time-random.Int64N(10e9), r.time+1+random.Int64N(2e9))
				case seed%3 == 2 && random.IntN(400) == 0: // A catalog joins claims once it has too many.
					wide := catalog.Claim{Start: r.meter[:1], End: r.meter + "~", From: r.time - 3e9, To: min(r.time, g.leader.Floor()), Replaces: true}
					g.propose(catalog.Edit{Kind: catalog.AddClaims, Claims: catalog.Claims{wide}})
				case random.IntN(10) == 0:
					g.replace(r)
				default:
					g.writeAsModelled(r)
				}
			}
			g.raiseFloor(point.AlignDown(g.now-3e9, 5e8))
			g.befall(random)
			clear(g.fed) // A point may be given its earlier values again.
			g.requireRight(g.members[random.IntN(3)], load.selector(g.now))
		}
	})
}

// loads returns a row of one point with some of its fields. A 0 stands for a field that it lacks.
func loads(values ...float64) row {
	r := row{pointKey: pointKey{"a", 50e9}, partition: 1, values: [...]point.Value{point.Missing, point.Missing, point.Missing}}
	for field, value := range values {
		if value != 0 {
			r.values[field] = point.FromFloat(value)
		}
	}
	return r
}

// An offer is a row from some origin, and the outcome that it should get.
type offer struct {
	origin annex.Origin
	row    row
	want   point.Outcome
}

// salvaged returns the origin of a salvaged point, given the ranks of its first fields.
func salvaged(ranks ...uint64) annex.Origin {
	var fields []point.RankRange
	for _, rank := range ranks {
		fields = append(fields, point.RankRange{Least: rank, Most: rank})
	}
	return annex.Origin{Version: point.ReplacedBy(slices.Max(ranks)).WithRanks(fields), Salvaged: true}
}

func TestWhichVersionOfAPointStands(t *testing.T) {
	plain, erasure := annex.Origin{}, offer{}
	replace := func(edit uint64) annex.Origin { return annex.Origin{Version: point.ReplacedBy(edit)} }
	// Each case begins with the values 1 and 2. An erasure has the number 5.
	for name, c := range map[string]struct {
		offers []offer
		want   []row
	}{
		"a replace keeps other fields": {[]offer{{replace(3), loads(7), point.Stored}, {replace(3), loads(7), point.Repeat}}, []row{loads(7, 2)}},
		"the old value is a conflict": {
			[]offer{{replace(3), loads(7), point.Stored}, {plain, loads(1, 2), point.Conflict}, {plain, loads(7, 2, 3), point.Stored}}, []row{loads(7, 2, 3)},
		},
		"an earlier replace loses": {[]offer{{replace(4), loads(7), point.Stored}, {replace(3), loads(8), point.Conflict}}, []row{loads(7, 2)}},
		"one replace sets a field once": {
			[]offer{{replace(3), loads(7), point.Stored}, {replace(3), loads(0, 8), point.Stored}, {replace(3), loads(9), point.Conflict}}, []row{loads(7, 8)},
		},
		"only a later replace restores": {[]offer{
			erasure, {plain, loads(1, 2), point.Conflict}, {annex.Origin{Version: point.ImportedBy(6)}, loads(1), point.Conflict},
			{replace(4), loads(1), point.Conflict}, {replace(7), loads(1), point.Stored}, {plain, loads(1), point.Repeat}, {plain, loads(1, 2), point.Conflict},
		}, []row{loads(1)}},
		"an erased point is not lost":   {[]offer{erasure, {annex.Origin{Salvaged: true}, loads(1, 2), point.Repeat}, {salvaged(4), loads(9, 2), point.Repeat}}, nil},
		"a corrected value is not lost": {[]offer{{replace(4), loads(7), point.Stored}, {annex.Origin{Salvaged: true}, loads(1, 2, 3), point.Stored}, {salvaged(3), loads(9, 2), point.Repeat}}, []row{loads(7, 2, 3)}},
		"a lost correction comes back":  {[]offer{{salvaged(3), loads(9, 2), point.Stored}, {salvaged(3), loads(9, 2), point.Repeat}}, []row{loads(9, 2)}},
		"but not over a later one":      {[]offer{{replace(4), loads(1), point.Stored}, {salvaged(3), loads(9, 2), point.Repeat}}, []row{loads(1, 2)}},
		"it joins one of another field": {[]offer{{replace(4), loads(0, 8), point.Stored}, {salvaged(3), loads(9, 2), point.Stored}}, []row{loads(9, 8)}},
		"one that was corrected again is not lost": {
			[]offer{{replace(3), loads(7), point.Stored}, {replace(4), loads(0, 8), point.Stored}, {salvaged(2), loads(9, 2), point.Repeat}}, []row{loads(7, 8)},
		},
		"a lost row brings the corrections that it kept": {[]offer{
			{replace(2), loads(7), point.Stored}, {salvaged(3, 4), loads(9, 8), point.Stored},
		}, []row{loads(9, 8)}},
		"a lost correction replaces a value that a later one kept": {
			[]offer{{replace(2), loads(7, 7), point.Stored}, {replace(4), loads(0, 8), point.Stored}, {salvaged(3, 3), loads(9, 9), point.Stored}}, []row{loads(9, 8)},
		},
		"lost corrections may come in any order": {[]offer{
			{replace(4), loads(0, 8), point.Stored}, {salvaged(1, 1), loads(5, 5), point.Stored}, {salvaged(3, 3), loads(9, 9), point.Stored}, {salvaged(2, 2), loads(6, 6), point.Repeat},
		}, []row{loads(9, 8)}},
		"a lost correction finds its place among three": {[]offer{
			{replace(1), loads(5), point.Stored}, {replace(3), loads(0, 6), point.Stored}, {replace(4), loads(0, 0, 7), point.Stored}, {salvaged(2), loads(9, 2), point.Stored},
		}, []row{loads(9, 6, 7)}},
		"one that is superseded among three is not lost": {[]offer{
			{replace(1), loads(0, 5), point.Stored}, {replace(3), loads(6), point.Stored}, {replace(4), loads(0, 0, 7), point.Stored}, {salvaged(2, 1), loads(9, 5), point.Repeat},
		}, []row{loads(6, 5, 7)}},
		"plain values still clash": {[]offer{{replace(4), loads(7), point.Stored}, {annex.Origin{Salvaged: true}, loads(1, 3), point.Conflict}}, []row{loads(7, 2)}},
	} {
		for _, floor := range []int64{40e9, 60e9} {
			g := &editedTrio{lateTrio: newLateTrio(t), edits: 4}
			g.now = 70e9
			g.write(loads(1, 2))
			g.raiseFloor(floor)
			for i, o := range c.offers {
				got := o.want
				switch {
				case o == erasure:
					g.erase("a", 0, 51e9)
				case o.origin == plain:
					got = g.write(o.row)
				default:
					got = g.offer(o.origin, o.row)[0]
				}
				if got != o.want {
					t.Errorf("%s, under a floor of %d: offer %d is %v, want %v", name, floor, i, got, o.want)
				}
			}
			snapshot := g.leader.Snapshot()
			got, err := readAll(snapshot.Scan(everything))
			if snapshot.Release(); errors.Join(err, difference(got, c.want)) != nil {
				t.Errorf("%s, under a floor of %d: got %v, %v", name, floor, got, err)
			}
		}
	}
}
