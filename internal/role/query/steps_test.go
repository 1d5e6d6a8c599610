package query

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// The zones change their clocks at midnight in both directions, by half an hour, and by a whole day.
func TestCalendarStepsBeginWhereTheLocalDateFirstChanges(t *testing.T) {
	from, to := time.Date(2010, 1, 1, 12, 0, 0, 0, time.UTC), time.Date(2013, 1, 1, 12, 0, 0, 0, time.UTC)
	for _, name := range []string{
		"UTC", "Europe/Berlin", "Asia/Kathmandu", "Australia/Lord_Howe", "America/Sao_Paulo", "America/Havana", "America/St_Johns", "Pacific/Apia",
	} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for period, layout := range map[plan.Period]string{plan.Day: time.DateOnly, plan.Month: "2006-01"} {
			var want []int64
			reached := from.In(zone).Format(layout)
			for at := from; at.Before(to); at = at.Add(15 * time.Minute) {
				if date := at.In(zone).Format(layout); date > reached {
					want, reached = append(want, at.UnixNano()), date
				}
			}
			got := calendarSteps(period, zone, from.UnixNano(), to.UnixNano())
			if !got.covers(from.UnixNano(), to.UnixNano()-1) || !slices.Equal(got.bounds[1:len(got.bounds)-1], want) {
				t.Errorf("%s by %s: the %d bounds differ from the %d changes of date", name, layout, len(got.bounds), len(want))
			}
		}
	}
}

func TestASkippedDayIsNoStepOfARangeWithNoEnd(t *testing.T) {
	zone, err := time.LoadLocation("Pacific/Apia")
	if err != nil {
		t.Fatal(err)
	}
	bounds := calendarSteps(plan.Day, zone, time.Date(2011, 1, 1, 0, 0, 0, 0, zone).UnixNano(), math.MaxInt64).bounds
	for i := 1; i < len(bounds); i++ {
		if bounds[i] <= bounds[i-1] {
			t.Errorf("the step at %v is empty", time.Unix(0, bounds[i]).In(zone))
		}
	}
}
