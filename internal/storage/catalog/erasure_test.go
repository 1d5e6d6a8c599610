package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func erasing(number uint64, from, to int64) *Edit {
	return &Edit{Kind: Erase, Number: number, Now: 900, Bucket: 10, Deletions: []Deletion{{Edit: number, Meters: []string{"a"}, From: from, To: to}}}
}

func afterAll(t *testing.T, c *Catalog, edits ...*Edit) *Catalog {
	t.Helper()
	for _, e := range edits {
		var err error
		if c, err = c.after(e, 1000); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func coldUpTo100() *Catalog {
	return &Catalog{Below: 100, Sealed: 5000, Segments: []Segment{{Name: "1", To: 100, Points: 1, SummaryBytes: 1}}}
}

func TestAnErasureIsTakenOnceAndStaysUntilItsTimeHasExpired(t *testing.T) {
	c := afterAll(t, coldUpTo100(), erasing(3, 0, 50), erasing(3, 0, 50), erasing(4, 0, 55), erasing(5, 100, 2005))
	want := Erasures{{"a", 3, 0, 50, 1000, false, 0}, {"a", 4, 0, 55, 1000, true, 0}, {"a", 5, 100, 2005, 1000, false, 0}}
	if !slices.Equal(slices.Collect(c.Erasures.All()), want) || !c.Unpurged(c.Segments[0]) {
		t.Fatalf("the erasures are %v, want %v", c.Erasures, want)
	}
	if c = afterAll(t, c, &Edit{Kind: HandOver, From: 100, To: 3000}); !slices.Equal(slices.Collect(c.Erasures.All()), want) {
		t.Errorf("once they are cold, they are %v", c.Erasures)
	}
	if c = afterAll(t, c, &Edit{Kind: Expire, To: 2000}); !slices.Equal(slices.Collect(c.Erasures.All()), want[2:]) {
		t.Errorf("after the expiry they are %v", c.Erasures)
	}
}

func TestAnErasureVoidsOnlyAHandoverThatItCuts(t *testing.T) {
	for to, void := range map[int64]bool{155: true, 200: false, 900: false} {
		c := coldUpTo100()
		c.Blocks = []Block{{Name: "b", From: 100, To: 200, Points: 4}}
		c = afterAll(t, c, &Edit{Kind: Intend, Task: Uploading}, erasing(1, 0, to))
		segment := Segment{Name: "2", From: 100, To: 200, Points: 4, SummaryBytes: 1}
		next, err := c.after(&Edit{Kind: HandOver, Intent: 1, From: 100, To: 200, Inputs: []string{"b"}, Segment: &segment}, 1000)
		if errors.Is(err, ErrOvertaken) != void || !void && !next.Unpurged(next.Segments[1]) {
			t.Errorf("after an erasure up to %d, the handover gets %v", to, err)
		}
	}
}

func TestJoinedClaimsAreFewAndCoverAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all []Claim
	var joined Claims
	for range 4 {
		var batch []Claim
		for range MaxClaims / 2 {
			keys, at := point.MeterRange(fmt.Sprint(random.IntN(1e6))), random.Int64N(100)
			batch = append(batch, Claim{keys.Start, keys.End, at, at + 1, random.IntN(2) == 0})
		}
		all, joined = append(all, batch...), JoinClaims(slices.Concat(joined, batch))
	}
	for _, claim := range all {
		if got := joined.Of([]byte(claim.Start)); got.with(claim) != got || len(joined) != MaxClaims {
			t.Fatalf("of %d claims, %v does not cover %v", len(joined), got, claim)
		}
	}
}
