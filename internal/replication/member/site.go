package member

import (
	"encoding/json"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Copies of a cluster's disks have its id, and know its addresses. So a node that starts at a new address under
// wholly other control members is on a new site, and nodes of different sites refuse each other's messages. It need not
// know whether its cluster has moved or was copied.

const siteFile = "site"

// site is what the site file holds.
type site struct {
	ID      uint64   // 0 where the cluster was formed
	Control []string // as the node was last given them
}

// sites is a node's own site, and those that its control members have named where that differed.
type sites struct {
	mu    sync.Mutex
	own   uint64
	named map[string]uint64
}

type siteAnswer struct {
	Cluster string
	Site    uint64
}

// findSite sets the node's site as it starts. It does without a site file that it cannot read,
// since the control members then name the site.
func (a *Agent) findSite(view *cluster.View) {
	var saved site
	if file, err := a.FS.Open(siteFile); err == nil {
		_ = json.NewDecoder(io.NewSectionReader(file, 0, 1<<20)).Decode(&saved)
		_ = file.Close()
	}
	a.sites.own, a.sites.named = saved.ID, map[string]uint64{}
	record, known := view.Node(a.Identity.Name), slices.Concat(saved.Control, controlAddrsOf(view))
	switch {
	case record != nil && record.Addr != a.Identity.Addr && !slices.ContainsFunc(a.Control, func(addr string) bool { return slices.Contains(known, addr) }):
		a.Log.Warn("the node and its control members all have new addresses, so it keeps apart from any nodes at the old ones")
		a.enterSite(a.controlHash())
	case !slices.Equal(saved.Control, a.Control):
		a.enterSite(saved.ID)
	}
}

// Site is 0 where the cluster was formed, and another number wherever it has been moved or copied to.
func (a *Agent) Site() uint64 { return a.site() }

func (a *Agent) site() uint64 {
	a.sites.mu.Lock()
	defer a.sites.mu.Unlock()
	return a.sites.own
}

// enterSite sets and stores the node's site. The endpoint uses it from the next
// call of join.
func (a *Agent) enterSite(id uint64) {
	a.sites.mu.Lock()
	a.sites.own = id
	clear(a.sites.named)
	a.sites.mu.Unlock()
	text, _ := json.Marshal(site{id, a.Control}) // it holds only a number and strings
	if err := disk.WriteFile(a.FS, siteFile, text); err != nil {
		a.Log.Warn("cannot store the node's site", "error", err)
	}
}

func (a *Agent) serveSite(string, struct{}) (siteAnswer, error) {
	return siteAnswer{a.View().Cluster, a.site()}, nil
}

// askSite asks a configured control member that has refused this node for its site. The node moves
// to the site that most of those members name.
func (a *Agent) askSite(addr string) {
	theirs, err := rpc.CallJSON[siteAnswer](a.Endpoint, addr, rpc.KindSite, pollSlack, struct{}{})
	if err != nil || theirs.Cluster != a.View().Cluster {
		return
	}
	agreeing := 0
	a.sites.mu.Lock()
	a.sites.named[addr] = theirs.Site
	for _, id := range a.sites.named {
		if id == theirs.Site {
			agreeing++
		}
	}
	a.sites.mu.Unlock()
	if 2*agreeing > len(a.Control) {
		a.enterSite(theirs.Site)
		a.join(a.View())
	}
}

// join ties the node's endpoint to the view's cluster, on the node's site.
func (a *Agent) join(view *cluster.View) {
	a.sites.mu.Lock()
	defer a.sites.mu.Unlock()
	if view.Cluster != "" {
		a.Endpoint.Join((xxhash.Sum64String(view.Cluster) ^ a.sites.own) | 1)
	}
}
