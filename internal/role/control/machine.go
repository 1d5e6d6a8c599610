package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// formatVersion starts each entry of the control log, each checkpoint and each volume. The rest is JSON.
const formatVersion = 1

func encode(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	return append([]byte{formatVersion}, text...), err
}

func decode(data []byte, value any) error {
	if err := checkVersion(data); err != nil {
		return err
	}
	return json.Unmarshal(data[1:], value)
}

// decodeUpdate is decode for a value that holds the update u, whose schemes may be many.
func decodeUpdate(data []byte, value any, u *cluster.Update) (err error) {
	if err = checkVersion(data); err == nil {
		u.Schemes, err = timeline.ReadJSON(bytes.NewReader(data[1:]), value)
	}
	return err
}

func checkVersion(data []byte) error {
	if data[0] != formatVersion {
		return fmt.Errorf("control data has version %d: %w", data[0], cluster.ErrTooOld)
	}
	return nil
}

// advance is the control state machine. The leader drafts each update against the view that it holds, so
// the rules that safety rests on are checked here, against the view that the log has really reached.
func advance(view *cluster.View, u *cluster.Update) (*cluster.View, error) {
	if u.Since != view.Position() {
		return nil, errors.New("the view changed while the update was drafted")
	}
	if view.Cluster == "" || u.Incarnation != view.Incarnation {
		return view.With(u) // a view that founded or rebuilt the control group, or that the nodes gave back to it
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

// machine is one member's copy of the committed view, and of the archive of schemes folded out of it.
type machine struct {
	view    atomic.Pointer[cluster.View]
	publish func(*cluster.View)
	fatal   func(error)
	fs      disk.FS
	dir     string

	mu      sync.Mutex
	archive []shelved
	legacy  atomic.Pointer[legacyAnswers]
	// staged is the part of a restored cluster's timeline that has arrived so far, or nil.
	staged atomic.Pointer[timeline.Timeline]
}

// entry is one entry of the control log. It has either an update or a Piece.
type entry struct {
	cluster.Update
	Piece *cluster.Piece `json:",omitempty"`
}

// state is a checkpoint of a machine: the update from nothing, and the archive.
type state struct {
	*cluster.Update
	Archive []shelved      `json:",omitempty"`
	Staged  *cluster.Piece `json:",omitempty"`
}

// encode is like the function encode, but makes no extra copies of a long timeline's text.
func (s state) encode() ([]byte, error) {
	schemes := s.Schemes
	s.Schemes = nil
	text := bytes.NewBuffer(append(make([]byte, 0, 1+timeline.JSONBytes(s, schemes)), formatVersion))
	err := timeline.WriteJSON(text, s, schemes)
	return text.Bytes(), err
}

// OpenMachine opens the control group's state machine.
func (s *Service) OpenMachine(dir string, encoded []byte) (consensus.Machine, error) {
	saved := state{Update: &cluster.Update{}}
	if len(encoded) > 0 {
		if err := decodeUpdate(encoded, &saved, saved.Update); err != nil {
			return nil, err
		}
	}
	view, err := cluster.EmptyView().With(saved.Update)
	if err != nil {
		return nil, err
	}
	m := &machine{publish: s.publish, fatal: s.agent.Fatal, fs: s.host.FS, dir: dir}
	m.shelve(saved.Archive...)
	if saved.Staged != nil {
		if err := m.stage(saved.Staged); err != nil {
			return nil, err
		}
	}
	m.view.Store(view)
	m.publish(view)
	return m, nil
}

// Apply returns why the update was refused, or nothing.
func (m *machine) Apply(encoded []byte) ([]byte, int, error) {
	var e entry
	if err := decodeUpdate(encoded, &e, &e.Update); err != nil {
		return nil, 0, m.halt(err)
	}
	view := m.view.Load()
	if e.Piece != nil {
		return m.applyPiece(view, e.Piece), 0, nil
	}
	next, refusal := advance(view, m.withStaged(&e.Update))
	if errors.Is(refusal, cluster.ErrTooOld) {
		return nil, 0, m.halt(refusal)
	}
	if refusal != nil {
		return []byte(refusal.Error()), 0, nil
	}
	if err := m.shelveUpTo(view.Timeline, next.Timeline.Past()); err != nil {
		return nil, 0, err
	}
	if next.Formed() {
		m.staged.Store(nil)
	}
	m.view.Store(next)
	m.publish(next)
	return nil, 0, nil
}

// halt ends the node at an entry that it cannot read. The others have applied it, so it can neither skip nor retry it.
func (m *machine) halt(cause error) error {
	m.fatal(cause)
	return cause
}

func (m *machine) WantsCheckpoint() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.archive, func(s shelved) bool { return s.volume != nil })
}

func (m *machine) Crowded() bool { return false }

func (m *machine) Freeze() consensus.Frozen {
	return &frozen{m, m.view.Load(), m.volumes(), m.stagedPiece()}
}

func (m *machine) Close() {}

type frozen struct {
	machine *machine
	view    *cluster.View
	archive []shelved
	staged  *cluster.Piece
}

func (f *frozen) Write() (encoded []byte, files []string, err error) {
	for i := range f.archive {
		if f.archive[i].volume != nil {
			if err := f.machine.writeVolume(&f.archive[i]); err != nil {
				return nil, nil, err
			}
		}
		files = append(files, f.archive[i].File)
	}
	encoded, err = state{f.view.Since(cluster.Position{}), f.archive, f.staged}.encode()
	return encoded, files, err
}

func (f *frozen) Commit() {
	f.machine.mu.Lock()
	defer f.machine.mu.Unlock()
	for _, written := range f.archive {
		if i, found := findVolume(f.machine.archive, written.first()); found {
			f.machine.archive[i] = written
		}
	}
}
