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
	for _, target := range []string{"readings?with_label=feeder", "readings?format=columns&with_label=job", "meters?format=columns", "latest?format=columns&end_mark=x"} {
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
