package editors

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const second = int64(time.Second)

var short = Settings{LateWindow: 5 * time.Second, MaxAge: time.Minute, HotRetention: time.Minute, ColdBucket: time.Second, ColdRetention: time.Hour}

// summed returns the summary of the bucket at 100 s, whose first slots have these digits in both fields.
func summed(digits ...uint8) []Row {
	row := Row{Meter: "a", Time: 100 * second}
	for slot, digit := range digits {
		if digit != 0 {
			sum := row.Fields[0].plus(short.value(short.stamp(row.Time, slot), digit))
			row.Count, row.Fields = row.Count+1, [...]Summary{sum, sum}
		}
	}
	return []Row{row}
}

// sound returns a history in which two points are written, the second is corrected and resent, and the first is erased.
func sound() History {
	span := Span{[]string{"a"}, 100 * second, 101 * second}
	first, other := short.stamp(span.From, 0), short.stamp(span.From, 1)
	read := func(at int64, call Call, rows []Row) Read {
		return Read{at * second, at*second + 1, Question{Call: call, Span: span, Step: time.Second}, Answer{Rows: rows, From: span.From, To: span.To}}
	}
	h := History{Settings: short, Meters: span.Meters, Changes: []Change{
		{Kind: Write, Start: 101 * second, End: 102 * second, Lines: []Line{{"a", first, Digits{1, 1}, Stored}, {"a", other, Digits{1, 1}, Stored}}},
		{Kind: Replace, Turn: 1, Hot: true, Start: 104 * second, End: 107 * second, Lines: []Line{{"a", other, Digits{7, 7}, Stored}}},
		{Kind: Write, Start: 108 * second, End: 109 * second, Lines: []Line{{"a", other, Digits{1, 1}, "conflict"}}},
		{Kind: Delete, Turn: 2, Done: true, Start: 110 * second, End: 111 * second, Erased: Span{span.Meters, 0, other}},
	}}
	h.Reads = []Read{
		read(103, ByMeter, summed(1, 1)), read(105, ByMeter, summed(1, 7)), read(106, ByMeter, summed(1, 7)),
		read(112, ByMeter, summed(0, 7)), read(113, Totals, summed(0, 7)), read(114, Listing, []Row{{Meter: "a"}}), read(115, Remains, summed(0, 1)),
	}
	h.Pages = []Page{
		{Start: 107 * second, End: 108 * second, Answer: Answer{Rows: summed(1), From: 90 * second, To: first + 1}},
		{Start: 117 * second, End: 118 * second, Answer: Answer{From: first + 1, To: 112 * second}, Reread: []Read{read(117, Readings, summed(0, 7))}},
	}
	return h
}

func TestTheCheckPassesASoundHistoryAndFindsEachFault(t *testing.T) {
	if broken := Check(sound()).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
	for name, c := range map[string]struct {
		word  string
		plant func(*History)
	}{
		"a lost point":                     {"lost", func(h *History) { h.Reads[0].Rows = summed(1) }},
		"a correction before it was sent":  {"changed", func(h *History) { h.Reads[0].Rows = summed(1, 7) }},
		"an old value after a new one":     {"changed", func(h *History) { h.Reads[2].Rows = summed(1, 1) }},
		"an erased point":                  {"changed", func(h *History) { h.Reads[3].Rows = summed(1, 7) }},
		"an erasure beyond its end":        {"lost", func(h *History) { h.Reads[3].Rows = nil }},
		"both versions in one summary":     {"invented", func(h *History) { h.Reads[3].Rows[0].Fields[0] = One(7 * 256).plus(256) }},
		"an erased point in a count":       {"invented", func(h *History) { h.Reads[3].Rows[0].Count++ }},
		"a row that comes twice":           {"doubled", func(h *History) { h.Reads[3].Rows = slices.Repeat(summed(0, 7), 2) }},
		"an erased minimum in a total":     {"changed", func(h *History) { h.Reads[4].Rows[0].Fields[1].Min = 1 }},
		"an unlisted meter":                {"changed", func(h *History) { h.Reads[5].Rows = nil }},
		"an erased value in a file":        {"changed", func(h *History) { h.Reads[6].Rows = summed(1, 7) }},
		"an accepted resend":               {"refused", func(h *History) { h.Changes[2].Lines[0].Outcome = Stored }},
		"a refused correction of hot time": {"refused", func(h *History) { h.Changes[1].Lines[0].Outcome = "conflict" }},
		"a feed with no word of the edits": {"lost", func(h *History) { h.Pages[1].Reread = nil }},
		"an erased point in the feed":      {"changed", func(h *History) { h.Pages[1].Rows = summed(1) }},
	} {
		h := sound()
		c.plant(&h)
		if broken := Check(h).Broken; !slices.ContainsFunc(broken, func(s string) bool { return strings.HasPrefix(s, c.word) }) {
			t.Errorf("%s gives %q", name, broken)
		}
	}
}
