package labels

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestFactsAreNotAmongTheLabels(t *testing.T) {
	version, err := imported(t, nil, strings.Fields("_Interval 1 2 3 4 5 6 7"), []tableRow{{0, strings.Fields("a 30m 1 2 3 4 5 6 7")}})
	if err != nil {
		t.Fatal(err)
	}
	version, err = imported(t, version, strings.Fields("_rate 8"), []tableRow{{20, strings.Fields("a 200 8")}, {0, []string{"b", "5", ""}}})
	if err != nil {
		t.Fatal(err)
	}
	f, got := opened(t, version), ""
	for all := f.ScanAll(); all.Next(); {
		for _, row := range all.Rows {
			got += fmt.Sprintf("%s %d %s %t\n", all.Meter, row.From, bytes.Join(row.Values[:], []byte(",")), row.Blank)
		}
	}
	if want := "a 0 1,2,3,4,5,6,7,,,30m false\na 20 1,2,3,4,5,6,7,8,200,30m false\nb 0 ,,,,,,,,5, true\n"; got != want || len(f.Names) != MaxLabels {
		t.Errorf("the labels %q have\n%swant\n%s", f.Names, got, want)
	}
}

func TestAFileWithNoFactsKeepsItsFormat(t *testing.T) {
	if data := sample(t); data[len(data)-1] != plainVersion {
		t.Errorf("its version is %d", data[len(data)-1])
	}
}

func TestALabelThatHasTheNameOfAFactStaysALabel(t *testing.T) {
	var old bytes.Buffer
	w := NewWriter(&old, Layout{Names: []string{RateName}})
	if w.Add([]byte("a"), []Row{{Values: [maxColumns][]byte{[]byte("peak")}}}) != nil || w.Close() != nil {
		t.Fatal("the file was not written")
	}
	if next, err := imported(t, old.Bytes(), []string{"feeder"}, []tableRow{{0, []string{"a", "F1"}}}); err != nil || opened(t, next).Names[0] != RateName {
		t.Errorf("the label is gone: %v", err)
	}
	if _, err := imported(t, old.Bytes(), []string{RateName}, []tableRow{{0, []string{"a", "5"}}}); err == nil || !strings.Contains(err.Error(), "--replace") {
		t.Errorf("the fact gives %v", err)
	}
}

func TestAFactMustBeANumberOrATime(t *testing.T) {
	header, _ := ParseHeader([]string{"meter", RateName, IntervalName})
	for _, bad := range [][2]string{{"0", ""}, {"-1", ""}, {"Inf", ""}, {"1,5", ""}, {"", "30"}, {"", "0"}, {"", "0s"}, {"", "-5m"}, {"", "1y"}, {"", "00:30"}} {
		if header.Check([]string{"a", bad[0], bad[1]}) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
	for _, good := range [][2]string{{"12.5", "1h30m"}, {"", ""}, {"NULL", "N/A"}, {"1e5", "31d"}} {
		if err := header.Check([]string{"a", good[0], good[1]}); err != nil {
			t.Error(err)
		}
	}
}

func TestTheLongestIntervalFollowsTheRows(t *testing.T) {
	var old *File
	longestAfter := func(rows ...[]string) time.Duration {
		header, _ := ParseHeader([]string{"meter", IntervalName})
		batch, out := NewBatch(&header), new(bytes.Buffer)
		for _, row := range rows {
			batch.Add(row, 0)
		}
		data, _ := batch.Take()
		outcome, err := Import{Old: old, Batches: []*File{opened(t, data)}, Bucket: 1, Run: InTurn, Pause: func() error { return nil }, BlockRows: 1}.Write(out)
		if err != nil {
			t.Fatal(err)
		}
		old = opened(t, out.Bytes())
		return outcome.LongestInterval
	}
	first := longestAfter([]string{"a", "1h"}, []string{"b", "1h"}, []string{"c", "9d"}, []string{"d", "5m"})
	if got := fmt.Sprint(first, longestAfter([]string{"a", "1m"}), longestAfter([]string{"c", ""})); got != "216h0m0s 216h0m0s 1h0m0s" {
		t.Errorf("the longest are %s", got)
	}
}
