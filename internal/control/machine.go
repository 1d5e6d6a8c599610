package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/cluster"
	"github.com/veltra-grid/wattshed/internal/consensus"
)

// formatVersion starts each entry of the control log and each checkpoint. The rest is a cluster.Update in
// JSON; a checkpoint's is the update from nothing.
const formatVersion = 1

func encode(u *cluster.Update) ([]byte, error) {
	text, err := json.Marshal(u)
	return append([]byte{formatVersion}, text...), err
}

func decode(data []byte) (*cluster.Update, error) {
	if data[0] != formatVersion {
		return nil, fmt.Errorf("control data has version %d, which this program does not know", data[0])
	}
	var u cluster.Update
	return &u, json.Unmarshal(data[1:], &u)
}

// advance is the control state machine. The leader drafts each update against the view that it holds, so
// the rules that safety rests on are checked here, against the view that the log has really reached.
func advance(view *cluster.View, u *cluster.Update) (*cluster.View, error) {
	if u.Since != view.Position() {
		return nil, errors.New("the view changed while the update was drafted")
	}
	if view.Cluster == "" {
		return view.With(u) // the view that founded, or rebuilt, the control group
	}
	for _, scheme := range u.Schemes {
		if scheme.Effective < view.Clock.Horizon {
			return nil, errors.New("the threshold lies below the horizon")
		}
		for _, p := range scheme.Begins {
			if p.Group == cluster.ControlGroup || int(p.Group) >= len(view.Groups) || !view.Groups[p.Group].Live {
				return nil, fmt.Errorf("group %d cannot carry partitions", p.Group)
			}
		}
	}
	return view.With(u)
}

// machine is one member's copy of the committed view.
type machine struct {
	view    atomic.Pointer[cluster.View]
	publish func(*cluster.View)
}

// OpenMachine opens the control group's state machine.
func (s *Service) OpenMachine(state []byte) (consensus.Machine, error) {
	m, view := &machine{publish: s.publish}, cluster.EmptyView()
	if len(state) > 0 {
		u, err := decode(state)
		if err == nil {
			view, err = view.With(u)
		}
		if err != nil {
			return nil, err
		}
	}
	m.view.Store(view)
	m.publish(view)
	return m, nil
}

// Apply returns why the update was refused, or nothing.
func (m *machine) Apply(entry []byte) ([]byte, error) {
	u, err := decode(entry)
	if err != nil {
		return nil, err
	}
	next, refusal := advance(m.view.Load(), u)
	if refusal != nil {
		return []byte(refusal.Error()), nil
	}
	m.view.Store(next)
	m.publish(next)
	return nil, nil
}

func (m *machine) WantsCheckpoint() bool { return false }

func (m *machine) Freeze() consensus.Frozen { return frozen{m.view.Load()} }

func (m *machine) Close() {}

type frozen struct{ view *cluster.View }

func (f frozen) Write() (state []byte, files []string, err error) {
	state, err = encode(f.view.Since(cluster.Position{}))
	return state, nil, err
}

func (frozen) Commit() {}
