package api

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A call under /v1 refuses a parameter that it would not obey. The calls of InfluxDB and Prometheus do not, because
// their stock clients send parameters that mean nothing here.

// parameters are the names that a call takes. A name that ends in "..." may be given several values.
type parameters []string

const (
	repeatable = "..."
	// shownNameBytes is how much of an unknown name is compared with the known ones, and quoted.
	shownNameBytes = 40
)

func takes(lists ...string) parameters { return strings.Fields(strings.Join(lists, " ")) }

const (
	ofTheFeed   = "meter... prefix from to precision format ids end_mark timeout explain"
	ofEveryRead = ofTheFeed + " label... " + ofIDs
	ofIDs       = "start_meter end_meter"
	ofSteps     = "step tz"
	ofPages     = "limit after"
)

// formParameters has, by path, the parameters of the reads. Each takes them in the URL or in a POST form.
var formParameters = map[string]parameters{
	"/v1/readings":  takes(ofEveryRead, "field... with_label..."),
	"/v1/aggregate": takes(ofEveryRead, ofSteps, "field... by..."),
	"/v1/energy":    takes(ofEveryRead, ofSteps, "field by... hold"),
	"/v1/total":     takes(ofEveryRead, ofSteps, "field by... hold"),
	"/v1/breaks":    takes(ofEveryRead, "field"),
	"/v1/voltage":   takes(ofEveryRead, "field nominal"),
	"/v1/band":      takes(ofEveryRead, ofSteps, "field min max"),
	"/v1/top":       takes(ofEveryRead, ofSteps, "field n rank order"),
	"/v1/latest":    takes(ofEveryRead, ofPages, "field... with_label..."),
	"/v1/silent":    takes(ofEveryRead, ofPages, "since by... overdue"),
	"/v1/meters":    takes(ofEveryRead, ofPages, "contains"),
	"/v1/history":   takes("meter... prefix from to precision timeout", ofIDs, ofPages),
	"/v1/changes":   takes(ofTheFeed, "cluster late span"),

	"/v1/replicas/{partition}/readings": takes("precision format ids end_mark"),
}

// urlParameters has, by pattern, what the other calls under /v1 take besides precision. One that is not listed takes nothing else.
var urlParameters = map[string]parameters{
	"GET /v1/schemes":    takes("from to last"),
	"GET /v1/partitions": takes("from to meter"),
	"GET /v1/labels":     takes("meter... prefix label...", ofIDs, ofPages),
	"POST /v1/labels":    takes("replace"),
	"GET /v1/exchanges":  takes("meter... prefix", ofIDs, ofPages),
	"POST /v1/exchanges": takes("replace"),
	"GET /v1/disputes":   takes("meter..."),
	"GET /v1/edits":      takes("meters_of"),
	"GET /v1/ticket":     takes("for renew"),
	"GET /v1/settings":   takes("confirmed"),
	"GET /v1/schema":     takes("labels"),
	"GET /v1/load":       takes("span"),
	pointsPattern:        takes("piece"),
	"POST /v1/admit":     takes("bytes waited_ms"),
}

// credentials are InfluxDB 1's user name and password, which any URL may carry.
var credentials = takes("u p")

func pathOf(pattern string) string { return pattern[strings.IndexByte(pattern, '/'):] }

// ParametersOf returns the names of the parameters that a route under /v1 takes.
func ParametersOf(pattern string) []string { return parametersOf(pattern).names() }

func parametersOf(pattern string) parameters {
	if ofForm, isRead := formParameters[pathOf(pattern)]; isRead {
		return ofForm
	}
	return slices.Concat(urlParameters[pattern], takes("precision"))
}

func (p parameters) names() []string {
	names := make([]string, len(p))
	for i, name := range p {
		names[i] = strings.TrimSuffix(name, repeatable)
	}
	return names
}

// check fails if a parameter is not one of p, or has several values where only one is used.
func (p parameters) check(given url.Values) error {
	var unknown, repeated []string
	for name, values := range given {
		i := slices.IndexFunc(p, func(known string) bool { return strings.TrimSuffix(known, repeatable) == name })
		if i < 0 && !slices.Contains(credentials, name) {
			unknown = append(unknown, name)
		} else if i >= 0 && p[i] == name && differ(values) {
			repeated = append(repeated, name)
		}
	}
	switch {
	case len(unknown) > 0:
		return p.refuse(slices.Min(unknown))
	case len(repeated) > 0:
		return rpc.Errorf(rpc.Invalid, "%s", givenTwice(slices.Min(repeated)))
	}
	return nil
}

func differ(values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool { return value != values[0] })
}

func givenTwice(name string) string { return name + " is given more than once" }

func (p parameters) refuse(name string) error {
	hint := suggest(name, p.names())
	if others := callsThatTake(name); len(others) > 0 {
		hint = ", which belongs to " + strings.Join(others, ", ") + "."
	}
	return rpc.Errorf(rpc.Invalid, "this call has no parameter %.*q%s It takes %s", shownNameBytes, name, hint, strings.Join(p.names(), ", "))
}

func callsThatTake(name string) (paths []string) {
	for _, table := range []map[string]parameters{formParameters, urlParameters} {
		for _, call := range slices.Sorted(maps.Keys(table)) {
			if slices.Contains(table[call].names(), name) {
				paths = append(paths, pathOf(call))
			}
		}
	}
	return paths
}

// synonyms maps the words of other databases to Wattshed's.
var synonyms = map[string]string{"start": "from", "end": "to", "stop": "to", "until": "to", "interval": "step", "timezone": "tz", "zone": "tz"}

// suggest ends a sentence about an unknown name. It offers the nearest of the known names, if one is near.
func suggest(unknown string, known []string) string {
	const mostEdits = 2
	typed := strings.ToLower(unknown[:min(len(unknown), shownNameBytes)])
	if slices.Contains(known, synonyms[typed]) {
		typed = synonyms[typed]
	}
	ending, nearest := ".", min(mostEdits+1, len(typed))
	for _, name := range known {
		if edits := levenshtein.ComputeDistance(typed, strings.ToLower(name)); edits < nearest {
			ending, nearest = fmt.Sprintf("; did you mean %q?", name), edits
		}
	}
	return ending
}

// strict makes a route under /v1 refuse the input that its handler would not look at. A read is left as it is, since its
// formGate checks the URL together with the form.
func strict(route Route) Route {
	path := pathOf(route.Pattern)
	if _, isRead := formParameters[path]; isRead || !strings.HasPrefix(path, "/v1/") {
		return route
	}
	known, handler := parametersOf(route.Pattern), route.Handler
	route.Handler = func(w http.ResponseWriter, r *http.Request) {
		if err := checkRequest(r, known); err != nil {
			writeError(w, http.StatusBadRequest, err.Error())
			return
		}
		handler(w, r)
	}
	return route
}

func checkRequest(r *http.Request, known parameters) error {
	given, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return formError(err)
	}
	if err := known.check(given); err != nil {
		return err
	}
	_, err = parsePrecision(given.Get("precision"))
	return err
}
