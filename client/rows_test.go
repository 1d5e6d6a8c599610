package client

import (
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

const (
	rawRow = `{"meter":"north/f12/m00345","time":1798761600000000000,"voltage":230.1,"load":1.25,"temperature":21.5}`
	sample = `{"rows":[
 {"meter":"a\"\u00e9","time":10,"end":20,"count":3,"voltage":{"count":2,"min":1,"max":2.5,"sum":3.5,"squares":7.25}},
 {"meter":"b", "time":-5, "load":-1e-7}
],"from":0,"to":30,"complete":true}`
)

func readAll(text string) ([]Row, *Rows) {
	rows := newRows(io.NopCloser(iotest.HalfReader(strings.NewReader(text))))
	var all []Row
	for rows.Next() {
		row := *rows.Row()
		row.Fields = slices.Clone(row.Fields)
		all = append(all, row)
	}
	return all, rows
}

func TestRowsOfBothShapes(t *testing.T) {
	all, rows := readAll(sample)
	assertEqual(t, rows.Err(), nil)
	assertEqual(t, all, []Row{
		{Meter: `a"é`, Time: time.Unix(0, 10), End: time.Unix(0, 20), Count: 3, Fields: []Field{{"voltage", 2, 1, 2.5, 3.5}}},
		{Meter: "b", Time: time.Unix(0, -5), Count: 1, Fields: []Field{{"load", 1, -1e-7, -1e-7, -1e-7}}},
	})
	assertEqual(t, rows.Extent(), Extent{From: time.Unix(0, 0), To: time.Unix(0, 30)})
}

func TestACutAnswerIsIncompleteWhereverItIsCut(t *testing.T) {
	answers := []string{`{"rows":[]}`, `{"rows":[],"complete":false,"error":"x"}`}
	for n := range len(sample) {
		answers = append(answers, sample[:n])
	}
	for _, text := range answers {
		if _, rows := readAll(text); !errors.Is(rows.Err(), ErrIncomplete) {
			t.Errorf("%q gave %v", text, rows.Err())
		}
	}
}

func longAnswer(rows int) string {
	return `{"rows":[` + strings.Repeat(rawRow+",\n", rows-1) + rawRow + `],"complete":true}`
}

func TestAnAnswerLongerThanTheWindow(t *testing.T) {
	all, rows := readAll(longAnswer(5000))
	assertEqual(t, []any{len(all), rows.Err()}, []any{5000, nil})
	assertEqual(t, all[4999], all[0])
}

func FuzzRows(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, text string) {
		if _, rows := readAll(text); rows.Err() == nil && !strings.Contains(text, "true") {
			t.Errorf("%q passed as complete", text)
		}
	})
}

func BenchmarkRows(b *testing.B) {
	text := longAnswer(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	for rows := newRows(io.NopCloser(strings.NewReader(text))); rows.Next(); {
		_ = rows.Row()
	}
}

func TestBoundsBeyondAllTimestampsLeaveTheRangeOpen(t *testing.T) {
	q := Query{From: time.Date(1000, 1, 1, 0, 0, 0, 0, time.UTC), To: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	assertEqual(t, q.Values().Encode(), "from=-9223372036854775808&prefix=&to=9223372036854775807")
}

func FuzzNumbers(f *testing.F) {
	for _, text := range []string{"0", "230.1", "0.000000001", "999999999999999", "9007199254740993", "1.5e3", "-2", "9223372036854775808"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if want, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(want) {
			assertEqual(t, math.Float64bits((&scanner{rest: []byte(text + "}")}).float()), math.Float64bits(want))
		}
		want, err := strconv.ParseInt(text, 10, 64)
		if s := (scanner{rest: []byte(text + "}")}); !strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r == ',' || r == '}' }) {
			got := s.integer()
			assertEqual(t, []any{got, s.broken}, []any{want, err != nil})
		}
	})
}
