package csvimport

import (
	"strings"
	"testing"
	"time"
)

func TestATablesTimeIsHeldAgainstTheRestOfItsRow(t *testing.T) {
	berlin, _ := time.LoadLocation("Europe/Berlin")
	const morning, midnight = "a,kwh,2026-10-14T08:02:00Z,", "a,kwh,2026-10-13T22:00:00Z,"
	for _, c := range []struct{ names, cells, columns, want string }{
		{"date,time", "2026-10-14,10:02", "", morning},
		{"date,time", "2026-10-14 00:00:00,10:02:00", "", morning},
		{"Date,Time of day", "2026-10-14 00:00:00,10:02:00", "", "--column at=NAME,date=NAME"},
		{"Day,Hour", "2026-10-14 00:00:00,10:02:00", "at=Hour,date=Day", morning},
		{"date,hour,minute", "2026-10-14,10,02", "", `stands alone in the column "hour"`},
		{"at,time", "2026-10-14,1002", "", `stands alone in the column "time"`},
		{"date,Uhrzeit", "2026-10-14,10.02", "", `stands alone in the column "Uhrzeit"`},
		{"date,ora", "2026-10-14,10.02", "", `stands alone in the column "ora"`},
		{"date,Uhr", "2026-10-14,10.02", "", `stands alone in the column "Uhr"`},
		{"date,hhmm", "2026-10-14,1002", "", `stands alone in the column "hhmm"`},
		{"date,when", "2026-10-14,10h02", "", `stands alone in the column "when"`},
		{"date,when", "2026-10-14,2pm", "", `stands alone in the column "when"`},
		{"date,when", "2026-10-14,2.30 p.m.", "", `stands alone in the column "when"`},
		{"date,when", "2026-10-14,Noon", "", `stands alone in the column "when"`},
		{"date,wann", "2026-10-14,14 Uhr", "", `stands alone in the column "wann"`},
		{"date,quand", "2026-10-14,14h", "", `stands alone in the column "quand"`},
		{"date,Stunde", "2026-10-14,14", "", `stands alone in the column "Stunde"`},
		{"date,Wechsel (Std.)", "2026-10-14,14", "", `stands alone in the column "Wechsel (Std.)"`},
		{"date,godzina", "2026-10-14,14", "", `stands alone in the column "godzina"`},
		{"at,time", "2026-10-14,half past two", "", `stands alone in the column "time"`},
		{"at,time", "2026-10-14,N/A", "", midnight},
		{"at,model,remark", "2026-10-14,AM550,left at noon", "", midnight},
		{"at,then", "2026-10-14,T10:02", "", `stands alone in the column "then"`},
		{"at,time", "1791936000,10:02", "", `stands alone in the column "time"`},
		{"at,time", "1791928800,10:02", "", `stands alone in the column "time"`},
		{"at,time", "1791964920,10:02", "", morning},
		{"at,built", "2026-10-14,2019", "", midnight},
		{"date,exchange_time", "2026-10-14,1899-12-30 10:02:00", "", "choose one with"},
		{"date,exchanged_at", "2026-10-14,2026-10-14 10:02", "", "choose one with"},
		{"date,exchanged_at", "2026-10-14,2026-10-14 10:02", "at=exchanged_at", morning},
		{"timestamp,exchange_date", "2026-10-19 09:00,2026-10-14 10:02", "", "choose one with"},
		{"timestamp,serial", "2026-10-14 10:02,1782900001", "", morning},
		{"at,built", "2026-10-14,2019-03-01", "", midnight},
		{"at,hour", "2026-10-14,00:00", "", midnight},
		{"at,half", "2026-10-14 10:02,PM", "", `"half", has PM`},
		{"at,half", "2026-10-14 10:02,AM", "", morning},
		{"at,timezone", "2026-10-14 10:02,UTC", "", "give that zone with --tz"},
		{"at,timezone", "2026-10-14,UTC", "", "give that zone with --tz"},
		{"at,timezone", "2026-10-14 10:02,UTC", "zone=none", morning},
		{"at,timezone", "2026-10-14 10:02,Europe/Berlin", "", morning},
		{"date,timestamp", "2026-10-14 10:02,2026-11-02 03:00:00", "", "choose one with --column at=NAME"},
		{"date,timestamp", "2026-10-14 10:02,2026-11-02 03:00:00", "at=date", morning},
		{"date,timestamp", "2026-10-14,2026-11-02 03:00:00", "", "is not on the date"},
		{"date,timestamp", "2026-11-02,2026-10-14 10:02", "date=none", morning},
		{"date,timestamp", "2026-11-02,2026-10-14 10:02", "at=timestamp", morning},
		{"date,timestamp", "2026-10-14,2026-10-14 10:02", "", morning},
		{"time,ts", "2026-10-14 10:02,2026-11-02 03:00", "", "choose one with --column at=NAME"},
		{"at,date", "2026-10-14 10:02,2026-11-02", "", morning},
		{"at,remark", "2026-10-14 10:02,\"Dog in the yard.\nKey next door.\"", "", morning},
	} {
		options := Options{Zone: berlin, Columns: map[string]string{}}
		for pair := range strings.FieldsFuncSeq(c.columns, func(r rune) bool { return r == ',' }) {
			role, name, _ := strings.Cut(pair, "=")
			options.Columns[role] = name
		}
		var out strings.Builder
		err := CopyExchanges(&out, strings.NewReader("meter,field,final,initial,"+c.names+"\na,kwh,8005,118,"+c.cells+"\n"), options)
		got := out.String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}

func TestTheZoneOfALabelsRowMustBearOutItsFrom(t *testing.T) {
	berlin, _ := time.LoadLocation("Europe/Berlin")
	const text = "meter,from,feeder,timezone,address\na,2026-10-14 10:02,F1,,\"1 Mill Lane\nLeeds\"\nb,2026-10-14 10:02,F1,UTC,\n"
	if err := CopyLabels(new(strings.Builder), strings.NewReader(text), Options{Zone: berlin, Ignore: []string{"address"}, Labels: []string{"timezone"}}); err != nil {
		t.Errorf("a zone that is named as a label gives %v", err)
	}
	for ignore, want := range map[string]string{"address": "give that zone with --tz", "timezone": "has a line break", "address timezone": ""} {
		err := CopyLabels(new(strings.Builder), strings.NewReader(text), Options{Zone: berlin, Ignore: strings.Fields(ignore)})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("ignoring %s gives %v", ignore, err)
		}
	}
}

func TestASpokenTimeOfDayBesideAFromIsNoLabel(t *testing.T) {
	err := CopyLabels(new(strings.Builder), strings.NewReader("meter,from,when,feeder\na,2026-10-14,2pm,F1\n"), Options{Zone: time.UTC})
	if err == nil || !strings.Contains(err.Error(), `"when" has 2pm`) {
		t.Errorf("the table gives %v", err)
	}
}
