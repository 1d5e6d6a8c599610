package rollcall

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const callWidth = 64

// serve makes a roll call for control, which lacks the cold store's key. It returns the stores that work. If there are none, all are dismissed.
func (s *Store) serve(_ string, req cluster.RollCall) (working []string, err error) {
	if working, err = s.callRoll(req); err != nil {
		return nil, rpc.Errorf(rpc.Failed, "store %s cannot use the cold store: %v", s.agent.Identity.Name, err)
	}
	return working, nil
}

func (s *Store) callRoll(req cluster.RollCall) (working []string, _ error) {
	rt, view := s.agent.Runtime, s.agent.View()
	if err := objstore.Recognize(s.bucket, view.Cluster, view.BucketNonce); err != nil {
		return nil, err
	}
	own, verdicts := call{Occasion: req.Occasion, nonce: rt.Rand(), addr: addrOf(view, req.By)}, make([]verdict, len(req.Stores))
	each := func(do func(int, register) error) error {
		return sched.Parallel(rt, len(req.Stores), callWidth, func(i int) error {
			return do(i, registerOf(s.bucket, view, s.agent.Site(), req.Stores[i]))
		})
	}
	// survey reads the verdicts. A store that is still dismissed by an earlier call serves nothing, so nobody need wait for it.
	survey := func(i int, r register) error {
		calls, err := r.read()
		for _, c := range calls {
			if c.nonce == own.nonce || c.verdict == dismissed && !view.Readmits(req.Stores[i], c.Occasion) {
				verdicts[i] = max(verdicts[i], c.verdict)
			}
		}
		return err
	}

	if err := each(func(_ int, r register) error { return r.put(own) }); err != nil {
		return nil, err
	}
	for wait := sched.After(rt, cluster.RollCallWait); ; sched.Sleep(rt, min(lookPause, wait.Left())) {
		last := wait.Left() <= 0
		if err := each(survey); err != nil {
			return nil, err
		}
		if last || slices.Contains(verdicts, works) || !slices.Contains(verdicts, undecided) {
			break
		}
	}
	if !slices.Contains(verdicts, works) {
		err := each(func(i int, r register) (err error) {
			verdicts[i], err = r.decide(own, dismissed)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for i, name := range req.Stores {
		if verdicts[i] == works {
			working = append(working, name)
		}
	}
	if len(working) > 0 {
		_ = each(func(_ int, r register) error { return r.remove(own) }) // a store that is left dismissed asks req.By
	}
	return working, nil
}
