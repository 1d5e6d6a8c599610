package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// expectOf asks a new router, and checks the status with which want begins, and that the answer has each of its other words.
func expectOf(t *testing.T, agent query.Agent, target, want string) {
	t.Helper()
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	for _, route := range ReadRoutes(query.NewReader(sched.Real{}, agent)) {
		mux.HandleFunc(route.Pattern, route.Handler)
	}
	mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, target, nil))
	got := fmt.Sprint(w.Code, " ", w.Body)
	for word := range strings.SplitSeq(want, "|") {
		if !strings.Contains(got, word) || got[:3] != want[:3] {
			t.Errorf("%s gave %s, want %s", target, got, want)
		}
	}
}

func TestThePresentIsTheClustersWhateverTheRoutersClockSays(t *testing.T) {
	r := newFeederRig(t, 0, "", series("a", monday.Add(-time.Minute), time.Minute, 500))
	expectOf(t, r, "/federate?match[]=load", `200|load{meter="a"} 500|wattshed_federate_warnings 1`)
	expectOf(t, r, "/api/v1/query?query=load", `200|"500"|clock`)
}

// alone is a router that has just started, and reaches no control.
type alone struct{ feederRig }

func (a alone) Fresh(time.Duration) (*cluster.View, error) {
	return a.View(), rpc.Errorf(rpc.Unavailable, "control is down")
}

func TestTheTimeOfASavedViewIsNotThePresent(t *testing.T) {
	r := alone{newFeederRig(t, 0, "", series("a", time.Now().Add(-time.Hour), time.Hour-time.Minute, 5, 500))}
	r.Current.Clock.Time = time.Now().Add(-time.Hour).UnixNano()
	r.Current.Clock.Horizon = r.Current.Clock.Time
	expectOf(t, r, "/federate?match[]=load", "503|give time")
	r.Current.Groups = []cluster.Group{{}, {ID: 1, Members: []cluster.Member{{Node: "s"}}}, {ID: 2, Members: []cluster.Member{{Node: "away"}}}}
	r.Current = r.Current.WithPledges(map[string]cluster.Pledge{"s": {Below: time.Now().Add(r.Current.Settings.Reach()).UnixNano()}})
	expectOf(t, r, "/federate?match[]=load", `200|load{meter="a"} 500|wattshed_federate_warnings 0`)
}

// switching moves the meter a to another feeder once it has been asked for the labels twice.
type switching struct {
	feederRig
	asked int
}

func (s *switching) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	reply, err := s.feederRig.CallGroup(id, kind, timeout, body...)
	if kind == rpc.KindLabels {
		if s.asked++; s.asked == 2 {
			s.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: "a", Values: []string{"F9"}}})
		}
	}
	return reply, err
}

func TestAnExpressionAndAScrapeUseOneVersionOfTheLabels(t *testing.T) {
	const f1 = `sum(load{feeder="F1"})`
	for target, want := range map[string]string{"/api/v1/query?query=" + f1 + "*2*" + f1: `200|"200"]`, "/federate?match[]=x=" + f1 + "&match[]=y=" + f1: "200|x 10|y 10"} {
		r := &switching{feederRig: newFeederRig(t, 0, "", series("a", monday, time.Minute, 10))}
		expectOf(t, r, fmt.Sprint(target, "&time=", monday.Unix()), want)
	}
}

func TestAWokenRouterConfirmsThatAFieldIsUnknown(t *testing.T) {
	r := newFeederRig(t, 0, "", series("a", monday, time.Minute, 7, 7, 7))
	old, away := *r.Current, rpc.Errorf(rpc.Unavailable, "nobody answers")
	old.Settings.Fields = old.Settings.Fields[:1]
	readings := fmt.Sprintf("/v1/readings?meter=a&field=load&precision=s&from=0&to=%d", monday.Unix()+1)
	for target, want := range map[string][2]string{
		fmt.Sprint("/api/v1/query?query=sum(load)&time=", monday.Unix()): {`200|"7"`, "200|cannot confirm"},
		"/api/v1/label/__name__/values":                                  {`200|"load"`, "200|cannot confirm"},
		readings:                                                         {`200|"load":7`, "503|cannot confirm"},
		"/v1/schema":                                                     {`200|"load"`, `200|"unconfirmed":true`},
	} {
		expectOf(t, querytest.Behind(r.Cluster, &old, nil), target, want[0])
		expectOf(t, querytest.Behind(r.Cluster, &old, away), target, want[1])
	}
}
