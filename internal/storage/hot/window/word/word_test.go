package word

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

const testFields = 4

// drawer draws values around a level anywhere in the range of mantissas, and times in some unit.
type drawer struct {
	*rand.Rand
	level, spread, unit int64
	scale               int
}

func (d drawer) draw() (time int64, p point.Sparse) {
	for field := range testFields {
		p.Set(field, point.FromDecimal(min(max(d.level+d.Int64N(2*d.spread)-d.spread, 1-point.MantissaLimit), point.MantissaLimit-1), d.scale))
	}
	return 1e18 + d.Int64N(2e12)/d.unit*d.unit, p
}

// A sheet's points are like those that the layout was learnt from, or more widely spread, or of another scale or unit.
func TestARowIsExactOrIsKnownNotToFit(t *testing.T) {
	var fitted, misfits int
	for seed := range uint64(2000) {
		d := drawer{Rand: rand.New(rand.NewPCG(seed, 0))}
		d.level, d.spread, d.unit, d.scale = (d.Int64N(3)-1)*point.MantissaLimit>>d.IntN(47), 1<<d.IntN(46), point.Pow10[3*d.IntN(4)], d.IntN(point.MaxScale+1)
		sample := NewSample(point.FirstFields(testFields))
		for range 20 {
			time, p := d.draw()
			sample.Add(time, &p)
		}
		f := Frame{sample.Learn(2e12 >> d.IntN(3)), 1e18}
		switch d.IntN(4) {
		case 0:
			d.spread <<= d.IntN(10)
		case 1:
			d.scale, d.level = d.IntN(point.MaxScale+1), d.level/point.Pow10[d.IntN(3)]
		case 2:
			d.unit = point.Pow10[d.IntN(10)]
		}
		pts := batch.Points{Fields: testFields}
		for range 30 {
			time, p := d.draw()
			pts.Add(0, []byte("m"), time, p.Values[:testFields])
		}
		var sheets sheet.Points
		encoded, _ := sheet.AppendPoints(nil, &pts)
		if err := sheets.Decode(encoded); err != nil {
			t.Fatal(err)
		}
		for _, shape := range sheets.Sheets[0].Shapes {
			var all, one Packer
			var times []int64
			for _, place := range shape.Places {
				times = append(times, pts.Times[place])
			}
			all.Shape(f, &sheets.Sheets[0], &shape, times)
			for i, place := range shape.Places {
				want, got, row := point.Sparse{Fields: shape.Fields}, point.Sparse{}, all.Rows[i*f.Words:]
				copy(want.Values[:], pts.ValuesOf(int(place)))
				fits := i >= len(all.Misfit) || !all.Misfit[i]
				if f.Join(&got, row); fits != one.One(f, times[i], &want) || fits && (got != want || f.Time(row[0]) != times[i]) {
					t.Fatalf("seed %d: point %d is packed wrongly", seed, place)
				}
				if fitted++; !fits {
					fitted, misfits = fitted-1, misfits+1
				}
			}
		}
	}
	if fitted < 10_000 || misfits < 10_000 {
		t.Errorf("%d points fitted and %d did not, which tests too little of one", fitted, misfits)
	}
}

func TestArrangingSortsAndKeepsTheFullerRow(t *testing.T) {
	for _, count := range []int{2, 40, 5 * maxInsertedRows} {
		var b Batch
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(2 * count) {
			b.Add(0, 7, Frame{Layout: Plain(point.FirstFields(1 + i%2))}, []uint64{uint64(i / 2), uint64(point.Zero), uint64(point.Zero)}[:2+i%2])
		}
		if b.Arrange(1, 0, math.MaxInt64); len(b.Of(0)) != count {
			t.Fatalf("%d points have %d rows", count, len(b.Of(0)))
		}
		for i, row := range b.Of(0) {
			var p point.Sparse
			if b.Join(&p, row); row.Time != int64(i) || p.Fields.Len() != 2 {
				t.Fatalf("row %d of %d has the time %d and %d fields", i, count, row.Time, p.Fields.Len())
			}
		}
	}
}
