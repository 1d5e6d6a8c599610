package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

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
	err := Table(&out, answer(t, rowsText+`,"complete":true}`), fields)
	want := `METER    TIME                            END                       COUNT  VOLTAGE  LOAD
007      1970-01-01T00:00:00.000Z        1970-01-01T00:05:00.000Z  3      -        1.5 (1..2)
"a\x1b"  1970-01-01T00:00:01.000000001Z  -                         1      0        0.1
`
	if err != nil || out.String() != want {
		t.Errorf("got %v and\n%s", err, &out)
	}
}

func TestParquetKeepsZeroApartFromMissing(t *testing.T) {
	var out bytes.Buffer
	if err := Parquet(&out, answer(t, rowsText+`,"complete":true}`), fields); err != nil {
		t.Fatal(err)
	}
	reader, rows := parquet.NewReader(bytes.NewReader(out.Bytes())), make([]parquet.Row, 3)
	n, _ := reader.ReadRows(rows)
	got := strings.ReplaceAll(fmt.Sprint(reader.Schema().Columns()[:7], rows[:n]), "<null>", "_")
	want := "[[meter] [time] [end] [count] [voltage] [load] [voltage.count]] " +
		"[[007 0 300000000000 3 _ 1.5 0 _ _ _ 2 1 2 3] [a\x1b 1000000001 _ 1 0 0.1 _ _ _ _ _ _ _ _]]"
	if got != want {
		t.Errorf("got %q", got)
	}
}

func TestParquetKeepsTheOrderOfRowsAcrossBatches(t *testing.T) {
	for _, count := range []int{0, rowsPerWrite, rowsPerGroup + 1} {
		lines := make([]string, count)
		for i := range lines {
			lines[i] = fmt.Sprintf(`{"meter":"m%d","time":%d,"load":%[2]d}`, i/7, i)
		}
		var out bytes.Buffer
		if err := Parquet(&out, answer(t, `{"rows":[`+strings.Join(lines, ",")+`],"complete":true}`), fields); err != nil {
			t.Fatal(err)
		}
		got, err := parquet.Read[struct {
			Meter string  `parquet:"meter,optional"`
			Load  float64 `parquet:"load,optional"`
		}](bytes.NewReader(out.Bytes()), int64(out.Len()))
		if err != nil || len(got) != count {
			t.Fatalf("%d of %d rows came back: %v", len(got), count, err)
		}
		for i, row := range got {
			if row.Meter != fmt.Sprint("m", i/7) || row.Load != float64(i) {
				t.Fatalf("row %d is %+v", i, row)
			}
		}
	}
}

func TestAnIncompleteAnswerIsAnError(t *testing.T) {
	for _, write := range []func(io.Writer, *client.Rows, []string) error{Table, Parquet} {
		if err := write(io.Discard, answer(t, rowsText+"}"), fields); !errors.Is(err, client.ErrIncomplete) {
			t.Errorf("got %v", err)
		}
	}
}
