package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

type feedEnding struct {
	Reread []struct {
		Start, End string
		From, To   int64
		Erased     bool
	}
	Complete bool
	Message  string
}

// largeDelete has erased so many meters in every group, beside a notice for all. Its router has the least memory that the manual allows.
func largeDelete(t *testing.T, meters int) (rig *readRig, ids []string, ask func(form string) feedEnding) {
	rig = newFeedRig(t)
	var erasures catalog.Erasures
	for i := range meters {
		ids = append(ids, fmt.Sprintf("%c%0100d", 'a'+i*3/meters, i))
		erasures = append(erasures, catalog.Erasure{Meter: ids[i], To: 700e9, Posted: 710e9, Below: 1})
	}
	rig.takeEverywhere(catalog.Edited{Erasures: erasures.Table(), Notices: []catalog.Notice{{To: 60e9, Posted: 710e9}}})
	reader, mux := query.NewReader(sched.Real{}, rig.Cluster), http.NewServeMux()
	reader.Within(admit.NewMemory(sched.Real{}, 256<<20, false, true), nil)
	for _, route := range ReadRoutes(reader) {
		mux.Handle(route.Pattern, route.Handler)
	}
	return rig, ids, func(form string) (ending feedEnding) {
		answer := httptest.NewRecorder()
		mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/changes?precision=s&from=700&"+form, nil))
		if err := json.Unmarshal(answer.Body.Bytes(), &ending); err != nil {
			t.Fatal(err)
		}
		return ending
	}
}

func TestTheFeedTellsOfMoreErasuresThanItsRouterHasMemoryFor(t *testing.T) {
	_, ids, ask := largeDelete(t, 100_000)
	listed := ids[29_000:38_000]
	for form, want := range map[string][]string{"prefix=": ids, "prefix=b": ids[33_334:66_667], url.Values{"meter": listed}.Encode(): listed} {
		ending := ask(form)
		var erased []string
		reread := map[string]bool{}
		for _, r := range ending.Reread {
			if r.Erased && r.From == 0 && r.To == 700 {
				erased = append(erased, r.Start)
			}
			for i, _ := slices.BinarySearch(want, r.Start); !r.Erased && i < len(want) && (r.End == "" || want[i] < r.End); i++ {
				reread[want[i]] = true
			}
		}
		if !ending.Complete || !slices.Equal(erased, want) || len(reread) != len(want) {
			t.Errorf("of %d meters, %.20s has %d erased and %d to be read afresh: %s", len(want), form, len(erased), len(reread), ending.Message)
		}
	}
}

func TestAFeedWhoseLaterRangesCannotBeReadIsNotComplete(t *testing.T) {
	rig, _, ask := largeDelete(t, 20_000)
	calls := 0
	rig.BeforePage = func(timeline.GroupID, *querytest.Tiers) error { calls++; return nil }
	whole := ask("prefix=")
	rig.BeforePage = func(timeline.GroupID, *querytest.Tiers) error {
		if calls--; calls == 0 {
			return errors.New("the last page fails")
		}
		return nil
	}
	if cut := ask("prefix="); !whole.Complete || cut.Complete || len(cut.Reread) == 0 || !strings.Contains(cut.Message, "the last page fails") {
		t.Errorf("the answer has %d of %d ranges, and is complete: %v, %q", len(cut.Reread), len(whole.Reread), cut.Complete, cut.Message)
	}
}
