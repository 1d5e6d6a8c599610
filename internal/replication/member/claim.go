package member

import (
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The first measurement can be named while control is away. Each store of the first data group keeps the first name that it
// is offered, and routers and control alike go by the name that most of them keep.

const claimTimeout = 500 * time.Millisecond

var (
	errUnclaimed = rpc.Errorf(rpc.Unavailable, "most stores of group 1 must answer to name the first measurement")
	// ErrSplit says that no name can win at the stores, so that control alone may choose. None can before cluster format 2.
	ErrSplit = errors.New("the stores of group 1 cannot agree on the first measurement")
)

// Claim offers the stores a name for the first measurement, and returns the one that most of them keep.
func (a *Agent) Claim(name string) (string, error) {
	view := a.View()
	if view.Format < cluster.Format2 || !view.Formed() {
		return "", ErrSplit
	}
	members := view.Groups[1].Staying()
	// A name that some keep already goes first, since one that has lost its disk may have kept it too.
	heard, kept := a.offer(view, members, "")
	if earlier, _ := commonest(kept); earlier != "" {
		name = earlier
	}
	if 2*len(heard) <= len(members) {
		return "", errUnclaimed
	}
	// The first decides between callers that ask at once.
	_, first := a.offer(view, heard[:1], name)
	_, kept = a.offer(view, heard, append(first, name)[0])
	switch agreed, count := commonest(kept); {
	case 2*count > len(members):
		return agreed, nil
	case 2*(count+len(members)-len(kept)) <= len(members):
		return "", ErrSplit
	}
	return "", errUnclaimed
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

// offer returns the members that answer, and the name that each keeps. An empty name only asks.
func (a *Agent) offer(view *cluster.View, members []cluster.Member, name string) (heard []cluster.Member, kept []string) {
	answers, errs := make([]string, len(members)), make([]error, len(members))
	_ = sched.Parallel(a.Runtime, len(members), len(members), func(i int) error {
		request := cluster.ClaimRequest{Disk: members[i].Disk, Name: name}
		answers[i], errs[i] = rpc.CallJSON[string](a.Endpoint, view.Node(members[i].Node).Addr, rpc.KindClaim, claimTimeout, request)
		return nil
	})
	for i, err := range errs {
		if err == nil {
			heard, kept = append(heard, members[i]), append(kept, answers[i])
		}
	}
	return heard, kept
}
