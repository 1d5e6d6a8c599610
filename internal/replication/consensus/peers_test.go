package consensus

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

type soundDisk struct{}

func (soundDisk) room() room     { return roomy }
func (soundDisk) logStuck() bool { return false }

func TestWhatALeaderMakesOfItsFollowers(t *testing.T) {
	members := durable.Membership{Voters: []uint64{1, 2, 3}}
	// Member 1 leads and is current. Member 3 is stuck, and is the one that the cover is for.
	for name, c := range map[string]struct {
		second                 *remark
		quietFor               uint64
		cover                  standing
		coverSilent, paralysed bool
	}{
		"is current":      {second: &remark{standing: current}, cover: current},
		"is behind":       {second: &remark{standing: behind}, cover: behind},
		"rests":           {second: &remark{standing: unfit}, cover: unfit},
		"is stuck":        {second: &remark{stuck: true}, cover: unfit, paralysed: true},
		"is slow":         {second: &remark{standing: current}, quietFor: electionTicks, cover: current},
		"fell silent":     {second: &remark{standing: current}, quietFor: electionTicks + 1, coverSilent: true, paralysed: true},
		"was never heard": {coverSilent: true, paralysed: true},
	} {
		p := newPeers(1, false, soundDisk{})
		if c.second != nil {
			p.hear(2, *c.second, 0)
		}
		p.now += c.quietFor
		p.hear(3, remark{stuck: true}, 0)
		cover, coverSilent := p.cover(members.Voters, 3, current)
		if paralysed := p.paralysed(members); cover != c.cover || coverSilent != c.coverSilent || paralysed != c.paralysed {
			t.Errorf("if member 2 %s, the cover is %d, coverSilent is %v and paralysed is %v", name, cover, coverSilent, paralysed)
		}
	}
}
