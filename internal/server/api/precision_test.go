package api

import (
	"strings"
	"testing"
)

func TestTimesAreReadAndWrittenInThePrecision(t *testing.T) {
	for _, c := range []struct {
		precision, text string
		nanos           int64
		written         string
	}{
		{"", "2027-01-01T00:00:00.000000001Z", 1798761600000000001, `"2027-01-01T00:00:00.000000001Z"`},
		{"", "2027-01-01T01:00:00 01:00", 1798761600000000000, `"2027-01-01T00:00:00Z"`},
		{"ms", "1798761600001", 1798761600001000000, "1798761600001"},
		{"u", "-3", -3000, "-3"},
	} {
		p, err := parsePrecision(c.precision)
		if err != nil {
			t.Fatal(err)
		}
		nanos, err := p.parseTime("from", c.text)
		if written := string(p.appendTime(nil, nanos)); err != nil || nanos != c.nanos || written != c.written {
			t.Errorf("%+v: read %d (%v) and wrote %s", c, nanos, err, written)
		}
	}
	if got := string(precision(1000).appendTime(nil, -1)); got != "-1" {
		t.Errorf("1 ns before the epoch is microsecond %s, want -1", got)
	}
}

func TestBadTimesNameTheCause(t *testing.T) {
	for _, c := range []struct{ precision, text, want string }{
		{"", "", "from is missing"},
		{"", "1798761600", "add precision"},
		{"", "9999-01-01T00:00:00Z", "outside the years"},
		{"s", "1798761600000", "finer unit"},
		{"s", "2027-01-01T00:00:00Z", "integer"},
		{"days", "1", "not one of"},
	} {
		p, err := parsePrecision(c.precision)
		if err == nil {
			_, err = p.parseTime("from", c.text)
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
