package cold

import (
	"fmt"
	"math"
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
