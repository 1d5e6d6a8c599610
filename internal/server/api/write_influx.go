package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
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

// These match one whole statement at the start of a text. The only option is a count of replicas, which the cluster's own overrides.
var (
	createDatabase = regexp.MustCompile(`(?i)^CREATE\s+DATABASE\s+(IF\s+NOT\s+EXISTS\s+)?("([^"\\]|\\.)*"|[^\s;"']+)(\s+WITH\s+REPLICATION\s+\d+)?\s*(;|$)`)
	showDatabases  = regexp.MustCompile(`(?i)^SHOW\s+DATABASES\s*(;|$)`)
)

// noDatabases is a list with none. A loader that found its own there would drop it first, and be refused.
var noDatabases = []map[string]any{{"name": "databases", "columns": []string{"name"}, "values": []any{}}}

// influxQuery lets CREATE DATABASE and SHOW DATABASES succeed, since a cluster has one set of meters and ignores database names. It
// refuses a request that asks for anything else, even beside those.
func influxQuery(w http.ResponseWriter, r *http.Request) {
	const separators = "; \t\r\n"
	statements, err := influxStatements(w, r)
	if err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	var results []map[string]any
	for rest := strings.TrimLeft(statements, separators); rest != "" || len(results) == 0; {
		result := map[string]any{"statement_id": len(results)}
		statement := showDatabases.FindString(rest)
		if statement != "" {
			result["series"] = noDatabases
		} else {
			statement = createDatabase.FindString(rest)
		}
		if statement == "" {
			writeError(w, http.StatusBadRequest, fmt.Sprintf("%.80q was not run: SHOW DATABASES, and CREATE DATABASE with no retention, are the only InfluxQL that Wattshed takes; "+
				"read through /v1/readings and /v1/aggregate, and set retentions with `wattshed settings`", rest))
			return
		}
		results = append(results, result)
		rest = strings.TrimLeft(rest[len(statement):], separators)
	}
	writeJSON(w, http.StatusOK, map[string]any{"results": results})
}

// influxStatements returns the parameter q. It fails if the request may have other statements elsewhere.
func influxStatements(w http.ResponseWriter, r *http.Request) (string, error) {
	const maxFormBytes = 64 << 10
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	err := cmp.Or(r.ParseForm(), r.ParseMultipartForm(maxFormBytes))
	if errors.Is(err, http.ErrNotMultipart) {
		err = refuseUnread(r.Body)
	}
	switch {
	case err != nil:
		return "", fmt.Errorf("the parameters cannot be read: %.200w", err)
	case differ(r.Form["q"]) || r.MultipartForm != nil && len(r.MultipartForm.File) > 0:
		return "", errors.New("q must be given once, and not as a file")
	}
	return r.Form.Get("q"), nil
}
