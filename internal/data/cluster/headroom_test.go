package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

func TestHeadroomIsThatOfTheNodeThatWouldBeBusiest(t *testing.T) {
	usual := Work{LiveWork: 200, OutsideWork: 100, admit.Upkeep: 100, admit.Scan: 500}
	for name, c := range map[string]struct {
		nodes string // each is a role and a zone
		first Work
		want  string
	}{
		"three zones":       {"store:a store:b store:c", usual, "n0 0.4 true, n0 0.6 true, n0 0.6 true"},
		"no zones":          {"store: store: store: store: store:", usual, "n0 0.4 true, n0 0.5 true, n0 0.6 true"},
		"uneven zones":      {"store:a store:a store:a store:b", usual, "n0 0.4 true, n3 1.6 false, n0 0.6 true"},
		"two routers":       {"store:a store:b store:c router:a router:b", usual, "n0 0.4 true, n3 0.8 true, n0 0.6 true"},
		"one node":          {"store:a", usual, "n0 0.4 true, none, n0 0.6 true"},
		"a busy store":      {"store:a store:b store:c", Work{LiveWork: 400, OutsideWork: 300}, "n0 0.7 true, n0 1.05 false, n0 1.05 false"},
		"a busy neighbour":  {"store:a store:b store:c", Work{LiveWork: 20, OutsideWork: 740}, "n0 0.76 true, n0 0.79 true, n0 0.79 true"},
		"an earlier format": {"store:a store:b store:c", Work{}, "unknown"},
	} {
		var reports []*Report
		for i, node := range strings.Fields(c.nodes) {
			role, zone, _ := strings.Cut(node, ":")
			reports = append(reports, &Report{Identity: Identity{Name: fmt.Sprint("n", i), Zone: zone, Roles: []Role{Role(role)}}, Usage: Usage{Work: usual}})
		}
		reports[0].Usage.Work = c.first
		got := "unknown"
		if h := HeadroomOf(reports); h != nil {
			var outlooks []string
			for _, o := range []*Outlook{&h.Now, h.ZoneLost, &h.Heatwave} {
				if outlooks = append(outlooks, "none"); o != nil {
					outlooks[len(outlooks)-1] = fmt.Sprint(o.Node, " ", o.Busy, " ", o.Borne)
				}
			}
			got = strings.Join(outlooks, ", ")
		}
		if got != c.want {
			t.Errorf("%s: got %s; want %s", name, got, c.want)
		}
	}
}
