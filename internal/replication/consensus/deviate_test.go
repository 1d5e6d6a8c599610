package consensus

import (
	"testing"
	"time"
)

// deviant is a counter whose entry "odd" deviates, and that notes which checkpoint each other entry came after.
type deviant struct {
	Machine
	replica      *Replica
	odd, savedAt uint64
}

func (m *deviant) Apply(entry []byte) ([]byte, int, error) {
	if string(entry) == "odd" && m.replica.Deviate() {
		m.odd = m.replica.applied + 1
	} else {
		m.savedAt = m.replica.note.Checkpoint.Index
	}
	return m.Machine.Apply(entry)
}

func TestNoEntryFollowsOneThatDeviatedUntilACheckpointCoversIt(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		r := g.replica(0)
		m := &deviant{Machine: r.machine, replica: r}
		r.machine = m
		for _, entry := range []string{"odd", "next"} {
			if err := r.Propose([]byte(entry), func([]byte, error) {}); err != nil {
				g.w.Fail(err)
			}
		}
		if g.w.Sleep(time.Second); m.odd == 0 || m.savedAt != m.odd {
			t.Errorf("entry %d deviated, and the next came after the checkpoint at %d", m.odd, m.savedAt)
		}
	})
}
