package summary

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
)

var (
	firstDay, month = Window{origin, origin + day, 5 * minute}, Window{origin, origin + 32*day, 5 * minute}
	usual           = func(*fleet.Config) {}
)

// repeated returns a file in which each of many meters repeats the first day of one of some series.
func repeated(series []point.Series, meters int, window Window) []byte {
	var days []point.Summaries
	for i := range series {
		days = append(days, *must(blocktest.SummarizeParts(&pieces{series: series[i : i+1], sel: point.Selector{From: origin, To: origin + day}}, window.Bucket).Next()))
	}
	return written(window, Sizes{}, func(w *Writer) (err error) {
		for m := range meters {
			for start := window.From; start < window.To && err == nil; start += day {
				piece := days[(m+int(start/day))%len(days)]
				piece.Meter, piece.Times = fmt.Appendf(nil, "north/f12/m%08d", m), slices.Clone(piece.Times)
				for i := range piece.Times {
					piece.Times[i] += start - origin
				}
				err = w.Add(&piece)
			}
		}
		return err
	})
}

func drain(cursor point.Cursor[point.Summaries]) error {
	return block.Each(cursor, func(*point.Summaries) error { return nil })
}

func TestEachQuestionReadsLittleOfAMonth(t *testing.T) {
	const meters = 700
	file := repeated(benchFleet(usual, 20), meters, month)
	if size := float64(len(file)) / (meters * 32 * 288); size > 10 {
		t.Errorf("a summary takes %.2f bytes", size)
	}
	id := func(m int) string { return fmt.Sprintf("north/f12/m%08d", m) }
	for _, c := range []struct {
		name     string
		sel      point.Selector
		pooled   bool
		share    float64 // of the file
		requests int64   // beside the one that opens it
	}{
		{"a day of every meter", point.Selector{From: origin + 5*day, To: origin + 6*day}, false, 1.0 / 32, meters / 11},
		{"one meter's month", point.Selector{Meters: []string{id(77)}}, false, 13.0 / meters, 1},
		{"one meter's newest", point.Selector{Meters: []string{id(77)}, Newest: true}, false, 1.0 / meters, 1},
		{"three meters by day in Berlin", point.Selector{Meters: []string{id(7), id(300), id(600)}, Steps: every(day, -hour)}, false, 5.0 / meters, 3},
		{"three meters by day in Kolkata", point.Selector{Meters: []string{id(7), id(300), id(600)}, Steps: every(day, -330*minute)}, false, 5.0 / meters, 3},
		{"the sum of all", point.Selector{Steps: every(hour, 0)}, true, 3.0 / meters, 1},
		{"the sum of a range by day in Kathmandu", point.Selector{Keys: point.KeyRange{Start: id(120), End: id(650)}, Steps: every(day, -345*minute)}, true, 50.0 / meters, 12},
	} {
		s := newShelf()
		if c.sel.To == 0 {
			c.sel.From, c.sel.To = month.From, month.To
		}
		if c.pooled {
			must(Sum(s.sources(file), c.sel, nil, s.ahead(16<<20), newSums(c.sel)))
		} else {
			must(0, drain(Scan([][]Source{s.sources(file)}, c.sel, s.ahead(16<<20))))
		}
		if share := float64(s.bytes.Load()) / float64(len(file)); share > c.share || s.requests.Load()-1 > c.requests {
			t.Errorf("%s read %.4f of the file in %d requests, and may read %.4f in %d", c.name, share, s.requests.Load()-1, c.share, c.requests)
		}
	}
}

// unmergedDays returns a month of some meters, with a window for each day.
func unmergedDays(meters int) (windows [][][]byte) {
	series := benchFleet(usual, 2)
	for from := origin; from < month.To; from += day {
		windows = append(windows, [][]byte{repeated(series, meters, Window{from, from + day, month.Bucket})})
	}
	return windows
}

func TestTheNewestRowsTakeOneChunkOfEachMeter(t *testing.T) {
	const meters = 40
	s, chunks := newShelf(), 0
	err := block.Each(Scan(s.windows(unmergedDays(meters)), point.Selector{To: math.MaxInt64, Newest: true}, s.ahead(16<<20)), func(piece *point.Summaries) error {
		if chunks++; piece.Times[0] < month.To-day {
			return fmt.Errorf("%s has a row at %d", piece.Meter, piece.Times[0])
		}
		return nil
	})
	if err != nil || chunks != meters {
		t.Errorf("the scan decoded %d chunks: %v", chunks, err)
	}
}

func TestAllWindowsShareEachWait(t *testing.T) {
	windows, s := unmergedDays(40), newShelf()
	sel := point.Selector{Meters: []string{"north/f12/m00000001", "north/f12/m00000039"}, To: math.MaxInt64}
	if err := drain(Scan(s.windows(windows), sel, s.ahead(16<<20))); err != nil || s.rounds.Load() != 2 {
		t.Errorf("the scan waited %d times: %v", s.rounds.Load(), err)
	}
}

func TestAScanThatWillEndSoonReadsFewWindows(t *testing.T) {
	windows, s := unmergedDays(40), newShelf()
	rows := Scan(s.windows(windows), point.Selector{To: math.MaxInt64, FirstRead: 1}, s.ahead(16<<20))
	defer rows.Close()
	if first, err := rows.Next(); first == nil || s.requests.Load() != int64(len(windows))+1 {
		t.Errorf("opening %d files and reading one piece took %d requests: %v", len(windows), s.requests.Load(), err)
	}
}

func TestListedMetersThatOtherGroupsHaveCostNoRequest(t *testing.T) {
	series, s, sel := benchFleet(usual, 200), newShelf(), point.Selector{To: math.MaxInt64}
	for m := range series {
		series[m].Meter = fmt.Appendf(nil, "%09d", m/50*300_000+m)
	}
	sel.Meters = []string{"000150000", "000450000", "000750000"}
	if err := drain(Scan([][]Source{s.sources(summarized(series, nil, firstDay, Sizes{}))}, sel, s.ahead(16<<20))); err != nil || s.requests.Load() != 1 {
		t.Errorf("the scan made %d requests: %v", s.requests.Load(), err)
	}
}

func TestAMeterPaysOnlyForItsOwnFields(t *testing.T) {
	narrow := benchFleet(usual, 20)
	wide := slices.Clone(narrow)
	for i, s := range wide {
		wide[i].Values = append(slices.Repeat([][]point.Value{slices.Repeat([]point.Value{point.Missing}, len(s.Times))}, point.MaxFields-3), s.Values...)
	}
	if own, all := len(summarized(narrow, nil, firstDay, Sizes{})), len(summarized(wide, nil, firstDay, Sizes{})); all > own+own/200 {
		t.Errorf("three fields take %d bytes, and %d as the last of %d", own, all, point.MaxFields)
	}
}

// traffic lists the kinds of data that meters send.
var traffic = []struct {
	name  string
	alter func(*fleet.Config)
}{
	{"usual", usual},
	{"jitter", func(c *fleet.Config) { c.Jitter = 40 * time.Millisecond }},
	{"floats", func(c *fleet.Config) { c.LongDecimals = true }},
	{"quarter-hourly", func(c *fleet.Config) { c.Interval = 15 * time.Minute }},
}

// timePer runs job, and reports its time for each of so many things, and the size of a file for each of its summaries.
func timePer(b *testing.B, name, thing string, things int64, file []byte, job func() error) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			must(0, job())
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(things), "ns/"+thing)
		b.ReportMetric(float64(len(file))/float64(must(newShelf().sources(file)[0]()).Rows), "B/summary")
	})
}

// BenchmarkGoingCold includes the scan of a block.
func BenchmarkGoingCold(b *testing.B) {
	for _, kind := range traffic {
		var hot bytes.Buffer
		series, w, sel := benchFleet(kind.alter, 256), block.NewWriter[point.Series](&hot, 3), point.Selector{From: origin, To: origin + day}
		must(0, w.AddAll(&pieces{series: series, sel: sel}))
		size := must(w.Close()).Size
		reader := block.AsColumns(must(block.Open[point.Series](bytes.NewReader(hot.Bytes()), size, "hot", block.NewCache(1<<20))))
		for name, kinds := range [][]point.FieldKind{nil, {{}, testKinds[0]}} {
			file := summarized(series, nil, firstDay, Sizes{}, kinds...)
			name, points := kind.name+[]string{"", "+power"}[name], must(newShelf().sources(file)[0]()).Points
			timePer(b, name+"/write", "point", points, file, func() error {
				w := NewWriter(io.Discard, firstDay)
				w.Kinds = kinds
				must(0, w.AddPoints(reader.Scan(sel)))
				_, err := w.Close()
				return err
			})
			timePer(b, name+"/check", "point", points, file, func() error {
				_, _, err := check(file, Check{Points: math.MaxInt64})
				return err
			})
		}
	}
}

func BenchmarkMonth(b *testing.B) {
	for _, kind := range traffic {
		var days [][]byte
		series, s := benchFleet(kind.alter, 32), newShelf()
		for from := origin; from < month.To; from += day {
			days = append(days, repeated(series, 256, Window{from, from + day, month.Bucket}))
		}
		file := joined(days, month, Sizes{}, math.MaxInt64)[0]
		rows := must(s.sources(file)[0]()).Rows
		timePer(b, kind.name+"/join", "summary", rows, file, func() error {
			_, err := NewWriter(io.Discard, month).Join(s.sources(days...), point.KeyRange{}, math.MaxInt64, s.ahead(16<<20), func() {})
			return err
		})
		timePer(b, kind.name+"/check", "summary", rows, file, func() error {
			_, _, err := check(file, Check{Points: math.MaxInt64, Shallow: true})
			return err
		})
		for i, steps := range []steps{nil, every(15*minute, 0), every(day, 30*minute), every(day, 0)} {
			timePer(b, kind.name+[]string{"/as stored", "/quarter-hours", "/days of buckets", "/days of hours"}[i], "summary", rows, file, func() error {
				return drain(Scan([][]Source{s.sources(file)}, point.Selector{From: month.From, To: month.To, Steps: steps}, s.ahead(16<<20)))
			})
		}
	}
}
