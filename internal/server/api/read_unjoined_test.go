package api

import (
	"net/http"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
