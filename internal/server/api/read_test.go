package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

type readRig struct {
	*querytest.Cluster
	t   *testing.T
	url string
}

// newReadRig serves the points from a cluster with one-minute buckets, of which the first ten are cold.
func newReadRig(t *testing.T, points []querytest.Point) *readRig {
	line := querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, []string{"a", "b", "c"}, 90e9, 630e9)
	c := querytest.New(querytest.Settings(time.Minute), line, points)
	c.SetTiers(querytest.Tiers{ColdBelow: 600e9})
	c.Current.Clock.Time = 600e9 + int64(c.Current.Settings.HotRetention)
	scan := func(id timeline.PartitionID, _ time.Duration) (point.Cursor[point.Series], error) {
		if line.Partition(id) == nil {
			return nil, rpc.Errorf(rpc.NotFound, "no such partition")
		}
		return querytest.Block(points[:2], 3).Scan(point.Selector{To: math.MaxInt64}), nil
	}
	mux := http.NewServeMux()
	for _, route := range append(ReadRoutes(query.NewReader(sched.Real{}, c)), ReplicaRoutes(admit.NewBudget(sched.Real{}, "pages", 1<<30), scan, c.View)...) {
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return &readRig{c, t, server.URL}
}

// ask posts the target's parameters as a form.
func (r *readRig) ask(target string) (status int, body string, err error) {
	path, form, _ := strings.Cut(target, "?")
	response, err := http.Post(r.url+path, "application/x-www-form-urlencoded", strings.NewReader(form))
	if err != nil {
		r.t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

func report(meter string, seconds int64, values ...float64) querytest.Point {
	return querytest.Point{Meter: meter, Time: seconds * 1e9, Values: querytest.Values(values...)}
}

func fewReports() []querytest.Point {
	none := math.NaN()
	return []querytest.Point{
		report("007", 70, 230.1, none, none), report("007", 100, 228.9, none, none), report("007", 610, 231, -0.05, 21.5),
		report("a", 20, math.MaxFloat64, none, none), report("a", 30, math.MaxFloat64, none, none),
		report("b\"\n", 640, 200, math.Copysign(0, -1), 0.1+math.Nextafter(0.2, 1)),
		report("c", 620, 240, 5e-324, none), report("c", 650, 242, none, none),
	}
}

func TestAnswersHaveThePublishedShape(t *testing.T) {
	const (
		cold  = `{"meter":"007","time":60,"end":120,"count":2,"voltage":{"count":2,"min":228.9,"max":230.1,"sum":459}}`
		hot   = `{"meter":"007","time":610,"voltage":231,"load":-0.05,"temperature":21.5}`
		odd   = `{"meter":"b\"\n","time":640,"voltage":200,"load":-0.0,"temperature":0.30000000000000004}`
		ever  = `"from":600,"to":9223372036,"looked_back_to":600,`
		back  = `"warnings":["this looked back only as far as the hot retention, to 1970-01-01T00:10:00Z; give from to include meters that were last heard earlier"],`
		wider = `"warnings":["the range was widened to whole cold buckets; from and to are those of the answer"],`
		ended = `"complete":true}`
	)
	rig := newReadRig(t, fewReports())
	for target, want := range map[string]string{
		"/v1/readings?meter=007&meter=007&meter=x&from=75&to=611": cold + "," + hot + `],"from":60,"to":611,` + wider,
		"/v1/readings?prefix=b&from=600&to=700":                   odd + `],"from":600,"to":700,`,
		"/v1/readings?prefix=&from=75&to=75":                      `],"from":75,"to":75,`,
		"/v1/readings?meter=a&from=0&to=1":                        `{"meter":"a","time":0,"end":60,"count":2,"voltage":{"count":2,"min":1.7976931348623157e+308,"max":1.7976931348623157e+308,"sum":null}}],"from":0,"to":60,` + wider,
		"/v1/aggregate?meter=c&from=630&to=700":                   `{"time":630,"end":700,"count":1,"voltage":{"count":1,"min":242,"max":242,"sum":242}}],"from":630,"to":700,`,
		"/v1/aggregate?prefix=&from=600&to=630&field=temperature&field=load": `{"time":600,"end":630,"count":2,"load":{"count":2,"min":-0.05,"max":5e-324,"sum":-0.05},` +
			`"temperature":{"count":1,"min":21.5,"max":21.5,"sum":21.5}}],"from":600,"to":630,`,
		"/v1/aggregate?prefix=0&from=0&to=600&field=load&by=meter": `{"meter":"007","time":0,"end":600,"count":2}],"from":0,"to":600,`,
		"/v1/aggregate?prefix=0&from=0&to=600&step=1m&by=meter":    cold + `],"from":0,"to":600,`,
		"/v1/aggregate?prefix=0&from=0&to=600&step=day&tz=Asia/Kolkata": `{"time":-19800,"end":66600,"count":2,` +
			`"voltage":{"count":2,"min":228.9,"max":230.1,"sum":459}}],"from":0,"to":600,`,
		"/v1/band?prefix=&from=60&to=600&step=1m&field=voltage&min=229":     cold + `],"from":60,"to":600,`,
		"/v1/band?prefix=&from=60&to=600&field=voltage&max=230.1":           `],"from":60,"to":600,`,
		"/v1/top?prefix=&from=0&to=600&step=1m&field=voltage&n=1&order=asc": cold + `],"from":0,"to":600,`,
		"/v1/latest?prefix=&limit=2":                                        hot + "," + odd + `],` + ever + `"next":"b\"\n",` + back,
		"/v1/latest?meter=007&from=0&to=600":                                cold + `],"from":0,"to":600,`,
		"/v1/silent?prefix=&since=640":                                      hot + `],` + ever + back,
		"/v1/meters?prefix=&from=0&to=700&limit=2":                          `{"meter":"007"},{"meter":"a"}],"from":0,"to":700,"next":"a",`,
		"/v1/meters?prefix=&after=a&limit=2":                                `{"meter":"b\"\n"},{"meter":"c"}],` + ever + back,
		"/v1/replicas/1/readings?":                                          `{"meter":"007","time":70,"voltage":230.1},{"meter":"007","time":100,"voltage":228.9}],"from":0,"to":9223372036,`,
	} {
		status, body, _ := rig.ask(target + "&precision=s")
		if got := strings.ReplaceAll(body, "\n", ""); status != http.StatusOK || got != `{"rows":[`+want+ended || !json.Valid([]byte(body)) {
			t.Errorf("%s:\n got %d %s\nwant %s", target, status, got, want)
		}
	}
	rig.Current.Clock.Aged = 130e9 + int64(rig.Current.Settings.ColdRetention)
	_, body, _ := rig.ask("/v1/readings?meter=007&from=1970-01-01T00:00:00Z&to=1970-01-01T01:20:00.5%2B01:00&explain=true")
	for _, part := range []string{`[` + "\n" + `{"meter":"007","time":"1970-01-01T00:10:10Z",`, `"to":"1970-01-01T00:20:00.5Z","retained_from":"1970-01-01T00:02:00Z"`, `"tiers":["hot"]`} {
		if !strings.Contains(body, part) {
			t.Errorf("%s lacks %s", body, part)
		}
	}
}

func TestCSVHoldsIdsExactlyUnlessTheyAreFormulas(t *testing.T) {
	rig := newReadRig(t, fewReports())
	want := "meter,time,end,count,voltage,load,temperature," +
		"voltage.count,voltage.min,voltage.max,voltage.sum,load.count,load.min,load.max,load.sum,temperature.count,temperature.min,temperature.max,temperature.sum\n" +
		"007,60,120,2,229.5,,,2,228.9,230.1,459,0,,,,0,,,\n007,610,,1,231,-0.05,21.5,,,,,,,,,,,,\n"
	if _, got, _ := rig.ask("/v1/readings?meter=007&from=0&to=700&precision=s&format=csv"); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
	for id, want := range map[string]string{
		"north/1": "north/1", "östra": "östra", "marina/7": "marina/7", "a,b": `"a,b"`, "a\"\n": "\"a\"\"\n\"",
		"007": "007", "871687120000000001": "871687120000000001", "TRUE": "TRUE", "Mar-1": "Mar-1", "-5.1": "-5.1", "+4412": "+4412",
		"=1+1": `"=""=1+1"""`, `@"`: `"=""@"""""""`, "-1+1": `"=""-1+1"""`, "+a": `"=""+a"""`, "\t1": "\"=\"\"\t1\"\"\"",
	} {
		if got := string(AppendCSVText(nil, []byte(id), false)); got != want {
			t.Errorf("%q was written as %s, want %s", id, got, want)
		}
	}
}

func TestBadReadsNameTheCause(t *testing.T) {
	const span = "&from=0&to=700&precision=s"
	rig := newReadRig(t, fewReports())
	for target, cause := range map[string]string{
		"/v1/readings?" + span:                                           "choose meters",
		"/v1/readings?meter=a&prefix=" + span:                            "choose meters",
		"/v1/readings?meter=" + span:                                     "1 to 128 bytes",
		"/v1/readings?meter=%ff" + span:                                  "UTF-8",
		"/v1/readings?meter=%zz" + span:                                  "cannot be read",
		"/v1/readings?prefix=a&prefix=b" + span:                          "more than once",
		"/v1/readings?prefix=" + strings.Repeat("a", 129) + span:         "longer than any id",
		"/v1/readings?meter=a&to=1&precision=s":                          "from is missing",
		"/v1/readings?meter=a&from=2&to=1&precision=s":                   "after to",
		"/v1/readings?meter=a&from=0&to=1":                               "RFC 3339",
		"/v1/readings?meter=a&format=xml" + span:                         "format",
		"/v1/readings?meter=a&timeout=0s" + span:                         "timeout",
		"/v1/aggregate?meter=a&step=-5m" + span:                          "positive duration",
		"/v1/aggregate?meter=a&step=90s" + span:                          "multiple of the cold bucket, 1m",
		"/v1/aggregate?meter=a&by=field" + span:                          "by=",
		"/v1/aggregate?meter=a&step=1d&tz=UTC" + span:                    "only to step=day",
		"/v1/aggregate?meter=a&step=day&tz=Mars/Olympus" + span:          "IANA",
		"/v1/band?prefix=&field=voltage" + span:                          "min, max or both",
		"/v1/band?prefix=&field=voltage&min=NaN" + span:                  "not a number",
		"/v1/top?prefix=&field=volts" + span:                             "voltage, load, temperature",
		"/v1/top?prefix=&field=load&n=0" + span:                          "from 1 to 10000",
		"/v1/silent?prefix=&since=5&precision=s":                         "give from too",
		"/v1/replicas/x/readings":                                        "not a number",
		"/api/v1/query?query=" + url.QueryEscape("voltage{"):             "parse error",
		"/api/v1/query?query=1&time=noon":                                "neither seconds",
		"/api/v1/query_range?query=1&start=0&end=1&step=0":               "at least 1ms",
		"/api/v1/query_range?query=1&start=-1e300&end=1e300&step=100000": "11000 steps",
		"/api/v1/series":                                                 "match[] is missing",
	} {
		if status, body, _ := rig.ask(target); status != http.StatusBadRequest || !strings.Contains(body, cause) {
			t.Errorf("%s: %d %s, want a 400 with %q", target, status, body, cause)
		}
	}
	if status, _, _ := rig.ask("/v1/replicas/99/readings"); status != http.StatusNotFound {
		t.Errorf("an unknown partition gave %d", status)
	}
}

func TestAFailedReadNeverLooksWhole(t *testing.T) {
	// Floats that do not compress make this several pages.
	rng, points := rand.New(rand.NewPCG(1, 1)), make([]querytest.Point, 100_000)
	for i := range points {
		points[i] = report("a", int64(700+i), rng.Float64(), rng.Float64(), rng.Float64())
	}
	failAfter := func(pages int, target string) (int, string, error) {
		// A failed query may leave calls under way, so the next one needs a cluster of its own.
		rig := newReadRig(t, points)
		rig.BeforePage = func(timeline.GroupID, *querytest.Tiers) error {
			pages--
			if pages < 0 {
				return errors.New("no leader")
			}
			return nil
		}
		return rig.ask(target)
	}
	const target = "/v1/readings?meter=a&from=700&to=999999&precision=s"
	for _, target := range []string{target, target + "&format=csv", "/api/v1/query?query=voltage&time=800"} {
		if status, body, _ := failAfter(0, target); status != http.StatusServiceUnavailable || !strings.Contains(body, "no leader") {
			t.Errorf("%s: %d %s, want a 503", target, status, body)
		}
	}
	var answer struct {
		Rows     []struct{}
		Error    string
		Complete *bool
	}
	_, body, _ := failAfter(1, target)
	if err := json.Unmarshal([]byte(body), &answer); err != nil || len(answer.Rows) == 0 || answer.Complete != nil || answer.Error == "" {
		t.Errorf("an answer that broke off ends with %s: %v", body[len(body)-200:], err)
	}
	if status, _, _ := failAfter(1, target+"&format=csv"); status != http.StatusServiceUnavailable {
		t.Errorf("CSV that failed late has the status %d", status)
	}
}

func TestPrometheusAnswersHaveItsShape(t *testing.T) {
	rig := newReadRig(t, fewReports())
	const cut = `,"warnings":["results truncated due to limit"]`
	const back = `,"warnings":["this looked back only as far as the hot retention, to 1970-01-01T00:10:00Z; give start to include meters that were last heard earlier"]`
	for target, want := range map[string]string{
		"query?query=1%2B1&time=4": `{"resultType":"scalar","result":[4,"2"]}`,
		"query?query=temperature&time=700.5&limit=1": `{"resultType":"vector","result":[` +
			`{"metric":{"__name__":"temperature","meter":"007"},"value":[700.5,"21.5"]}]}` + cut,
		"query?query=temperature&time=700.5&lookback_delta=1ms": `{"resultType":"vector","result":[]}`,
		"query?query=voltage&time=5000":                         `{"resultType":"vector","result":[]}`,
		`query_range?query=voltage{meter="c"}/0&start=600&end=660&step=30s`: `{"resultType":"matrix","result":[` +
			`{"metric":{"meter":"c"},"values":[[630,"+Inf"],[660,"+Inf"]]}]}`,
		"labels":                                    `["__name__","meter"]`,
		"label/__name__/values":                     `["load","temperature","voltage"]`,
		"label/job/values":                          `[],"warnings":["no series has the label \"job\", so it counts as empty; the labels are meter"]`,
		"label/meter/values?start=0&limit=2":        `["007","a"]` + cut,
		`label/meter/values?match[]={meter=~"c|a"}`: `["c"]` + back,
		`series?match[]=load{meter=~"0.*"}&match[]=load{meter="007"}`: `[{"__name__":"load","meter":"007"}]` + back,
		"metadata?metric=load": `{"load":[{"help":"The load that each meter reports.","type":"gauge","unit":""}]}`,
		"rules":                `{"groups":[]}`,
	} {
		if _, got, _ := rig.ask("/api/v1/" + target); got != `{"status":"success","data":`+want+"}\n" {
			t.Errorf("%s:\n got %swant %s", target, got, want)
		}
	}
	if status, body, _ := rig.ask(`/api/v1/query?query=abs({meter="007"})&time=700`); status != http.StatusUnprocessableEntity {
		t.Errorf("a query that fails as it runs gave %d %s", status, body)
	}
}

func TestAListingInCSVIsNotCutUnasked(t *testing.T) {
	var points []querytest.Point
	for i := range defaultMeterPage + 1 {
		points = append(points, report(fmt.Sprint("m", i), 610, 1, 2, 3))
	}
	if _, body, err := newReadRig(t, points).ask("/v1/meters?prefix=&format=csv"); err != nil || strings.Count(body, "\nm") != len(points) {
		t.Errorf("%d of %d meters came: %v", strings.Count(body, "\nm"), len(points), err)
	}
}

func TestAnAnswerThatTouchesAKnownLossHasItsRowsAndSaysSo(t *testing.T) {
	rig := newReadRig(t, fewReports())
	group := rig.Current.Timeline.Place([]byte("c"), 640e9).Group
	rig.Current.Groups = []cluster.Group{{ID: group, Losses: []cluster.KnownLoss{{From: 640e9, Until: 645e9, Proven: true}}}}
	for target, want := range map[string]string{
		"/v1/readings?meter=c&from=600&to=640":            `"voltage":240,.*"complete":true`,
		"/v1/readings?meter=c&from=600&to=700":            `"voltage":242.*"error":"lost".*"from":640,"until":645,"proven":true}],"complete":false`,
		"/v1/top?prefix=&field=voltage&from=600&to=700":   `"meter":"c".*"complete":false`,
		"/v1/meters?prefix=&limit=1":                      `"next":"007".*"complete":false`,
		"/v1/readings?meter=c&from=600&to=700&format=csv": `c,650.*INCOMPLETE`,
		"/api/v1/query?query=voltage&time=660":            `"242".*"warnings":.*known to be missing`,
		"/api/v1/label/meter/values?start=600":            `"c".*"warnings":.*known to be missing`,
	} {
		status, body, err := rig.ask(target + "&precision=s")
		if status != http.StatusOK || !regexp.MustCompile("(?s)"+want).MatchString(body) || (err != nil) != strings.HasSuffix(target, "csv") {
			t.Errorf("%s: %d %s, %v", target, status, body, err)
		}
	}
}
