package store

import (
	"encoding/json"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

const (
	commitTimeout = 2 * time.Second
	maxChorePause = time.Second
)

// startChores starts the tasks that work beside Apply until the machine is closed.
func (m *machine) startChores() {
	rt := m.store.rt
	pause := min(m.Settings().FloorStep(), maxChorePause)
	for _, chore := range []struct {
		what string
		step func() (bool, error)
	}{
		{"maintain the open window", m.engine.Maintain}, {"seal a block", m.engine.Seal}, {"merge blocks", m.engine.Merge},
		{"merge fresh annexes", m.engine.MergeFreshAnnexes}, {"merge annexes", m.engine.MergeOlderAnnexes},
		{"mend a block", m.mendFromBucket}, {"commit a delete", m.keepErasures}, {"tell control of a lull", (&lullTeller{machine: m}).step},
		{"check the log with the other members", m.check},
		{"tell control of labels", m.keepTables},
	} {
		rt.Go(func() { m.repeat(chore.what, m.unlessResting(chore.step), func() time.Duration { return pause }) })
	}
	rt.Go(func() {
		m.repeat("raise the floor", func() (bool, error) {
			m.poster.dropVacancies(rt.Elapsed())
			return false, m.raiseFloor()
		}, func() time.Duration { return pause })
	})
	if m.borrower.owes() {
		download := m.unlessResting((&downloader{machine: m}).step)
		rt.Go(func() { m.repeat("copy a block from the source", download, func() time.Duration { return pause }) })
	}
	m.startKeepers()
	m.startLoans()
}

// repeat calls step until the machine is closed, and pauses whenever that fails or has no more to do. A change of the catalog or a prompt
// ends the pause, unless the step failed.
func (m *machine) repeat(what string, step func() (more bool, err error), pause func() time.Duration) {
	var failure cold.Failure
	for failing := false; !m.closed.Load(); {
		seen, prompts := m.Catalog(), m.prompts.Load()
		more, err := step()
		if err != nil && !failing && !m.closed.Load() {
			m.store.log.Warn("cannot "+what, "group", m.replica.Group, "error", err)
		}
		m.damage(err)
		wasStuck := failure.Lasting() != nil
		if failure.Note(m.store.rt.Elapsed(), err); failure.Lasting() != nil {
			m.stuck.Store(what, err)
		} else if wasStuck {
			m.stuck.Delete(what)
		}
		failing = err != nil
		if failing || !more {
			// All the chores of a store wake at the same moments, since waking costs more than an idle step.
			period := pause()
			m.changed.Await(m.store.rt, period-m.store.rt.Elapsed()%period, func() bool {
				return m.closed.Load() || !failing && (m.Catalog() != seen || m.prompts.Load() != prompts)
			})
		}
	}
}

// prompt ends the pauses of the chores, since someone waits for one of them.
func (m *machine) prompt() {
	m.prompts.Add(1)
	m.changed.Changed()
}

func (m *machine) unlessResting(step func() (bool, error)) func() (bool, error) {
	return func() (more bool, err error) {
		if m.replica.Resting() {
			return false, nil
		}
		return step()
	}
}

// raiseFloor is the chore in which a leader calls closeDue. It closes nothing before the group's first point, because a floor never
// falls, and the cluster may have been formed with its clocks ahead.
func (m *machine) raiseFloor() error {
	backdated := m.store.agent.View().Timeline.Backdating().Until > 0 // A restored group may then own time that was cold.
	if !m.Leading() || m.engine.Floor() <= 0 && m.engine.Stats().Points == 0 && m.RebuiltAt() == 0 && !backdated {
		return nil
	}
	return m.closeDue()
}

// closeDue raises the floor to where cluster time has it. Only a leader can.
func (m *machine) closeDue() (err error) {
	if floor := m.store.agent.View().DueFloorOf(m.replica.Group); floor > max(0, m.engine.Floor()) {
		_, err = m.replica.Commit(entry.Floor{Time: floor}.Encode(), commitTimeout)
	}
	return err
}

func (m *machine) tieringLag(view *cluster.View) time.Duration {
	snap, err := m.snapshot()
	if err != nil {
		return 0
	}
	defer snap.Release()
	due := view.Clock.Aged - int64(view.Settings.HotRetention+view.Settings.FeedLag())
	if oldest := max(snap.oldest(), snap.ColdBelow()); view.Settings.ColdURL != "" && oldest < due {
		return time.Duration(due - oldest)
	}
	return 0
}

// The methods below make a machine a hot.Group.

func (m *machine) Alone() bool { return m.replica.Alone() }

func (m *machine) Fetch(name string) bool { return m.replica.Files.Fetch(name) }

func (m *machine) Flushed(patience time.Duration) []byte {
	var theirs state
	if json.Unmarshal(m.replica.Files.LeadersState(patience), &theirs) != nil || theirs.Version != stateVersion {
		return nil
	}
	return theirs.Hot
}
