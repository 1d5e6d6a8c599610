package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestTheAccessLogHasOnlyTheParametersThatItsCallObeys(t *testing.T) {
	const all = "?query=load&match[]=voltage&time=3&start=1&end=2&lookback_delta=1h&meter=a&prefix=b&label=c:d&contains=e&start_meter=f&from=4&to=5"
	const moment, span = `"from":"1970-01-01T00:00:03Z","to":"1970-01-01T00:00:03Z"}`, `"from":"1970-01-01T00:00:01Z","to":"1970-01-01T00:00:02Z"}`
	for path, want := range map[string]string{
		"/api/v1/query":              `"expressions":["load"],"lookback_delta":"1h",` + moment,
		"/api/v1/query_range":        `"expressions":["load"],"lookback_delta":"1h",` + span,
		"/federate":                  `"expressions":["voltage"],"lookback_delta":"1h",` + moment,
		"/api/v1/series":             `"expressions":["voltage"],` + span,
		"/api/v1/label/meter/values": `"expressions":["voltage"],` + span,
	} {
		r := httptest.NewRequest(http.MethodGet, path+all, nil)
		if line, _ := json.Marshal(describeRead(r, r.URL.Query())); !strings.HasSuffix(string(line), `"call":"`+path+`",`+want) {
			t.Errorf("%s", line)
		}
	}
}
