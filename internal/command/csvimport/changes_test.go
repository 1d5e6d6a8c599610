package csvimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// checkInstants reads rows for several meters, in each usual order. The rows are spelt times, and each must give its instant.
func checkInstants(t *testing.T, options Options, spelt []string, instants []time.Time, alsoBackward bool) {
	t.Helper()
	const meters = 3
	options.Fields = []string{"voltage", "load"}
	for _, byTime := range []bool{false, true} {
		var rows, want []string
		for n := range meters * len(spelt) {
			meter, i := n/len(spelt), n%len(spelt)
			if byTime {
				meter, i = n%meters, n/meters
			}
			rows = append(rows, fmt.Sprint("m", meter, ",", spelt[i], ",", i))
			want = append(want, fmt.Sprintf("m%d %s [{load %d}]", meter, instants[i].UTC().Format(time.RFC3339), i))
		}
		for backward := range 2 {
			if backward == 1 && !alsoBackward {
				break
			}
			text := "meter,time,load\n" + strings.Join(rows, "\n") + "\n"
			sameBothWays(t, text, options)
			got := strings.Split(readAll(text, options), "\n")
			if i := slices.IndexFunc(want, func(line string) bool { return !slices.Contains(got, line) }); i >= 0 {
				t.Errorf("in %s, by time %t, backward %d: got %q, want %q", options.Zone, byTime, backward, got[min(i, len(got)-1)], want[i])
			}
			slices.Reverse(rows)
			slices.Reverse(want)
		}
	}
}

// daysOfChange returns the start of the day before each of 2026 that has 23 or 25 hours, in some zones.
func daysOfChange(t *testing.T) (eves []time.Time) {
	for _, name := range []string{"Europe/Madrid", "Europe/London", "America/Chicago", "Australia/Sydney"} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for day := time.Date(2026, 1, 1, 0, 0, 0, 0, zone); day.Year() == 2026; day = day.AddDate(0, 0, 1) {
			if day.AddDate(0, 0, 1).Sub(day) != wholeDay {
				eves = append(eves, day.AddDate(0, 0, -1))
			}
		}
	}
	return eves
}

func TestNumberedHoursCountFromMidnightOnADayOfChange(t *testing.T) {
	for _, eve := range daysOfChange(t) {
		for first := range 2 {
			var spelt []string
			var instants []time.Time
			for days := range 3 {
				day := eve.AddDate(0, 0, days)
				for hour := range int(day.AddDate(0, 0, 1).Sub(day).Hours()) {
					spelt = append(spelt, fmt.Sprint(day.Format("02/01/2006 "), hour+first))
					instants = append(instants, day.Add(time.Duration(hour+first)*time.Hour))
				}
			}
			for _, format := range []string{"%d/%m/%Y %H", "%d/%m/%Y %N"} {
				checkInstants(t, Options{Zone: eve.Location(), TimeFormat: mustLayout(format)}, spelt, instants, true)
			}
		}
	}
}

func TestIntervalsMayEndByEitherClock(t *testing.T) {
	for _, eve := range daysOfChange(t) {
		for _, step := range []time.Duration{15 * time.Minute, 30 * time.Minute, time.Hour} {
			for _, byOldClock := range []bool{false, true} {
				var spelt, hours []string
				var instants []time.Time
				for at := eve.Add(12 * time.Hour); at.Before(eve.Add(60 * time.Hour)); at = at.Add(step) {
					shown := at
					if byOldClock {
						shown = at.In(time.FixedZone(at.Add(-step).Zone()))
					}
					spelt, hours, instants = append(spelt, shown.Format("2006-01-02 15:04")), append(hours, shown.Format("2006-01-02 15")), append(instants, at)
				}
				checkInstants(t, Options{Zone: eve.Location()}, spelt, instants, true)
				if step == time.Hour {
					checkInstants(t, Options{Zone: eve.Location(), TimeFormat: mustLayout("%Y-%m-%d %H")}, hours, instants, false)
				}
			}
		}
	}
}

func TestWhatNoHabitExplainsAtAChangeIsStillRefused(t *testing.T) {
	local := Options{Zone: paris(t)}
	hourly := Options{Zone: paris(t), TimeFormat: mustLayout("%Y-%m-%d %H")}
	counted := Options{Zone: paris(t), TimeFormat: mustLayout("%Y-%m-%d %N:%M")}
	const spring, autumn = " / 2026-03-29 ", " / 2026-10-25 "
	check(t, []sample{
		{"time,load" + spring + "01:00,1" + spring + "02:00,2" + spring + "03:00,3", local, "{load 1} / refused: line 3 / T01:00:00Z [{load 3}"},
		{"time,load" + spring + "03:00,3" + spring + "02:00,2" + spring + "01:00,1", local, "{load 3} / refused: line 3 / {load 1}"},
		{"time,load" + spring + "02:00,1" + spring + "02:15,2", local, "refused: line 2 / refused: line 3"},
		{"time,load" + spring + "1,1" + spring + "2,2" + spring + "3,3" + spring + "4,4", hourly, "stop: line 2: the time \"2026-03-29 1\" is on a day of 23 hours"},
		{"time,load" + autumn + "24:00,1" + autumn + "25:00,2", local, "{load 1} / with %N for the hour"},
		{"time,load" + autumn + "24:00,1" + autumn + "25:00,2" + spring + "24:00,3", counted, "T22:00:00Z / T23:00:00Z / refused: line 4"},
		{"time,load" + autumn + "01:00,1" + autumn + "02:00,2" + autumn + "03:00,3" + autumn + "03:00,3", local, "{load 1} / refused: line 3 / refused: line 4 / T02:00:00Z [{load 3}"},
	})
}

func TestPeriodsThatEndTogetherAreNotTakenForOffsets(t *testing.T) {
	for _, eve := range daysOfChange(t) {
		// The file begins at each of the first hours of the day of change.
		for skipped := range 4 {
			var spelt []string
			var instants []time.Time
			for hour := skipped; hour < 12; hour++ {
				at := eve.Add(time.Duration(24+hour) * time.Hour)
				spelt, instants = append(spelt, at.Format("2006-01-02 15:04-")+at.Add(time.Hour).Format("15:04")), append(instants, at)
			}
			if instants[0].IsDST() && eve.IsDST() {
				checkInstants(t, Options{Zone: eve.Location()}, spelt, instants, false)
			}
		}
	}
	text := "meter,time,load\na,2027-01-05 04:00-05:00,1\nb,2027-01-05 04:30-05:00,2\nb,2027-01-05 05:00-05:30,3\n"
	const want = "a 2027-01-05T04:00:00Z [{load 1}]\nb 2027-01-05T04:30:00Z [{load 2}]\nb 2027-01-05T05:00:00Z [{load 3}]"
	if got := readAll(text, Options{Zone: time.UTC, Fields: []string{"load"}}); !strings.HasPrefix(got, want) {
		t.Errorf("periods of two lengths gave\n%s", got)
	}
}
