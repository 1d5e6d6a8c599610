package api

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

func clientOf(t testing.TB, url string) *client.Client {
	c, err := client.New(client.Config{URLs: []string{url}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// spellRow spells what Rows and Runs both have of a row.
func spellRow(row *client.Row) string {
	return fmt.Sprint(row.Meter, row.Labels, row.Time.UnixNano(), row.End.UnixNano(), row.Count, row.Fields)
}

func spellRuns(runs *client.Runs) (rows []string) {
	for runs.Next() {
		run := runs.Run()
		for i, at := range run.Times {
			row := client.Row{Meter: run.Meter, Time: time.Unix(0, at), Count: 1, Labels: map[string]string{}}
			for l, name := range runs.Labels {
				row.Labels[name] = run.Labels[l]
			}
			for f, name := range runs.Fields {
				if !run.IsSummary() && !math.IsNaN(run.Values[f][i]) {
					v := run.Values[f][i]
					row.Fields = append(row.Fields, client.Field{Name: name, Count: 1, Min: v, Max: v, Sum: v})
				} else if run.IsSummary() && !math.IsNaN(run.Summaries[f].Min[i]) {
					s := &run.Summaries[f]
					row.Fields = append(row.Fields, client.Field{Name: name, Count: s.Counts[i], Min: s.Min[i], Max: s.Max[i], Sum: s.Sum[i]})
				}
			}
			if run.IsSummary() {
				row.End, row.Count = time.Unix(0, run.Ends[i]), run.Counts[i]
			}
			rows = append(rows, spellRow(&row))
		}
	}
	return rows
}

func labelledRig(t *testing.T) *readRig {
	rig := newReadRig(t, querytest.Points(rand.New(rand.NewPCG(2, 2)), []string{"007", "a", "b", "c", "é"}, 0, 1200e9, 7*time.Second))
	rig.ImportLabels([]string{"feeder"}, []querytest.LabelRow{
		{Meter: "a", Values: []string{"F1"}}, {Meter: "a", From: 300e9, Values: []string{"F2"}}, {Meter: "a", From: 900e9, Values: []string{""}},
		{Meter: "b", Values: []string{"F1"}},
	})
	return rig
}

func TestColumnsHaveWhatJSONHas(t *testing.T) {
	router := clientOf(t, labelledRig(t).url)
	for _, target := range []string{
		"readings?", "readings?field=load&label=feeder:F1", "aggregate?step=2m", "aggregate?by=meter&field=temperature", "aggregate?by=feeder&step=5m",
		"readings?with_label=feeder", "aggregate?by=meter&by=feeder&step=10m", "latest?with_label=feeder&field=load&start_meter=a&end_meter=c",
		"latest?limit=2", "top?field=load&n=2", "band?field=load&max=1&step=1m",
	} {
		question, form, _ := strings.Cut(target, "?")
		values, _ := url.ParseQuery(form + "&prefix=&from=30000000000&to=1200000000000")
		rows, err := router.Ask(t.Context(), question, values)
		runs, runsErr := router.AskRuns(t.Context(), question, values)
		if err != nil || runsErr != nil {
			t.Fatal(target, err, runsErr)
		}
		var want []string
		for rows.Next() {
			want = append(want, spellRow(rows.Row()))
		}
		got := spellRuns(runs)
		if len(want) == 0 || !slices.Equal(got, want) || runs.Err() != nil || runs.Extent() != rows.Extent() {
			t.Errorf("%s gave %.300v, %+v and %v\nwant %.300v, %+v", target, fmt.Sprint(got), runs.Extent(), runs.Err(), fmt.Sprint(want), rows.Extent())
		}
	}
}

func TestEachRunHasTheLabelsOfItsTime(t *testing.T) {
	rig := labelledRig(t)
	runs, err := clientOf(t, rig.url).ReadingRuns(t.Context(), client.Query{From: time.Unix(0, 0), To: time.Unix(1200, 0), By: []string{"feeder"}})
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for runs.Next() {
		for _, at := range runs.Run().Times {
			got = append(got, fmt.Sprintf("%s@%d:%s", runs.Run().Meter, at/300e9, runs.Run().Labels[0]))
		}
	}
	if text := strings.Join(slices.Compact(got), " "); runs.Err() != nil || !strings.Contains(text, "007@3: a@0:F1 a@1:F2 a@2:F2 a@3: b@0:F1 ") {
		t.Errorf("the rows are %s: %v", text, runs.Err())
	}
	for _, target := range []string{"readings?format=columns&with_label=job", "meters?format=columns", "latest?format=columns&end_mark=x"} {
		if status, body, _ := rig.ask("/v1/" + target + "&prefix=&from=0&to=1"); status != http.StatusBadRequest {
			t.Errorf("%s gave %d %s", target, status, body)
		}
	}
}

func TestColumnsAreIncompleteWhereverTheyAreCut(t *testing.T) {
	_, whole, _ := newReadRig(t, fewReports()).ask("/v1/readings?prefix=&from=0&to=700000000000&precision=ns&format=columns")
	var text string
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/vnd.wattshed.columns")
		fmt.Fprint(w, text)
	}))
	defer proxy.Close()
	router := clientOf(t, proxy.URL)
	for n := range len(whole) {
		text = whole[:n]
		runs, err := router.AskRuns(t.Context(), "readings", nil)
		if err == nil {
			spellRuns(runs)
			err = runs.Err()
		}
		if lacksOnlyTheNewline := n == len(whole)-1; errors.Is(err, client.ErrIncomplete) == lacksOnlyTheNewline {
			t.Fatalf("%d of %d bytes gave %v", n, len(whole), err)
		}
	}
}

func TestAStepWithinWhichLabelsChangeHasARowForEach(t *testing.T) {
	for seed := range uint64(6) {
		r := newFeederRig(t, seed, "power", series("a", monday.Add(12*time.Hour), 15*time.Minute, 1, 2, 3, 4))
		const by = "meter=a&field=load&by=feeder&by=meter&step=1h"
		r.expect(t, "aggregate?"+by, `{"meter":"a","labels":{"feeder":"F1"},"time":"2027-01-04T12:00:00Z"`, `"sum":3}`,
			`{"meter":"a","labels":{"feeder":"F2"},"time":"2027-01-04T12:00:00Z"`, `"sum":7}}`+"\n]")
		r.expect(t, "energy?format=csv&"+by, "meter,feeder,time,end,meters,value,", "\na,F1,", ",0.5,0.75,", "\na,F2,", ",0.5,1.75,")
		type row struct {
			Meter  string  `parquet:"meter,optional"`
			Feeder string  `parquet:"feeder,optional"`
			Sum    float64 `parquet:"load.sum,optional"`
		}
		file := r.expect(t, "aggregate?format=parquet&"+by)
		if rows, err := parquet.Read[row](strings.NewReader(file), int64(len(file))); !slices.Equal(rows, []row{{"a", "F1", 3}, {"a", "F2", 7}}) {
			t.Errorf("the Parquet file has %v: %v", rows, err)
		}
	}
}

func TestEnergyComesInColumns(t *testing.T) {
	server := httptest.NewServer(newFeederRig(t, 2, "register", series("a", monday.Add(12*time.Hour), 15*time.Minute, 1, 2, 4, 7)).mux)
	defer server.Close()
	router := clientOf(t, server.URL)
	q := client.Query{From: monday, To: monday.AddDate(0, 0, 1), Period: client.Day, Fields: []string{"load"}, ByMeter: true, By: []string{"feeder"}}
	runs, err := router.EnergyRuns(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(runs.Fields)
	for runs.Next() {
		run := runs.Run()
		got += fmt.Sprint(" ", run.Meter, run.Labels, time.Duration(run.Ends[0]-run.Times[0]), run.Values[1:], run.IsSummary())
	}
	want := "[meters value import export estimated breaks estimated_part] " +
		"a[F1] 24h0m0s [[3] [3] [0] [0] [0] [0]] false a[F2] 24h0m0s [[3] [3] [0] [0] [0] [0]] false"
	if got != want || runs.Err() != nil {
		t.Errorf("the runs are %s: %v", got, runs.Err())
	}
	schema, err := router.Schema(t.Context())
	if !slices.Equal(schema.Labels, []string{"feeder", "value"}) || !strings.HasPrefix(schema.Kinds["load"], "register") || schema.ColdBucket != 5*time.Minute {
		t.Errorf("the schema is %+v: %v", schema, err)
	}
}
