package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestWriteThenQuery(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	url, at := " --url "+c.RouterURLs()[0], time.Now().Add(-time.Minute).Truncate(time.Second).UTC()

	lines := strings.ReplaceAll("\ufeffm,meter=a load=1 T\r\n\n# note\nm,meter=a watts=1 T\nm,meter=a load=2 T\nm,meter=a load=1 5", "T", fmt.Sprint(at.Unix()))
	refused := filepath.Join(t.TempDir(), "refused")
	expect(t, "write --precision s --batch 3 --refused "+refused+url, lines, exitFailure, "1 stored", `line 4, at "watts"`, "1 conflict", "1 too_old")
	if list, _ := os.ReadFile(refused); localtest.Contains(string(list), ":4: invalid\n", ":5: conflict\n", ":6: too_old\n") != nil {
		t.Errorf("the refused lines are listed as %q", list)
	}

	recording := tempFile(t, "\ufeffDate;Time;P;Voltage\r\n16/12/2006;17:24:00;4,216;234,84\r\n16/12/2006;17:25:00;?;?\r\n16/12/2006;17:26:00;5,374;233,29")
	replay := "write " + recording + " --meter 007 --column load=P --tz Europe/Paris" + url
	expect(t, replay, "", exitFailure, "2 too_old", "--shift-to")
	for range 2 {
		expect(t, replay+" --speed 60 --shift-to "+at.Format(time.RFC3339), "", 0, "2 stored", "1 skipped")
	}

	expect(t, "query --meter 007"+url, "", 0, formatInstant(at.Add(2*time.Second)), "233.29", "5.374")
	expect(t, "query aggregate --prefix= --format json"+url, "", 0, `"count":3,`, `"complete":true`)
	expect(t, "query top --prefix= --field load --n 1 --format csv"+url, "", 0, "\n007,")
	expect(t, "query meters --prefix= --limit 1"+url, "", 0, "007", `--after "007"`)

	exported := filepath.Join(t.TempDir(), "out.csv")
	expect(t, "query band --prefix= --field watts --min 1 -o "+exported+url, "", exitFailure, "watts")
	if left, _ := os.ReadDir(filepath.Dir(exported)); len(left) > 0 {
		t.Errorf("a failed query left %v", left)
	}
	expect(t, "query --prefix= -o "+exported+url, "", 0)
	expect(t, "write "+exported+url, "", 0, "3 stored")

	expect(t, "query --meter 007 --tz Asia/Kolkata"+url, "", 0, "+05:30")
	expect(t, "query aggregate --meter 007 --tz Asia/Kolkata --step day"+url, "", 0, "T00:00:00.000+05:30")
	expect(t, "query aggregate --meter 007 --tz Asia/Kolkata --step 15m"+url, "", 0, "+05:30")
	expect(t, "query aggregate --meter 007 --tz Asia/Kolkata --step 1h"+url, "", exitFailure, "step=day")
	for _, format := range queryFormats {
		expect(t, "query aggregate --meter 007 --from 2001-01-01 --format "+format+url, "", 0, "has expired")
		expect(t, "query --meter 007 --from "+at.Add(-30*day).Truncate(day).Add(time.Second).Format(time.RFC3339)+" --format "+format+url, "", 0, "more than was asked")
		expect(t, "query meters --prefix= --limit 1 --format "+format+url, "", 0, `--after "007"`)
	}
	var fleet strings.Builder
	for i := range 2500 {
		fmt.Fprintf(&fleet, "m,meter=n%d load=1 %d\n", i, at.UnixNano())
	}
	expect(t, "write"+url, fleet.String(), 0, "2,500 stored")
	for _, format := range []string{"table", "csv", "json"} {
		expect(t, "query meters --prefix n --format "+format+url, "", 0, "n999")
	}
	if ids := expect(t, "query meters --from 1h --prefix n --format parquet"+url, "", 0); parquet.NewReader(strings.NewReader(ids)).NumRows() != 2500 {
		t.Error("a listing in Parquet lacks ids")
	}
}

func TestIdsComeBackAsTheClientGaveThem(t *testing.T) {
	t.Parallel()
	api, at := localtest.Client(t, localtest.Start(t, local.Config{Stores: 1})), time.Now()
	for _, id := range []string{`a b,c=d`, `"q"`, `a\b`, `a\\b`, `a\,b`, `a\ b`, `a\`, "#x", "tab\there", "é\u2028", " "} {
		result, err := api.Write(t.Context(), []client.Point{{Meter: id, Time: at, Values: []client.Value{{Field: "load", Value: 1e-300}}}})
		if err != nil {
			t.Fatal(err)
		}
		rows, err := api.Readings(t.Context(), client.Query{Meters: []string{id}, From: at, To: at.Add(1)})
		if err != nil {
			t.Fatal(err)
		}
		if found := rows.Next() && rows.Row().Meter == id && rows.Row().Fields[0].Sum == 1e-300; found != (result.Accepted == 1) {
			t.Errorf("%q: found is %v after %+v", id, found, result)
		}
		rows.Close()
	}
}

// The waits depend on the machine, so the run is a saturating one, which does not judge them.
func TestBenchAuditsARealCluster(t *testing.T) {
	t.Parallel()
	ids := tempFile(t, expect(t, "bench ids --meters 2000 --batch 100", "", 0))
	c := localtest.Start(t, local.Config{Settings: []string{"--sample-meters", ids, "--partitions", "8"}})
	report := filepath.Join(t.TempDir(), "report.json")
	expect(t, "bench --meters 2000 --batch 100 --saturate --report "+report+" --url "+c.RouterURLs()[0], "", 0, "on 24 replicas", "clean")
	expect(t, "bench merge "+report, "", 0, "clean")
}

func TestTheDataCommandsExplainTheirMistakes(t *testing.T) {
	for line, says := range map[string]string{
		"write --precision sec":                 "is not one of",
		"write --speed 2":                       "needs --shift-to",
		"write --tz Paris":                      "Europe/Paris",
		"query --meter a --from yesterday":      "an age such as 2h",
		"query --meter a --step 5m":             "wattshed query aggregate",
		"query --meter a --format ods":          "table, csv, json, parquet, xlsx",
		"bench --shard 1/2":                     "common start time",
		"bench --server-cpus 3-1":               "such as 0-7",
		"bench --url http://r1:8086 --stores 5": "does not go with --url",
	} {
		expect(t, line, "", exitUsage, says)
	}
}
