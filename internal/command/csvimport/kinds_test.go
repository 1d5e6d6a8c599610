package csvimport

import (
	"strings"
	"testing"
	"time"
)

// A sample's lines, and those of what it should give, are separated by " / ". Each line of the result must hold its part.
type sample struct {
	text    string
	options Options
	want    string
}

func check(t *testing.T, samples []sample) {
	t.Helper()
	for _, s := range samples {
		if !strings.Contains(s.text, "meter") && s.options.Columns["meter"] == "" {
			s.options.Meter = "m"
		}
		got := strings.Split(strings.TrimSpace(readAll(strings.ReplaceAll(s.text, " / ", "\n"), s.options)), "\n")
		want := strings.Split(s.want, " / ")
		same := len(got) == len(want)
		for i := 0; same && i < len(want); i++ {
			same = strings.Contains(got[i], want[i]) && strings.HasPrefix(got[i], "refused") == strings.HasPrefix(want[i], "refused")
		}
		if !same {
			t.Errorf("%q gave\n%s\nwant %s", s.text, strings.Join(got, "\n"), s.want)
		}
	}
}

func TestAPeriodIsReadAtItsStartAndNeverAsAnOffset(t *testing.T) {
	local := Options{Zone: paris(t)}
	var samples []sample
	for _, period := range []string{
		"2026-01-20 08:00-08:15", "2026-01-20 08:00 - 09:00", "2026-01-20 08:00–09:00", "2026-01-20 8:00-9:00", "2026-01-20 08:00:00-09:00:00",
		"2026-01-20 08:00 to 09:00", "2026-01-20 08:00 to 2026-01-20 09:00", "20.01.2026 08:00 - 20.01.2026 09:00", "2026-01-20 08:00-2026-01-20 09:00",
		"2026-01-20T07:00Z/2026-01-20T08:00Z", "2026-01-20T08:00+01:00/PT15M", "1/20/2026 8:00 AM - 9:00 AM", "2026-01-20 08:00-24:00",
		"2026-01-20T02:00-05:00", "2026-01-20 02:00:00-05:00", "2026-01-20 08:00 CET", "20260120T070000Z", "20260120 08:00", "20260120080000",
	} {
		samples = append(samples, sample{"time;load / " + period + ";1", local, "2026-01-20T07:00:00Z"})
	}
	check(t, append(samples, []sample{
		{"date,time,load / 20/01/2026,04:00-05:00,1 / 20/01/2026,05:00-06:00,2", local, "T03:00:00Z / T04:00:00Z"},
		{"time,load / 2026-01-20T04:00-05:00,1 / 2026-01-20T05:00-06:00,2", local, "T03:00:00Z / T04:00:00Z"},
		{"time,load / 2026-01-20 04:00-05:00,1 / 2026-01-20 05:00-05:00,2", local, "T09:00:00Z / T10:00:00Z"},
		{"time,load / 2026-01-20 22:00-06:00,1 / 2026-01-21 06:00-22:00,2", local, "20T21:00:00Z / 21T05:00:00Z"},
		{"time,load / 2026-01-20 04:00-05:00,1 / 2026-01-21 04:00-05:00,2", local, "stop: line 2: the time \"2026-01-20 04:00-05:00\" could be a period"},
		{"time,load / 2026-01-20 04:00-05:00,1", Options{Zone: paris(t), Dash: PeriodEnd}, "T03:00:00Z"},
		{"time,load / 2026-01-20 04:00-05:00,1", Options{Dash: UTCOffset}, "T09:00:00Z"},
		{"time,load / 2026-01-20 00:00-00:30,1", Options{}, "--tz"},
		{"time,load / 2026-01-20 04:00:00-04:15,1 / 1/20/2026 1:00-1:30 PM,1 / 2026-01-20 08:00 EST,1", local, "refused / refused / refused"},
		{"date,load / 2026-01-01 to 2026-01-31,1", local, "2025-12-31T23:00:00Z"},
	}...))
}

func TestANumberIsATimeOnlyIfItCanMeanOneThing(t *testing.T) {
	utc, shifted := Options{Zone: time.UTC}, Options{Zone: time.UTC, Relative: true}
	as := func(format string) Options { return Options{Zone: time.UTC, TimeFormat: mustLayout(format)} }
	check(t, []sample{
		{"time,load / 2025031409,1", shifted, "--time-format %Y%m%d%H or --time-format unix"},
		{"time,load / 2503140930,1", utc, "--time-format %y%m%d%H%M or"},
		{"time,load / 2025031409,1 / 2025031424,1", as("%Y%m%d%H"), "2025-03-14T09:00:00Z / 2025-03-15T00:00:00Z"},
		{"time,load / 2025031409,1", as("unix"), "2034-"},
		{"time,load / 1801011200,1", Options{}, "2027-01-27"},
		{"time,load / 202503140930,1", utc, "2025-03-14T09:30:00Z"},
		{"time,load / 250314093000,1", utc, "--time-format %y%m%d%H%M%S"},
		{"time,load / 20250314,1", utc, "2025-03-14T00:00:00Z"},
		{"time,load / 20250314,1", shifted, "--time-format %Y%m%d or --time-format seconds"},
		{"time,load / 0,1 / 2.5,1", shifted, "T00:00:00Z / T00:00:02.5Z"},
		{"time,load / 7,1", utc, "refused: line 2: the time \"7\" is not a date or a Unix time; give --time-format, or --shift-to"},
		{"time,load / 45730.395833,1", shifted, "--time-format excel or --time-format seconds"},
		{"time,load / 45730.395833,1", as("excel"), "2025-03-14T09:30:00Z"},
		{"t_ms,load / 1500,1", Options{Relative: true, Columns: map[string]string{"time": "t_ms"}}, "may not count seconds"},
		{"time,load / 1500,1", as("milliseconds"), "T00:00:01.5Z"},
		{"time,load / 2025-03-14 09:00,1 / 57,1 / 2025031410,1", shifted, "T09:00 / refused / refused"},
		{"date,time,load / 2025-03-14,9,1", shifted, "refused: line 2: the time \"2025-03-14 9\""},
		{"date,time,load / 2025-03-14,9,1", as("%Y-%m-%d %H"), "T09:00:00Z"},
		{"date,time,load / 2025-03-14,1899-12-30 09:00,1", shifted, "refused"},
	})
}

func TestShortDates(t *testing.T) {
	local := Options{Zone: paris(t)}
	in := func(order DateOrder) Options { return Options{Zone: time.UTC, DateOrder: order} }
	check(t, []sample{
		{"time,load / 14/03/25 09:00,1", local, "stop: line 2: the time \"14/03/25 09:00\" has no four-digit year"},
		{"time,load / 14/03/25 09:00,1 / 14-Mar-99 09:00,1", in(DayFirst), "2025-03-14T09 / 1999-03-14T09"},
		{"time,load / 14/03/25 09:00,1", in(YearFirst), "2014-03-25T09"},
		{"time,load / 3/14/25 9:00,1", in(MonthFirst), "2025-03-14T09"},
		{"date,load / 02.07.2025,1 / 13.07.2025,1", local, "2025-07-01T22:00:00Z / 2025-07-12T22:00:00Z"},
		{"date,load / 2025-07-02,1", Options{}, "--tz"},
		{"time,load / 2025-07-02,1 / 2025-07-02 00:15,1", local, "01T22:00:00Z / 01T22:15:00Z"},
		{"date,Uhrzeit,load / 2025-07-02,09:00,1", local, "stop: line 2: the date \"2025-07-02\" has no time of day, but the column \"Uhrzeit\""},
		{"date,slot,load / 2025-07-02,1,5 / 2025-07-02,2,5", local, "line 3 has the same meter and date"},
		{"date,time,load / 2025-07-02,,1", local, "refused"},
		{"time,load / 2025-12-31 24:00,1 / 2025-12-31 24:01,1 / 1/20/2026 13:00 AM,1", local, "2025-12-31T23:00:00Z / refused / refused"},
	})
}

func TestTheHourThatCameTwiceIsToldFromEachMetersOrder(t *testing.T) {
	var samples []sample
	for rows, want := range map[string]string{
		"a01:30 a02:00 a02:30 a02:00 a02:30 a03:00":        "T23:30 / T00:00 / T00:30 / T01:00 / T01:30 / T02:00",
		"a03:00 a02:30 a02:00 a02:30 a02:00 a01:30":        "T02:00 / T01:30 / T01:00 / T00:30 / T00:00 / T23:30",
		"a01:00 b01:00 a02:00 b02:00 a02:00 b02:00":        "T23:00 / T23:00 / T00:00 / T00:00 / T01:00 / T01:00",
		"a02:00 a02:00 a03:00 b01:00 b02:00 b02:00":        "T00:00 / T01:00 / T02:00 / T23:00 / T00:00 / T01:00",
		"a01:00 a02:00 b02:00 a02:00 a03:00 b03:00":        "T23:00 / T00:00 / refused / T01:00 / T02:00 / T02:00",
		"a01:30 a02:00 a02:00 a02:30 a02:30 a03:00":        "T23:30 / refused / refused / refused / refused / T02:00",
		"a01:30 a02:00 a02:30 a02:30 a03:00":               "T23:30 / refused / refused / refused / T02:00",
		"a04:00 a01:00 a02:30 a02:00 a03:00":               "T03:00 / T23:00 / refused / refused / T02:00",
		"a02:00 a02:00":                                    "refused / refused",
		"a02:00CET a02:00CEST a02:00+01:00 a02:00:00+0200": "T01:00 / T00:00 / T01:00 / T00:00",
	} {
		text := "meter,time,load"
		for row := range strings.FieldsSeq(rows) {
			text += " / " + row[:1] + ",2026-10-25 " + row[1:] + ",1"
		}
		samples = append(samples, sample{text, Options{Zone: paris(t)}, want})
	}
	check(t, samples)
}

func TestABrokenRowCostsOnlyItself(t *testing.T) {
	const at = "1801483200"
	check(t, []sample{
		{"time,load,voltage / " + at + ",7.5, / " + at + ",2,500.5, / " + at + ",8,25,", Options{}, "{load 7.5} / refused / refused"},
		{"time,load,voltage / " + at + ",2,500.5, / " + at + ",7.5,", Options{}, "refused / {load 7.5}"},
		{"time,load,voltage / " + at + ",8,25,", Options{}, "more cells than the header"},
		{"time,load,voltage / " + at + ",8,25,", Options{Decimal: '.'}, "[{voltage 25} {load 8}]"},
		{"time,load,voltage / " + at + ",8.5,25, / " + at + ",8,5,,", Options{}, "{load 8.5} / refused"},
		{"time,load / Title,, / 1," + at + ",8", Options{}, "{load 8}"},
		{"time,load, / " + at + ",8,5 / " + at + ",8,fine", Options{}, "refused / {load 8}"},
		{"meter,time,load / \"a," + at + ",1 / b," + at + ",2 / \"c\"," + at + ",3", Options{}, "refused: line 2: a quote / b 2 / c 2"},
		{"time,load,note / " + at + ",1,\"a / " + at + ",2,b\" / " + at + ",3,\"c", Options{}, "refused: line 2 / {load 2} / refused: line 4"},
		{"time,\"long / note\",load / " + at + ",\"two, / lines\",1 / " + at + ",1/2\" pipe,2 / " + at + ",\"big\" one,3 / x,,4", ignoring(Options{}, "long note"),
			"{load 1} / {load 2} / {load 3} / refused: line 7"},
		{at + ",\"seal / broken\",1234567890,1 / " + at + ",ok,1234567891,2", Options{Columns: map[string]string{"time": "1", "meter": "3", "load": "4"}},
			"refused: line 1: a quote / 1234567891"},
		{"time,load / " + strings.Repeat("x", 3<<20) + " / " + at + ",1", Options{}, "refused: line 2: the line is longer / {load 1}"},
	})
}

func TestAFirstCellIsARowsNameOnlyAsRWritesIt(t *testing.T) {
	const at = "1801483200"
	check(t, []sample{
		{"meter,load,time / a,1,25," + at, Options{}, "refused: line 2"},
		{"meter,load,time / \"a\",1,25," + at, Options{}, "refused: line 2"},
		{"meter,load,time / 1,1,25," + at, Options{}, "refused: line 2"},
		{"meter,time,load / north,m1," + at + ",1", Options{}, "refused: line 2"},
		{"time;meter;load;voltage / 0;1234567890;5;230;", Options{}, "refused: line 2"},
		{"meter,load,time / 1,1,25," + at, Options{Decimal: '.'}, "1 2027-02-01T12:00:00Z [{load 25}]"},
		{"meter,time,load, / 1,a," + at + ",1,", Options{}, "a 2027-02-01T12:00:00Z [{load 1}]"},
		{"meter,time,load / 1,a," + at + ",1", Options{}, "a 2027-02-01T12:00:00Z [{load 1}]"},
		{"\"meter\",\"load\",\"time\" / \"x\",1,25," + at, Options{}, "refused: line 2"},
		{"\"meter\",\"load\",\"time\" / \"x\",\"a\",25," + at, Options{}, "a 2027-02-01T12:00:00Z [{load 25}]"},
		{"\"meter\",\"voltage\",\"load\",\"time\" / \"1\",\"a\",230,5," + at, Options{Decimal: '.'}, "a 2027-02-01T12:00:00Z [{voltage 230} {load 5}]"},
		{"\"meter\",\"voltage\",\"status\",\"load\",\"time\" / \"a\",230,5,\"ok\",12," + at, Options{}, "refused: line 2"},
		{"meter,owner,time,load / 4711,Smith, John," + at + ",1", Options{}, "refused: line 2"},
	})
}

func TestOnlyImportedColumnsShowHowNumbersAreSpelt(t *testing.T) {
	const at = " / 1801483200;"
	check(t, []sample{
		{"time;load;version" + at + "2.500;1.7", Options{}, "give --decimal"},
		{"time;load;version" + at + "2.500;1.7" + at + "0,5;1.7", Options{}, "refused / {load 0.5}"},
		{"time;load" + at + "-999,00" + at + "-9,99E2" + at + "999,9" + at + "ERR" + at + "999", Options{Missing: []string{"-999", "999.90", "err"}}, "{load 999}"},
	})
}

func TestColumnsByPosition(t *testing.T) {
	by := func(pairs ...string) Options {
		o := Options{Columns: map[string]string{}}
		for i := 0; i < len(pairs); i += 2 {
			o.Columns[pairs[i]] = pairs[i+1]
		}
		return o
	}
	all := by("time", "1", "meter", "2", "load", "3")
	check(t, []sample{
		{"1801483200,3,2 / 1801483201,3,1", all, "3 2027-02-01T12:00:00Z [{load 2}] / {load 1}"},
		{"1801483200;a;2,5;1,5;0,5 / 1801483201;a;1;1;1", ignoring(all, "4", "5"), "{load 2.5} / {load 1}"},
		{"when,who,what / 1801483200,a,2", all, "{load 2}"},
		{"broken,a,2 / 1801483200,a,3", all, "refused: line 1 / {load 3}"},
		{"1801483200,a,2 / 1801483201,a,3", Options{}, "--column time=1"},
		{"1801483200,a,2 / 1801483201,a,3", by("time", "1801483200", "load", "2"), "seems to have no header"},
		{"time,load,load / 1801483200,1,2", Options{}, "--column load=2 or --column load=3"},
		{"time,load,load / 1801483200,1,2", by("load", "3"), "[{load 2}]"},
		{"time,load,load / 1801483200,1,2", by("voltage", "2"), "[{voltage 1} {load 2}]"},
		{"time,1,2 / 1801483200,5,6", by("load", "2"), "[{load 6}]"},
		{"1801483200,a,2", by("time", "1", "meter", "3", "load", "3"), "two roles"},
	})
}

func TestAnIdThatOnlyLooksRightIsRefused(t *testing.T) {
	var samples []sample
	for _, id := range []string{"a\u00a0b", "a\u200b", "\u200ea", "a\x1f", "a\tb", "=\"a\u00a0\"", "NULL", "123456.0", "'123456.0", `"a"b`, "a\ufffd"} {
		samples = append(samples, sample{"meter,time,load / " + id + ",1801483200,1", Options{}, "refused: line 2: the meter id"})
	}
	check(t, append(samples, []sample{
		{"meter;time;load / =\"007\";1801483200;=\"1\" / \u00a0007\u00a0;1801483200;1 / \ufeff007;1801483200;1", Options{}, "007 2027 / 007 2027 / 007 2027"},
		{"meter,time,load / S\xfcd,1801483200,1", Options{}, "refused: line 2: the meter id \"S\\xfcd\" holds U+FFFD, which does not show; remove it. The row is not UTF-8"},
		{"N\xfamero,time,load", Options{Columns: map[string]string{"meter": "Número"}}, "line 1 is not UTF-8; give the file's --encoding"},
	}...))
}

func TestAnUnnamedLastColumnHidesNoCutNumber(t *testing.T) {
	check(t, []sample{{"time,load,temperature, / 2026-07-01T10:00:00Z,950.5,20, / 2026-07-01T10:00:10Z,1,250.5,20", Options{}, "950.5 / refused"}})
}

func TestDoubledRowsAreNotTakenForTheRepeatedHour(t *testing.T) {
	rows := "time,load"
	for _, hour := range []string{"01", "01", "02", "02", "03", "03"} {
		rows += " / 2026-10-25 " + hour + ":00,1"
	}
	check(t, []sample{{rows, Options{Zone: paris(t)}, "24T23:00 / 24T23:00 / refused / refused / 25T02:00 / 25T02:00"}})
}
