package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"
)

func TestAnExportSendsEachFieldOfItsQueryOrRefusesIt(t *testing.T) {
	bodies := make(chan string, 1)
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.URL.Path == "/v1/export" {
			bodies <- string(body)
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"whole":true}`)
	}))
	defer router.Close()
	c := mustNew(t, Config{URLs: []string{router.URL}})
	sent := func(q Query) string {
		if _, err := c.ExportTo(t.Context(), "s3://lake", q, ExportOptions{}); err != nil {
			return "refused"
		}
		return <-bodies
	}
	plain, now := sent(Query{}), time.Now()
	full := reflect.ValueOf(Query{
		[]string{"a"}, "a", "b", "c", now, now, time.Hour, Day, "UTC", true, []string{"feeder"}, []string{"load"}, map[string][]string{"feeder": {"F1"}}, time.Hour,
	})
	for i := range full.NumField() {
		var q Query
		reflect.ValueOf(&q).Elem().Field(i).Set(full.Field(i))
		if plain == "refused" || sent(q) == plain && !q.ByMeter {
			t.Errorf("%s is dropped from %s", full.Type().Field(i).Name, plain)
		}
	}
}
