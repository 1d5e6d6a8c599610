package csvimport

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestADayOfAnyLengthThatEndsUnderItsOwnDateStopsTheFile(t *testing.T) {
	zone := berlinOptions(t).Zone
	for _, day := range []time.Time{time.Date(2026, 10, 25, 0, 0, 0, 0, zone), time.Date(2026, 3, 29, 0, 0, 0, 0, zone), time.Date(2026, 5, 5, 0, 0, 0, 0, zone)} {
		var kept, right []string
		for at := day.Add(time.Hour); !at.After(day.AddDate(0, 0, 1)); at = at.Add(time.Hour) {
			kept, right = append(kept, day.Format("a,2006-01-02,")+at.Format("15:04")+",1"), append(right, at.Format("a,2006-01-02,15:04")+",1")
		}
		for want, rows := range map[string][]string{"pass midnight": kept, "EOF": right} {
			falling, n := slices.Clone(rows), len(rows)
			slices.Reverse(falling)
			for _, some := range [][]string{rows, falling, rows[n-3:], rows[n-2:], {rows[n-4], rows[n-2], rows[n-1]}} {
				checkFaults(t, map[string]string{"meter,date,time,load\n" + strings.Join(some, "\n") + "\n": want})
			}
		}
	}
	checkFaults(t, map[string]string{"meter,time,load / a,2027-01-05 23:45,1 / a,2027-01-05 00:00,1 / a,2027-01-06 07:00,1 / a,2027-01-04 12:00,1 / ": "EOF"})
}

func TestAZoneInAHeadersSecondRowIsChecked(t *testing.T) {
	const row = " / a,2026-12-05 12:00,1"
	checkFaults(t, map[string]string{
		"meter,time,load / ,UTC,kW" + row:                                  "its heading",
		"meter,time,load / ,(EST),(kW)" + row:                              "its heading",
		"meter,time,load / ,CET,kW" + row:                                  "EOF",
		"# exported at 09:00 UTC / time,meter,load / 2026-12-05 12:00,a,1": "EOF",
		"meter,time,load / ,yyyy-mm-dd hh:mm,kW" + row:                     "EOF",
		"meter,time,load / ,UTC,kW / a,2026-12-05T12:00:00Z,1":             "EOF",
	})
}

func TestADottedClockIsNoticedUnderAnyHeadingOfClocks(t *testing.T) {
	for _, heading := range []string{"time_of_day", "Clock", "Uhrzeit"} {
		checkFaults(t, map[string]string{"meter;date;" + heading + ";load / a;2026-12-10;23.30.15;1": "has no time of day"})
	}
}

func TestAustraliaHasAnEasternTimeToo(t *testing.T) {
	brisbane, err := time.LoadLocation("Australia/Brisbane")
	if err != nil {
		t.Fatal(err)
	}
	check(t, []sample{{"Eastern Time,load / 2026-12-10 10:00,1", Options{Zone: brisbane, Columns: map[string]string{"time": "1"}}, "12-10T00:00:00Z"}})
}

func TestDailyReadsKeepTheTimeThatStandsBesideTheirDate(t *testing.T) {
	with := func(heading, cell string) string {
		return "meter,date," + heading + ",load / a,2026-12-10," + cell + ",1"
	}
	for _, cell := range []string{"2026-12-10 23:30:00", "2026-12-10T23:30:00Z", "11 PM", "23.30", "2330", "10.12.15", "9.05.30", "10-12-15"} {
		checkFaults(t, map[string]string{with("read_time", cell): "has no time of day", with("ReadingTime", cell): "has no time of day", with("updated_at", cell): "EOF"})
	}
	checkFaults(t, map[string]string{with("read_time", "2026-12-10 00:00:00"): "EOF", with("read_time", "0000"): "EOF", with("read_time", ""): "EOF", with("run_time", "2330"): "EOF"})
	checkFaults(t, map[string]string{with("read_at", "10-DEC-26"): "EOF", with("read_at", "20261210"): "EOF", with("read_at", "1796945400"): "has no time of day"})
	checkFaults(t, map[string]string{with("read_at", "10.12.26"): "EOF", with("read_at", "2026-12-11"): "EOF"})

	timed := with("read_time", "10.12.15")
	given := func(format string, columns map[string]string) Options {
		options := Options{Zone: time.UTC, Columns: columns}
		if format != "" {
			options.TimeFormat = mustLayout(format)
		}
		return options
	}
	check(t, []sample{
		{timed, given("", map[string]string{"time": "date"}), "12-10T00:00:00Z"},
		{timed, given("%Y-%m-%d", nil), "12-10T00:00:00Z"},
		{timed, given("%Y-%m-%d %H.%M.%S", map[string]string{"time": "read_time", "date": "date"}), "12-10T10:12:15Z"},
		{strings.Replace(timed, "date", "Datum", 1), given("", map[string]string{"time": "Datum"}), "has no time of day"},
	})
}

func TestAHeadingThatNamesAnotherZoneStopsTheFile(t *testing.T) {
	for headings, stops := range map[string]bool{
		"timestamp_utc|UTC|DateTimeUtc|utctime|DATETIMEUTC|Time (GMT)|Time GMT-05:00|Zeit (UTC+1)|time_est|Time [EET/EEST]|Time (Europe/London)": true,
		"Time (Eastern Standard Time)|Time (US/Pacific)|timestamp_central":                                                                       true,
		"Time (Central European Time)|Time (AUS Eastern Standard Time)|Time (Pacific SA Standard Time)|Ist-Zeit":                                 false,
		"outcome_time|mgmt_time|Date et heure|Zeit (UTC+2)|MTU (CET/CEST)|Zeit MEZ|Time (Europe/Paris)|Date/Time|time_5":                         false,
	} {
		for heading := range strings.SplitSeq(headings, "|") {
			for cell, local := range map[string]bool{"2026-07-01 12:00:00": true, "2026-07-01": true, "2026-07-01T12:00:00Z": false, "1782900001": false} {
				for _, waived := range []bool{false, true} {
					readings, labels, text := berlinOptions(t), berlinOptions(t), "meter,"+heading+",load\na,"+cell+",1\n"
					readings.Columns, labels.Columns = map[string]string{"time": heading}, map[string]string{"from": heading}
					if waived {
						readings.Columns["zone"], labels.Columns["zone"] = noColumn, noColumn
					}
					events, _ := transcript(text, readings, true)
					err, want := CopyLabels(io.Discard, strings.NewReader(text), labels), stops && local && !waived
					if got := strings.Join(events, "|"); strings.Contains(got, "its heading") != want || strings.Contains(got, "line ") != want || (err != nil) != want {
						t.Errorf("%q, waived %t: the readings gave %q, and the labels %v", text, waived, events, err)
					}
				}
			}
		}
	}
}
