package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestARouterThatHasNotJoinedAnswersNoReadByTheDefaults(t *testing.T) {
	rig := newReadRig(t, fewReports())
	rig.Current = cluster.EmptyView()
	for _, question := range []string{"/api/v1/query?query=absent(kwh)", "/api/v1/label/__name__/values", "/v1/top?prefix=&field=kwh&from=0&to=1"} {
		if status, body, _ := rig.ask(question); status != http.StatusServiceUnavailable {
			t.Errorf("%s: got %d %s", question, status, body)
		}
	}
}

// unjoined is the link to control of a node that has never reached it.
type unjoined struct{ Control }

func (unjoined) View() *cluster.View              { return cluster.EmptyView() }
func (unjoined) Status() (*cluster.Status, error) { return nil, errors.New("control is away") }

func (unjoined) History(*timeline.Timeline, int64, int64) (timeline.Volume, error) {
	return timeline.Volume{}, nil
}

func TestANodeThatHasNotJoinedListsNothing(t *testing.T) {
	mux := http.NewServeMux()
	for _, route := range append(LayoutRoutes(unjoined{}), TokenRoutes(unjoined{}, nil)...) {
		mux.Handle(route.Pattern, route.Handler)
	}
	for _, path := range []string{"/v1/schemes", "/v1/partitions", "/v1/tokens"} {
		answer := httptest.NewRecorder()
		if mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil)); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("%s: got %d %s", path, answer.Code, answer.Body)
		}
	}
}
