package csvimport

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

// readAll spells each point or error on a line.
func readAll(text string, options Options) string {
	options.Fields = []string{"voltage", "load"}
	r, err := NewReader(strings.NewReader(text), options)
	if err != nil {
		return "stop: " + err.Error()
	}
	var out strings.Builder
	for {
		switch p, _, err := r.Next(); {
		case errors.Is(err, io.EOF):
			return out.String()
		case errors.As(err, new(*RowError)):
			fmt.Fprintln(&out, "refused:", err)
		case err != nil:
			return out.String() + "stop: " + spellError(err)
		default:
			fmt.Fprintln(&out, p.Meter, p.Time.UTC().Format(time.RFC3339Nano), p.Values)
		}
	}
}

// spellError puts an error on one line, and a Question's answers after it.
func spellError(err error) string {
	text := strings.ReplaceAll(err.Error(), "\n", " ")
	if question, ok := errors.AsType[*Question](err); ok {
		for _, answer := range question.Answers {
			text += " [" + strings.Join(answer.Arguments, " ") + "]"
		}
	}
	return text
}

func ignoring(o Options, names ...string) Options {
	o.Ignore = names
	return o
}

func paris(t *testing.T) *time.Location {
	zone, err := time.LoadLocation("Europe/Paris")
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func TestEverySpellingGivesTheSamePoints(t *testing.T) {
	const want = "007 2027-02-01T12:00:00Z [{voltage 230.125} {load 1.25}]\n007 2027-02-13T23:30:15Z [{load -1250.5}]\n"
	for name, text := range map[string]string{
		"clean":                    "meter,time,voltage,load\n007,2027-02-01T12:00:00Z,230.125,1.25\n007,2027-02-13T23:30:15Z,,-1250.5",
		"German":                   "Meter ID;Date;Time;Voltage;Load\r\n007;01.02.2027;13:00;230,125;1,250\r\n007;14.02.2027;00:30:15;-;-1.250,5\r\n",
		"American":                 "METER,TIMESTAMP,VOLTAGE,LOAD\n007,2/1/2027 1:00 PM,230.125,1.25\n007,2/14/2027 12:30:15 AM,N/A,\"-1,250.50\"\n",
		"titles and empty rows":    "sep=;\nLoad, by time\n\n;;\nmeter;time;voltage;load;;\n007;1801483200;230.125;1.25;;\n;;;\n\n007;1801483215;?;?\n007;1802561415000;NaN;-1.2505e3\n",
		"tabs and offsets":         "note\tload\tvoltage\tts\tmeter\n\t1.25\t230.125\t2027-02-01 07:00:00.000-05\t007\nx\t−1 250.5\t\t2027-02-13 23:30:15 UTC\t007\n",
		"row names":                "\"meter\",\"date\",\"voltage\",\"load\"\n\"1\",\"007\",\"2027-02-01 13:00:00\",230.125,1.25\n\"2\",\"007\",\"2027-02-14 00:30:15\",NA,-1250.5\n",
		"spaces and month names":   "meter , time , voltage , load\n007 , 1 Feb 2027 13:00 , 230.125 , +1.25\n007 , \"February 14, 2027 0:30:15\", , -1250.5 \n",
		"two exports, end to end ": "meter,time,voltage,load\n\"=\"\"007\"\"\",2027-02-01T12:00:00Z,230.125,1.25\nmeter,time,voltage,load\n007,2027-02-13T23:30:15Z,,-1250.5\n",
	} {
		if got := readAll(text, Options{Zone: paris(t), Ignore: []string{"note"}}); got != want {
			t.Errorf("%s gave\n%s", name, got)
		}
	}
}

func TestWhatIsUnclearIsNamedAndNeverGuessed(t *testing.T) {
	const head, good = "time;load\n", "\n2027-01-05T00:00:00Z;0.5"
	for _, c := range []struct{ text, want string }{
		{head + "01/02/2027 10:00;1\n02/02/2027 10:00;1", "stop: line 2: the time \"01/02/2027 10:00\" could have the day or the month first"},
		{head + "13/02/2027 10:00;1\n02/13/2027 10:00;1", "refused: line 3: the time \"02/13/2027 10:00\" does not exist"},
		{head + "2027-10-31 02:30;1" + good, "refused: line 2: the time \"2027-10-31 02:30\" came twice"},
		{head + "2027-03-28 02:30;1", "was skipped in Europe/Paris"},
		{head + "2027-02-30 02:30;1", "does not exist"},
		{head + "01/02/27 10:00;1", "four-digit year"},
		{head + "46392.5;1", "give --time-format excel"},
		{head + "noon;1", "is not a date with a time of day"},
		{head + "1801483200;1.250", "stop: line 2: column load: 1.250 could be a fraction or thousands"},
		{head + "1801483200;0.5\n1801483201;1,250", "refused: line 3: column load: \"1,250\" does not have the file's decimal mark"},
		{head + "1801483200;0x10", "is not a number"},
		{head + "1801483200;Inf", "is not a number"},
		{head + "1801483200;1e999", "is not a number"},
		{head + "1801483200;1\"" + good, "refused: line 2: column load"},
		{"time,load\n1801483200,1,5", "the row has 3 cells"},
		{"time,load,voltage\n1801483200,1", "the row has 2 cells"},
		{"time,end,count,load\n1801483200,1801483500,20,1", "is a summary"},
		{"time,load,Load\n", "both \"load\" and \"Load\""},
		{"time,meter,load\n", "leave out --meter"},
		{"Title, of sorts\nZeit;Last;U\n1801483200;1;2", "the columns seem to be [\"Zeit\" \"Last\" \"U\"]"},
		{"t\x00i\x00m\x00e\x00", "--encoding"},
		{"", "no header"},
	} {
		got := readAll(c.text, Options{Meter: "m", Zone: paris(t)})
		if !strings.Contains(got, c.want) || strings.HasSuffix(c.text, good) && !strings.HasSuffix(got, "[{load 0.5}]\n") {
			t.Errorf("%q gave %s", c.text, got)
		}
	}
}

func TestOptions(t *testing.T) {
	for _, c := range []struct {
		text    string
		options Options
		want    string
	}{
		{"Day;Clock;P;U\n01/02/2027;10:00;1.250;-9999", Options{
			Meter: "m", Zone: time.UTC, DateOrder: MonthFirst, Decimal: ',', Missing: []string{"-9999"},
			Columns: map[string]string{"date": "day", "time": "clock", "load": "p", "voltage": "u"},
		}, "m 2027-01-02T10:00:00Z [{load 1250}]\n"},
		{"time,voltage\n1801483200,2", Options{Meter: "m", Columns: map[string]string{"load": "voltage"}}, "[{load 2}]\n"},
		{"time,load\n2027-01-05 10:00,1", Options{Meter: "m"}, "give one with --tz"},
		{"time,load\n", Options{}, "give --meter ID"},
		{"time,load\n", Options{Meter: "m", Columns: map[string]string{"voltage": "U"}}, "there is no column \"U\""},
		{"time,load\n", Options{Meter: "m", Columns: map[string]string{"power": "load"}}, "--column power is not"},
		{"meter,time,load\n8.71E+17,1801483200,1", Options{}, "rounded by a spreadsheet"},
	} {
		if got := readAll(c.text, c.options); !strings.Contains(got, c.want) {
			t.Errorf("%q gave %s", c.text, got)
		}
	}
}

func TestReplayKeepsTheGapsInProportion(t *testing.T) {
	replay := Replay{Start: time.Unix(1000, 0), Speed: 60}
	if first, next := replay.Shift(time.Unix(5, 0)), replay.Shift(time.Unix(125, 0)); first.Unix() != 1000 || next.Unix() != 1002 {
		t.Errorf("got %v and %v", first, next)
	}
}

func FuzzReader(f *testing.F) {
	f.Add("date;time;load\n01/02/2027;10:00;1,250\n13/02/2027;10:00;0,5")
	f.Add("time,load,\n\"1\",1801483200,1,")
	f.Add(",load,note\ntime,kW\n'Mon Feb  1st 12:00 2027',1\n(Tue) 2027-02-02,'2\n")
	f.Add("time,field,value,unit\r1801483200,load,1,W\r1801483200,voltage,2\r")
	f.Fuzz(func(t *testing.T, text string) {
		for _, o := range []Options{columns(), columns("load", "3"), columns("time", "1", "load", "2"), columns("time", "2", "field", "1", "value", "3")} {
			o.Meter, o.ShortRows = "m", len(text)%2 == 0
			if got := readAll(text, o); strings.Contains(got, "Inf}") && !strings.Contains(text, "Inf}") {
				t.Error(got)
			}
		}
	})
}

func BenchmarkRow(b *testing.B) {
	var text strings.Builder
	text.WriteString("Meter;Date;Time;Voltage;Load\r\n")
	for i := range b.N {
		fmt.Fprintf(&text, "m%d;%s;230,%d;1,%03d\r\n", i, time.Unix(1_800_000_000+int64(i), 0).Format("02.01.2006;15:04:05"), i%10, i%1000)
	}
	b.ResetTimer()
	r, err := NewReader(strings.NewReader(text.String()), Options{Fields: []string{"voltage", "load"}, Zone: time.UTC})
	for err == nil {
		_, _, err = r.Next()
	}
}
