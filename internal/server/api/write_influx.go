package api

import (
	"net/http"
	"strings"
)

// The calls that InfluxDB's clients make before they write.

func influxPing(w http.ResponseWriter, r *http.Request) {
	const version = "wattshed"
	w.Header().Set("X-Influxdb-Version", version)
	if verbose := r.URL.Query().Get("verbose"); verbose != "" && verbose != "0" && verbose != "false" {
		writeJSON(w, http.StatusOK, map[string]string{"version": version})
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func influxHealth(ready func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		status, verdict, message := http.StatusOK, "pass", "ready for writes"
		if err := ready(); err != nil {
			status, verdict, message = http.StatusServiceUnavailable, "fail", err.Error()
		}
		writeJSON(w, status, map[string]any{"name": "wattshed", "status": verdict, "message": message, "checks": []any{}})
	}
}

// influxQuery lets CREATE DATABASE succeed. A cluster has one set of meters, and ignores database names.
func influxQuery(w http.ResponseWriter, req *http.Request) {
	const maxFormBytes = 64 << 10
	req.Body = http.MaxBytesReader(w, req.Body, maxFormBytes)
	words := strings.Fields(strings.ToUpper(req.FormValue("q")))
	if len(words) < 3 || words[0] != "CREATE" || words[1] != "DATABASE" {
		writeError(w, http.StatusBadRequest, "CREATE DATABASE is the only InfluxQL that Wattshed takes; read through /v1/readings and /v1/aggregate")
		return
	}
	writeJSON(w, http.StatusOK, map[string]any{"results": []any{map[string]int{"statement_id": 0}}})
}
