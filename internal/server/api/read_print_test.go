package api

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAnAnswerIsTheSameOnAnyNumberOfCores(t *testing.T) {
	var ids []string
	for i := range 105 {
		ids = append(ids, fmt.Sprintf("%c\"%d", 'a'+i%3, i))
	}
	one := newReadRig(t, querytest.Points(rand.New(rand.NewPCG(1, 1)), ids, 0, 1800e9, time.Second))
	one.Current.Clock.Horizon = 1800e9
	reader, mux := query.NewReader(sched.Real{}, one), http.NewServeMux()
	reader.Within(admit.NewMemory(sched.Real{}, 0, true, true), admit.NewScheduler(sched.Real{}, admit.Machine{Cores: 4}))
	for _, route := range ReadRoutes(reader) {
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	four := &readRig{one.Cluster, t, server.URL}
	for _, question := range []string{"readings?from=0", "readings?from=0&format=csv&end_mark=END", "aggregate?from=600&by=meter&step=3s", "changes?from=600"} {
		target := "/v1/" + question + "&prefix=&precision=s&to=1800"
		_, want, _ := one.ask(target)
		if _, got, err := four.ask(target); got != want || len(got) < 20*sendBytes {
			t.Errorf("%s gave %d bytes on one core, and %d on four: %v %.200s", question, len(want), len(got), err, got)
		}
	}
}

func TestAListWithNoMeterLeftGivesAnEmptyAnswerForItsRange(t *testing.T) {
	r := newReadRig(t, fewReports())
	r.BeforePage = func(timeline.GroupID, *querytest.Tiers) error { return errors.New("no store is needed") }
	if _, got, _ := r.ask("/v1/latest?meter=a&after=b&precision=s&from=600&to=700&explain=true"); !strings.HasPrefix(got, `{"rows":[`+"\n"+`],"from":600,"to":700,`) {
		t.Error(got)
	}
}
