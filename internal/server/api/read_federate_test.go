package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestAScrapeHasAllItsExpressionsOrFails(t *testing.T) {
	at := monday.Add(13 * time.Hour)
	r := newFeederRig(t, 0, "", append(series("a", at.Add(-time.Minute), time.Minute, 1, 2.5), series("b", at, time.Minute, 4)...))
	for want, texts := range map[string][]string{
		`200 by_value{value="\"<b>"} 2.5`:                  {`by_value = sum by (value) (load{feeder="F2"})`},
		`200 load{meter="a"} 2.5 load{meter="b"} 4 # TYPE`: {`load{meter="a"}`, `load == 4`, `load{meter=~"a|b"}`},
		`200 all:load 6.5`:                                 {`all:load=scalar(sum(load))`},
		`200 wattshed_federate_warnings 1`:                 {`load{job="x"}`, `voltage{job="x"}`},
		`400 have no name`:                                 {`load`, `sum(load)`},
		`400 a name of its own`:                            {`x = sum(load)`, `x = max(load)`},
		`400 two series have the name load`:                {`load offset 1m`, `load`},
		`400 and the same labels`:                          {`load`, `load = load offset 1m > 0`},
		`400 gives a range vector`:                         {`load[5m]`},
		`400 parse error`:                                  {`x = sum(`},
		`400 give match[]`:                                 nil,
	} {
		w := httptest.NewRecorder()
		r.mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/federate?"+url.Values{"match[]": texts, "time": {fmt.Sprint(at.Unix())}}.Encode(), nil))
		if body := strings.ReplaceAll(w.Body.String(), "\n", " "); fmt.Sprint(w.Code) != want[:3] || !strings.Contains(body, want[4:]) {
			t.Errorf("%q gave %d %s, want %s", texts, w.Code, body, want)
		}
	}
}
