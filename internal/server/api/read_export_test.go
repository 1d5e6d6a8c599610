package api

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestParquetKeepsZeroApartFromMissing(t *testing.T) {
	_, body, err := newReadRig(t, fewReports()).ask("/v1/readings?meter=007&from=0&to=700&precision=s&format=parquet")
	if err != nil {
		t.Fatal(err)
	}
	reader, rows := parquet.NewReader(strings.NewReader(body)), make([]parquet.Row, 3)
	n, _ := reader.ReadRows(rows)
	got := strings.ReplaceAll(fmt.Sprint(reader.Schema().Columns()[:8], rows[:n]), "<null>", "_")
	want := "[[meter] [time] [end] [count] [voltage] [load] [temperature] [voltage.count]] " +
		"[[007 60000000000 120000000000 2 229.5 _ _ 2 228.9 230.1 459 0 _ _ _ 0 _ _ _] [007 610000000000 _ 1 231 -0.05 21.5 _ _ _ _ _ _ _ _ _ _ _ _]]"
	if to, _ := reader.File().Lookup("Wattshed-To"); got != want || to != "700" {
		t.Errorf("got %q up to %s", got, to)
	}
}

// longHistory is more than a row group of Parquet, in which only every third point has a load.
func longHistory() []querytest.Point {
	points := make([]querytest.Point, 300_000)
	for i := range points {
		points[i] = querytest.Point{Meter: fmt.Sprintf("a%04d", i/1000), Time: 700e9 + int64(i)*1e6}
		points[i].Values = []point.Value{point.FromFloat(1 / float64(i+3)), point.Missing, point.FromFloat(1 / float64(i+7))}
		if i%3 == 0 {
			points[i].Values[1] = point.FromFloat(float64(i))
		}
	}
	return points
}

const longQuestion = "/v1/readings?prefix=a0&from=700&to=9999&precision=s"

func TestParquetKeepsTheOrderOfRowsAcrossGroups(t *testing.T) {
	points := longHistory()
	_, body, _ := newReadRig(t, points).ask(longQuestion + "&format=parquet")
	got, err := parquet.Read[struct {
		Meter string   `parquet:"meter,optional"`
		Load  *float64 `parquet:"load,optional"`
	}](strings.NewReader(body), int64(len(body)))
	if err != nil || len(got) != len(points) || len(parquet.NewReader(strings.NewReader(body)).File().RowGroups()) < 2 {
		t.Fatalf("%d rows came back in %d bytes: %v", len(got), len(body), err)
	}
	for i, row := range got {
		if row.Meter != points[i].Meter || (row.Load != nil) != (i%3 == 0) || row.Load != nil && *row.Load != float64(i) {
			t.Fatalf("row %d is %+v", i, row)
		}
	}
}

func failingAfter(t *testing.T, points []querytest.Point, pages int) *readRig {
	rig := newReadRig(t, points)
	rig.BeforePage = func(timeline.GroupID, *querytest.Tiers) error {
		pages--
		if pages < 0 {
			return errors.New("no leader")
		}
		return nil
	}
	return rig
}

func TestACutTableDoesNotPassForAWholeOne(t *testing.T) {
	points := longHistory()
	if status, body, _ := failingAfter(t, points, 1).ask(longQuestion + "&format=csv"); status != http.StatusServiceUnavailable {
		t.Errorf("a CSV that failed late has the status %d and %d bytes", status, len(body))
	}
	_, body, err := failingAfter(t, points, 1).ask(longQuestion + "&format=csv&end_mark=END")
	table, ending, _ := strings.Cut(body, "END")
	if _, err := csv.NewReader(strings.NewReader(table)).ReadAll(); !errors.Is(err, csv.ErrQuote) || len(table) < sendBytes {
		t.Errorf("reading the %d bytes of a cut CSV gave %v", len(table), err)
	}
	if err != nil || !strings.Contains(ending, "no leader") || strings.Contains(ending, `"complete":true`) {
		t.Errorf("the mark is followed by %q (%v)", ending, err)
	}
}

// askInHTTP10 returns an answer as a proxy passes it on that takes any end of the connection for the answer's.
func askInHTTP10(t *testing.T, rig *readRig, question string) (status int, body string, err error) {
	mux := http.NewServeMux()
	for _, route := range ReadRoutes(query.NewReader(sched.Real{}, rig.Cluster)) {
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", question)
	received, _ := io.ReadAll(conn)
	answer, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(received)), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.ContentLength < 0 {
		t.Error("the answer has no length, so the router's death would end it as if it were whole")
	}
	text, err := io.ReadAll(answer.Body)
	return answer.StatusCode, string(text), err
}

func TestInHTTP10ATableIsWholeBeforeItIsSent(t *testing.T) {
	points := longHistory()
	for _, format := range []string{"csv", "parquet"} {
		question, rig := longQuestion+"&format="+format, newReadRig(t, points)
		_, want, _ := rig.ask(question)
		if status, body, err := askInHTTP10(t, rig, question); status != http.StatusOK || err != nil || body != want {
			t.Errorf("%s: got %d and %d of %d bytes: %v", format, status, len(body), len(want), err)
		}
		if status, body, _ := askInHTTP10(t, failingAfter(t, points, 1), question); status != http.StatusServiceUnavailable || !strings.Contains(body, "no leader") {
			t.Errorf("%s: a failure gave %d %.100s", format, status, body)
		}
	}
}
