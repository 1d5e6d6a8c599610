package csvimport

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOffsetAfterAZonesNameOrSecondsIsNeverLost(t *testing.T) {
	var samples []sample
	for _, offset := range []string{" GMT-05:00", " (UTC-05:00)", " GMT-5", " UTC-0500", "GMT-5:00", " -05:00"} {
		samples = append(samples, sample{"time;load / 2027-01-06 23:30:00" + offset + ";1", Options{Zone: time.UTC}, "2027-01-07T04:30:00Z"})
	}
	utc, periods := Options{Zone: time.UTC}, Options{Zone: time.UTC, Dash: PeriodEnd}
	check(t, append(samples, []sample{
		{"time;load / 2027-01-06 23:30:00 GMT+01:00;1", utc, "T22:30:00Z"},
		{"time;load / 2027-01-06 23:30:00 -5:00;1", utc, "--dash"},
		{"time;load / 2027-01-06 23:30:00 UTC - 05:00;1", utc, "--dash"},
		{"time;load / 2027-01-06 23:30:00 -5:00;1", Options{Dash: UTCOffset}, "07T04:30:00Z"},
		{"time;load / 2027-01-06 08:00 - 05:00;1", Options{Dash: UTCOffset}, "T13:00:00Z"},
		{"time;load / 2027-01-06 08:00-09:00-05:00;1", utc, "refused"},
		{"time;load / 2027-01-06 04:00:00-05:00;1 / 2027-01-06 05:00:00-06:00;1", periods, "T04:00:00Z / T05:00:00Z"},
		{"time;load / 2027-01-06 04:00 GMT-05:00;1", periods, "T04:00:00Z"},
		{"time;load / 2027-01-06 04:00:00-05:00;1 / 2027-01-06 05:00:00-06:00;1", utc, "--dash"},
		{"time;load / 2027-01-06 04:00:00-05:00;1 / 2027-01-06 05:00:00-05:00;1", utc, "T09:00:00Z / T10:00:00Z"},
	}...))
}

func TestAMissingMarkMatchesUnderEitherDecimalMark(t *testing.T) {
	const text = "time;load / 1801483200;-999,9 / 1801483201;21,5"
	check(t, []sample{
		{text, Options{Decimal: ',', Missing: []string{"-999.9"}}, "{load 21.5}"},
		{strings.ReplaceAll(text, ",", "."), Options{Decimal: '.', Missing: []string{"-999,9"}}, "{load 21.5}"},
	})
}

func TestDatesAloneAreDoubtedInALargeFleetToo(t *testing.T) {
	var text strings.Builder
	for i := range 2 * 1200 {
		fmt.Fprintf(&text, " / m%d,2027-01-05,%d,1.5", i%1200, 7+i/1200)
	}
	check(t, []sample{
		{"meter,date,slot,load" + text.String(), Options{Zone: time.UTC}, "stop: line 2: the date"},
		{"meter,date,Hour,load / a,2027-01-05,7,1.5", Options{Zone: time.UTC}, "stop: line 2: the date"},
	})
}

func TestAnotherHeaderStopsTheImport(t *testing.T) {
	const first, row = "time,voltage,load / 1801483200,230,1", " / 1801483201,230,2"
	check(t, []sample{
		{first + " / time,load,voltage" + row, Options{}, "{load 1} / stop: line 3"},
		{first + " / time;voltage;load" + row, Options{}, "{load 1} / stop: line 3"},
		{first + " / time,kW,V" + row, Options{}, "{load 1} / stop: line 3"},
		{first + "time,load,voltage" + row, Options{}, "stop: line 2"},
		{first + "time,voltage,load" + row, Options{}, "refused: line 2 / {load 2}"},
		{first + " / Timestamp,Voltage,LOAD" + row, Options{}, "{load 1} / {load 2}"},
	})
}

func TestNoRowIsReadAfterALineThatCouldBeAHeader(t *testing.T) {
	const first, row, stops = "time,voltage,load / 1801483200,230,1", " / 1801483201,230,2", "{load 1} / refused: line 3 / stop: line 4: line 3 could be"
	const units, numbered = "time,voltage,load / s,V,kW / 1801483200,230,1 / time,voltage,load", "time,1001,1002 / 1801483200,230,1"
	byNumber := Options{Columns: map[string]string{"load": "1002"}}
	check(t, []sample{
		{first + " / Zeit,Last,Spannung" + row, Options{}, stops},
		{first + " / s,V,W" + row, Options{}, stops},
		{first + " / Timestamp,1.7.0,32.7.0" + row, Options{}, stops},
		{first + " / Timestamp,1.8.10,32.7.00" + row, Options{}, stops},
		{first + " / 0.9.1,1.7.0,32.7.0" + row, Options{}, stops},
		{first + " / Clock,1.0.1.7.0.255,1.0.32.7.0.255" + row, Options{}, stops},
		{first + " / 0-0:1.0.0,1-0:1.7.0,1-0:32.7.0" + row, Options{}, stops},
		{first + " / 15-min interval,Power,Volts" + row, Options{}, stops},
		{first + " / ,Last,2" + row, Options{}, stops},
		{first + "Zeit,Last,Spannung" + row, Options{}, "refused: line 2 / stop: line 3"},
		{first + " / Zeit,Last,Spannung / 1801483201" + row, Options{}, "{load 1} / refused / refused / stop: line 5: line 3"},
		{"time,load,x / 1801483200,1,7 / Zeit,,Last" + row, Options{}, stops},
		{"1801483199,1 / 1801483200,1 / Zeit,Spannung / 1801483201,230", Options{Columns: map[string]string{"time": "1", "load": "2"}}, "{load 1} / " + stops},
		{units + " / s,V,W" + row, Options{}, "{load 1} / refused: line 5 / stop: line 6"},
		{"time,voltage,load / s,V,kW / time,voltage,load / s,V,W" + row, Options{}, "refused: line 4 / stop: line 5"},
		{numbered + " / Zeit,1003,1004" + row, byNumber, stops},
		{numbered + " / 1001,time,1002 / 230,1801483201,2", byNumber, "{load 1} / stop: line 3"},
		{"time,1001,1002 / 0,230,1 / 1003,time,1004 / 230,1,2", Options{Columns: byNumber.Columns, Relative: true}, "{load 1} / stop: line 3"},
	})
}

func TestALineThatCanMisleadNoRowCostsOnlyItself(t *testing.T) {
	const first, row, goesOn = "time,voltage,load / 1801483200,230,1", " / 1801483201,230,2", "{load 1} / refused: line 3 / {load 2}"
	samples := []sample{
		{first + " / Total,mean,sum", Options{}, "{load 1} / refused: line 3"},
		{first + " / Site,north,export / time,voltage,load" + row, Options{}, goesOn},
		{first + " / Meter,E123,Interval,15 / time,voltage,load" + row, Options{}, goesOn},
		{first + " / offline,no link,no link" + row, Options{Missing: []string{"no link"}}, goesOn},
		{"time,1001,1002 / 1801483200,230,1 / ERR,230.5,1.5" + row, Options{Columns: map[string]string{"load": "1002"}}, goesOn},
		{"time,load,note / 1801483200,1,time / 1801483200,1,a,b,c,d / 1801483201,2,", ignoring(Options{}, "note"), goesOn},
	}
	for _, line := range []string{
		"Total,230,1", "offline,,", "ERR,ERR,ERR", "ERR,NA,-", "logger restarted", "# restart, by hand", "2027-02-3x,ERR,1",
		"1801483200,ERR,OVF", "Created,2027-03-05 10:00,by hand", "1801483200,230,1.51801483201,230.1,2",
	} {
		samples = append(samples, sample{first + " / " + line + row, Options{}, goesOn})
	}
	check(t, samples)
}

func TestNoRowPassesForATitleOrAHeader(t *testing.T) {
	by := func(load string, o Options) Options {
		o.Columns, o.Zone = map[string]string{"time": "1", "load": load}, time.UTC
		return o
	}
	const cut = "2027-01-07 04:30:00,500;230;1,25"
	check(t, []sample{
		{"From,2027-01-05 / 1801483200,1 / time,load / 1801483201,2", Options{}, "refused: line 2 / {load 2}"},
		{"20270107043000,2.301E+02 / 20270107043015,1", by("2", Options{}), "{load 230.1} / {load 1}"},
		{"0,1 / 1,2 / 2,2", by("2", Options{Relative: true}), "{load 1} / {load 2} / {load 2}"},
		{cut, by("3", Options{Decimal: ','}), "00.5Z [{load 1.25}]"},
		{cut, by("3", Options{}), "stop: line 1 can be cut at ',' or at ';'; give --decimal"},
		{"Site,7,2027 / " + cut, by("3", Options{Decimal: ','}), "{load 1.25}"},
	})
}

func TestTheUnendedLastLineOfAStreamIsRefused(t *testing.T) {
	const text = "time,load / 1801483200,230.5 / 1801483201,23"
	check(t, []sample{
		{text, Options{Stream: true}, "{load 230.5} / refused: line 3: the input ends within this line"},
		{text + " / ", Options{Stream: true}, "{load 230.5} / {load 23}"},
		{text, Options{}, "{load 230.5} / {load 23}"},
	})
}

func TestAQuietStreamHoldsNoRowForLong(t *testing.T) {
	for text, want := range map[string]struct {
		within time.Duration
		err    string
	}{
		"time;load\n1801483200;230,1;\n\n":         {time.Second, "<nil>"},
		"time,load\n2027-01-05 04:00:00-05:00,1\n": {time.Minute, "<nil>"},
		"time,load\n01/02/2027 10:00,1\n":          {time.Minute, "--date-order"},
		"date,slot,load\n2027-01-05,1,1\n":         {time.Minute, "--time-format"},
	} {
		synctest.Test(t, func(t *testing.T) {
			out, in := io.Pipe()
			go io.WriteString(in, text) //nolint:errcheck // the pipe is open
			defer in.Close()
			defer time.AfterFunc(time.Hour, func() { in.Close() }).Stop()
			start := time.Now()
			r, err := NewReader(out, Options{Fields: []string{"load"}, Meter: "m", Zone: time.UTC, Stream: true})
			if err == nil {
				_, _, err = r.Next()
			}
			if took := time.Since(start); took > want.within || !strings.Contains(fmt.Sprint(err), want.err) {
				t.Errorf("%q gave %v after %v", text, err, took)
			}
		})
	}
}

func TestACellOfTwoLinesIsNotTakenForTwoRows(t *testing.T) {
	const address = `"Flat 2 / 12 Main St, Leeds"`
	check(t, []sample{
		{"meter,address,time,load / m1," + address + ",1801483200,1.5", Options{}, "m1 2027"},
		{"meter,address,time,load,note / m1," + address + `,1801483200,1.5,"seal / broken"`, Options{}, "m1 2027"},
		{"time,address,meter,load,note / 1801483200," + address + `,a,1.5, / 1801483200,x,b,2,"checked: / time, voltage, load, seal" / 1801483200,x,c,3,`, Options{}, "a 2027 / b 2027 / c 2027"},
	})
}

func TestWhatFollowsAHeaderIsToldFromAnother(t *testing.T) {
	const row = " / 1801483200,1,2"
	check(t, []sample{
		{"TIMESTAMP,RECORD,load / TS,RN,kW" + row + " / TIMESTAMP,RECORD,load / TS,RN,kW" + row, Options{}, "{load 2} / {load 2}"},
		{"time,x,Load (kW)" + row + " / time,x,load" + row, Options{Columns: map[string]string{"load": "Load (kW)"}}, "{load 2} / stop: line 3"},
		{"time,1001,1002" + row + " / time,1002,1001" + row, Options{Columns: map[string]string{"load": "1001"}}, "{load 1} / stop: line 3"},
		{"time,1001,1002 / time,1002,1001" + row, Options{Columns: map[string]string{"load": "1001"}}, "stop: line 2"},
		{",load / 1801483200,1.5 / ,voltage / 1801483201,230", Options{Columns: map[string]string{"time": "1"}}, "{load 1.5} / refused: line 3 / stop: line 4"},
		{",load,kvar" + row + " / ,kvar,load" + row, Options{Columns: map[string]string{"time": "1"}}, "{load 1} / refused: line 3 / stop: line 4"},
		{"time,type,load" + row + " / ,TS,2 / ERR,TS,2 / ,TS," + row, Options{}, "{load 2} / refused / refused / {load 2}"},
	})
}

func TestOffsetsThatChangeAreNotTakenForPeriods(t *testing.T) {
	check(t, []sample{
		{"time,load / 2027-01-06T04:00:00-05:00,1 / 2027-01-06T05:00:00-06:00,1", Options{}, "T09:00 / T11:00"},
		{"time,load / 2026-11-01 01:00:00-04:00,1 / 2026-11-01 01:00:00-05:00,1 / 2026-11-01 02:00:00-05:00,1", Options{}, "T05:00 / T06:00 / T07:00"},
	})
}

func TestALineThatIsAHeaderOrSomethingElseStopsUntilAFlagSaysWhich(t *testing.T) {
	const head, row = "time,voltage,load", " / 1801483201,1,230"
	const noted, notedRow = "time,voltage,load,status / 1801483200,230,1,ok", row + ",ok"
	for _, second := range []string{" / Zeit,Last,Spannung", " / Zeit,kW,V", " / s,V,kW / Zeit,Last,Spannung"} {
		check(t, []sample{{head + second + row, Options{}, "refused / --one-header"}, {head + second + row, Options{OneHeader: true}, "{load 230}"}})
	}
	serials := Options{Columns: map[string]string{"load": "1801234568"}, Ignore: []string{"1801234567"}}
	for _, s := range []sample{
		{head + " / 1801483200,230,1,Last,Spannung" + row, Options{}, "refused"},
		{noted + "Zeit,Last,Spannung,Zustand" + notedRow, Options{}, "refused"},
		{"voltage,load,time / 230,1,1801483200Last,Spannung,Zeit / 1,230,1801483201", Options{}, "refused"},
		{head + " / 1801483200,230,1,Zeit,Last,Spannung" + row + ",", Options{Decimal: '.'}, "refused"},
		{noted + ",, / 1801483200,230,1,ok,,Zeit,Last,Spannung" + notedRow + ",,", Options{Decimal: '.'}, "{load 1} / refused"},
		{"time,load,note / 1801483200,1,a,b,c / 1801483201,230,", Options{}, "refused"},
		{head + " / Zeit,1801234569,1801234570" + row, Options{}, "refused"},
		{"time,1801234567,1801234568 / 1801483200,230,1 / Zeit,1801234569,1801234570" + row, serials, "{load 1} / refused"},
	} {
		settled := sample{s.text, s.options, s.want + " / {load 230}"}
		settled.options.OneHeader = true
		s.want += " / --one-header"
		check(t, []sample{s, settled})
	}
}

func TestUnitsAndNotesNeedNoFlag(t *testing.T) {
	const row, goesOn = " / 1801483201,230,2", "refused / {load 2}"
	samples := []sample{
		{"time,voltage,load / TS,Volts,kW / ,Avg,Smp" + row, Options{}, "{load 2}"},
		{"load;time / 1;2027-01-26T21:46:40Z; / 2;2027-01-26T21:46:55Z;", Options{}, "{load 1} / {load 2}"},
		{"load;time;status / 1;1801483200;ok;; / 2;1801483201;ok;;", Options{}, "{load 1} / {load 2}"},
		{"time;load;status / 1;1801483200;1;ok; / 2;1801483201;2;ok;", Options{}, "{load 1} / {load 2}"},
		{"meter,time,load / 1,a,1801483200,1 / 2,a,1801483201,2", Options{}, "{load 1} / {load 2}"},
		{"TIMESTAMP,RECORD,load / TS,RN," + row, Options{}, "{load 2}"},
		{"time,load,note / 1801483200,1,a,b / 1801483201,2,", Options{}, goesOn},
		{"time,load,note / 1801483200,1,fuses 1,2,3 / 1801483201,2,", Options{}, goesOn},
	}
	for _, units := range []string{"s,V,kW", ",[V],[BTU/h]", "Einheit,(kV),MW", "dd.mm.yyyy hh:mm,V AC,%", "UTC,-,W", "string,float64,double", ",in V,in kVA", "----,-------,----", "s,V L-N,kW (avg)", "s,Volts,kW·h"} {
		samples = append(samples, sample{"time,voltage,load / " + units + row, Options{}, "{load 2}"})
	}
	check(t, samples)
}
