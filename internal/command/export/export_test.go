package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"github.com/veltra-grid/wattshed/client"
)

const rowsText = `{"rows":[
{"meter":"007","time":0,"end":300000000000,"count":3,"load":{"count":2,"min":1,"max":2,"sum":3}},
{"meter":"a\u001b","time":1000000001,"voltage":0,"load":0.1}]`

var fields = []string{"voltage", "load"}

func answer(t *testing.T, text string) *client.Rows {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }))
	t.Cleanup(server.Close)
	c, _ := client.New(client.Config{URLs: []string{server.URL}})
	rows, err := c.Readings(t.Context(), client.Query{})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestTable(t *testing.T) {
	var out strings.Builder
	err := Table(&out, answer(t, rowsText+`,"complete":true}`), fields, time.UTC)
	want := `METER    TIME                            END                       COUNT  VOLTAGE  LOAD
007      1970-01-01T00:00:00.000Z        1970-01-01T00:05:00.000Z  3      -        1.5 (1..2)
"a\x1b"  1970-01-01T00:00:01.000000001Z  -                         1      0        0.1
`
	if err != nil || out.String() != want {
		t.Errorf("got %v and\n%s", err, &out)
	}
}

func TestLocalTimesShowTheirOffset(t *testing.T) {
	var out strings.Builder
	err := Table(&out, answer(t, rowsText+`,"complete":true}`), fields, time.FixedZone("", -4*60*60))
	if err != nil || !strings.Contains(out.String(), " 1969-12-31T20:05:00.000-04:00 ") {
		t.Errorf("got %v and\n%s", err, &out)
	}
}

func TestAWorkbookKeepsIdsAsTextAndZeroApartFromMissing(t *testing.T) {
	var out bytes.Buffer
	if err := Workbook(&out, answer(t, rowsText+`,"complete":true}`), fields, time.FixedZone("East", 60*60)); err != nil {
		t.Fatal(err)
	}
	book, err := excelize.OpenReader(&out)
	if err != nil {
		t.Fatal(err)
	}
	rows, _ := book.GetRows(rowsSheet)
	about, _ := book.GetRows(aboutSheet)
	var got []string
	for _, row := range append(rows, about...) {
		got = append(got, strings.Join(row, ","))
	}
	want := []string{
		"meter,time,end,count,voltage,load,voltage.count,voltage.min,voltage.max,voltage.sum,load.count,load.min,load.max,load.sum",
		"007,1970-01-01 01:00:00,1970-01-01 01:05:00,3,,1.5,0,,,,2,1,2,3",
		`"a\x1b",1970-01-01 01:00:01,,1,0,0.1`,
		"zone of the times,East",
	}
	if kind, _ := book.GetCellType(rowsSheet, "A2"); !slices.Equal(got, want) || kind != excelize.CellTypeInlineString {
		t.Errorf("got an id of type %v in\n%s", kind, strings.Join(got, "\n"))
	}
}

func TestAnIncompleteAnswerIsAnError(t *testing.T) {
	for _, write := range []func(io.Writer, *client.Rows, []string, *time.Location) error{Table, Workbook} {
		if err := write(io.Discard, answer(t, rowsText+"}"), fields, time.UTC); !errors.Is(err, client.ErrIncomplete) {
			t.Errorf("got %v", err)
		}
	}
}
