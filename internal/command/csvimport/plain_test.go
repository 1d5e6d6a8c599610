package csvimport

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// transcript returns all that reading a text gives, and how many of its rows were read as plain ones.
func transcript(text string, options Options, plainly bool) (events []string, plain int) {
	r, err := NewReader(strings.NewReader(text), options)
	for err == nil {
		if plainly {
			r.ReadPlain(func(meter []byte, time int64, fields point.FieldSet, values []point.Value, line int) {
				events, plain = append(events, fmt.Sprint(line, string(meter), time, fields, values)), plain+1
			})
		}
		var p client.Point
		var line int
		if p, line, err = r.Next(); err == nil {
			var fields point.FieldSet
			var values []point.Value
			for _, v := range p.Values {
				fields, values = fields.With(slices.Index(options.Fields, v.Field)), append(values, point.FromFloat(v.Value))
			}
			events = append(events, fmt.Sprint(line, p.Meter, p.Time.UnixNano(), fields, values))
		} else if _, ofRow := errors.AsType[*RowError](err); ofRow {
			events, err = append(events, err.Error()), nil
		} else {
			events = append(events, fmt.Sprint(r.Blank, r.Titles))
		}
	}
	if errors.Is(err, io.EOF) && options.Spare != nil {
		err = cmp.Or(options.Spare.Err(), err)
	}
	return append(events, spellError(err)), plain
}

func sameBothWays(t *testing.T, text string, options Options) (plain int) {
	t.Helper()
	options.Spare = &Spare{Deferred: true}
	want, _ := transcript(text, options, false)
	options.Spare = &Spare{Deferred: true}
	got, plain := transcript(text, options, true)
	for i := range want {
		if i >= len(got) || got[i] != want[i] {
			t.Fatalf("%.200q gives %q where Next alone gives %q", text, got[min(i, len(got)-1)], want[i])
		}
	}
	return plain
}

func berlinOptions(t testing.TB) Options {
	zone, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	return Options{Fields: []string{"voltage", "load"}, Zone: zone}
}

var (
	someLayouts = []string{
		time.RFC3339, time.RFC3339Nano, time.DateTime, "2006-01-02 15:04:05-07", "2006-01-02 15:04:05.000-07:00", "02.01.2006 15:04", "1/2/2006 3:04 PM", "unix", "ms",
	}
	someHeaders = []string{"meter,time,load,voltage", "time,note,load,meter", "meter,time,field,value,unit", "meter,time,voltage,load,note,", "time,number,meter,voltage"}
	oddCells    = []string{
		"", "?", "NaN", "-0", "-0.0", "1e3", "1,5", "1.250", "0.1234567891", "12345678901234567", ".5", "5.", " 7 ", `"8"`, `"a""b"`, `"open`, "'9", `="007"`,
		`"1,5"`, `"1,250.5"`, `"a;b,c"`, `"a,b"c`, `"a,"",b"`, `"8"9`, `"8" `, `""`, `"`, `'a,b'`, "\"a,\nb\"",
		"time", "meter", "null", "\ufeffm1", "é", "1234.0", "x\x00", "2026-10-25 24:00:00", "2026-10-20T24:10:00Z", "2026-10-20T10:61:00Z", "0001-01-01T00:00:00Z",
		"2026-10-20", "voltage", "W", "-9999", "\n", "\r", "\nmeter,time,load,voltage\n", "\nmeter,time,voltage,load\n", strings.Repeat("m", 200),
	}
)

func someText(rng *rand.Rand, rows int, oddShare float64) string {
	header, layout := someHeaders[rng.IntN(len(someHeaders))], someLayouts[rng.IntN(len(someLayouts))]
	at := time.Date(2026, 10, 13, 0, 0, 0, 0, time.FixedZone("", 3600*(rng.IntN(3)-1)*5))
	step, separator, quote := []time.Duration{15 * time.Minute, 1234567 * time.Microsecond}[rng.IntN(2)], ",;"[rng.IntN(2):][:1], `"`[:rng.IntN(2)]
	note, valueQuote := []string{"ok", `"read, checked; sent"`}[rng.IntN(2)], `"`[:rng.IntN(2)]
	var text strings.Builder
	text.WriteString(strings.ReplaceAll(header, ",", separator) + "\n")
	for row := range rows {
		if row%3 == 0 {
			at = at.Add(step)
		}
		cells := strings.Split(header, ",")
		for i, name := range cells {
			stamp := cmp.Or(map[string]string{"unix": fmt.Sprint(at.Unix()), "ms": fmt.Sprint(at.UnixMilli())}[layout], at.Format(layout))
			cell, isText := map[string]string{"meter": quote + fmt.Sprint("meter-", row%3) + quote, "time": stamp, "field": "load", "unit": "kW", "note": note, "": ""}[name]
			if !isText {
				cell = valueQuote + strconv.FormatFloat(100*rng.NormFloat64(), 'f', rng.IntN(3), 64) + valueQuote
			}
			if cells[i] = cell; rng.Float64() < oddShare {
				cells[i] = oddCells[rng.IntN(len(oddCells))]
			}
		}
		text.WriteString(strings.Join(cells, separator) + "\n")
	}
	return text.String()
}

func TestPlainRowsAreReadAsNextReadsThem(t *testing.T) {
	for seed := range uint64(breadth.Of(150, 1500)) {
		rng, options, rows := rand.New(rand.NewPCG(seed, 0)), berlinOptions(t), 400
		if seed%5 == 0 {
			options.Missing = []string{"-9999"}
		}
		if seed%25 == 1 {
			rows = 20_000 // That takes several cores, and passes the end of summer time.
		}
		if seed%2 == 0 {
			options.Ignore = []string{"number"}
		}
		oddShare := []float64{0, 0.001, 0.02}[seed%3]
		text := someText(rng, rows, oddShare)
		if plain := sameBothWays(t, text, options); oddShare == 0 && plain < (rows-200)*3/4 {
			t.Errorf("only %d of %d rows were plain in %.200q", plain, rows, text)
		}
	}
}

func FuzzPlainRowsAreReadAsNextReadsThem(f *testing.F) {
	options := berlinOptions(f)
	for seed := range uint64(30) {
		f.Add(someText(rand.New(rand.NewPCG(seed, 1)), 6, 0.02))
	}
	f.Fuzz(func(t *testing.T, text string) { sameBothWays(t, text, options) })
}

func BenchmarkReadPlain(b *testing.B) {
	const rows = 200_000
	for name, meters := range map[string]int{"by time": 1000, "by meter": 1} {
		text, rng := []byte("meter,time,voltage,load,temperature\n"), rand.New(rand.NewPCG(1, 2))
		for row := range rows {
			at := time.Unix(1.7e9+900*int64(row/meters%30_000), 0).UTC().Format(time.RFC3339)
			text = fmt.Appendf(text, "m%08d,%s,%.1f,%.3f,%.1f\n", row%meters, at, 230+rng.NormFloat64(), rng.ExpFloat64(), 12+5*rng.NormFloat64())
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r, err := NewReader(bytes.NewReader(text), Options{Fields: []string{"voltage", "load", "temperature"}})
				for ; err == nil; _, _, err = r.Next() {
					r.ReadPlain(func([]byte, int64, point.FieldSet, []point.Value, int) {})
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
		})
	}
}
