package reader

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// scanEnergy returns the error of a scan of two requests, from a router that gives a schema and each answer's version of the exchanges.
func scanEnergy(t *testing.T, field string, unconfirmed bool, versions ...int) error {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path == "/v1/schema" {
			_ = json.NewEncoder(w).Encode(map[string]any{"fields": []string{"kwh"}, "unconfirmed": unconfirmed})
			return
		}
		w.Header().Set("Content-Type", "application/vnd.wattshed.columns")
		const ending = `{"from":0,"to":0,"complete":true}`
		fmt.Fprintf(w, "WSCOLS1\n"+`{"basis":{"exchanges":"%d","version":"9"}}`+"\nW%c\x00\x00\x00%sE%[3]s", versions[0], len(ending), ending)
		if versions = versions[1:]; len(versions) == 0 && r.Header.Get("Wattshed-Version-Of-Labels") != "9" {
			t.Error("the second request does not name the first one's version")
		}
	}))
	defer router.Close()
	meters := filter{column: column{Holds: holdsMeter}, Test: "="}
	for i := range metersAtOnce + 1 {
		meters.Values = append(meters.Values, fmt.Sprint(i))
	}
	s := &scan{ctx: t.Context(), out: newWire(new(bytes.Buffer)), basis: map[string]string{}}
	s.request = request{Access: access{URL: router.URL}, Table: "energy", Filters: []filter{meters, {column: column{Holds: holdsField}, Test: "=", Values: []string{field}}}}
	return s.run(new(clusters))
}

func TestAScanUsesOneVersionOfTheExchanges(t *testing.T) {
	if err := scanEnergy(t, "kwh", false, 4, 4); err != nil {
		t.Error(err)
	}
	if err := scanEnergy(t, "kwh", false, 4, 5); err == nil || failureOf(err).state != overtaken {
		t.Errorf("two versions give %v", err)
	}
}

func TestOnlyAConfirmedSchemaShowsThatAFieldHasNoEnergy(t *testing.T) {
	if known, unknown := scanEnergy(t, "kwh", true, 1, 1), scanEnergy(t, "gas", true); known != nil || unknown == nil {
		t.Errorf("a known field gives %v, and another %v", known, unknown)
	}
	if err := scanEnergy(t, "gas", false); err != nil {
		t.Error(err)
	}
}
