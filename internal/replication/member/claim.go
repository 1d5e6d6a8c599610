package member

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The first measurement can be named while control is away. Each store of the first few groups keeps the first name that it
// is offered. A router goes by a name that all of them keep but as many as a group can spare. So control has to hear only
// one more than that number to know which name a router may be using.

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

// SettleClaim is Claim for control. It returns a name that no router can have a rival to, now or later.
func (a *Agent) SettleClaim(name string) (string, error) {
	view := a.View()
	if !view.Formed() {
		return name, nil
	}
	b := a.canvass(view, name, func(b ballot) bool { return len(b.kept) > b.spare })
	agreed, _ := commonest(b.kept)
	_, rivals := commonest(slices.DeleteFunc(slices.Clone(b.kept), func(kept string) bool { return kept == agreed }))
	if len(b.kept)-rivals <= b.spare {
		return "", errUnclaimed
	}
	return agreed, nil
}

// canvass offers a name to the stores, if enough of them answer. Otherwise nothing is kept in its ballot.
func (a *Agent) canvass(view *cluster.View, name string, enough func(ballot) bool) (b ballot) {
	stores := stayingStores(view.Groups[1:min(len(view.Groups), 1+claimGroups)])
	b.stores, b.spare = len(stores), (min(len(stores), view.Settings.Replicas)-1)/2
	stores, b.kept = a.offer(view, stores, "")
	if len(stores) == 0 || !enough(b) {
		b.kept = nil
		return b
	}
	// A name that some keep already goes first, since one that has lost its disk may have kept it too.
	if earlier, _ := commonest(b.kept); earlier != "" {
		name = earlier
	}
	// The first decides between callers that ask at once.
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
