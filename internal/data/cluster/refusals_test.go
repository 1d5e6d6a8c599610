package cluster

import "testing"

// These two refusals travel as text, and nodes of the previous release stop only if it is exactly the one that they know.
func TestTheRefusalsThatStopANodeKeepTheirText(t *testing.T) {
	for refusal, released := range map[error]string{
		ErrTooOld:     "this program is too old for the cluster's format; upgrade it",
		ErrSuperseded: "control has gone on from a state that lacks part of the history that this node holds; keep its folder, and look up `forked` under Troubleshooting in the manual",
	} {
		if refusal.Error() != released {
			t.Errorf("%q has become %q", released, refusal)
		}
	}
}
