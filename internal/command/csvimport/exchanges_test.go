package csvimport

import (
	"strings"
	"testing"
	"time"
)

func TestExchangesAreReadAsPeopleSaveThem(t *testing.T) {
	const header, row = "meter,field,at,final,initial\n", "007,kwh,2027-01-05T10:02:10Z,8005.125,118\n"
	berlin, _ := time.LoadLocation("Europe/Berlin")
	for name, c := range map[string]struct {
		text    string
		options Options
		want    string
	}{
		"plain":              {text: header + row, want: row},
		"in another order":   {text: "Note,Initial,Final,Timestamp,Field,Meter ID\nnew seal,118,8005.125,2027-01-05 11:02:10+01:00,kwh,007\n", want: row},
		"with other names":   {"Serial,field,When,Old,New\n" + row, Options{Columns: map[string]string{"meter": "Serial", "at": "When", "final": "Old", "initial": "New"}}, row},
		"thousands in quote": {text: header + `007,kwh,2027-01-05T10:02:10Z,"8,005.125",118` + "\n", want: row},
		"with an exponent":   {text: header + "007,kwh,2027-01-05T10:02:10Z,8.005125E+03,1.18E+02\n", want: row},
		"withdrawn":          {text: header + "a,kwh,2027-01-05T10:00:00Z,,\nb,kwh,2027-01-05T10:00:00Z,NULL,NULL\n", want: "a,kwh,2027-01-05T10:00:00Z,,\nb,kwh,2027-01-05T10:00:00Z,,\n"},
		"a later row shows the mark": {
			"Wechsel;;;;\r\n\r\nmeter;field;at;final;initial\r\na;kwh;05.01.2027 11:00;8,005;0\r\nb;kwh;13.01.2027 11:00;12,5;0\r\n;;;;\r\n", Options{Zone: berlin},
			"b,kwh,2027-01-13T10:00:00Z,12.5,0\na,kwh,2027-01-05T10:00:00Z,8.005,0\n",
		},
	} {
		var out strings.Builder
		if err := CopyExchanges(&out, strings.NewReader(c.text), c.options); err != nil || out.String() != header+c.want {
			t.Errorf("%s gives %q: %v", name, out.String(), err)
		}
	}
	for cause, text := range map[string]string{
		"--decimal":                "meter;field;at;final;initial\na;kwh;2027-01-05T10:00:00Z;8.005;0\n",
		"--tz":                     header + "a,kwh,2027-01-05 10:00,1,0\n",
		"only one of final":        header + "a,kwh,2027-01-05T10:00:00Z,1,\n",
		`"N/A" is not a number`:    header + "a,kwh,2027-01-05T10:00:00Z,N/A,N/A\n",
		"has 3 cells":              header + "a,kwh,2027-01-05T10:00:00Z\n",
		"at what time":             header + "a,kwh,,1,0\n",
		"rounded by a spreadsheet": header + "8.71687E+17,kwh,2027-01-05T10:00:00Z,1,0\n",
		"widen that column":        header + "a,kwh,2027-01-05T10:00:00Z,1.23E+08,0\n",
		"no column initial":        "meter,field,at,final\n",
		"column final twice":       "meter,field,at,final,initial,final\n",
		"stands alone":             "meter,field,at,hour,final,initial\na,kwh,2027-01-05,10:02,1,0\n",
		"differs from the first":   header + row + "meter,field,at,initial,final\n",
	} {
		if err := CopyExchanges(new(strings.Builder), strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, and should say %q", text, err, cause)
		}
	}
}

func TestARateHasItsFilesDecimalMark(t *testing.T) {
	var out strings.Builder
	err := CopyLabels(&out, strings.NewReader("meter;_rate;_interval\na;1,500;30m\nb;12,5;\nc;;1d\n"), Options{})
	if want := "meter,from,_rate,_interval\nb,,12.5,\nc,,,1d\na,,1.5,30m\n"; err != nil || out.String() != want {
		t.Errorf("got %q: %v", out.String(), err)
	}
}
