package member

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The cluster's first measurement name can be claimed while control is away. Each store of the
// first few groups keeps the first name that it is offered. Let f be the number of members that a
// group can lose. A router uses a name that all but f of those stores keep, so control has to hear
// f+1 of them to know which name a router may be using.

const (
	claimTimeout = 500 * time.Millisecond
	claimGroups  = 6 // every cluster has as many
)

var errUnclaimed = rpc.Errorf(rpc.Unavailable, "too few stores answer, or agree, to name the first measurement")

// A ballot is the stores' answers to an offer.
type ballot struct {
	kept          []string // by each store that answered
	stores, spare int      // how many were asked, and how many of them a router can do without
}

// Claim offers the stores a name for the first measurement, and returns the one that a router may use without control.
func (a *Agent) Claim(name string) (string, error) {
	view := a.View()
	if !view.Formed() {
		return "", errUnclaimed
	}
	b := a.canvass(view, name, func(b ballot) bool { return len(b.kept) >= b.stores-b.spare })
	if agreed, count := commonest(b.kept); count >= b.stores-b.spare {
		return agreed, nil
	}
	return "", errUnclaimed
}

// SettleClaim is Claim for control. It returns a name such that no router can use a different one,
// now or later.
func (a *Agent) SettleClaim(name string) (string, error) {
	view := a.View()
	if !view.Formed() {
		return name, nil
	}
	b := a.canvass(view, name, func(b ballot) bool { return len(b.kept) > b.spare })
	agreed, _ := commonest(b.kept)
	_, dissenters := commonest(slices.DeleteFunc(slices.Clone(b.kept), func(kept string) bool { return kept == agreed }))
	if len(b.kept)-dissenters <= b.spare {
		return "", errUnclaimed
	}
	return agreed, nil
}

// canvass offers a name to the stores, if enough of them answer a first query. Otherwise it returns
// a ballot with no names.
func (a *Agent) canvass(view *cluster.View, name string, enough func(ballot) bool) (b ballot) {
	stores := stayingStores(view.Groups[1:min(len(view.Groups), 1+claimGroups)])
	b.stores, b.spare = len(stores), (min(len(stores), view.Settings.Replicas)-1)/2
	stores, b.kept = a.offer(view, stores, "")
	if len(stores) == 0 || !enough(b) {
		b.kept = nil
		return b
	}
	// A name that some stores keep already is offered instead, since a store that has lost its disk
	// may have kept it too.
	if earlier, _ := commonest(b.kept); earlier != "" {
		name = earlier
	}
	// The first store decides between callers that ask at once.
	_, first := a.offer(view, stores[:1], name)
	_, b.kept = a.offer(view, stores, append(first, name)[0])
	return b
}

// commonest returns the most frequent name that is not empty, and how often it occurs.
func commonest(names []string) (best string, most int) {
	counts := map[string]int{}
	for _, name := range names {
		if counts[name]++; name != "" && counts[name] > most {
			best, most = name, counts[name]
		}
	}
	return best, most
}

// offer returns the stores that answer, and the name that each keeps. An empty name only asks.
func (a *Agent) offer(view *cluster.View, stores []string, name string) (heard, kept []string) {
	answers, errs := make([]string, len(stores)), make([]error, len(stores))
	_ = sched.Parallel(a.Runtime, len(stores), len(stores), func(i int) error {
		node := view.Node(stores[i])
		answers[i], errs[i] = rpc.CallJSON[string](a.Endpoint, node.Addr, rpc.KindClaim, claimTimeout, cluster.ClaimRequest{Disk: node.Disk, Name: name})
		return nil
	})
	for i, err := range errs {
		if err == nil {
			heard, kept = append(heard, stores[i]), append(kept, answers[i])
		}
	}
	return heard, kept
}
