package api

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// monday is 4 January 2027.
var monday = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

// series returns a meter's readings, which have the same value in each field.
func series(meter string, from time.Time, every time.Duration, values ...float64) (points []querytest.Point) {
	for i, v := range values {
		points = append(points, querytest.Point{Meter: meter, Time: from.Add(time.Duration(i) * every).UnixNano(), Values: querytest.Values(v, v, v)})
	}
	return points
}

func steady(value float64, n int) []float64 { return slices.Repeat([]float64{value}, n) }

// feederRig serves some points, all hot or all cold, from a cluster that moves their meters between the first few of them.
type feederRig struct {
	*querytest.Cluster
	mux *http.ServeMux
}

func newFeederRig(t *testing.T, seed uint64, kind string, points []querytest.Point) feederRig {
	rng, settings := rand.New(rand.NewPCG(seed, 0)), querytest.Settings(5*time.Minute)
	var thresholds []int64
	for _, p := range points[:min(len(points), int(seed/2*3))] {
		thresholds = append(thresholds, p.Time+rng.Int64N(2)*int64(time.Second))
	}
	r := feederRig{querytest.New(settings, querytest.Timeline(rng, 3, []string{"a", "b"}, thresholds...), points), http.NewServeMux()}
	r.Current.Clock.Time = monday.UnixNano()
	if seed%2 == 1 {
		r.Current.Clock.Time = monday.AddDate(0, 2, 0).UnixNano()
		r.SetTiers(querytest.Tiers{ColdBelow: monday.AddDate(0, 1, 0).UnixNano()})
	}
	if kind != "" {
		r.declare(t, kind)
	}
	r.ImportLabels([]string{"feeder", "value"}, []querytest.LabelRow{
		{Meter: "a", Values: []string{"F1", "=1+1"}}, {Meter: "a", From: monday.Add(12*time.Hour + 27*time.Minute).UnixNano(), Values: []string{"F2", `"<b>`}},
		{Meter: "never", Values: []string{"F1", ""}},
	})
	for _, route := range ReadRoutes(query.NewReader(sched.Real{}, r)) {
		r.mux.HandleFunc(route.Pattern, route.Handler)
	}
	return r
}

func (r feederRig) declare(t *testing.T, kind string) {
	parsed, err := point.ParseFieldKind(kind)
	if err != nil {
		t.Fatal(err)
	}
	r.Current.Settings.FieldKinds = cluster.FieldKinds{"load": parsed}
}

// expect checks that an answer has some parts, in order. The range is the week from monday unless the target has one.
func (r feederRig) expect(t *testing.T, target string, parts ...string) string {
	t.Helper()
	if !strings.Contains(target, "from=") {
		target += "&from=2027-01-04T00:00:00Z&to=2027-01-11T00:00:00Z"
	}
	answer := httptest.NewRecorder()
	r.mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/"+target, nil))
	rest := answer.Body.String()
	for _, part := range parts {
		var found bool
		if _, rest, found = strings.Cut(rest, part); !found {
			t.Fatalf("%s lacks %s:\n%.2000s", target, part, answer.Body)
		}
	}
	return answer.Body.String()
}

func TestEnergyOfTroubledMetersIsTheSameHotColdAndAcrossMoves(t *testing.T) {
	const five, quarter, day = 5 * time.Minute, 15 * time.Minute, 24 * time.Hour
	year := series("a", time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC), quarter, steady(1, 96*250)...)
	for _, c := range []struct {
		name, kind string
		points     []querytest.Point
		target     string
		rows       int
		parts      []string
	}{
		{"a false zero", "register", series("a", monday, five, 500, 500.2, 0, 500.5), "energy?", 1, []string{`"value":0.5,`, `"estimated":true,"breaks":2,"estimated_part":0.5}`}},
		{"a reset", "register", series("a", monday, five, 500, 500.2, 0, 0.3), "energy?", 1, []string{`"value":0.5,`, `"estimated":true,"breaks":1,"estimated_part":0.5}`}},
		{"two false zeros", "register", series("a", monday, quarter, 20, 20.1, 0, 0, 20.4, 20.5), "energy?", 1, []string{`"value":0.5,`, `"estimated":true,"breaks":1,"estimated_part":0.5}`}},
		{"false zeros over buckets", "register", series("a", monday, time.Minute, slices.Concat([]float64{2, 2.1}, steady(0, 16), []float64{2.4, 2.5})...), "energy?", 1, []string{`"value":0.5,`, `"estimated":true,"breaks":1,"estimated_part":0.5}`}},
		{"small resets", "register", series("a", monday, time.Minute, 0.3, 0.6, 0, 0.1, 0.7, 0, 0, 0.4), "energy?", 1, []string{`"value":1.4,`, `"estimated":true,"breaks":2,"estimated_part":1.4}`}},
		{"a false zero at the start", "register", series("a", monday.Add(-day), day, 1500, 0, 1520, 1530), "energy?", 1, []string{`"value":20,`, `"estimated":true,"breaks":0,"estimated_part":20}`, `"unplaced":0,`}},
		{"gaps over both ends", "register", series("a", monday.Add(-38*day), 40*day, 100, 140, 180), "energy?", 0, []string{`"unplaced":7,`}},
		{"long decimals", "register", series("a", monday, time.Minute, 1e6, 1e6+0x1p-20, 1e6+0.25, 1e6+0.25+0x1p-20, 1e6+0.5, 1e6+0.5+0x1p-20, 1e6+0.75), "energy?", 1, []string{`"value":0.75,`}},
		{"a step back", "register", series("a", monday, five, 215.6, 215.7, 215.6, 215.8), "energy?", 1, []string{`"value":0.2,`, `"estimated":true,"breaks":1,"estimated_part":0.2}`}},
		{"a wrap", "register:modulus=100000", series("a", monday, five, 99998, 99999, 2), "energy?", 1, []string{`"value":4,`}},
		{"a large register", "register", series("a", monday, time.Minute, 8e9+0.1, 8e9+0.2, 8e9+0.4, 8e9+0.7), "energy?", 1, []string{`"value":0.6,`}},
		{"a large wrap", "register:modulus=10000000000", series("a", monday, five, 1e10-0.3, 1e10-0.2, 0.4), "energy?", 1, []string{`"value":0.7,`}},
		{"a lower new meter", "register", series("a", monday, five, 8000, 8004, 120, 123), "energy?", 1, []string{`"value":7,`, `"estimated":true,"breaks":1,"estimated_part":7}`}},
		{"a higher new meter", "register", series("a", monday, five, 8000, 8004, 9000, 9003), "energy?", 1, []string{`"value":7,`, `"estimated":true,"breaks":1,"estimated_part":7}`}},
		{"a reset in a bucket", "register", series("a", monday, 90*time.Second, 100, 102, 0, 3), "energy?step=5m", 1, []string{`"value":5,`, `"estimated":true,"breaks":1,"estimated_part":5}`}},
		{"a gap in a week", "register", series("a", monday, 3*day, 100, 130), "energy?step=week", 1, []string{`"value":30,`, `"unplaced":0,`}},
		{"a gap over days", "register", series("a", monday, 3*day, 100, 130), "energy?step=day", 0, []string{`"unplaced":30,`}},
		{"a register's load", "register", series("a", monday, quarter, 1, 2), "total?step=5m", 3, []string{`"meters":1,"value":4,`, `"value":4,`, `"value":4,`}},
		{"a stamp at the end", "power_end", series("a", monday.Add(day), 0, 4), "energy?step=day", 1, []string{`"time":"2027-01-04T00:00:00Z"`, `"value":1,`}},
		{"reports on change", "power", append(series("a", monday, 6*time.Hour, 0, 2), series("a", monday.Add(363*time.Minute), 0, 0)...), "energy?", 1, []string{`"value":0.1,`}},
		{"an export", "power", series("a", monday, quarter, 2, 2, 2, 2, -3, -3, -3, -3), "energy?", 1, []string{`"value":-1,"import":2,"export":3}`}},
		{"a short day", "power", year, "energy?step=day&tz=Europe/Berlin&from=2026-03-28T23:00:00Z&to=2026-03-29T22:00:00Z", 1, []string{`"meters":1,"value":23,`}},
		{"its week", "power", year, "energy?step=week&tz=Europe/Berlin&from=2026-03-22T23:00:00Z&to=2026-03-29T22:00:00Z", 1, []string{`"value":167,`}},
		{"a long day", "power", year, "energy?step=day&tz=Europe/Berlin&from=2026-10-24T22:00:00Z&to=2026-10-25T23:00:00Z", 1, []string{`"value":25,`}},
		{"a new feeder", "power", series("a", monday.Add(12*time.Hour), quarter, steady(2, 4)...), "total?step=1h&by=feeder", 2, []string{
			`{"labels":{"feeder":"F1"},"time":"2027-01-04T12:00:00Z","end":"2027-01-04T13:00:00Z","meters":0.5,"value":1,"import":1,"export":0},`, `"F2"`, `"value":1,`,
		}},
		{"two paces", "power", append(series("a", monday, 15*time.Second, steady(1, 60)...), series("b", monday, 0, 3)...),
			"total?step=5m&from=2027-01-04T00:00:00Z&to=2027-01-04T00:15:00Z", 3, []string{`"meters":2,"value":4,`, `"value":4,`, `"value":4,`}},
		{"an overflow", "power", series("a", monday, five, 1.7e308, 1.7e308), "energy?", 1, []string{`"value":null,`}},
	} {
		t.Run(c.name, func(t *testing.T) {
			marked := strings.Contains(strings.Join(c.parts, ""), "estimated")
			for seed := range uint64(8) {
				got := newFeederRig(t, seed, c.kind, c.points).expect(t, c.target+"&prefix=&field=load", append(c.parts, `"complete":true`)...)
				if strings.Count(got, `"value"`) != c.rows || strings.Contains(got, "estimated") != marked || !json.Valid([]byte(got)) {
					t.Fatalf("seed %d should have %d rows: %s", seed, c.rows, got)
				}
			}
		})
	}
}

func TestSummariesOlderThanTheKindGiveAnEstimate(t *testing.T) {
	for kind, value := range map[string]string{"power": `"value":0.75,`, "power_end": `"value":0.75,`, "register": `"value":7,`} {
		r := newFeederRig(t, 1, "", series("a", monday, 75*time.Second, 1, 2, 3, 4, 5, 6, 7, 8))
		r.expect(t, "energy?prefix=&field=load", "--field-kind load=power")
		r.expect(t, "readings?prefix=", `"count":4`)
		r.declare(t, kind)
		r.expect(t, "energy?prefix=&field=load&from=2027-01-04T00:00:00Z&to=2027-01-04T00:10:00Z", value, `"estimated":true`, "]", `"estimated":true`)
	}
}

func TestEveryRowThatAGuessedReadingMayReachIsAnEstimate(t *testing.T) {
	for kind, span := range map[string]string{"power": "from=2027-01-04T01:15:00Z&to=2027-01-04T01:20:00Z", "power_end": "from=2027-01-04T00:45:00Z&to=2027-01-04T00:50:00Z"} {
		r := newFeederRig(t, 1, "", series("a", monday.Add(62*time.Minute), 0, 12))
		r.expect(t, "readings?prefix=", `"count":1`)
		r.declare(t, kind)
		r.expect(t, "energy?prefix=&field=load&"+span, `"estimated":true`, "]", `"estimated":true`)
	}
}

func TestATableOfEnergyWarnsOfWhatIsUnplaced(t *testing.T) {
	r := newFeederRig(t, 0, "register", series("a", monday.Add(6*time.Hour), 24*time.Hour, 500, 502, 504, 506))
	for target, want := range map[string]string{
		"format=csv&step=day": "leave out 6 of", "format=parquet&step=day": "leave out 6 of", "format=csv&step=day&by=meter": "leave out 6 of",
		"format=csv&step=day&by=meter&hold=1d": "", "format=csv&step=10s&by=meter&hold=1d": "",
		"format=csv&step=10s&by=meter&hold=1d&end_mark=END": "may leave out",
	} {
		answer := httptest.NewRecorder()
		r.mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/energy?prefix=&field=load&from=2027-01-04T00:00:00Z&to=2027-01-11T00:00:00Z&"+target, nil))
		if got := answer.Header().Get("Wattshed-Warning"); answer.Code != http.StatusOK || !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%s has the status %d and the warning %q", target, answer.Code, got)
		}
	}
}

func TestATableOfEnergyWarnsOfAnEstimateThatNoRowShows(t *testing.T) {
	r := newFeederRig(t, 0, "register", series("a", monday.Add(6*time.Hour), 24*time.Hour, 500, 502, 4, 6))
	answer := httptest.NewRecorder()
	r.mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/energy?prefix=&field=load&from=2027-01-04T00:00:00Z&to=2027-01-11T00:00:00Z&format=csv&step=day", nil))
	got := strings.Join(answer.Header().Values("Wattshed-Warning"), "\n")
	if !strings.Contains(got, "leave out 4 of") || strings.Count(got, "is an estimate") != 1 {
		t.Errorf("%q has the warnings\n%s", answer.Body, got)
	}
}

func TestATotalMayEndAtTheLeastTime(t *testing.T) {
	newFeederRig(t, 0, "power", nil).expect(t, "total?prefix=&field=load&step=day&precision=ns&from=-9223372036854775808&to=-9223372036854775808", `"complete":true`)
}

func TestVoltageIsJudgedByItsWindows(t *testing.T) {
	week := func(odd ...float64) []float64 { return append(odd, steady(230, 1008-len(odd))...) }
	for want, values := range map[string][]float64{
		`"missing":0,"interrupted":0,"outside":50,"beyond":0,"verdict":"pass"}`:      week(steady(200, 50)...),
		`"missing":0,"interrupted":0,"outside":51,"beyond":0,"verdict":"fail"}`:      week(steady(200, 51)...),
		`"missing":0,"interrupted":0,"outside":1,"beyond":1,"verdict":"fail"}`:       week(254),
		`"missing":0,"interrupted":0,"outside":2,"beyond":2,"verdict":"fail"}`:       week(195.4, 11.5),
		`"missing":0,"interrupted":1,"outside":1,"beyond":0,"verdict":"pass"}`:       week(253, 207, 195.5, 11.4),
		`"missing":0,"interrupted":9,"outside":50,"beyond":0,"verdict":"fail"}`:      week(append(steady(0, 9), steady(200, 50)...)...),
		`"missing":50,"interrupted":0,"outside":0,"beyond":0,"verdict":"pass"}`:      week()[:958],
		`"missing":50,"interrupted":0,"outside":1,"beyond":0,"verdict":"unknown"}`:   week(200)[:958],
		`"missing":0,"interrupted":1008,"outside":0,"beyond":0,"verdict":"unknown"}`: steady(0, 1008),
	} {
		for seed := range uint64(4) {
			newFeederRig(t, seed, "", series("a", monday, 10*time.Minute, values...)).expect(t, "voltage?prefix=&field=voltage&nominal=230", `{"meter":"a","windows":1008,`+want)
		}
	}
}

func TestLabelsStayTextInEveryFormat(t *testing.T) {
	r := newFeederRig(t, 0, "power", series("a", monday.Add(12*time.Hour), 30*time.Minute, 2, 4))
	const by = "prefix=&by=feeder&by=value&field=load&precision=s&from=1799020800&to=1799107200"
	r.expect(t, "aggregate?"+by, `{"labels":{"feeder":"F1","value":"=1+1"},"time":1799020800,"end":1799107200,"count":1,`, `"value":"\"\u003cb\u003e"}`)
	r.expect(t, "aggregate?format=csv&"+by, "feeder,value,time,end,count,load,", "\n"+`F1,"=""=1+1""",1799020800,1799107200,1,2,`, `F2,"""<b>",`)
	r.expect(t, "energy?format=csv&"+by, "feeder,labels.value,time,end,meters,value,import,export,estimated\n"+`F1,"=""=1+1""",1799020800,`, ",0.5,0.5,0,false\n")
	type row struct {
		Feeder string  `parquet:"feeder,optional"`
		Label  string  `parquet:"labels.value,optional"`
		Value  float64 `parquet:"value,optional"`
	}
	file := r.expect(t, "energy?format=parquet&"+by)
	if rows, err := parquet.Read[row](strings.NewReader(file), int64(len(file))); !slices.Equal(rows, []row{{"F1", "=1+1", 0.5}, {"F2", `"<b>`, 1}}) {
		t.Errorf("the Parquet file has %v: %v", rows, err)
	}
}

func TestAMeterThatNeverReportedIsSilent(t *testing.T) {
	r := newFeederRig(t, 2, "", slices.Concat(series("a", monday, time.Minute, 1, 2), series("b", monday, 0, 1)))
	const since = "&since=2027-01-04T00:01:00Z"
	r.expect(t, "silent?label=feeder:F1"+since, "[\n"+`{"meter":"never"}`+"\n]")
	r.expect(t, "silent?format=csv&label=feeder:F1"+since, "\nnever,,,0,,,,,,,,,,,,,,,\n")
	r.expect(t, "silent?prefix=&by=feeder"+since, `{"labels":{"feeder":""},"meters":1,"silent":1,"share":1}`, `{"labels":{"feeder":"F1"},"meters":2,"silent":1,"share":0.5}`)
}

func TestBadQuestionsAboutFeedersSayWhatToChange(t *testing.T) {
	r := newFeederRig(t, 1, "power", series("a", monday, time.Minute, 1, 2))
	for target, advice := range map[string]string{
		"readings?label=fedder:F1":                                     "has added feeder, value",
		"readings?label=F1":                                            "such as feeder:F1",
		"changes?prefix=&label=feeder:F1":                              "no parameter",
		"silent?prefix=&by=meter&by=feeder&since=2027-01-04T00:00:00Z": "either meter",
		"aggregate?prefix=&by=feeder&by=Feeder":                        "more than once",
		"energy?prefix=":                                               "field is required, and must be one of voltage",
		"energy?prefix=&field=load&step=1m":                            "multiple of the cold bucket",
		"energy?prefix=&field=load&hold=9y":                            "limit of 366 days",
		"voltage?prefix=&nominal=0":                                    "above 0",
		"voltage?prefix=&precision=s&from=1&to=7":                      "multiples of 10 minutes",
	} {
		r.expect(t, target, `"code":"invalid"`, advice)
	}
	newFeederRig(t, 0, "power", series("a", monday, 0, 1)).expect(t, "energy?prefix=&field=load&step=1ns", "choose a longer step")
}
