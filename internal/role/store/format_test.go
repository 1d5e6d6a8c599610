package store

import (
	"errors"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
)

func TestAnEntryOfALaterProgramEndsTheNode(t *testing.T) {
	var ended error
	m := &machine{store: &Store{agent: &member.Agent{Config: member.Config{Fatal: func(err error) { ended = err }}}}}
	if _, _, err := m.Apply([]byte{200}); err == nil || !errors.Is(ended, cluster.ErrTooOld) {
		t.Errorf("the entry gave %v, and the node ended with %v", err, ended)
	}
}
