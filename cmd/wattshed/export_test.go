package main

import "testing"

func TestAnExportPassesOnAZoneThatMovesItsSteps(t *testing.T) {
	for step, want := range map[string]string{"1d": "Europe/Berlin", "2h": "Europe/Berlin", "day": "Europe/Berlin", "15m": ""} {
		cmd := newExportCommand()
		if err := cmd.ParseFlags([]string{"--from=2027-01-04", "--to=2027-01-07", "--tz=Europe/Berlin", "--step=" + step}); err != nil {
			t.Fatal(err)
		}
		if q, err := exportQuery(cmd); err != nil || q.Zone != want {
			t.Errorf("a step of %s has the zone %q (%v)", step, q.Zone, err)
		}
	}
}
