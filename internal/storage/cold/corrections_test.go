package cold

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

// loadsAt returns a load of one meter at some milliseconds of a cold bucket.
func loadsAt(load int, milliseconds ...int64) readings {
	all := readings{}
	for _, ms := range milliseconds {
		all[stampOf{"a", coldtest.Origin - 100*second + ms*second/1000}] = [2]point.Value{number(load), point.Missing}
	}
	return all
}

func (r *editRig) declarePowers() {
	r.Config.FieldKinds = cluster.FieldKinds{"load": {Quantity: point.Power}, "voltage": {Quantity: point.Power}}
}

func TestACorrectionDropsNoReadingThatItDoesNotName(t *testing.T) {
	// A summary of cluster format 3 shows less, and least if its fields have no kind.
	const stamps, flows, edges = 0, 1, 2
	for name, c := range map[string]struct {
		stored, sent []int64
		shownBy      int
	}{
		"the one at the edge":     {[]int64{0}, []int64{400}, edges},
		"the edge, among more":    {[]int64{0, 100}, []int64{100, 200, 300}, edges},
		"one after the edge":      {[]int64{400}, []int64{0}, edges},
		"a lone one":              {[]int64{7}, []int64{400}, flows},
		"the earlier part":        {[]int64{100, 200}, []int64{300, 400, 500}, flows},
		"the last":                {[]int64{100, 900}, []int64{100, 400, 500}, flows},
		"one in the middle":       {[]int64{100, 200, 900}, []int64{100, 201, 900}, stamps},
		"two that moved apart":    {[]int64{100, 300, 400, 900}, []int64{100, 200, 500, 900}, stamps},
		"the middle, among more":  {[]int64{100, 200, 900}, []int64{100, 300, 400, 500, 900}, stamps},
		"none":                    {[]int64{0, 100, 200, 900}, []int64{0, 100, 200, 900}, stamps},
		"none, at the edge":       {[]int64{0}, []int64{0, 100}, edges},
		"none of two":             {[]int64{100, 900}, []int64{100, 200, 900}, flows},
		"none, with gaps to fill": {[]int64{100, 400, 600, 900}, []int64{0, 50, 100, 300, 400, 500, 600, 900, 950}, stamps},
	} {
		for kept := range edges + 1 {
			r := newEditRig(t, false)
			if kept != stamps {
				r.keeper.tier.unstamped = true
			}
			if kept == flows {
				r.declarePowers()
			}
			r.commit(loadsAt(1, c.stored...), 0)
			lacks := slices.ContainsFunc(c.stored, func(ms int64) bool { return !slices.Contains(c.sent, ms) })
			isRepeat := slices.Equal(c.stored, c.sent)
			if tally := r.commit(loadsAt(1, c.sent...), 0); (tally.Accepted > 0) != (isRepeat && kept <= c.shownBy) {
				t.Fatalf("an import that lacks %s, by summary %d: %+v", name, kept, tally)
			}
			if r.assumeRepeats = true; isRepeat && r.commit(loadsAt(1, c.sent...), 0).Accepted == 0 {
				t.Fatalf("a repeat is refused by summary %d, although it is assumed", kept)
			}
			r.assumeRepeats = false
			if tally := r.commit(loadsAt(2, c.sent...), r.nextEdit()); (tally.Accepted == 0) != (lacks || kept > c.shownBy) {
				t.Fatalf("a replace that lacks %s, by summary %d: %+v", name, kept, tally)
			}
			r.check()
		}
	}
}

// flows returns those of one field, in order.
func (r *editRig) flows(field int) (all []point.Flow) {
	sel := everything
	sel.Flows, sel.Parts, sel.Fields = true, true, 2
	if err := block.Each(r.keeper.tier.Summaries(r.keeper.Readable(r.Applied, sel), sel), func(s *point.Summaries) error {
		for _, flow := range s.Fields[field].Flows {
			clear(flow.Ends[flow.Known:])
			all = append(all, flow)
		}
		return nil
	}); err != nil {
		r.T.Fatal(err)
	}
	return all
}

func TestACorrectionOfOneFieldKeepsTheFlowsOfAll(t *testing.T) {
	r, rng := newEditRig(t, false), rand.New(rand.NewPCG(1, 2))
	r.declarePowers()
	// A bucket is cut where one zero follows the other, so each field's values give it other parts.
	anyValue := func() point.Value { return []point.Value{point.Zero, point.NegativeZero, number(4)}[rng.IntN(3)] }
	stored := readings{}
	for range 400 {
		stored[stampOf{"a", coldtest.Origin - 200*second + rng.Int64N(600)*second/10}] = [2]point.Value{anyValue(), anyValue()}
	}
	r.commit(stored, 0)
	r.MustRun(r.keeper, 2*time.Minute, time.Second)
	loads, voltages := r.flows(0), maps.Clone(stored)
	for _, at := range slices.SortedFunc(maps.Keys(stored), func(a, b stampOf) int { return int(a.time - b.time) }) {
		voltages[at] = [2]point.Value{point.Missing, anyValue()}
	}
	tally := r.commit(voltages, r.nextEdit())
	if r.check(); len(tally.Refused) > 0 || len(loads) == 0 || !slices.Equal(r.flows(0), loads) {
		t.Errorf("the flows of the loads have changed, or some points were refused: %+v", tally)
	}
	if flows := r.flows(1); len(flows) != len(loads) || slices.ContainsFunc(flows, func(f point.Flow) bool { return f.Known == 0 }) {
		t.Error("a corrected row has no flow")
	}
}

func TestACorrectionEndsThoughDividingItsWindowTakesAWholeTurn(t *testing.T) {
	r := newEditRig(t, false)
	end := coldtest.Origin/second%64 + 64
	r.commit(grid(r.Rng, 0, 8, end+64, end), 0)
	r.MustRun(r.keeper, 2*time.Minute, time.Second)
	r.leader.Before = func(string) error {
		r.Clock += second / 20
		return nil
	}
	r.keeper.tier.minMergeRows = minMergeRows // so that one turn joins the window again
	if _, ended, err := r.try(grid(r.Rng, 0, 8, end+10, end+8), r.nextEdit(), 20); !ended || err != nil {
		t.Errorf("it has not ended after %d bytes: %v", r.uploaded, err)
	}
}

func TestACorrectionNeedsEvidenceThatItNamesEachStoredValue(t *testing.T) {
	series := func(without ...int64) (times []int64) {
		for i := range int64(20) {
			if !slices.Contains(without, i) {
				times = append(times, 20+50*i)
			}
		}
		return times
	}
	withVoltage := func(all readings, voltage int, ms int64) readings {
		for at := range loadsAt(0, ms) {
			all[at] = [2]point.Value{all[at][0], number(voltage)}
		}
		return all
	}
	scattered := series(2, 5, 8, 11, 13, 16)
	for _, stamped := range []bool{false, true} {
		for name, c := range map[string]struct {
			stored, sent readings
			taken        bool
		}{
			"another reading":           {loadsAt(1, 7), loadsAt(2, 400), false},
			"two other readings":        {loadsAt(1, 7, 9), loadsAt(2, 400, 500), false},
			"a lone reading":            {loadsAt(1, 7), loadsAt(2, 7), stamped},
			"a whole series":            {loadsAt(1, scattered...), loadsAt(2, series()...), stamped},
			"one gap for another":       {loadsAt(1, series(10, 11, 12, 13, 14)...), loadsAt(2, series(3)...), false},
			"many gaps for another":     {loadsAt(1, scattered...), loadsAt(2, series(3)...), false},
			"the same, and more":        {loadsAt(1, scattered...), loadsAt(1, series(5)...), stamped},
			"an equal value elsewhere":  {loadsAt(1, 7), loadsAt(1, 400), false},
			"a shifted series":          {loadsAt(1, 100, 350, 600, 850), loadsAt(2, 200, 450, 700, 950), false},
			"one blank for another":     {withVoltage(loadsAt(1, 7, 9), 20, 7), withVoltage(loadsAt(1, 7, 9), 35, 9), false},
			"a value beside its blanks": {withVoltage(loadsAt(1, 7, 9), 20, 7), withVoltage(loadsAt(1, 7, 9), 35, 7), stamped},
		} {
			r := newEditRig(t, false)
			r.keeper.tier.unstamped = !stamped
			r.commit(c.stored, 0)
			r.commit(grid(r.Rng, 0, 1, 101, 99), 0) // The stored row passes through another file.
			if tally := r.commit(c.sent, r.nextEdit()); (tally.Accepted > 0) != c.taken {
				t.Errorf("a replace with %s, stamped %v: %+v", name, stamped, tally)
			} else {
				r.check()
			}
		}
	}
}

func TestMarksThatMatchByChanceAreNoEvidence(t *testing.T) {
	r, all := newEditRig(t, false), []int64(nil)
	for ms := int64(20); ms < 1000; ms += 40 {
		all = append(all, ms)
	}
	r.commit(loadsAt(1, append(slices.Clone(all[:12]), all[len(all)-1])...), 0)
	for lacked := 1; lacked < 12; lacked++ {
		if tally := r.commit(loadsAt(2, slices.Delete(slices.Clone(all), lacked, lacked+1)...), r.nextEdit()); tally.Accepted > 0 {
			t.Fatalf("a replace has dropped reading %d", lacked)
		}
	}
}

func TestFillingGapsDropsNoReadingOffTheirPace(t *testing.T) {
	var regular []int64
	for ms := int64(20); ms < 1000; ms += 50 {
		regular = append(regular, ms)
	}
	for gap := 2; gap < 14; gap++ {
		for _, extra := range [][]int64{nil, {290}} {
			r := newEditRig(t, false)
			r.commit(loadsAt(1, slices.Concat(regular[:6], extra, regular[6+gap:])...), 0)
			if tally := r.commit(loadsAt(1, regular...), r.nextEdit()); (tally.Accepted > 0) != (extra == nil) {
				t.Errorf("with a gap of %d, and readings off their pace at %v: %+v", gap, extra, tally)
			}
		}
	}
}

func TestASummaryWithNoStampsTakesOnlyARepeatThatIsAssumed(t *testing.T) {
	series := func(loadStep, voltageStep int) readings {
		all := readings{}
		for i := range 4 {
			for at := range loadsAt(0, int64(100+200*i)) {
				all[at] = [2]point.Value{number(i * loadStep), number(i * voltageStep)}
			}
		}
		return all
	}
	for name, c := range map[string]struct {
		stored, sent readings
		taken        bool
	}{
		"the same rows":                 {series(1, 1), series(1, 1), true},
		"the same zeros":                {series(0, 0), series(0, 0), true},
		"one field changed":             {series(1, 1), series(2, 1), false},
		"both fields changed":           {series(1, 1), series(2, 2), false},
		"only a steady field unchanged": {series(1, 0), series(2, 0), false},
	} {
		r := newEditRig(t, false)
		r.keeper.tier.unstamped = true
		r.commit(c.stored, 0)
		unasked := r.commit(c.sent, r.nextEdit())
		if unasked.Accepted > 0 || strings.Contains(unasked.Refused[0].Cause, "--assume-repeats") != c.taken {
			t.Errorf("a replace with %s, which assumes nothing: %+v", name, unasked)
		}
		r.assumeRepeats = true
		if tally := r.commit(c.sent, r.nextEdit()); (tally.Accepted > 0) != c.taken {
			t.Errorf("a replace with %s: %+v", name, tally)
		}
		r.check()
	}
}

// Only a reader that knows the earlier buckets can tell whether a leap is a return, so no flow may count it.
func TestACorrectionOfARegisterAloneCountsNoLeap(t *testing.T) {
	series := func(voltage point.Value, register ...int) readings {
		all := readings{}
		for i, value := range register {
			for at := range loadsAt(0, 100+100*int64(i)) {
				all[at] = [2]point.Value{number(value), voltage}
			}
		}
		return all
	}
	for name, c := range map[string]struct {
		sent  readings
		taken bool
	}{
		"a leap alone":           {series(point.Missing, 10, 11, 12, 5000, 5001), false},
		"a leap with all fields": {series(number(230), 10, 11, 12, 5000, 5001), true},
		"plain rises alone":      {series(point.Missing, 20, 21, 22, 23, 24), true},
	} {
		r := newEditRig(t, false)
		r.Config.FieldKinds = cluster.FieldKinds{"load": {Quantity: point.Register, Rate: 1e18}}
		r.commit(series(number(230), 10, 11, 12, 13, 14), 0)
		if tally := r.commit(c.sent, r.nextEdit()); (tally.Accepted > 0) != c.taken {
			t.Errorf("a replace with %s: %+v", name, tally)
		}
		if slices.ContainsFunc(r.flows(0), func(f point.Flow) bool { return f.Gain.Float() > 1000 }) {
			t.Errorf("after a replace with %s, a flow counts the leap", name)
		}
	}
}
