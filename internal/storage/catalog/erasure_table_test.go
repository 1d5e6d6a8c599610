package catalog

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// manyErased returns a catalog that has taken some deletes, each of so many random meters.
func manyErased(deletes, meters int) *Catalog {
	c, random := &Catalog{Format: cluster.FormatShelf}, rand.New(rand.NewPCG(1, 2))
	for n := range uint64(deletes) {
		d := Deletion{Edit: n + 1, From: int64(n), To: 1e18 + int64(n)}
		for range meters {
			d.Meters = append(d.Meters, fmt.Sprintf("north/%07d", random.IntN(2*deletes*meters)))
		}
		d.Meters = slices.Compact(slices.Sorted(slices.Values(d.Meters)))
		erase(c, &Edit{Number: d.Edit, Now: 2e18, Bucket: 1e9, Deletions: []Deletion{d}}, 0)
	}
	return c
}

func TestManyErasuresArePackedFromFormat5AndReadBack(t *testing.T) {
	c := manyErased(20, 100)
	all := Erasures(slices.Collect(c.Erasures.All()))
	if !slices.IsSortedFunc(all, compareErasures) || !reflect.DeepEqual(all.Table(), c.Erasures) {
		t.Fatal("the erasures are out of order, or their table depends on how it was made")
	}
	all[5].Cut = true
	c.Erasures = all.Table()
	for _, c.Format = range []cluster.Format{cluster.Format4, cluster.FormatShelf} {
		encoded := (&Manifest{Catalog: *c}).Encode()
		m, err := DecodeManifest(encoded)
		if err != nil || !reflect.DeepEqual(m.Erasures, c.Erasures) || !bytes.Equal(m.Catalog.Encode(), c.Encode()) {
			t.Fatalf("those of format %d do not read back: %v", c.Format, err)
		}
		if listed := bytes.Contains(encoded, []byte(`"meter"`)); listed != (c.Format == cluster.Format4) || !listed && len(encoded) > 8*len(all) {
			t.Errorf("in format %d they take %d bytes", c.Format, len(encoded))
		}
	}
	if lacked := c.Erasures.Without(slices.Concat(all[:7], all[9:]).Table()); !slices.Equal(slices.Collect(lacked.All()), all[7:9]) {
		t.Errorf("%v are lacked", lacked)
	}
}

func TestTheFirstCatalogOfARestoredFleetIsPacked(t *testing.T) {
	m := Manifest{Catalog: *manyErased(2, mostUnshelved*2/3)}
	c, err := m.Restored(new(cluster.Origin))
	if size := len(c.Encode()); err != nil || c.Erasures.Len() <= mostUnshelved || size > 8*c.Erasures.Len() {
		t.Errorf("its %d erasures take %d bytes: %v", c.Erasures.Len(), size, err)
	}
}

func TestATableOfErasuresAgreesWithAList(t *testing.T) {
	c, random := manyErased(12, 4), rand.New(rand.NewPCG(3, 4))
	all := Erasures(slices.Collect(c.Erasures.All()))
	id := func() string { return fmt.Sprintf("north/%07d", random.IntN(100)) }
	where := func(keep func(Erasure) bool) Erasures {
		return slices.DeleteFunc(slices.Clone(all), func(e Erasure) bool { return !keep(e) })
	}
	for range 2000 {
		sel := point.Selector{Keys: point.KeyRange{Start: id(), End: []string{"", id()}[random.IntN(2)]}, To: random.Int64N(14)}
		s := Segment{Start: sel.Keys.Start, End: sel.Keys.End, To: sel.To, Erased: random.Uint64N(12)}
		if random.IntN(2) == 0 {
			sel.Keys, sel.Meters = point.KeyRange{}, slices.Compact(slices.Sorted(slices.Values([]string{id(), id(), id()})))
		}
		want := where(func(e Erasure) bool {
			return e.From < sel.To && sel.Keys.Contains([]byte(e.Meter)) && (sel.Meters == nil || slices.Contains(sel.Meters, e.Meter))
		})
		if got := slices.Collect(c.Erasures.Touching(sel)); !slices.Equal(got, want) || c.Erasures.Touch(sel) != (len(want) > 0) {
			t.Fatalf("%+v touches %v, and not %v", sel, got, want)
		}
		if meter := id(); !slices.Equal(c.Erasures.Of([]byte(meter)), where(func(e Erasure) bool { return e.Meter == meter })) {
			t.Fatalf("%s has %v", meter, c.Erasures.Of([]byte(meter)))
		}
		c.Below, c.Segments = math.MaxInt64, []Segment{s}
		asked, held := []uint64{2, 3, 5, 8, 9, 12}, where(s.MayHold)
		residues := c.Residues(asked)
		for edit := range uint64(13) {
			holds := slices.Contains(asked, edit) && slices.ContainsFunc(held, func(e Erasure) bool { return e.Edit == edit })
			if (residues[edit] != "") != holds || c.Unpurged(s) != (len(held) > 0) {
				t.Fatalf("%+v holds %v, and the residues are %v", s, held, residues)
			}
		}
	}
}

func BenchmarkAMillionErasures(b *testing.B) {
	c := manyErased(50, 20_000)
	for name, format := range map[string]cluster.Format{"listed": cluster.Format4, "packed": cluster.FormatShelf} {
		c.Format = format
		encoded := c.Encode()
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				c.Encode()
			}
			b.ReportMetric(float64(len(encoded))/1e6, "MB")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			for b.Loop() {
				if _, err := Decode(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
