package block

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// columnsIn returns some of a file's rows, a piece for each chunk, side by side in memory.
func columnsIn(r *Reader[point.Series], from, to int64, keep func(meter []byte, time int64) bool) (pieces []Columns) {
	room := make([]int64, 0, 4*r.info.Rows)
	_ = Each(AsColumns(r).Scan(point.Selector{From: from, To: to}), func(c *Columns) error {
		kept := func(list []int64) []int64 {
			start := len(room)
			for row, n := range list {
				if keep(c.Meter, c.Times[row]) {
					room = append(room, n)
				}
			}
			return room[start:]
		}
		piece := Columns{Meter: slices.Clone(c.Meter), Partition: c.Partition, Points: column.Points{Times: kept(c.Times), Fields: c.Fields}}
		for _, own := range c.Columns {
			piece.Columns = append(piece.Columns, column.Scaled{Integers: kept(own.Integers), Scale: own.Scale})
		}
		if len(piece.Times) > 0 {
			pieces = append(pieces, piece)
		}
		return nil
	})
	return pieces
}

// BenchmarkLife times each step of a point's life in blocks, for meters of three fields in clusters of 3 and of 64. An hour has
// twelve blocks, and each of those a layer with 1.5% of its points.
func BenchmarkLife(b *testing.B) {
	for _, kind := range traffic {
		for _, fields := range []int{3, widest} {
			b.Run(fmt.Sprint(kind.name, "/", fields), func(b *testing.B) {
				hour := fileOf(b, &sliceCursor[point.Series]{fleetSeries(b, kind.alter, 10_000, 240)})
				var pieces []Columns
				var blocks []*Reader[Columns]
				for from := point.AlignDown(hour.info.From, TotalsGrain); from < hour.info.To-1e9; from += TotalsGrain {
					for _, layer := range []bool{true, false} {
						pieces = columnsIn(hour, from, from+TotalsGrain, func(meter []byte, time int64) bool {
							return rand.NewPCG(uint64(time), uint64(meter[len(meter)-1])).Uint64()%1000 < 15 == layer
						})
						blocks = append(blocks, readerOf[Columns](b, bytesOf(b, fields, &sliceCursor[Columns]{pieces})))
					}
				}
				fresh := &Reader[point.Series]{blocks[len(blocks)-1].file}
				hour = readerOf[point.Series](b, compacted(b, blocks))
				timeRows(b, "seal", fresh.info, func(*testing.B) error {
					return NewWriter[Columns](io.Discard, fields).AddAll(&sliceCursor[Columns]{pieces})
				})
				for i, inputs := range [][]*Reader[Columns]{blocks, {AsColumns(hour)}} {
					timeRows(b, []string{"merge", "copy"}[i], hour.info, func(*testing.B) error {
						_, _, err := Compact(io.Discard, inputs, point.KeyRange{}, math.MaxInt64)
						return err
					})
				}
				benchmarkReads(b, "fresh", fresh)
				benchmarkReads(b, "merged", hour)
			})
		}
	}
}

func benchmarkReads(b *testing.B, name string, r *Reader[point.Series]) {
	timeRows(b, name+"-columns", r.info, func(*testing.B) error {
		return Each(AsColumns(r).Scan(everything), func(*Columns) error { return nil })
	})
	timeRows(b, name+"-series", r.info, func(*testing.B) error { return Each(r.Scan(everything), func(*point.Series) error { return nil }) })
	timeRows(b, name+"-sum", r.info, func(*testing.B) error {
		plan := &SumPlan{file: r, sel: point.Selector{To: math.MaxInt64, Skip: ^point.FieldSet(2)}}
		return plan.AddStretch(point.KeyRange{}, NewSums(r.info.Fields, plan.sel.Skip, stepsOf(7*int64(reportEvery), 0), func(int) error { return nil }))
	})
}

// BenchmarkFleetsNewest finds each meter's newest row in more and more blocks of 5 minutes. One meter in 200 is missing from each.
func BenchmarkFleetsNewest(b *testing.B) {
	const meters = 50_000
	one := fileOf(b, &sliceCursor[point.Series]{fleetSeries(b, traffic[0].alter, meters, 20)})
	pieces, rng := columnsIn(one, 0, math.MaxInt64, func([]byte, int64) bool { return true }), rand.New(rand.NewPCG(1, 1))
	var files []*Reader[point.Series]
	for _, depth := range []int{1, 6, 60} {
		for len(files) < depth {
			for _, piece := range pieces {
				for row := range piece.Times {
					piece.Times[row] += int64(5 * time.Minute)
				}
			}
			some := slices.DeleteFunc(slices.Clone(pieces), func(Columns) bool { return rng.IntN(200) == 0 })
			files = append(files, readerOf[point.Series](b, bytesOf(b, 3, &sliceCursor[Columns]{some})))
		}
		timeRows(b, fmt.Sprint(depth), Info{Rows: meters}, func(*testing.B) error {
			return Each(newestIn(files, everything), func(*point.Series) error { return nil })
		})
	}
}
