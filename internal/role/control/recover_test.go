package control

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestOnlyAGroupWhoseVotersCannotElectIsRebuilt(t *testing.T) {
	replica := func(id, last uint64, voters ...uint64) cluster.ReplicaReport {
		return cluster.ReplicaReport{Replica: id, LastTerm: 2, LastIndex: last, Voters: voters}
	}
	for name, c := range map[string]struct {
		running []cluster.ReplicaReport
		lost    bool
	}{
		"none runs":                        {nil, true},
		"one of three":                     {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 3)}, true},
		"two of three, and a newcomer":     {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 3), replica(2, 9, 1, 2, 3), replica(4, 0)}, false},
		"one of three, and a learner":      {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 3), replica(4, 8, 1, 2, 3)}, true},
		"one that missed its promotion":    {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 4), replica(4, 7, 1, 2, 3)}, false},
		"one that missed its own removal":  {[]cluster.ReplicaReport{replica(1, 9, 1, 2, 4), replica(3, 7, 1, 2, 3)}, true},
		"one that still hears of a leader": {[]cluster.ReplicaReport{{Replica: 1, CaughtUp: true}}, false},
	} {
		if got := cannotElect(c.running); got != c.lost {
			t.Errorf("%s: lost is %v", name, got)
		}
	}
}
