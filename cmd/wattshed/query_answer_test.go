package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestQuerySaysWhenSilentJudgedByAnEarlierTime(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.FormValue("end_mark"), `{"rows":[],"since":"2027-01-01T00:05:00Z","complete":true}`)
	}))
	defer router.Close()
	expect(t, "query silent --prefix a --since 2027-01-01T00:07:00Z --format csv --tz UTC --url "+router.URL, "", 0, "silent since 2027-01-01", "00:05:00")
}
