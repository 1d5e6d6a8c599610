package reader

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// These zones have changed their clocks at midnight, just after it, by half an hour, by a whole day, and from an offset of odd seconds.
var oddZones = []string{"America/Havana", "America/Sao_Paulo", "America/St_Johns", "America/Nuuk", "Australia/Lord_Howe", "Pacific/Apia", "Africa/Monrovia"}

// forEachChange visits each change of the clocks from 1970 to 2030.
func forEachChange(t *testing.T, visit func(z zone, dateAt func(second int64) int64, change int64)) {
	for _, name := range oddZones {
		location, err := time.LoadLocation(name)
		if err != nil {
			t.Skip(err)
		}
		z := zone{Name: name}
		for at := time.Unix(0, 0).In(location); !at.IsZero() && at.Year() < 2030; _, at = at.ZoneBounds() {
			_, offset := at.Zone()
			z.Offsets = append(z.Offsets, [2]int64{at.Unix(), int64(offset)})
		}
		for _, o := range z.Offsets[1:] {
			visit(z, func(second int64) int64 {
				year, month, day := time.Unix(second, 0).In(location).Date()
				return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / daySeconds
			}, o[0])
		}
	}
}

func TestAFilterOnDatesHasAllTheirTimeAndNoMore(t *testing.T) {
	forEachChange(t, func(z zone, dateAt func(int64) int64, change int64) {
		for date := dateAt(change) - 1; date <= dateAt(change)+1; date++ {
			first, last := int64(-1), int64(-1)
			for second := change - 3*daySeconds; second < change+3*daySeconds; second += 30 {
				if crosses := dateAt(second-1) < date && date <= dateAt(second); crosses {
					if last = second; first < 0 {
						first = second
					}
				}
			}
			if gotFirst, gotLast := z.midnight(date, true)/1e9, z.midnight(date, false)/1e9; gotFirst != first || gotLast != last {
				t.Fatalf("in %s, day %d begins at %d and %d, and not at %d and %d", z.Name, date, first, last, gotFirst, gotLast)
			}
		}
	})
}

func TestStepsFitTheirGrainsAndOthersAreFoundOut(t *testing.T) {
	forEachChange(t, func(z zone, dateAt func(int64) int64, change int64) {
		days, from, to := grain{Period: client.Day, Zone: z}, change-daySeconds, change+daySeconds
		hours := grain{Seconds: 3600, Zone: z}
		width := int64(widthFor([]grain{days, hours}, from*1e9, to*1e9) / time.Second)
		for start := from - from%width + width; start+width <= to; start += width {
			if !days.isSameDuring(start, start+width-1) || !hours.isSameDuring(start, start+width-1) {
				t.Fatalf("in %s, the step of %d s from %d does not fit", z.Name, width, start)
			}
		}
		for start := from; start < to; start += 1800 {
			isOneDay := true
			for second := start; second < start+3600; second += 30 {
				isOneDay = isOneDay && dateAt(second) == dateAt(start)
			}
			if days.isSameDuring(start, start+3599) != isOneDay {
				t.Fatalf("in %s, the hour from %d is taken for one date: %v", z.Name, start, !isOneDay)
			}
		}
	})
}
