package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestAReadRefusesAParameterThatItWouldNotObey(t *testing.T) {
	const span = "&from=0&to=700&precision=s"
	rig := newReadRig(t, fewReports())
	for target, want := range map[string]string{
		"/v1/band?prefix=&field=voltage&min=207&Max=253" + span:  `no parameter "Max"; did you mean "max"?`,
		"/v1/latest?prefix=&form=0&precision=s":                  `did you mean "from"?`,
		"/v1/aggregate?prefix=&fields=load" + span:               `did you mean "field"?`,
		"/v1/aggregate?prefix=&step=day&timezone=UTC" + span:     `did you mean "tz"?`,
		"/v1/meters?prefix=&start=0&precision=s":                 `did you mean "from"?`,
		"/v1/readings?prefix=&step=1m" + span:                    `"step", which belongs to /v1/aggregate, /v1/band, /v1/energy, /v1/top, /v1/total.`,
		"/v1/meters?prefix=&field=load" + span:                   `"field", which belongs to`,
		"/v1/top?prefix=&field=load&limit=3" + span:              `belongs to /v1/history, /v1/latest, /v1/meters, /v1/silent, /v1/exchanges, /v1/labels. It takes meter, prefix,`,
		"/v1/band?prefix=&field=load&min=1&by=meter" + span:      `"by", which belongs to /v1/aggregate, /v1/energy, /v1/silent, /v1/total.`,
		"/v1/latest?prefix=&since=5&precision=s":                 `belongs to /v1/silent.`,
		"/v1/readings?prefix=&meter...=a" + span:                 `no parameter "meter..."`,
		"/v1/readings?prefix=&colour=" + span:                    `no parameter "colour". It takes`,
		"/v1/readings?prefix=&" + strings.Repeat("x", 1e6):       `"` + strings.Repeat("x", shownNameBytes) + `". It takes`,
		"/v1/replicas/1/readings?meter=a":                        `"meter", which belongs to`,
		"/v1/replicas/1/readings?explain=true":                   `"explain", which belongs to`,
		"/v1/band?prefix=&field=load&field=voltage&min=1" + span: "field is given more than once",
		"/v1/readings?prefix=&format=csv&explain=true" + span:    "explain=true needs",
		"/v1/readings?prefix=&timeout=25h" + span:                "over the limit of 1d",
		"/v1/latest?prefix=&to=100&precision=s":                  "give from too",
		"/v1/silent?prefix=&from=&since=5&precision=s":           "give from too",
	} {
		var refusal errorBody
		status, body, _ := rig.ask(target)
		if err := json.Unmarshal([]byte(body), &refusal); err != nil || status != http.StatusBadRequest || !strings.Contains(refusal.Message, want) {
			t.Errorf("%.80s: %d %s, want a 400 with %s", target, status, body, want)
		}
	}
	for _, target := range []string{
		"/v1/aggregate?meter=a&meter=c&field=load&field=voltage&u=me&p=secret&to=700" + span,
		"/api/v1/query?query=1&stats=all&dedup=true",
	} {
		if status, body, _ := rig.ask(target); status != http.StatusOK {
			t.Errorf("%s: %d %s", target, status, body)
		}
	}
}

func TestAQuestionAboutLastRowsSaysHowFarBackItLookedInEveryFormat(t *testing.T) {
	const want = "looked back only as far as the hot retention, to 1970-01-01T00:10:00Z"
	rig := newReadRig(t, fewReports())
	for _, question := range []string{"latest?", "meters?", "silent?since=1970-01-01T00:11:00Z&"} {
		for from, warned := range map[string]bool{"": true, "&from=1970-01-01T00:00:00Z": false} {
			target := "/v1/" + question + "prefix=" + from
			_, text, _ := rig.ask(target)
			table, err := http.Head(rig.url + target + "&format=csv")
			if err != nil {
				t.Fatal(err)
			}
			table.Body.Close()
			_, file, _ := rig.ask(target + "&format=parquet")
			metadata, _ := parquet.NewReader(strings.NewReader(file)).File().Lookup("Wattshed-Warning")
			for format, said := range map[string]string{"JSON": text, "CSV": table.Header.Get("Wattshed-Warning"), "Parquet": metadata} {
				if strings.Contains(said, want) != warned {
					t.Errorf("%s in %s says %q", target, format, said)
				}
			}
			// Meter a was last heard before the hot retention.
			if strings.Contains(text, `"meter":"a"`) == warned {
				t.Errorf("%s gives %s", target, text)
			}
		}
	}
}

func TestInfluxQLIsRefusedUnlessAllOfItCreatesOrListsDatabases(t *testing.T) {
	ask := func(inURL, contentType, body string) *httptest.ResponseRecorder {
		request, answer := httptest.NewRequest(http.MethodPost, "/query?db=d&epoch=ms&"+inURL, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", contentType)
		influxQuery(answer, request)
		return answer
	}
	const form = "application/x-www-form-urlencoded"
	for statements, results := range map[string]int{
		`CREATE DATABASE "telegraf"`: 1, " create\ndatabase my_db ;\n": 1, `CREATE DATABASE IF NOT EXISTS x`: 1,
		`CREATE DATABASE "a\"; DROP DATABASE b"`: 1, `CREATE DATABASE a; CREATE DATABASE "b"`: 2,
		``: 0, `;`: 0, `CREATE DATABASE`: 0, `CREATE DATABASE "a`: 0, `SHOW DATABASES`: 1, `SHOW DATABASES x`: 0, `DROP SERIES WHERE meter='a'`: 0,
		`CREATE DATABASE x;DROP SERIES WHERE meter='a'`: 0, "CREATE DATABASE x\nDELETE FROM reading": 0,
		`CREATE DATABASE "a\\"; DROP DATABASE "b"`: 0, `CREATE DATABASE x WITH DURATION 30d`: 0,
		`show databases;CREATE DATABASE x WITH REPLICATION 1`: 2, `CREATE DATABASE x WITH REPLICATION 1 SHARD DURATION 1h`: 0,
	} {
		answer := ask("", form, "q="+url.QueryEscape(statements))
		if strings.Count(answer.Body.String(), "statement_id") != results || (answer.Code == http.StatusOK) != (results > 0) {
			t.Errorf("%q: %d %s", statements, answer.Code, answer.Body)
		}
	}
	const create, parts = "q=CREATE+DATABASE+x", "multipart/form-data; boundary=b"
	part := func(disposition, text string) string {
		return fmt.Sprintf("--b\r\nContent-Disposition: form-data; name=q%s\r\n\r\n%s\r\n--b--\r\n", disposition, text)
	}
	if answer := ask("", parts, part("", "CREATE DATABASE x")); answer.Code != http.StatusOK {
		t.Errorf("a multipart form: %d %s", answer.Code, answer.Body)
	}
	for name, answer := range map[string]*httptest.ResponseRecorder{
		"a second q":        ask(create+"&q=DROP+DATABASE+x", form, ""),
		"a form":            ask("q=DROP+DATABASE+x", form, create),
		"a plain body":      ask(create, "text/plain", "DROP DATABASE x"),
		"a file":            ask(create, parts, part("; filename=f", "DROP DATABASE x")),
		"an oversized form": ask(create, form, "q=DROP+DATABASE+"+strings.Repeat("x", 1<<17)),
	} {
		if answer.Code != http.StatusBadRequest {
			t.Errorf("a DROP in %s: %d %s", name, answer.Code, answer.Body)
		}
	}
}
