package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
	if c.Erasures[5].Cut = true; !slices.IsSortedFunc(c.Erasures, compareErasures) {
		t.Fatal("the erasures are out of order")
	}
	for _, c.Format = range []cluster.Format{cluster.Format4, cluster.FormatShelf} {
		encoded := (&Manifest{Catalog: *c}).Encode()
		m, err := DecodeManifest(encoded)
		if err != nil || !slices.Equal(m.Erasures, c.Erasures) || !bytes.Equal(m.Catalog.Encode(), c.Encode()) {
			t.Fatalf("those of format %d do not read back: %v", c.Format, err)
		}
		if listed := bytes.Contains(encoded, []byte(`"meter"`)); listed != (c.Format == cluster.Format4) || !listed && len(encoded) > 8*len(c.Erasures) {
			t.Errorf("in format %d they take %d bytes", c.Format, len(encoded))
		}
	}
	if lacked := c.Erasures.Without(slices.Delete(slices.Clone(c.Erasures), 7, 9)); !slices.Equal(lacked, c.Erasures[7:9]) {
		t.Errorf("%v are lacked", lacked)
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
