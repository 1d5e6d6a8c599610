package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// behind is a node that has missed a change, and can learn of it unless it is cut off.
type behind struct {
	Control
	own, current *cluster.View
}

func (b behind) View() *cluster.View { return b.own }

func (b behind) WithCurrentRules() (*cluster.View, error) {
	if b.current == nil {
		return nil, errors.New("cut off")
	}
	return b.current, nil
}

func TestSettingsForReadingAFileAreCurrent(t *testing.T) {
	own := cluster.EmptyView()
	var err error
	if own.Timeline, err = own.Timeline.Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}}); err != nil {
		t.Fatal(err)
	}
	current := *own
	current.Settings.Fields = []string{"added"}
	get := func(node behind, target string) *httptest.ResponseRecorder {
		mux, answer := http.NewServeMux(), httptest.NewRecorder()
		for _, route := range ManageRoutes(node) {
			mux.Handle(route.Pattern, route.Handler)
		}
		mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, target, nil))
		return answer
	}
	for _, target := range []string{"/v1/fields", "/v1/settings?confirmed=true"} {
		if answer := get(behind{own: own, current: &current}, target); !strings.Contains(answer.Body.String(), `"added"`) {
			t.Errorf("%s lacks the new field: %s", target, answer.Body)
		}
		if answer := get(behind{own: own}, target); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("a node that is cut off answers %s with %d", target, answer.Code)
		}
	}
	if answer := get(behind{own: own}, "/v1/settings"); answer.Code != http.StatusOK {
		t.Errorf("a node that is cut off does not show its own copy: %d", answer.Code)
	}
}
