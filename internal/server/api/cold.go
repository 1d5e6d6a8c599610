package api

import (
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

const catalogTimeout = 5 * time.Second

// Groups is a node's line to the leaders of the data groups.
type Groups interface {
	Fresh(timeout time.Duration) (*cluster.View, error)
	CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error)
}

// ColdTier says where a cluster keeps its cold data.
type ColdTier struct {
	Cluster string             `json:"cluster"`
	URL     string             `json:"cold_url"`
	Groups  []timeline.GroupID `json:"groups"`
	// Borrowing are the groups of a restored cluster that may still need its source.
	Borrowing []timeline.GroupID `json:"borrowing"`
}

type catalogs struct{ groups Groups }

// ColdRoutes tell what the cluster knows that its bucket holds.
func ColdRoutes(groups Groups) []Route {
	c := catalogs{groups}
	return []Route{
		{"GET /v1/cold", auth.Read, answerJSON(http.StatusOK, c.tier)},
		{"GET /v1/cold/{group}", auth.Read, inTurns(longListsAtOnce, answerJSON(http.StatusOK, c.catalog))},
		{"POST /v1/cold/{group}/read-back", auth.Read, answerJSON(http.StatusOK, c.readBack)},
	}
}

func (c catalogs) tier(*http.Request) (any, error) {
	view, err := c.groups.Fresh(catalogTimeout)
	if err != nil {
		return nil, err
	}
	tier := ColdTier{Cluster: view.Cluster, URL: view.Settings.ColdURL, Groups: liveGroups(view), Borrowing: []timeline.GroupID{}}
	for _, g := range view.Groups {
		if g.Loans == cluster.LoansNeeded {
			tier.Borrowing = append(tier.Borrowing, g.ID)
		}
	}
	return tier, nil
}

// liveGroups returns the groups that may hold points.
func liveGroups(view *cluster.View) []timeline.GroupID {
	groups := []timeline.GroupID{}
	for _, g := range view.Groups {
		if g.ID != cluster.ControlGroup && g.Live {
			groups = append(groups, g.ID)
		}
	}
	return groups
}

func (c catalogs) catalog(r *http.Request) (any, error) { return c.askGroup(r, rpc.KindCatalog) }

func (c catalogs) readBack(r *http.Request) (any, error) {
	var question backup.ReadBackQuestion
	if err := readJSON(r, &question); err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(question) // It cannot fail.
	return c.askGroup(r, rpc.KindReadBack, encoded)
}

// askGroup calls the leader of the group that a request's path names, and returns its JSON.
func (c catalogs) askGroup(r *http.Request, kind rpc.Kind, body ...[]byte) (any, error) {
	view, err := c.groups.Fresh(catalogTimeout)
	if err != nil {
		return nil, err
	}
	group, err := strconv.Atoi(r.PathValue("group"))
	if err != nil || group < 1 || group >= len(view.Groups) {
		return nil, rpc.Errorf(rpc.NotFound, "the cluster has no such group of stores")
	}
	encoded, err := c.groups.CallGroup(timeline.GroupID(group), kind, catalogTimeout, body...)
	return json.RawMessage(encoded), err
}
