package csvimport

import (
	"strings"
	"testing"
	"time"
)

func columns(pairs ...string) Options {
	o := Options{Columns: map[string]string{}, Zone: time.UTC}
	for i := 0; i < len(pairs); i += 2 {
		o.Columns[pairs[i]] = pairs[i+1]
	}
	return o
}

func TestAWeekdayIsReadAndChecked(t *testing.T) {
	local := Options{Zone: paris(t)}
	as := func(format string) Options { return Options{Zone: paris(t), TimeFormat: mustLayout(format)} }
	var samples []sample
	for _, text := range []string{
		"Tue Mar  2 13:05:00 2027", "Tue Mar 2 13:05:00 CET 2027", "Tue Mar 02 12:05:00 +0000 2027", "Tue Mar  2 01:05:00 PM CET 2027", "Tue  2 Mar 12:05:00 GMT 2027",
		"Tue, 02 Mar 2027 12:05:00 GMT", "Tue, 2 Mar 2027 07:05:00 -0500", "Tuesday, March 2, 2027 1:05 PM", "Tuesday, March 2nd, 2027 at 1:05 PM",
		"Tue Mar 02 2027 13:05:00 GMT+0100 (Central European Standard Time)", "Tue 2027-03-02 13:05:00 CET", "2027-03-02 Tue 13:05", "2027/03/02(Tue) 13:05",
		"2027-03-02 13:05, Tuesday", "TUES. 2 MAR 2027 13:05", "Tu 2027-03-02T12:05:00Z", "Mar 2 13:05:00 2027", "Tue 2 Mar 2027 13:05 - Wed 3 Mar 2027 13:05",
	} {
		samples = append(samples, sample{"time;load / " + text + ";1", local, "2027-03-02T12:05:00Z"})
	}
	check(t, append(samples, []sample{
		{"date,time,load / Sat 13/02/2027,24:00,1", local, "2027-02-13T23:00:00Z"},
		{"date,load / \"Wednesday, 3 March 2027\",1", local, "2027-03-02T23:00:00Z"},
		{"time,load / Wed Mar  2 13:05:00 2027,1 / Wed Mar  3 13:05:00 2027,2", local, "refused: line 2: the time \"Wed Mar  2 13:05:00 2027\" says Wednesday, but 2 March 2027 is a Tuesday / {load 2}"},
		{"time,load / Tue 02/03/2027 13:05,1", Options{Zone: time.UTC, DateOrder: MonthFirst}, "refused: line 2: the time \"Tue 02/03/2027 13:05\" says Tuesday"},
		{"time,load / Tue Mar  2 13:05:00 2027,1 / Mon Mar  2 13:05:00 2027,1", as("%a %b %d %H:%M:%S %Y"), "2027-03-02T12:05:00Z / refused"},
		{"time;load / Di 02.03.2027 13:05;1", as("%a %d.%m.%Y %H:%M"), "2027-03-02T12:05:00Z"},
		{"time;load / Tuesday March 2 2027 12h UTC;1", as("%A %B %e %Y %Hh %Z"), "2027-03-02T12:00:00Z"},
	}...))
}

func TestQuotesAreNoPartOfAnId(t *testing.T) {
	const point = "007 2027-02-01T12:00:00Z [{load -1.5}]"
	samples := []sample{
		{"'meter','note','time','load' / '007','Smith, J','2027-02-01 12:00:00Z','-1.5'", Options{}, point},
		{"meter,time,load / '007,'1801483200,'-1.5 / \"'007\",1801483200,-1.5 / \"'007'\",1801483200,-1.5 /  '007' ,1801483200,-1.5", Options{}, point + " / " + point + " / " + point + " / " + point},
		{"meter;time;load / 'O''Neil;2';1801483200;1 / O'Neil;1801483200;1 / 'A12;1801483200;1", Options{}, "O'Neil;2 2027 / O'Neil 2027 / A12 2027"},
		{"meter,time,load,note / '007,1801483200,-1.5,the Joneses'", Options{}, "refused: line 2"},
	}
	for _, id := range []string{"a'", `a"`, `"""a"""`, "“a”", "‘a’", "`a`", "b'a'", "'s-Gravenhage", `'O\'Neil'`, "''"} {
		samples = append(samples, sample{"meter,time,load / " + id + ",1801483200,1", Options{}, "refused: line 2: the meter id"})
	}
	check(t, samples)
}

func TestAHeaderMayHaveSeveralRows(t *testing.T) {
	const row, point = " / 1801483200,230,1.5", "2027-02-01T12:00:00Z [{voltage 230} {load 1.5}]"
	var samples []sample
	for _, header := range []string{
		"time,voltage,load / ,V,kW",
		"time,voltage,load / UTC,Volt,horsepower",
		"TOA5,Site,CR1000,1234 / time,voltage,load / TS,Volts,furlongs / ,Avg,Smp",
		"time,voltage,load / Description,Phase to neutral,Whole house / Serial,2130012345,2130012346 /  / Unit,V,kW",
		"time,voltage,load / ,Phase A,Total",
		",voltage,load / ,mean,mean / time,,",
		"time,Phase A,Phase A / ,voltage,load",
		"time,voltage,load / # logger started",
		",load, / time,voltage,load",
	} {
		samples = append(samples, sample{header + row, Options{}, point}, sample{header + row + " / " + header + row, Options{}, point + " / " + point})
	}
	const inverter = "sep=, / Interval,300 /  / ,Roof,Roof / ,2130012345,2130012345 / ,Grid.U,Grid.P / ,Analog,Analog / DD.MM.YYYY hh:mm,[V],[W]"
	check(t, append(samples, []sample{
		{inverter + row, columns("time", "1", "voltage", "2", "load", "3"), point},
		{inverter + row, columns("time", "1", "voltage", "Grid.U", "load", "Grid.P"), point},
		{inverter + row, columns("time", "DD.MM.YYYY hh:mm", "voltage", "Grid.U", "load", "Grid.P"), point},
		{"Site,north,export / time,voltage,load / Zeit,Spannung,Last" + row, columns("time", "1", "voltage", "2", "load", "3"), point},
		{"time,voltage,load / ,230,1.5" + row, Options{}, "refused: line 2 / " + point},
		{"time,voltage,load / 1 Dez,230,1.5 / s,V,kW" + row, Options{}, "refused: line 2 / refused: line 3 / stop"},
		{"time,voltage,load / ,kW,V" + row, Options{}, "refused: line 2 / --one-header"},
	}...))
}

func TestShortRowsAreReadWhereTheyAreTheFilesHabit(t *testing.T) {
	const head, at = "time,voltage,load", " / 1801483200,"
	const full, both = at + "230,1.5", "[{voltage 230} {load 1.5}]"
	check(t, []sample{
		{head + ",note" + full + full, Options{}, both + " / " + both},
		{head + ",note" + full + ",ok" + full + full + ",ok", ignoring(Options{}, "note"), both + " / " + both + " / " + both},
		{head + ",note" + at + "231" + full + full + ",ok" + at + "232 / ", ignoring(Options{}, "note"), "[{voltage 231}] / " + both + " / " + both + " / [{voltage 232}]"},
		{head + at + "23" + full, Options{}, "refused: line 2: the row has 2 cells separated by ',', but the header has 3; if it lacks only empty cells at its end, give --short-rows / " + both},
		{head + at + "231" + full, Options{ShortRows: true}, "[{voltage 231}] / " + both},
		{head + ",pf" + at + "1.5,0.9" + full + ",0.9", Options{}, "refused / " + both},
		{head + at + "1.5" + at + "1.6" + at + "230,", Options{}, "refused / refused / [{voltage 230}]"},
		{head + ",note" + full + full + at + "23", Options{}, both + " / " + both + " / refused"},
		{"time,load,note" + at + "950.5" + at + "1,250.5" + at + "7 / ", Options{}, "{load 950.5} / refused / {load 7}"},
		{head + full + " / Zeit,Last" + at + "1.5" + at + "1.6 / ", Options{}, both + " / refused / refused / refused"},
		{"time,load,note" + at + "1" + at + "2Zeit,Spannung" + at + "230 / ", Options{}, "{load 1} / refused / stop"},
		{"time,load,meter" + at + "1" + at + "2 / ", Options{ShortRows: true}, "refused / refused"},
		{"1801483199,230" + full, columns("time", "1", "voltage", "2", "load", "3"), "refused: line 1 / " + both},
	})
}

func TestAColumnMayNameEachRowsField(t *testing.T) {
	const at, both = " / 1801483200,", "[{voltage 230.5}] / [{load 1.5}]"
	const rows, german = at + "voltage,230.5" + at + "Load,1.5", "time,Art,Wert" + at + "Spannung,230.5" + at + "Leistung,1.5"
	const influx = "#datatype,string,dateTime:RFC3339,double,string,string / ,result,_time,_value,_field,_measurement / ,_result,1801483200,230.5,voltage,m /  / " +
		"#datatype,string,dateTime:RFC3339,long,string,string / ,result,_time,_value,_field,_measurement / ,_result,1801483201,1.5,load,m"
	repeated := "time,field,value"
	for _, hour := range []string{"01", "02", "02", "03"} {
		repeated += " / 2026-10-25 " + hour + ":00,load,1 / 2026-10-25 " + hour + ":00,voltage,1"
	}
	check(t, []sample{
		{"time,field,value" + rows, Options{}, both},
		{"time,Variable,Value" + rows, Options{}, both},
		{influx, Options{}, both},
		{influx, columns("load", "_value"), both},
		{"time,what,kW" + rows, columns("field", "what", "load", "kW"), both},
		{german, columns("field", "Art", "value", "Wert", "voltage", "Spannung", "load", "Leistung"), both},
		{"1801483200,2,230.5" + at + "3,1.5", columns("time", "1", "field", "2", "value", "3", "voltage", "2", "load", "3"), both},
		{"time,metric,value" + at + "U,230.5" + at + "P,1.5" + at + "load,7", columns("voltage", "U", "load", "P"), both + " / refused"},
		{"time,field,value" + at + "humidity,40" + rows, Options{}, "refused: line 2: \"humidity\" in the column field is none of the fields / " + both},
		{"time,field,load" + at + "north,1.5", Options{}, "{load 1.5}"},
		{"time,quantity,load" + rows, Options{}, both},
		{"time,field,value,unit" + at + "load,1.5,kW" + at + "voltage,230,V" + at + "load,1500,W" + at + "load,2,KW", Options{}, "stop: line 4: the load is in W here"},
		{"time,field,value,unit" + at + "load,1.5,kW" + at + "voltage,230,V" + at + "load,2,KW", Options{}, "{load 1.5} / {voltage 230} / {load 2}"},
		{"time,what,load" + rows, columns("value", "what"), "stop: line 1: --column value=what needs"},
		{repeated, Options{Zone: paris(t)}, "T23:00 / T23:00 / T00:00 / T00:00 / T01:00 / T01:00 / T02:00 / T02:00"},
	})
}

func TestSeveralQuantitiesAreNeverStoredAsOne(t *testing.T) {
	const first, second, mixed = " / 1801483200,", " / 1801483201,", "several quantities"
	asLoad := columns("load", "x")
	check(t, []sample{
		{"time,what,x" + first + "load,1.5" + second + "voltage,230", asLoad, mixed},
		{"time,what,x" + first + "voltage,230", asLoad, mixed},
		{"time,what,x" + first + "Active Power,1.5" + second + "L1 Volts,230", asLoad, mixed},
		{"time,what,x" + first + "kW,1.5" + second + "V,230", asLoad, "in V here"},
		{"time,what,x" + first + "1-0:1.7.0,1.5" + second + "1-0:32.7.0,230", asLoad, mixed},
		{"time,channel,x" + first + "1,1.5" + second + "2,230", asLoad, mixed},
		{"time,Art,x" + first + "Leistung,1.5" + first + "Spannung,230", asLoad, "[--ignore Art]"},
		{"time,channel,x" + first + "1,1.5" + second + "2,2", ignoring(asLoad, "channel"), "{load 1.5} / {load 2}"},
		{"time,field,x" + first + "power,1.5" + second + "power,2", asLoad, "{load 1.5} / {load 2}"},
		{"time,quality,x" + first + "A,1.5" + second + "F,2", asLoad, "[--ignore quality]"},
		{"time,meter,what,x" + first + "a,Active Power,1.5" + first + "b,L1 Volts,230", asLoad, mixed},
		{"time,meter,flow,x" + first + "a,delivered,1.5" + first + "b,received,2", asLoad, mixed},
		{"time,meter,channel,x" + first + "a,1,1.5" + first + "b,2,230", asLoad, mixed},
		{"time,meter,type,x" + first + "a,house,1.5" + first + "b,shop,2", asLoad, mixed},
	})
}

func TestASecondQuantityStopsTheImportBeyondTheLookAheadToo(t *testing.T) {
	o := columns("load", "x")
	o.Meter = "m"
	got := readAll("time,what,x\n"+strings.Repeat("1801483200,power,1\n", maxLookAhead)+"1801483201,voltage,230\n", o)
	if last := got[strings.LastIndexByte(got, '\n')+1:]; strings.Contains(got, "{load 230}") || !strings.Contains(last, "several quantities") {
		t.Errorf("the import ended with %q", last)
	}
}

func TestATitleThatComesAgainWithoutTheHeaderMayBeOne(t *testing.T) {
	const title = "Zeit,Last,Spannung"
	check(t, []sample{{title + " / time,voltage,load / 1801483200,230,1 / " + title + " / 1801483201,1,230", Options{}, "{load 1} / stop: line 5: line 4 could be another header"}})
}
