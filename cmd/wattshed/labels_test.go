package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// savedNetwork is a table of labels as a spreadsheet in Germany saves it.
const savedNetwork = "\ufeffNetzplan;;;\r\n\r\nMeter ID;Valid from;feeder;region\r\n007;;F1;Süd\r\nb;02.01.2020;F2;\"=1;2\"\r\nnever;13.01.2020 01:00;F1;Süd\r\n;;;\r\n"

func TestLabelsAreImportedUsedBackedUpAndRestored(t *testing.T) {
	t.Parallel()
	source := localtest.Start(t, local.Config{Stores: 1})
	api, at, start := localtest.Client(t, source), " --url "+source.RouterURLs()[0], time.Now().Add(-3*time.Hour).Truncate(time.Hour).UTC()
	_, err := api.Write(t.Context(), []client.Point{
		{Meter: "007", Time: start, Values: []client.Value{{Field: "load", Value: 2}, {Field: "voltage", Value: 260}}},
		{Meter: "b", Time: start.Add(time.Minute), Values: []client.Value{{Field: "load", Value: -4}}},
	})
	localtest.Must(t, err)
	expect(t, "query energy --prefix= --field load"+at, "", exitFailure, "--field-kind")
	expect(t, "settings --field-kind load=power --yes"+at, "", 0)
	expect(t, "labels import -"+at, savedNetwork, exitFailure, "line 5", "--tz")
	expect(t, "labels import -"+at, "meter,feeder\na,F1\n8.71687E+17,F1\nc\n", exitFailure, "line 3", "spreadsheet", "line 4")
	expect(t, "labels import -"+at, "meter,feeder\na,F1\na,F2\n", exitFailure, "two different rows")
	expect(t, "labels import - --tz UTC"+at, "Meter,Valid from,Valid to,Feeder\na,2026-01-01,2026-06-01,F1\n", exitFailure, `"Valid to"`, "empty cells")
	expect(t, "labels import -"+at, "meter,start_date,feeder\na,2026-01-01,F1\n", exitFailure, `"start_date"`, "name it from")
	expect(t, "labels import "+t.TempDir()+at, "", exitFailure, "is a directory")
	expect(t, "query energy --prefix="+at, "", exitFailure, "field is required")
	expect(t, "labels import - --tz Europe/Berlin --json"+at, savedNetwork, 0, `{"version":1,"meters":3}`)
	shown := expect(t, "labels show"+at, "", 0, "meter,from,feeder,region\n007,,F1,Süd\n"+`b,2020-01-01T23:00:00Z,F2,"=""=1;2"""`)
	expect(t, "labels import - --replace"+at, shown, 0, "version 2")
	expect(t, "labels show"+at, "", 0, shown)

	const cutStep, total = "only a part of its first or last step", "query total --prefix= --field load --from 2027-01-04 --to 2027-01-05 --tz Europe/Berlin --step "
	for step, cut := range map[string]bool{"15m": false, "day": false, "week": true} {
		if said := expect(t, total+step+at, "", 0); strings.Contains(said, cutStep) != cut {
			t.Errorf("by %s it says %s", step, said)
		}
	}
	expect(t, "query energy --label feeder:F2 --by region --field load --from 5h"+at, "", 0, "REGION", "=1;2", " -1 ")
	expect(t, "query silent --label region:Süd --since 1h"+at, "", 0, "007", "never")
	expect(t, "query voltage --label feeder:F1 --from 1d"+at, "", 0, "007", "144", "fail")
	expect(t, "query meters --contains 07"+at, "", 0, "007")
	book := filepath.Join(t.TempDir(), "energy.xlsx")
	expect(t, "query energy --meter 007 --by meter --field load --from 5h -o "+book+at, "", 0)
	opened, err := excelize.OpenFile(book)
	localtest.Must(t, err)
	if rows, err := opened.GetRows("readings"); err != nil || len(rows) != 2 || rows[1][0] != "007" || rows[1][4] != "0.5" {
		t.Errorf("the workbook has %q: %v", rows, err)
	}
	checkFeeders(t, api, start)

	vault := source.Process(local.ColdStore).URL() + "/backups"
	expect(t, "backup --to "+vault+at, "", 0)
	expect(t, "check-cold --deep"+at, "", 0)
	restored := localtest.Start(t, local.Config{Stores: 1, RestoreFrom: vault})
	expect(t, "labels show --url "+restored.RouterURLs()[0], "", 0, shown)
	checkFeeders(t, localtest.Client(t, restored), start)
}

func rowsOfReport[T any](report client.Report[T], err error) (rows []T, _ error) {
	for err == nil && report.Next() {
		rows = append(rows, report.Row())
	}
	if err != nil {
		return nil, err
	}
	return rows, report.Err()
}

func checkFeeders(t *testing.T, api *client.Client, start time.Time) {
	t.Helper()
	q := client.Query{From: start, To: start.Add(30 * time.Minute), Fields: []string{"load"}, By: []string{"feeder"}}
	loads, err := rowsOfReport(api.Total(t.Context(), q))
	if err != nil || len(loads) != 2 || loads[0].Value != 1 || loads[0].Meters != 0.5 || loads[1].Labels["feeder"] != "F2" || loads[1].Export != 2 {
		t.Errorf("the loads are %+v: %v", loads, err)
	}
	silent, err := rowsOfReport(api.SilentBy(t.Context(), client.Query{By: q.By}, start.Add(time.Second)))
	if got := fmt.Sprint(silent, err); got != "[{map[feeder:F1] 2 2 1} {map[feeder:F2] 1 0 0}] <nil>" {
		t.Errorf("the silent meters are %s", got)
	}
	checks, err := rowsOfReport(api.Voltage(t.Context(), client.Query{From: q.From, To: q.To, Labels: map[string][]string{"feeder": {"F1"}}}, 230))
	if got := fmt.Sprint(checks, err); got != "[{007 3 2 0 1 1 fail}] <nil>" {
		t.Errorf("the voltages are %s", got)
	}
}
