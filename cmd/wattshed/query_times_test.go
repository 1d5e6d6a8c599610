package main

import (
	"net/url"
	"testing"
	"time"
)

func TestAnAgeWithAPlusIsNotReadAsThePast(t *testing.T) {
	if got, err := parseWhen("+2h", time.Now(), time.UTC); err == nil {
		t.Errorf("+2h is %v", got)
	}
	if _, err := parseWhen("2027-01-05T12:00:00+02:00", time.Now(), time.UTC); err != nil {
		t.Error(err)
	}
}

func TestASummerBetweenTwoWintersKeepsTheZoneOfDailySteps(t *testing.T) {
	zone, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
	from := time.Date(2026, 1, 1, 0, 0, 0, 0, zone)
	for months, want := range map[int]bool{2: false, 12: true} {
		r := queryRequest{parameters: url.Values{"step": {"1d"}}, zone: zone, times: map[string]time.Time{"from": from, "to": from.AddDate(0, months, 0)}}
		if r.stepsNeedZone() != want {
			t.Errorf("over %d months the zone is needed: %v", months, !want)
		}
	}
}

func TestTheWalkOverAZonesChangesPassesTheEndOfALeapYear(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	from := time.Date(2024, 6, 1, 0, 0, 0, 0, zone)
	r := queryRequest{parameters: url.Values{"step": {"1h"}}, zone: zone, times: map[string]time.Time{"from": from, "to": from.AddDate(80, 0, 0)}}
	if r.stepsNeedZone() {
		t.Error("whole hours need a zone of whole hours")
	}
}

func TestABareZeroIsNotTakenForNow(t *testing.T) {
	if got, err := parseWhen("0", time.Now(), time.UTC); err == nil {
		t.Errorf("got %v", got)
	}
}
