package trail

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

func value(n int) point.Value { return point.FromReduced(int64(10*n+1), 0) }

// fleet returns so many changes of each of some meters, of points and of buckets.
func fleet(meters, each int) (all []*Change) {
	for n := range meters * each {
		edit := uint64(1 + n%3)
		c := &Change{Position: Position{fmt.Sprintf("m%05d", n/each), int64(n%each) * 900e9}, Note: Note{edit, 5, "ops", fmt.Sprint("reason ", edit)}}
		c.Uncertain = n%7 == 0
		c.AddValue(0, point.Missing, value(n))
		if c.AddValue(63, value(n), value(n+1)); n%5 == 0 {
			c.End, c.Fields[1].Old = c.Time+300e9, Figures{3, value(1), value(2), value(4)}
		}
		all = append(all, c)
	}
	return all
}

func written(t testing.TB, changes []*Change) []byte {
	out := bytes.NewBufferString("the rows")
	size, err := NewWriter(NewLinker(out, out.Bytes()), Of(changes...)).Close()
	if err != nil || size != SizeIn(out.Bytes()) {
		t.Fatalf("it has %d bytes, and claims %d: %v", size, SizeIn(out.Bytes()), err)
	}
	return out.Bytes()
}

func collect(c Cursor) (all []*Change, err error) {
	err = c.Each(func(change *Change) error {
		all = append(all, change)
		return nil
	})
	return all, err
}

func read(data []byte, size int64, sel point.Selector) ([]*Change, error) {
	f, err := Open(bytes.NewReader(data), int64(len(data)), size, "test")
	if err != nil {
		return nil, err
	}
	return collect(f.Scan(sel))
}

func TestAScanFindsItsMetersInEveryPage(t *testing.T) {
	for _, each := range []int{1, 700, 5000} {
		all := fleet(20_000/each, each)
		data := written(t, all)
		for i := 0; i < len(all); i += 997 {
			meter := all[i].Meter
			want := slices.DeleteFunc(slices.Clone(all), func(c *Change) bool { return c.Meter != meter })
			for _, sel := range []point.Selector{{Meters: []string{"a", meter, "z"}}, {Keys: point.MeterRange(meter)}} {
				if got, err := read(data, SizeIn(data), sel); err != nil || !reflect.DeepEqual(got, want) {
					t.Fatalf("%+v gives %d of %d changes: %v", sel, len(got), len(want), err)
				}
			}
		}
	}
}

func TestEveryFlippedByteIsDamage(t *testing.T) {
	data := written(t, fleet(3, 4))
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 4
		if _, err := read(flipped, SizeIn(data), point.Selector{}); !errors.As(err, new(*disk.CorruptError)) {
			t.Fatalf("byte %d of %d: %v", i, len(data), err)
		}
	}
}

func TestOneReplaceMakesOneChangeOfAPoint(t *testing.T) {
	change := func(edit uint64, fields ...[3]int) *Change {
		c := &Change{Position: Position{"a", 1}, Note: Note{Edit: edit}}
		for _, f := range fields {
			c.AddValue(f[0], value(f[1]), value(f[2]))
		}
		return c
	}
	first, later := change(7, [3]int{1, 1, 2}), change(8, [3]int{1, 3, 4})
	got, err := collect(Merge(Of(first, later), Of(first), Of(change(7, [3]int{0, 5, 6}, [3]int{1, 2, 3}))))
	if want := []*Change{change(7, [3]int{0, 5, 6}, [3]int{1, 1, 3}), later}; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v: %v", got, err)
	}
	w := NewWriter(new(bytes.Buffer), Of())
	w.Add(later)
	w.Add(first)
	if _, err := w.Close(); err == nil {
		t.Error("changes were taken out of order")
	}
}
