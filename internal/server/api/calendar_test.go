package api

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

var firstHour, lastHour = time.Date(2023, 12, 20, 0, 0, 0, 0, time.UTC), time.Date(2027, 1, 12, 0, 0, 0, 0, time.UTC)

// hourlyRig serves one meter that reports each hour for three years.
func hourlyRig(t *testing.T) (*readRig, *client.Client) {
	var points []querytest.Point
	for at := firstHour; at.Before(lastHour); at = at.Add(time.Hour) {
		points = append(points, report("a", at.Unix(), 1, 1, 1))
	}
	line := querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, []string{"a", "b"}, firstHour.AddDate(1, 0, 0).UnixNano())
	c, mux := querytest.New(querytest.Settings(5*time.Minute), line, points), http.NewServeMux()
	for _, route := range ReadRoutes(query.NewReader(sched.Real{}, c)) {
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	router, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return &readRig{c, t, server.URL}, router
}

func TestLocalWeeksAndYearsFollowTheCalendarInBothTiers(t *testing.T) {
	rig, router := hourlyRig(t)
	names := map[client.Period]func(time.Time) string{
		client.Week: func(at time.Time) string { return fmt.Sprint(at.ISOWeek()) },
		client.Year: func(at time.Time) string { return fmt.Sprint(at.Year()) },
	}
	for _, zoneName := range []string{"", "Europe/Berlin", "Asia/Kathmandu", "America/Santiago", "Pacific/Kiritimati"} {
		zone, _ := time.LoadLocation(zoneName)
		for period, nameOf := range names {
			want := map[string]int64{}
			for at := firstHour; at.Before(lastHour); at = at.Add(time.Hour) {
				want[nameOf(at.In(zone))]++
			}
			for _, coldBelow := range []time.Time{firstHour, firstHour.AddDate(2, 3, 0), lastHour} {
				rig.SetTiers(querytest.Tiers{ColdBelow: coldBelow.UnixNano()})
				rows, err := router.Aggregate(t.Context(), client.Query{From: firstHour, To: lastHour, Period: period, Zone: zoneName})
				if err != nil {
					t.Fatal(err)
				}
				got := map[string]int64{}
				for rows.Next() {
					start, end := rows.Row().Time.In(zone), rows.Row().End.In(zone)
					name := nameOf(start)
					if got[name] = rows.Row().Count; nameOf(start.Add(-1)) == name || nameOf(end.Add(-1)) != name || nameOf(end) == name {
						t.Fatalf("a %s runs from %v to %v", period, start, end)
					}
				}
				if rows.Err() != nil || !maps.Equal(got, want) || !rows.Extent().FirstStep.IsZero() {
					t.Errorf("by %s in %q, cold below %v: %v, %+v\n got %v\nwant %v", period, zoneName, coldBelow, rows.Err(), rows.Extent(), got, want)
				}
			}
		}
	}
}

func TestLongStepsOfOneWidthSayOnWhichDayTheyBegin(t *testing.T) {
	rig, _ := hourlyRig(t)
	for step, want := range map[string]string{"1w": "Thursday 2026-12-03", "168h": "Thursday 2026-12-03", "1y": "Thursday 2025-12-18", "30d": "Thursday 2026-12-03"} {
		weekday, date, _ := strings.Cut(want, " ")
		_, body, _ := rig.ask("/v1/aggregate?meter=a&from=2026-12-07T00:00:00Z&to=2026-12-21T00:00:00Z&step=" + step)
		for _, part := range []string{"[\n" + `{"time":"` + date, `"first_step":"` + date, "begins on " + weekday + " " + date} {
			if !strings.Contains(body, part) {
				t.Errorf("by %s, the answer lacks %s: %s", step, part, body)
			}
		}
	}
}

func TestTheClientDropsNoParameterInSilence(t *testing.T) {
	_, router := hourlyRig(t)
	q := client.Query{From: firstHour, To: lastHour, Step: time.Hour, Period: client.Week}
	if _, err := router.Aggregate(t.Context(), q); !strings.Contains(fmt.Sprint(err), "step is given more than once") {
		t.Errorf("a Step beside a Period gives %v", err)
	}
	if _, err := router.Ask(t.Context(), "latest", url.Values{"prefix": {""}, "from": {"1700000000"}, "precision": {"s"}}); !strings.Contains(fmt.Sprint(err), "precision") {
		t.Errorf("times in seconds give %v", err)
	}
	// One Query may serve both Readings and Aggregate.
	rows, err := router.Readings(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	rows.Close()
}
