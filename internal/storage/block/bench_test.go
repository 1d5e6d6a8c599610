package block

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

const reportEvery = 15 * time.Second

// traffic lists the kinds of data that meters send.
var traffic = []struct {
	name  string
	alter func(*fleet.Config)
}{
	{"exact", func(*fleet.Config) {}},
	{"jitter", func(c *fleet.Config) { c.Jitter = 40 * time.Millisecond }},
	{"scattered", func(c *fleet.Config) { c.Scattered = true }},
	{"floats", func(c *fleet.Config) { c.LongDecimals = true }},
}

// fleetSeries returns the given number of reports from each of some neighbouring meters of a simulated fleet.
func fleetSeries(t testing.TB, alter func(*fleet.Config), meters, reports int) []point.Series {
	config := fleet.Defaults()
	config.Meters, config.LateShare, config.Start = meters, 0, time.Unix(1_800_000_000, 0)
	config.Duration = time.Duration(reports) * reportEvery
	alter(&config)
	f, err := fleet.New(config)
	if err != nil {
		t.Fatal(err)
	}
	roster := f.Roster(fleet.Whole, 1)
	all := make([]point.Series, roster.Len())
	// A tier hands over each piece as it makes it, so the pieces lie side by side, where the processor fetches them ahead.
	ids, times, values := make([]byte, meters*config.IDBytes), make([]int64, meters*reports), make([]point.Value, 3*meters*reports)
	for i := range all {
		s := point.Series{Meter: roster.Meter(i).AppendID(ids[i*config.IDBytes:][:0:config.IDBytes]), Partition: 1, Times: times[i*reports:][:0:reports]}
		for field := range 3 {
			s.Values = append(s.Values, values[(3*i+field)*reports:][:0:reports])
		}
		for report := range roster.Meter(i).Reports(0, math.MaxInt64) {
			s.Times = append(s.Times, report.Stamp())
			for field, value := range report.Values() {
				s.Values[field] = append(s.Values[field], point.FromFloat(value))
			}
		}
		all[i] = s
	}
	return all
}

type sliceCursor[T Raw] struct{ pieces []T }

func (c *sliceCursor[T]) Next() (piece *T, _ error) {
	if len(c.pieces) > 0 {
		piece, c.pieces = &c.pieces[0], c.pieces[1:]
	}
	return piece, nil
}

func (*sliceCursor[T]) Close() {}

func writeFile[T Raw](t testing.TB, out io.Writer, cursor point.Cursor[T]) Info {
	w := NewWriter[T](out, 3)
	if err := w.AddAll(cursor); err != nil {
		t.Fatal(err)
	}
	info, err := w.Close()
	if err != nil {
		t.Fatal(err)
	}
	return info
}

func fileOf[T Raw](t testing.TB, cursor point.Cursor[T]) *Reader[T] {
	var file bytes.Buffer
	info := writeFile(t, &file, cursor)
	r, err := Open[T](bytes.NewReader(file.Bytes()), info.Size, "test", NewCache(1<<20))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func bytesPerRow(info Info) float64 { return float64(info.Size) / float64(info.Rows) }

func TestADayOfReadingsIsSmall(t *testing.T) {
	for i, most := range []float64{2.0, 2.8, 2.0} {
		r := fileOf(t, &sliceCursor[point.Series]{fleetSeries(t, traffic[i].alter, 40, 5760)})
		if raw := bytesPerRow(r.Info()); raw > most {
			t.Errorf("%s: %.2f bytes a point", traffic[i].name, raw)
		}
	}
}

// timeRows runs job, and reports its time and the file's size for each of the file's rows.
func timeRows(b *testing.B, name string, info Info, job func(b *testing.B) error) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if err := job(b); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(info.Rows), "ns/row")
		b.ReportMetric(bytesPerRow(info), "B/row")
	})
}

func benchmarkFile[T Raw](b *testing.B, name string, pieces []T) {
	r := fileOf(b, &sliceCursor[T]{pieces})
	timeRows(b, name+"/write", r.Info(), func(b *testing.B) error {
		writeFile(b, io.Discard, &sliceCursor[T]{pieces})
		return nil
	})
	timeRows(b, name+"/scan", r.Info(), func(*testing.B) error {
		return Each(r.Scan(everything), func(*T) error { return nil })
	})
}

// benchmarkQuestions times the sum of one field by steps that the file's totals do not fit, and each meter's newest row.
func benchmarkQuestions(b *testing.B, name string, pieces []point.Series) {
	r, sel := fileOf(b, &sliceCursor[point.Series]{pieces}), point.Selector{To: math.MaxInt64, Skip: 0b101}
	timeRows(b, name+"/sum", r.Info(), func(*testing.B) error {
		steps := stepsOf(int64(7*time.Minute), 0)
		plan := &SumPlan{file: r, sel: sel}
		return plan.AddStretch(sel.Keys, NewSums(3, sel.Skip, steps, func(int) error { return nil }))
	})
	timeRows(b, name+"/newest", r.Info(), func(*testing.B) error {
		return Each(r.Scan(point.Selector{To: math.MaxInt64, Newest: true}), func(*point.Series) error { return nil })
	})
}

func BenchmarkPoints(b *testing.B) {
	for _, kind := range traffic {
		for _, reports := range []int{4, 20, 40, 240, 5760} {
			b.Run(fmt.Sprint(kind.name, "/", reports), func(b *testing.B) {
				pieces := fleetSeries(b, kind.alter, 500_000/reports, reports)
				benchmarkFile(b, "all", pieces)
				benchmarkQuestions(b, "one", pieces)
			})
		}
	}
}

// BenchmarkCompact joins twelve files, with chunks that are too short to copy and with longer ones.
func BenchmarkCompact(b *testing.B) {
	for _, reports := range []int{20, 240} {
		whole := fileOf(b, &sliceCursor[point.Series]{fleetSeries(b, traffic[0].alter, 50_000/reports, 12*reports)})
		var parts []*Reader[point.Series]
		width := int64(reports) * int64(reportEvery)
		for from := point.AlignDown(whole.Info().From, width); from < whole.Info().To; from += width {
			parts = append(parts, fileOf(b, whole.Scan(point.Selector{From: from, To: from + width})))
		}
		info, _, _ := Compact(io.Discard, parts, point.KeyRange{}, math.MaxInt64)
		timeRows(b, fmt.Sprint(reports, "/compact"), info, func(*testing.B) error {
			_, _, err := Compact(io.Discard, parts, point.KeyRange{}, math.MaxInt64)
			return err
		})
		timeRows(b, fmt.Sprint(reports, "/merge"), whole.Info(), func(b *testing.B) error {
			var cursors []point.Cursor[point.Series]
			for _, part := range parts {
				cursors = append(cursors, part.Scan(everything))
			}
			writeFile(b, io.Discard, Merge(cursors...))
			return nil
		})
	}
}

// BenchmarkOneMeter reads one meter's five minutes out of a file of many.
func BenchmarkOneMeter(b *testing.B) {
	all := fleetSeries(b, traffic[0].alter, 100_000, 20)
	r := fileOf(b, &sliceCursor[point.Series]{all})
	for i := 0; b.Loop(); i += 7919 {
		sel := point.Selector{Meters: []string{string(all[i%len(all)].Meter)}, To: math.MaxInt64}
		if err := Each(r.Scan(sel), func(*point.Series) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}
