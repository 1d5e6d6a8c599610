package cold

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

// erase gives the rig's catalog one delete.
func erase(r *coldtest.Rig, meter string, from, to int64) {
	r.T.Helper()
	number := r.Applied.Erased + 1
	_, err := catalog.NewEditor(r.Lead(), 1).Propose(catalog.Edit{
		Kind: catalog.Erase, Number: number, Bucket: int64(r.Config.ColdBucket),
		Deletions: []catalog.Deletion{{Edit: number, Meters: []string{meter}, From: from, To: to}},
	})
	if err != nil {
		r.T.Fatal(err)
	}
}

func TestEveryReadHidesErasedBucketsBeforeTheyArePurged(t *testing.T) {
	const second = int64(time.Second)
	r := coldtest.NewMerging(t)
	r.Meters = 700
	_, keeper := newLeader(r)
	tier := keeper.tier
	r.MustRun(keeper, 70*time.Second, time.Second)
	erased := map[string]point.Span{
		"m0000": {To: r.Clock + 1}, "m0300": {From: coldtest.Origin + 5*second, To: coldtest.Origin + 33*second},
		"m0301": {From: coldtest.Origin + 50*second, To: r.Clock + 1},
	}
	for meter, span := range erased {
		erase(r, meter, span.From, span.To)
	}
	sel := point.Selector{To: r.Applied.Below, Fields: 1, Parts: true}
	sel.Steps = func(t int64) (start, end int64) {
		return point.AlignDown(t, 20*second), point.AlignDown(t, 20*second) + 20*second
	}
	addUp := func(add func(*block.Sums) error) (text string) {
		sums := block.NewSums(1, 0, sel.Steps, func(int) error { return nil })
		if err := add(sums); err != nil {
			t.Fatal(err)
		}
		for _, s := range sums.Steps() {
			text += fmt.Sprintln(s.Start, s.Count) + fmt.Sprintln(s.Fields[0].Result())
		}
		return text
	}
	want := addUp(func(into *block.Sums) error {
		return block.Each(r.Written(0, sel.To), func(s *point.Series) (err error) {
			for i, stamp := range s.Times {
				if !erased[string(s.Meter)].Contains(stamp) {
					err = into.AddSeries(&point.Series{Times: s.Times[i : i+1], Values: [][]point.Value{s.Values[0][i : i+1]}})
				}
			}
			return err
		})
	})
	for how, add := range map[string]func(*block.Sums) error{
		"summaries": func(into *block.Sums) error { return block.Each(tier.Summaries(r.Applied, sel), into.AddParts) },
		"points":    func(into *block.Sums) error { return block.Each(tier.Raw(r.Applied, sel), into.AddSeries) },
		"totals": func(into *block.Sums) error {
			_, err := tier.Sum(r.Applied, sel, into)
			return err
		},
	} {
		if got := addUp(add); got != want {
			t.Errorf("the %s add up to\n%swant\n%s", how, got, want)
		}
	}

	var newest int64
	err := block.Each(tier.Summaries(r.Applied, point.Selector{Meters: []string{"m0301"}, To: sel.To, Newest: true}), func(s *point.Summaries) error {
		newest = s.Times[len(s.Times)-1]
		return nil
	})
	if want := erased["m0301"].From - second; err != nil || newest != want {
		t.Errorf("the newest bucket is at %d, want %d: %v", newest, want, err)
	}
}

func TestASumReadsOnlyTheBandsOfErasedMeters(t *testing.T) {
	r := coldtest.NewMerging(t)
	r.Meters, r.Config.KeepRaw = 10_000, false
	_, keeper := newLeader(r)
	r.MustRun(keeper, 55*time.Second, time.Second)
	sel := point.Selector{To: r.Applied.Below, Fields: 1, Parts: true, Steps: func(int64) (start, end int64) { return 0, math.MaxInt64 }}
	var perMeter, whole int
	for _, erased := range []int{0, 10, 100, 1000} {
		for meter := int(r.Applied.Erased); meter < erased; meter++ {
			erase(r, fmt.Sprintf("m%04d", meter*7919%10_000), 0, r.Clock)
		}
		decoded := 0
		sums := block.NewSums(1, 0, sel.Steps, func(rows int) error {
			decoded += rows
			return nil
		})
		_, err := keeper.tier.Sum(r.Applied, sel, sums)
		if erased == 0 {
			perMeter, whole = int(sums.At(0).Count)/r.Meters, int(r.Applied.Usage().Rows)
		}
		t.Logf("with %d meters erased it decodes %d of %d rows", erased, decoded, whole)
		if err != nil || int(sums.At(0).Count) != perMeter*(r.Meters-erased) || erased == 10 && decoded > whole/5 {
			t.Errorf("that gives %d points: %v", sums.At(0).Count, err)
		}
	}
}

// describeRows returns a line for each row that is not hidden, or only for each meter's newest. If the selector has steps, each meter's
// rows are added up by them.
func describeRows(t *testing.T, rows point.Cursor[point.Summaries], sel point.Selector, hidden func(meter []byte, t int64) bool) (lines []string) {
	var last string
	var points int64
	err := block.Each(rows, func(s *point.Summaries) error {
		for i, stamp := range s.Times {
			if stamp == point.Milestone || hidden(s.Meter, stamp) {
				continue
			}
			f, key := s.Fields[0], fmt.Sprintf("%s %d", s.Meter, stamp)
			line := fmt.Sprint(key, s.Counts[i], f.Sum[i], f.Flows[min(i, len(f.Flows)):min(i+1, len(f.Flows))])
			if sel.Newest {
				key = string(s.Meter)
			} else if sel.Steps != nil {
				start, _ := sel.Steps(block.FirstTimeOf(stamp))
				if key = fmt.Sprintf("%s %d", s.Meter, start); key != last {
					points = 0
				}
				points += s.Counts[i]
				line = fmt.Sprintln(key, points)
			}
			if key == last {
				lines = lines[:len(lines)-1]
			}
			lines, last = append(lines, line), key
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func TestScansWithAnyHintsHideJustTheErasedBuckets(t *testing.T) {
	const second = int64(time.Second)
	r := coldtest.NewMerging(t)
	r.Meters = 12
	_, keeper := newLeader(r)
	r.MustRun(keeper, 70*time.Second, time.Second)
	someTime := func() int64 { return coldtest.Origin + (r.Rng.Int64N(80)-10)*second }
	someMeter := func() string { return fmt.Sprintf("m%04d", r.Rng.IntN(r.Meters)) }
	whole := r.Applied
	for range 2000 {
		r.Applied = whole
		for range 1 + r.Rng.IntN(12) {
			from := someTime()
			erase(r, someMeter(), from, from+(1+r.Rng.Int64N(1<<r.Rng.IntN(8)))*second)
		}
		from, to := someTime(), someTime()
		plain := point.Selector{From: min(from, to), To: max(from, to), Fields: 1, Parts: r.Rng.IntN(4) > 0}
		if plain.Flows = plain.Parts && r.Rng.IntN(3) == 0; r.Rng.IntN(2) == 0 {
			plain.Meters = slices.Compact(slices.Sorted(slices.Values([]string{someMeter(), someMeter(), someMeter()})))
		}
		sel, width := plain, (1+r.Rng.Int64N(30))*second
		sel.Milestones, sel.Newest = r.Rng.IntN(2) == 0, !sel.Flows && r.Rng.IntN(3) == 0
		if sel.Parts && !sel.Flows && !sel.Newest {
			sel.Steps = func(t int64) (start, end int64) { return point.AlignDown(t, width), point.AlignDown(t, width) + width }
		}
		want := describeRows(t, keeper.tier.Summaries(whole, plain), sel, func(meter []byte, t int64) bool { return r.Applied.Erasures.Of(meter).Hide(t, 0) })
		got := describeRows(t, keeper.tier.Summaries(r.Applied, sel), sel, func([]byte, int64) bool { return false })
		if !slices.Equal(got, want) {
			t.Fatalf("under %v, %+v gives\n%v\nwant\n%v", r.Applied.Erasures, sel, got, want)
		}
	}
}
