package csvimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// This is expected to fail. The row that ends as the clocks go back is told by its neighbours, which do not show it in these two files.
func TestHourlyEndsByTheOldClockKeepTheirInstants(t *testing.T) {
	for name, c := range map[string]struct {
		zone, change string
		newestFirst  bool
	}{
		"the clocks go back half an hour": {"Australia/Lord_Howe", "2026-04-04T15:00:00Z", false},
		"the newest row is first":         {"Europe/Madrid", "2026-10-25T01:00:00Z", true},
	} {
		t.Run(name, func(t *testing.T) {
			zone, err := time.LoadLocation(c.zone)
			if err != nil {
				t.Fatal(err)
			}
			change, err := time.Parse(time.RFC3339, c.change)
			if err != nil {
				t.Fatal(err)
			}
			var rows []string
			for hour := -6; hour <= 6; hour++ {
				end := change.Add(time.Duration(hour) * time.Hour).In(zone)
				shown := end.In(time.FixedZone(end.Add(-time.Hour).Zone()))
				rows = append(rows, fmt.Sprint("m,", shown.Format("2006-01-02 15:04"), ",", hour))
			}
			if c.newestFirst {
				slices.Reverse(rows)
			}
			got := readAll("meter,time,load\n"+strings.Join(rows, "\n")+"\n", Options{Zone: zone, Fields: []string{"load"}})
			if !strings.Contains(got, "m "+change.Add(6*time.Hour).Format(time.RFC3339)+" [{load 6}]") {
				t.Fatalf("the file reads as %s", got)
			}
			if want := "m " + c.change + " [{load 0}]"; !strings.Contains(got, want) {
				t.Skipf("a known issue: %s is not among\n%s", want, got)
			}
			t.Error("this known issue is gone, so require the instant and take it out of the README")
		})
	}
}
