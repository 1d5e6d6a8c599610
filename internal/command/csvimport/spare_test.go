package csvimport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// readInputs reads texts as one import does, and returns how many points they have and the verdict on their columns.
func readInputs(t *testing.T, options Options, texts ...string) (points int, verdict error) {
	t.Helper()
	options.Fields, options.Spare = []string{"voltage", "load"}, &Spare{Deferred: true}
	for _, text := range texts {
		events, _ := transcript(strings.ReplaceAll(text, " / ", "\n"), options, true)
		points += len(slices.DeleteFunc(events, func(e string) bool { return !strings.HasSuffix(e, "]") || !isDigit(e[0]) }))
	}
	return points, options.Spare.Err()
}

func TestAColumnThatVariesForAMeterIsAskedAboutWhateverItHolds(t *testing.T) {
	const rows = 3000
	kinds, rng := []string{"czynna", "bierna"}, rand.New(rand.NewPCG(1, 1))
	for name, cell := range map[string]func(i int) any{
		"turns":           func(i int) any { return kinds[i/3%2] },
		"a random order":  func(int) any { return kinds[rng.IntN(2)] },
		"long turns":      func(i int) any { return kinds[2*i/rows] },
		"the last row":    func(i int) any { return kinds[i/(rows-1)] },
		"a flag or none":  func(i int) any { return []string{"", "E"}[i/(rows-1)] },
		"numbers":         func(i int) any { return i / 3 % 2 },
		"a measurement":   func(i int) any { return 20.5 + float64(i%7) },
		"a rising number": func(i int) any { return i },
	} {
		text := tableOf("meter,time,x,load", rows, func(i int) string { return fmt.Sprint("m", i%3, ",", 1801483200+i, ",", cell(i), ",1") })
		if _, err := readInputs(t, Options{}, text); err == nil || !strings.HasSuffix(spellError(err), "[--ignore x]") {
			t.Errorf("%s gave %v", name, err)
		}
		if got := readAll(text, Options{}); !strings.HasPrefix(got, "stop: these columns") {
			t.Errorf("%s gave points before its error: %.100s", name, got)
		}
		if points, err := readInputs(t, ignoring(Options{}, "X"), text); points != rows || err != nil {
			t.Errorf("%s gave %d points when ignored, and %v", name, points, err)
		}
	}
}

func TestOnlyAColumnThatIsConstantForAllMetersNeedsNoFlag(t *testing.T) {
	for heading, cells := range map[string][]string{
		"state": {"MA", "VA"}, "type": {"consumption", "generation"}, "phase": {"L1", "L2"}, "business_unit": {"north", "south"}, "": {"a", "b"}, "x": {"", "1"},
		"rodzaj": {"czynna", "bierna"}, "quantity": {"active power", "reactive power"},
	} {
		text := tableOf("meter,time,"+heading+",voltage,load", 900, func(i int) string { return fmt.Sprint("m", i%6, ",", 1801483200+i, ",", cells[i%2], ",230,1") })
		if _, err := readInputs(t, Options{}, text); err == nil || !strings.Contains(err.Error(), "several quantities") {
			t.Errorf("%q gave %v", heading, err)
		}
		text = strings.ReplaceAll(text, ","+cells[1]+",230", ","+cells[0]+",230")
		if points, err := readInputs(t, Options{}, text, text); points != 1800 || err != nil {
			t.Errorf("%q gave %d points and %v", heading, points, err)
		}
	}
	check(t, []sample{
		{"time,load,note / 1801483200,1,NULL / 1801483201,2,", Options{}, "{load 1} / {load 2}"},
		{"time,load,status / 1801483200,1,valid / 1801483200,, / 1801483201,2,valid", Options{}, "{load 1} / {load 2}"},
		{"time,field,value,phase / 1801483200,load,1,all / 1801483200,voltage,230,L1", Options{}, "{load 1} / {voltage 230}"},
	})
}

func TestTheInputsOfOneCommandAreComparedAndAllTheirColumnsNamed(t *testing.T) {
	const a, b = " / a,1801483200,", " / a,1801483260,"
	for _, c := range []struct{ first, second, want string }{
		{"meter,time,load,kind" + a + "1,P", "Kind,meter,time,load / Q,a,1801483260,2", `"P" and "Q"`},
		{"meter,time,load,x" + a + "1,P" + b + "1,Q", `meter,time,load,"y, z",` + a + "1,P," + b + "1,Q,", `[--ignore x,"y, z"]`},
		{"meter,time,,load" + a + "P,1", "meter,time,,load" + b + "Q,1", "[--ignore 3]"},
		{"meter,time,load,UNITS" + a + "1,kWh", "meter,time,load,UNITS / b,1801483200,2,therms", "in therms here, but in kWh"},
		{"meter,time,load,uom" + a + "1,72", "meter,time,load,uom / b,1801483200,2,169", "in 169 here, but in 72"},
		{"meter,time,load,jednostka" + a + "1,CCF", "meter,time,load,jednostka / b,1801483200,2,kWh", "in kWh here, but in CCF"},
		{"meter,time,load / ,,kWh" + a + "1", "meter,time,load,Einheit" + b + "2,Wh", "in Wh here, but in kWh"},
		{"Unit: kWh / meter,time,load" + a + "1", "Einheit:,Wh, / meter,time,load" + b + "2", "in Wh here, but in kWh"},
		{"# unit,kWh / meter,time,load" + a + "1", "meter,time,load,unit" + b + "2,therms", "in therms here, but in kWh"},
	} {
		if _, err := readInputs(t, Options{}, c.first, c.second); err == nil || !strings.Contains(spellError(err), c.want) {
			t.Errorf("%q and %q gave %v, want %s", c.first, c.second, err, c.want)
		} else if _, asks := errors.AsType[*Question](err); asks == strings.Contains(c.want, "here") {
			t.Errorf("only a difference of units has no answer, but %q gave %T", c.second, err)
		}
	}
}

func TestAUnitMustNotContradictTheNameOfItsField(t *testing.T) {
	for _, c := range []struct {
		text, ignored string
		stops         bool
	}{
		{"time,kwh,unit\n1801483200,1000,Wh\n", "", true},
		{"time,field,value,unit\n1801483200,import_kwh,1,MWh\n", "", true},
		{"time,kwh,unit\n1801483200,1,Wh\n", "unit", false},
		{"time,kwh,unit\n1801483200,1,KWH\n", "", false},
		{"time,kwh,unit\n1801483200,1,kW h\n", "", false},
		{"time,load,unit\n1801483200,1,W\n", "", false},
	} {
		options := Options{Meter: "a", Fields: []string{"load", "kwh", "import_kwh"}}
		if c.ignored != "" {
			options = ignoring(options, c.ignored)
		}
		events, _ := transcript(c.text, options, false)
		if got := strings.Join(events, "\n"); strings.Contains(got, "not converted") != c.stops || strings.Contains(got, "a1801483200") == c.stops {
			t.Errorf("%q gave %s", c.text, got)
		}
	}
}

func TestRowNumbersMayRiseAndNothingElse(t *testing.T) {
	with := func(number func(i int) int) string {
		return tableOf(",meter,time,load", 900, func(i int) string { return fmt.Sprint(number(i), ",a,", 1801483200+i, ",1") })
	}
	filtered := with(func(i int) int { return 3 * i })
	if points, err := readInputs(t, Options{}, filtered, filtered); points != 1800 || err != nil {
		t.Errorf("got %d points and %v", points, err)
	}
	checkFaults(t, map[string]string{filtered: "EOF", with(func(i int) int { return i % 2 }): "[--ignore 1]", with(func(i int) int { return i % 800 }): "[--ignore 1]"})
}

func TestAnIgnoredColumnIsNotLookedAt(t *testing.T) {
	utc := Options{Zone: time.UTC}
	check(t, []sample{
		{"time,voltage,load / 1801483200,x,1", ignoring(utc, "voltage"), "[{load 1}]"},
		{"time,load,unit / 1801483200,1,4B / 1801483201,2,5C", ignoring(utc, "unit"), "{load 1} / {load 2}"},
		{"time,tz,load / 2027-01-05 08:00,CET,1", ignoring(utc, "tz", "absent"), "T08:00:00Z"},
		{"time,[Wh],[Wh] / 1801483200,1,5 / 1801483201,2,6", ignoring(columns("load", "2"), "[Wh]"), "{load 1} / {load 2}"},
		{"time,load,7 / 1801483200,1,5 / 1801483201,2,6", ignoring(columns("time", "1"), "7"), "{load 1} / {load 2}"},
		{"time,voltage,load / 1801483200,230,1", ignoring(utc, "2"), "[{voltage 230} {load 1}]"},
		{"date,Uhrzeit,load / 2027-01-05,08:00,1 / 2027-01-05,09:00,1", utc, "has no time of day"},
	})
}

func TestAFieldThatSpellsARoleLeavesItItsColumn(t *testing.T) {
	for text, want := range map[string]string{
		"ts,meter_id,load\n1801483200,a,1\n":      "ts,meter_id,load",
		"ts,meter_id,load,Ts\n1801483200,a,1,2\n": "ts,meter_id,load,other",
	} {
		got, _ := transcript(text, Options{Fields: []string{"load", "Ts", "MeterId"}}, false)
		_, rows, _ := strings.Cut(text, "\n")
		if same, _ := transcript(want+"\n"+rows, Options{Fields: []string{"load", "other"}}, false); !slices.Equal(got, same) {
			t.Errorf("%q gave %q, want %q", text, got, same)
		}
	}
}

func TestARowWithNoValueIsSkippedThoughItHasNoTime(t *testing.T) {
	check(t, []sample{
		{"meter;time;load;x / a;1801483200;1;5 / ;;;6 / a;NULL;NULL;7 / a;1801483201;2;5", Options{}, "{load 1} / {load 2}"},
		{"date;time;load;x / 2026-03-29;01:00;1;5 / ;;;6 / 2026-03-29;02:15;;5 / 2026-10-25;02:15;;5", Options{Zone: paris(t)}, "{load 1}"},
		{"time;load / 1801483200;1 / ;2", Options{}, "{load 1} / refused: line 3"},
	})
}

func TestTitlesNeedNoHeaderBelowThem(t *testing.T) {
	byPosition := columns("time", "1", "load", "2")
	const comments = "# source:;logger / # title:;Heat pump / # from:;1801483200000 / # min:;1801483200000; => ;1 / # rows:;2"
	check(t, []sample{
		{comments + " / 1801483200000;1;1 / 1801483260000;2;1", byPosition, "{load 1} / {load 2}"},
		{comments + " / 1801483200000;1 / 1801483260000;2", byPosition, "{load 1} / {load 2}"},
		{"Site;Mill Lane / Serial;4711 / 1801483200;1;ok / 1801483260;2;ok", byPosition, "{load 1} / {load 2}"},
		{"Serial:,4711 / 1801483200,1,ok", byPosition, "{load 1}"},
		{"time,load / 1801483200,1,5", byPosition, "refused: line 2"},
		{"18014832OO;1 / 1801483260;2;ok", byPosition, "refused: line 1 / {load 2}"},
	})
}
