package csvimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// tableOf returns a header and n rows.
func tableOf(header string, n int, row func(i int) string) string {
	lines := []string{header}
	for i := range n {
		lines = append(lines, row(i))
	}
	return strings.Join(lines, "\n") + "\n"
}

// checkFaults reads each text both ways. Its first error must hold the given words, which are EOF for a text that is read whole.
func checkFaults(t *testing.T, cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		text = strings.ReplaceAll(text, " / ", "\n")
		options := ignoring(berlinOptions(t), "temperature")
		sameBothWays(t, text, options)
		events, _ := transcript(text, options, true)
		if got := events[slices.IndexFunc(events, func(e string) bool { return !isDigit(e[0]) })]; !strings.Contains(got, want) {
			t.Errorf("%.150q gave %q, want %q", text, got, want)
		}
	}
}

func quarter(i int) time.Time { return time.Date(2027, 1, 5, 0, 15*i, 0, 0, time.UTC) }

func TestRowsThatPassMidnightUnderOneDateStopTheFile(t *testing.T) {
	const head, stop = "meter,date,time,load", "pass midnight"
	ended := func(i int) string { return quarter(i).Format(",2006-01-02,") + quarter(i+1).Format("15:04") + ",1" }
	begun := func(i int) string { return quarter(i).Format(",2006-01-02,15:04") + ",1" }
	lacking := func(i int) string { return fmt.Sprint("m", (i+i/285)%3, ended((i+i/285)/3)) }
	late := func(i int) string { return "a" + begun(80+i+map[int]int{16: 1, 17: 1, 18: -2}[i]) }
	loads := tableOf(head+",temperature", 96, func(i int) string { return "a" + begun(i) + "," })
	checkFaults(t, map[string]string{tableOf(head, 287, lacking): stop, tableOf(head, 30, late): "EOF", loads + "a,2027-01-05,00:00,,4\n": "EOF"})
	checkFaults(t, map[string]string{
		tableOf(head, 96, func(i int) string { return "a" + ended(i) }):                                         stop,
		tableOf(head, 192, func(i int) string { return "a" + ended(191-i) }):                                    stop,
		tableOf(head, 600, func(i int) string { return fmt.Sprint("m", i%3, ended(i/3)) }):                      stop,
		tableOf(head, 96, func(i int) string { return "a,2027-01-05," + quarter(24+i).Format("15:04") + ",1" }): stop,
		"meter,time,load / a,2027-01-05 22:00,1 / a,2027-01-05 23:00,1 / a,2027-01-05 00:00,1":                  stop,
		tableOf(head, 300, func(i int) string { return "a" + begun(i) }):                                        "EOF",
		tableOf(head, 193, func(i int) string { return "a" + begun(192-i) }):                                    "EOF",
		tableOf(head, 192, func(i int) string { return "a" + begun(i%96) }):                                     "EOF",
		tableOf(head, 192, func(i int) string { return "a" + begun(95-i%96) }):                                  "EOF",
		tableOf(head, 192, func(i int) string { return "a" + begun((i+96)%192) }):                               "EOF",
		tableOf(head, 288, func(i int) string { return fmt.Sprint("m", i/96, begun(i%96)) }):                    "EOF",
	})
}

func TestAColumnThatContradictsTheTimeStopsTheFile(t *testing.T) {
	checkFaults(t, map[string]string{
		"meter,date,time,load / a,2027-01-05,2027-01-06 10:00:00,1":                                         "is not on the date",
		"meter,date,time,load / a,06.01.2027,2027-01-06 09:00:00,1 / a,05.01.2027,2027-01-06 10:00:00,1 / ": "is not on the date",
		"meter,date,time,load / a,2027-01-05,1970-01-01T10:00:00Z,1":                                        "is not on the date",
		"meter,date,time,load / a,2027-01-05,2027-01-04T23:00:00Z,1 / a,2027-01-05,2027-01-06 00:00,1":      "EOF",
		"meter,date,time,,load / a,2027-01-05,11:00,AM,1 / b,2027-01-05,01:00,PM,1 / ":                      "has PM",
		"meter,time,half,load / a,2027-01-05 11:00,AM,1 / b,2027-01-05 13:00,PM,1":                          "EOF",
		"meter,time,state,load / a,2027-01-05 14:00,AM,1 / b,2027-01-05 14:00,SP,1":                         "[--ignore state]",
		"meter,time,offset,load / a,2027-01-05 11:00,+01:00,1 / a,2027-07-05 11:00,+01:00,1 / ":             "has +01:00",
		"meter,date,read time,load / a,2027-01-05 00:00:00,07:15,1 / b,2027-01-05 00:00:00,08:15,1":         "all midnight",
		"meter,time,until,load / a,2027-01-05 00:00:00,00:15,1 / a,2027-01-05 00:15:00,00:30,1":             "[--ignore until]",
		"meter,date,,load / a,2027-01-05,07:15,1":                                                           "has no time of day",
	})
	check(t, []sample{
		{"date,time,load / 2027-01-05T00:00:00,10:00,1 / 1/13/2027 12:00:00 AM,10:15,1", Options{Zone: time.UTC}, "01-05T10:00:00Z / 01-13T10:15:00Z"},
		{"date,time,load / 2027-02-01,2027-01-06 10:00,1", Options{Zone: time.UTC, Columns: map[string]string{"date": "none"}}, "01-06T10:00:00Z"},
	})
}

func TestOtherUnitsAndQuantitiesNeverShareAField(t *testing.T) {
	const a, b, several = " / a,1801483200,", " / a,1801484100,", "several quantities"
	logged := func(cells func(i int) string) string {
		return tableOf("meter,time,Art,value", 30, func(i int) string { return fmt.Sprint("a,", 1801483200+i, ",", cells(i)) })
	}
	checkFaults(t, map[string]string{
		"meter,time,load,unit_of_measurement" + a + "2,kW" + b + "2000,W / ":              "in W here",
		"meter,time,load,unit,voltage" + a + "2,kW,230" + b + "2000,W,230 / ":             "in W here",
		"meter,time,load,jednostka" + a + "2,kWh" + b + "2000,Wh / ":                      "in Wh here",
		"meter,time,load,unit,voltage" + a + "2,A,230" + b + "2,C,230 / ":                 "in C here",
		"meter,time,load / #units,,kW" + a + "2 / meter,time,load / #units,,kW" + b + "2": "EOF",
		"meter,time,flow,load" + a + "import,1" + b + "export,5":                          several,
		"meter,time,flow,load" + a + "import,1" + b + "export,-5":                         several,
		"meter,time,phase,load,voltage" + a + "L1,1,230" + b + "L2,5,230":                 several,
		"meter,time,phase,load" + a + "L1,1 / b,1801483200,L2,5":                          several,
		"meter,time,Load+,Load-" + a + "1,5":                                              "--column",
		"meter,time,field,value" + a + "load,1" + b + "load-,5":                           "none of the fields",
	})
	shared := Options{Spare: new(Spare)}
	check(t, []sample{
		{"meter,time,load / #units,,kW" + a + "2 / meter,time,load / #units,,W" + b + "2000", Options{}, "{load 2} / refused / another header"},
		{"meter,time,load,unit" + a + "2,kW", shared, "{load 2}"},
		{"meter,time,load,unit" + b + "2000,W", shared, "stop: line 2: the load is in W here"},
	})
	options := Options{Columns: map[string]string{"load": "value"}}
	if got := readAll(logged(func(i int) string { return []string{"Leistung,1.5", "Spannung,230.5"}[i%2] }), options); !strings.Contains(got, several) {
		t.Errorf("two quantities gave %.200s", got)
	}
	if got := readAll(logged(func(i int) string { return []string{"Nacht,1.5", "Tag,230.5"}[i/10%2] }), ignoring(options, "Art")); strings.Count(got, "{load") != 30 {
		t.Errorf("two tariffs gave %.200s", got)
	}
}

func TestARowThatLostAMiddleCellIsRefusedAmongShortOnes(t *testing.T) {
	with := func(odd string) string {
		return tableOf("meter,time,voltage,load,temperature", 20, func(i int) string {
			cells := []string{"230.5,1.5", "231,1.25,21.5", "229,2.1,21", "230,0.5,22"}[i%4]
			if i == 10 {
				cells = odd
			}
			return fmt.Sprint("a,", 1801483200+i, ",", cells)
		})
	}
	checkFaults(t, map[string]string{with("1.5,21.5"): "line 12", with("230,21.5"): "line 12", with("1.5"): "line 12", with("0,0"): "EOF", with("230,9"): "EOF"})
}

func TestIDsAreNeverChangedInSilence(t *testing.T) {
	const own, rest = "meter,time,end,count,load / ", ",2027-01-05T00:00:00Z,,1,2"
	for _, id := range []string{"1.2345678E7", "#REF!", "#DIV/0!", "<NA>", "(null)", `"12,345,678"`, `"12,345.00"`} {
		checkFaults(t, map[string]string{"meter,time,load / #12,1801483200,1 / 1E7,1801483200,1 / " + id + ",1801483200,1 / ": "line 4: the meter id"})
	}
	checkFaults(t, map[string]string{own + "4711" + rest + " / 4711  " + rest + " / ": "EOF"})
	check(t, []sample{{own + "4711  " + rest + " / '4711" + rest + ` / "=""=1"""` + rest, Options{}, "4711   2027 / refused: line 3: the meter id '4711 / =1 2027"}})
}

func TestFieldsThatDifferInCaseKeepTheirColumns(t *testing.T) {
	events, _ := transcript("meter,time,Load\na,1801483200,1\n", Options{Fields: []string{"load", "Load"}}, false)
	want, _ := transcript("meter,time,other\na,1801483200,1\n", Options{Fields: []string{"load", "other"}}, false)
	if !slices.Equal(events, want) {
		t.Errorf("got %q, want %q", events, want)
	}
}

func TestALabelIsNeitherAMarkNorPartOfItsRowsTime(t *testing.T) {
	for text, want := range map[string]string{
		"meter,from,feeder,region\na,NULL,NULL,NA":                                            "\na,,,NA\n",
		"meter,from,feeder,region\na,NA,NAT,Nan":                                              "\na,,NAT,Nan\n",
		"meter,from,feeder,decommissioned\na,2026-01-01,F1,2026-06-01":                        "end nothing",
		"meter,from,feeder,installed_until\na,2026-01-01,F1,2026-06-01":                       "end nothing",
		"meter,from,feeder,last_day\na,2026-01-01,F1,2026-06-01":                              "end nothing",
		"meter,from,ct_ratio,firmware,warranty_expiry\na,2026-01-01,1:40,2026.3.1,2030-01-01": "[--label ct_ratio,firmware,warranty_expiry]",
		"meter,feeder,changed_at\na,F1,2026-06-01 00:00:00":                                   "[--column from=changed_at] [--label changed_at] [--ignore changed_at]",
		"meter,feeder,x,y\na,F1,open,\nb,F1,Mon 1 Jun 2026,1782900000":                        "[--column from=x --label y] [--column from=y --label x]",
		"meter,feeder,x\na,F1,01.06.26\nb,F1,20260601":                                        "[--label x]",
		"meter,serial,firmware\na,20260601,1.2.30\nb,71828182,1.40.2":                         "b,,71828182,1.40.2\n<nil>",
		"meter,Built,fitted_info,Updated\na,2019-03-01,2020-03-01,2026-06-01":                 "a,,2019-03-01,2020-03-01\n<nil>",
		"meter,from,feeder\na,1900-01-01,F1":                                                  "\na,,F1\n",
		"meter,from,feeder\na,#N/A,F1":                                                        "is no date",
		"meter,from,feeder\na,,#N/A":                                                          "is no value",
		"meter,from,feeder,dbt_valid_to\na,2026-01-01,F1,":                                    "end nothing",
		"meter,from,feeder,hasta\na,2026-01-01,F1,2026-06-01 00:00:00":                        "end nothing",
		"meter,feeder,row_start\na,F1,2026-06-01":                                             "for all time",
		"meter,from,time,feeder\na,2026-01-01,14:00,F1":                                       "time of day",
		"meter,from,Uhrzeit,feeder\na,2026-01-01,14:00,F1":                                    "time of day",
		"meter,from,fitted,firmware,connected_to\na,2026-01-01,2019-03-01,1.2.30,T1":          "[--label fitted,firmware]",
	} {
		var out strings.Builder
		err := CopyLabels(&out, strings.NewReader(text), Options{Zone: time.UTC, Labels: []string{"built"}, Ignore: []string{"updated"}})
		got := out.String() + "<nil>"
		if err != nil {
			got = spellError(err)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}

func TestAColumnIsCheckedThoughItsFirstCellIsBlank(t *testing.T) {
	checkFaults(t, map[string]string{
		"meter,time,half,load / a,2027-01-05 07:00,, / a,2027-01-05 09:00,PM,1":              "has PM",
		"meter,time,load,in / a,1801483200,, / a,1801483201,1,kWh / a,1801483202,1000,Wh / ": "in Wh here",
	})
}

func TestAnOffsetBesideTheTimeIsCheckedInAnySpelling(t *testing.T) {
	checkFaults(t, map[string]string{
		"meter,time,tz,load / a,2027-01-05 07:00,+01,1 / a,2027-01-05 08:00,+02,1 / ":    "has +02",
		"meter,time,x,load / a,2027-01-05 07:00,UTC+1,1 / a,2027-01-05 08:00,-5:00,1 / ": "has -5:00",
		"meter,time,outside,load / a,2027-01-05 07:00,-05,1":                             "EOF",
		"meter,date,time,load / a,2027-01-05T00:00:00Z,08:00,1":                          "has an offset",
		"meter,date,time,load / a,2027-03-28 00:00:00+01:00,08:00,1":                     "EOF",
	})
}

func TestFilesMustAgreeInTheUnitsOfTheirHeaders(t *testing.T) {
	const row = " / a,1801483200,2"
	shared := Options{Spare: new(Spare), Columns: map[string]string{"load": "3"}}
	check(t, []sample{
		{"meter,time,load / ,,kWh" + row, shared, "{load 2}"},
		{"meter,time,Energy [kWh]" + row, shared, "{load 2}"},
		{"meter,time,load / ,,Wh" + row, shared, "in Wh here"},
	})
	shared.Spare = new(Spare)
	check(t, []sample{{"meter,time,Energy [mWh]" + row, shared, "{load 2}"}, {"meter,time,Energy (MWh)" + row, shared, "in MWh here"}})
}

func TestAColumnOfZonesMustBearOutTheGivenOne(t *testing.T) {
	for heading, cells := range map[string][2]string{
		"utc_offset":     {"2|+2|2.0|120|-120|7200|+0200|02:00|+02:00:00", "-5|+1|1|0|+0545|5.5|60|-18000|−5|01:00"},
		"Time Zone":      {"CET|MESZ|cest|Europe/Paris|W. Europe Standard Time", "EST|ET|EET|BST|Z|Europe/London|Eastern Standard Time|(UTC-05:00) Bogota"},
		"zone":           {"CET|CEST|3|WEST|CT|north", "EST|PDT|-5|UTC|America/New_York"},
		"x":              {"EST|-5|CEST|Import/Export", "PST|Asia/Kathmandu|+0545"},
		"region":         {"Central|Eastern|MOUNTAIN|Pacific", "Central Time|Pacific Standard Time"},
		"timezone":       {"(UTC+01:00) Amsterdam|(GMT+02:00) Central European Summer Time|(GMT+02:00) Paris (Europe/Paris)", "(GMT+01:00) British Summer Time|(GMT+01:00) Europe/London|Central|(UTC+02:00) Athens|UTC+01:00"},
		"tou_time_zone":  {"peak|HT|CEST", "EST|Europe/London"},
		"timezone_hrs":   {"+2|2", "-5|1"},
		"TimeZoneId":     {"1|35|Europe/Paris", "Eastern|America/New_York"},
		"zone_temp":      {"-5|-5.5", "UTC-5"},
		"zone_temp_diff": {"0.5|1", "+05:30"},
	} {
		for i, want := range []string{"EOF", "--column zone=none"} {
			for cell := range strings.SplitSeq(cells[i], "|") {
				checkFaults(t, map[string]string{"meter,time," + heading + ",load / a,2027-07-05 08:00," + cell + ",1 / ": want})
			}
		}
	}
	check(t, []sample{{"time,tariff_time_zone,load / 2027-01-05 08:00,peak,1", columns(), "T08:00:00Z"}})
	const text = "time,tz,load / 2027-01-05 08:00,Romance Standard Time,1"
	check(t, []sample{{text, columns(), "has Romance"}, {text, columns("zone", "none"), "T08:00:00Z"}})
}

func TestAShortRowAmongLikeValuesIsReadOnlyIfItsMeterHasNoLongerOne(t *testing.T) {
	with := func(short string) string {
		return tableOf("meter,time,voltage,load,temperature", 20, func(i int) string {
			if i%4 == 1 {
				return fmt.Sprint(short, ",", 1801483200+i, ",230.5,230")
			}
			return fmt.Sprint("a,", 1801483200+i, ",229.5,", 229.5+float64(i%2), ",", 229+i%3)
		})
	}
	checkFaults(t, map[string]string{with("a"): "--short-rows", with("b"): "EOF"})
}

func TestEveryFormOfTimeMayBeginAPeriod(t *testing.T) {
	from := time.Date(2027, 1, 15, 13, 0, 15, 0, time.UTC)
	to := from.Add(15 * time.Minute)
	ends := map[string]string{fmt.Sprint(from.Unix()): fmt.Sprint(to.Unix())}
	for _, layout := range []string{time.RFC3339, time.ANSIC, time.UnixDate, time.RubyDate, "20060102T150405", "20060102T150405Z", "2.1.2006 15:04:05", "2 Jan 2006 3:04:05 PM"} {
		ends[from.Format(layout)] = to.Format(layout)
	}
	for start, end := range ends {
		for _, rest := range []string{"/" + end, " to " + end, "/PT15M"} {
			row := " / " + start + rest + ",1"
			check(t, []sample{{"time,load" + row + row, columns(), "2027-01-15T13:00:15Z / 2027-01-15T13:00:15Z"}})
		}
	}
}
