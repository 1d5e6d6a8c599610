package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// The figures come from the manual's own text, with its date moved to yesterday.
func TestTheManualsBillIsRight(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/feeders.md")
	localtest.Must(t, err)
	day := time.Now().UTC().Truncate(24 * time.Hour).Add(-24 * time.Hour)
	_, bill, _ := strings.Cut(strings.ReplaceAll(string(page), "2027-01-05", day.Format(time.DateOnly)), "### A bill, by hand")
	find := func(pattern string) [][]string { return regexp.MustCompile(pattern).FindAllStringSubmatch(bill, -1) }
	steps, totals := find(`\| (\d\d:\d\d) \| (\d+) \| ?(\d*) \| ?(\d*) \|`), find(`\| Total \| \| (\d+) \| (\d+) \|`)[0]
	shownBreak, exchanges := find("(?s)```json\n(.*?)\n```")[0][1], find("(?s)```csv\n(.*?)```")[0][1]

	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--fields=kwh"}})
	api, at := localtest.Client(t, c), " --url "+c.RouterURLs()[0]
	expect(t, "settings --field-kind kwh=register"+at, "", 0)
	var times []time.Time
	for _, step := range steps {
		when, err := time.Parse(time.DateTime, day.Format(time.DateOnly)+" "+step[1]+":00")
		localtest.Must(t, err)
		expect(t, "write"+at, fmt.Sprintf("r,meter=a kwh=%s %d\n", step[2], when.UnixNano()), 0)
		times = append(times, when)
	}
	// requireBill holds a column of the manual's table against the cluster.
	requireBill := func(column int, estimated bool) {
		t.Helper()
		energy := func(from, to time.Time, want string) {
			rows, err := rowsOfReport(api.Energy(t.Context(), client.Query{Meters: []string{"a"}, Fields: []string{"kwh"}, From: from, To: to}))
			if err != nil || len(rows) != 1 || fmt.Sprint(rows[0].Value) != want || rows[0].Estimated != estimated || estimated && rows[0].EstimatedPart != rows[0].Value {
				t.Errorf("from %v to %v the energy is %+v, and the manual says %s: %v", from, to, rows, want, err)
			}
		}
		for i := 1; i < len(steps); i++ {
			energy(times[i-1], times[i], steps[i][2+column])
		}
		energy(day, day.Add(24*time.Hour), totals[column])
	}
	const listBreaks = "query breaks --prefix= --field kwh --from 3d"
	requireBill(1, true)
	expect(t, listBreaks+" --format json"+at, "", 0, shownBreak)
	expect(t, listBreaks+at, "", 0, "BEFORE", "10:05:00", "8004")
	checkBreakFormats(t, api, listBreaks+at, client.Break{Meter: "a", Time: times[1], End: times[2], Before: 8004, After: 120})

	for range 2 {
		expect(t, "exchanges import -"+at, exchanges, 0, "Declared: 1.")
		requireBill(2, false)
		expect(t, listBreaks+" --format json"+at, "", 0, "[\n]")
	}
	expect(t, "labels import - --replace"+at, "meter,feeder\na,F1\n", 0)
	expect(t, "exchanges show"+at, "", 0, exchanges)
	withdrawal := strings.Replace(exchanges, "8005,118", ",", 1)
	expect(t, "exchanges import -"+at, withdrawal, 0, "Withdrawn: 1.")
	expect(t, "exchanges import -"+at, withdrawal, 0, "matched no exchange: 1.")
	requireBill(1, true)
}

func checkBreakFormats(t *testing.T, api *client.Client, command string, want client.Break) {
	t.Helper()
	found, err := rowsOfReport(api.Breaks(t.Context(), client.Query{Fields: []string{"kwh"}, From: want.Time, To: want.Time.Add(time.Second)}))
	if err != nil || len(found) != 1 || fmt.Sprint(found[0].Meter, found[0].End.UTC(), found[0].After) != fmt.Sprint(want.Meter, want.End, want.After) {
		t.Errorf("the client gets %+v: %v", found, err)
	}
	expect(t, command+" --format csv", "", 0, "meter,time,end,before,after\na,"+want.Time.Format(time.RFC3339)+","+want.End.Format(time.RFC3339)+",8004,120\n")
	file := filepath.Join(t.TempDir(), "breaks.parquet")
	expect(t, command+" -o "+file, "", 0)
	type row struct {
		End    time.Time `parquet:"end"`
		Before float64   `parquet:"before"`
	}
	if rows, err := parquet.ReadFile[row](file); err != nil || len(rows) != 1 || !rows[0].End.Equal(want.End) || rows[0].Before != want.Before {
		t.Errorf("the Parquet file has %+v: %v", rows, err)
	}
}

func TestAFileOfExchangesTakesEffectWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--fields=kwh,load"}})
	url := c.RouterURLs()[0]
	at := " --url " + url
	expect(t, "settings --field-kind load=power"+at, "", 0)
	const header, good = "meter,field,at,final,initial\n", "=a,kwh,2020-01-05T10:02:10.5Z,8005.125,-0.5\n"
	for cause, row := range map[string]string{
		`line 3: there is no field \"kWh\"`: "b,kWh,2020-01-05T10:00:00Z,1,0",
		"has the kind power":                "b,load,2020-01-05T10:00:00Z,1,0",
		"only one of final and initial":     "b,kwh,2020-01-05T10:00:00Z,1,",
		`the final \"Inf\" is not a number`: "b,kwh,2020-01-05T10:00:00Z,Inf,0",
		"before 1970":                       "b,kwh,1969-01-05T10:00:00Z,1,0",
		"line 3: at is missing":             "b,kwh,,1,0",
		"wrong number of fields":            "b,kwh,2020-01-05T10:00:00Z",
		"two different rows":                "=a,kwh,2020-01-05T11:02:10.5+01:00,1,0",
	} {
		answer, err := http.Post(url+"/v1/exchanges", "text/csv", strings.NewReader(header+good+row))
		localtest.Must(t, err)
		body, _ := io.ReadAll(answer.Body)
		if answer.Body.Close(); answer.StatusCode != http.StatusBadRequest || localtest.Contains(string(body), "the exchanges were not imported", cause) != nil {
			t.Errorf("%s gets %d %s", row, answer.StatusCode, body)
		}
	}
	if shown := expect(t, "exchanges show"+at, "", 0); shown != header {
		t.Errorf("the refused files have left %s", shown)
	}
	saved := "\ufeffZählerwechsel;;;;\r\n\r\nMeter ID;Field;Date;Final;Initial\r\n=a;kwh;15.01.2020 11:02;8005,5;0\r\n007;kwh;05.01.2020 11:02;12;0,5\r\n;;;;\r\n"
	expect(t, "exchanges import - --tz Europe/Berlin --json"+at, saved, 0, `{"version":1,"meters":2,"declared":2,`)
	shown := expect(t, "exchanges show"+at, "", 0, `007,kwh,2020-01-05T10:02:00Z,12,0.5`, `"=""=a""",kwh,2020-01-15T10:02:00Z,8005.5,0`)
	expect(t, "exchanges import -"+at, header+good, 0)
	expect(t, "exchanges import - --replace"+at, shown, 0, "version 3")
	expect(t, "delete --meter 007 --yes"+at, "", 0, `"007" has exchanges in that time, which stay`)
	if again := expect(t, "exchanges show"+at, "", 0); again != shown {
		t.Errorf("the exchanges were\n%sand are\n%s", shown, again)
	}
}

func TestASlowMeterIsOverdueOnlyAfterItsIntervalThoughItHasMoved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 2, Settings: []string{"--replicas=1", "--lead=1s", "--autopilot=false"}})
	api, at, now := localtest.Client(t, c), " --url "+c.RouterURLs()[0], time.Now()
	for meter, age := range map[string]time.Duration{"due": 80 * time.Minute, "overdue": 100 * time.Minute, "undeclared": 80 * time.Minute} {
		expect(t, "write"+at, fmt.Sprintf("r,meter=%s load=1 %d\n", meter, now.Add(-age).UnixNano()), 0)
	}
	expect(t, "labels import -"+at, "meter,feeder,_interval\ndue,1,1h\noverdue,2,1h\nundeclared,3,\nnever,4,1h\nmonthly,5,31d\n", 0)
	moved, err := api.Change(t.Context(), "", client.Change{Move: 1})
	localtest.Must(t, err)
	time.Sleep(time.Until(moved.Effective.Add(time.Second)))
	silent := func(report client.Report[client.Silence], err error) (counts []int64) {
		rows, err := rowsOfReport(report, err)
		localtest.Must(t, err)
		for _, row := range rows {
			counts = append(counts, row.Silent)
		}
		return counts
	}
	q, since := client.Query{By: []string{"feeder"}}, moved.Effective.Add(time.Millisecond)
	if got := fmt.Sprint(silent(api.SilentBy(t.Context(), q, since)), silent(api.OverdueBy(t.Context(), q, since))); got != "[1 1 1 1 1] [0 1 1 1 0]" {
		t.Errorf("the silent and the overdue meters are %s", got)
	}
	expect(t, "query silent --prefix= --since 1m --overdue true"+at, "", exitFailure, "needs by")
}
