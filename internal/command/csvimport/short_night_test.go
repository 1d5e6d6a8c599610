package csvimport

import (
	"testing"
	"time"
)

func TestRowsWithinTheRepeatedHourShowAMetersStep(t *testing.T) {
	newYork, _ := time.LoadLocation("America/New_York")
	const night = "time,load / 2025-11-02 00:00,0 / 2025-11-02 01:00,1 / 2025-11-02 01:00,2 / 2025-11-02 02:00,3 / 2025-11-02 03:00,4"
	check(t, []sample{{night, Options{Zone: newYork}, "T04:00:00Z / T05:00:00Z / T06:00:00Z / T07:00:00Z / T08:00:00Z"}})
}
