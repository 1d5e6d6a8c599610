package csvimport

import (
	"testing"
	"time"
)

// If no row of the hour that came twice precedes the one that ends as the clocks go back, only the rows' step shows what that one means.
func TestEndsByTheOldClockKeepTheirInstantsAtAnyStep(t *testing.T) {
	for name, change := range map[string]time.Time{
		"Australia/Lord_Howe": time.Date(2026, 4, 4, 15, 0, 0, 0, time.UTC), // by half an hour
		"Europe/Madrid":       time.Date(2026, 10, 25, 1, 0, 0, 0, time.UTC),
	} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []time.Duration{30 * time.Minute, time.Hour, 2 * time.Hour, 6 * time.Hour} {
			var spelt []string
			var instants []time.Time
			for end := change.Add(-6 * step); !end.After(change.Add(6 * step)); end = end.Add(step) {
				shown := end.In(time.FixedZone(end.Add(-time.Second).In(zone).Zone()))
				spelt, instants = append(spelt, shown.Format("2006-01-02 15:04")), append(instants, end)
			}
			checkInstants(t, Options{Zone: zone}, spelt, instants, true)
		}
	}
}

func TestAnEndOfTheRepeatedHourIsNotMovedWithoutAnEvenStep(t *testing.T) {
	local := Options{Zone: paris(t)}
	const day = " / 2026-10-25 "
	check(t, []sample{
		// The file leaves out the hour that came twice.
		{"time,load" + day + "00:00,0" + day + "01:00,1" + day + "03:00,3" + day + "04:00,4", local, "{load 0} / {load 1} / T02:00:00Z [{load 3} / {load 4}"},
		{"time,load" + day + "01:00,1" + day + "03:00,3" + day + "04:00,4" + day + "05:00,5", local, "{load 1} / T02:00:00Z [{load 3} / {load 4} / {load 5}"},
		// The newest row is first, and one is sent twice.
		{"time,load" + day + "03:00,3" + day + "03:00,9" + day + "02:00,2" + day + "02:00,1" + day + "01:00,0", local,
			"T02:00:00Z [{load 3} / T02:00:00Z [{load 9} / refused: line 4 / refused: line 5 / {load 0}"},
		{"time,load" + day + "04:00,4" + day + "03:00,3" + day + "03:00,3" + day + "02:00,2" + day + "01:00,1", local,
			"{load 4} / T02:00:00Z [{load 3} / T02:00:00Z [{load 3} / refused: line 5 / {load 1}"},
	})
}
