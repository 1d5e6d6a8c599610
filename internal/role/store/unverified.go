package store

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A leader whose voters have all restarted is blind: if their disks are old copies, its log lacks acknowledged points, and nothing on them
// shows it. The group serves all the same, since a power cut looks no different. But its earlier hot time is unverified until every
// member's node has said that it has nothing more, or has been replaced. The outcome goes into the log, so that later leaders have it.

const (
	// checkPatience is how long reads wait for the nodes that are up. It outlasts the salvage of a tail, so a plain restart shows no doubt.
	checkPatience = 3 * time.Second
	checkPause    = 50 * time.Millisecond
)

// checker is a leader's progress in asking the members.
type checker struct {
	mu         sync.Mutex
	leadership uint64
	awaited    []string // the nodes that may still have more
	patience   sched.Deadline
}

// progress returns how far a leadership has come, and begins with all the members if it is new.
func (c *checker) progress(m *machine, leadership uint64) (awaited []string, patience sched.Deadline) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leadership != leadership {
		c.leadership, c.awaited, c.patience = leadership, nil, sched.After(m.store.rt, checkPatience)
		for _, member := range m.group().Members {
			c.awaited = append(c.awaited, member.Node)
		}
	}
	return c.awaited, c.patience
}

func (c *checker) note(leadership uint64, awaited []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leadership == leadership {
		c.awaited = awaited
	}
}

func (c *checker) lastAwaited() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.awaited
}

// unchecked returns where cold time ended when the first blind leadership began that a record does not cover, and whether there is one.
// A record that rests on a loss which this node has not heard of covers none.
func (m *machine) unchecked(record *doubt.Record) (from int64, found bool) {
	if record.LossChangedAt > m.replica.LossChangedAt() {
		return 0, true
	}
	for _, l := range slices.Backward(m.replica.Lineage()) {
		if l.ID == record.Leadership {
			break
		}
		if l.Blind() {
			from, found = l.Final, true
		}
	}
	return from, found
}

// unverified returns the time in which the group may lack acknowledged points.
func (m *machine) unverified(record *doubt.Record) point.Span {
	from, found := m.unchecked(record)
	if !found {
		return record.Unverified
	}
	span := point.Span{From: from, To: m.newestPossible()}
	if earlier := record.Unverified; !earlier.Empty() {
		span.From, span.To = min(span.From, earlier.From), max(span.To, earlier.To)
	}
	return span
}

// newestPossible returns a time above every point that any member can have taken. The view may be as old as the disk, so the wall clock
// counts too.
func (m *machine) newestPossible() int64 {
	view := m.store.agent.View()
	return max(view.Newest(), view.Clock.Horizon, m.store.rt.Now()+int64(view.Settings.FutureLimit()))
}

// awaitCheck holds a read up until a blind leader's check is in the log, or its patience is over.
func (m *machine) awaitCheck() {
	checked := func() bool {
		_, found := m.unchecked(m.doubts.Load())
		return !found || m.closed.Load()
	}
	if checked() {
		return
	}
	_, patience := m.checker.progress(m, m.replica.Lineage().Newest().ID)
	m.prompt()
	m.changed.Await(m.store.rt, patience.Left(), checked)
}

// check is the chore in which a leader asks the members, and logs the outcome.
func (m *machine) check() (more bool, _ error) {
	record, lineage := m.doubts.Load(), m.replica.Lineage()
	span := m.unverified(record)
	if span.Empty() || !m.Leading() {
		return false, nil
	}
	outcome := doubt.Check{Leadership: lineage.Newest().ID}
	awaited, patience := m.checker.progress(m, outcome.Leadership)
	awaited, allAway := m.askMembers(awaited, outcome.Leadership)
	m.checker.note(outcome.Leadership, awaited)
	outcome.LossChangedAt = m.replica.LossChangedAt()
	_, unlogged := m.unchecked(record)
	switch {
	case len(awaited) == 0:
	case !unlogged:
		return false, nil
	case patience.Left() > 0 && !allAway:
		sched.Sleep(m.store.rt, checkPause)
		return true, nil
	default:
		outcome.Unverified = span
	}
	return false, m.changeDoubts(doubt.Change{Check: &outcome})
}

// askMembers returns those of some nodes that may still have more than a leadership's log, and whether all of those are down.
func (m *machine) askMembers(nodes []string, leadership uint64) (awaited []string, allAway bool) {
	view, whole, errs := m.store.agent.View(), make([]bool, len(nodes)), make([]error, len(nodes))
	_ = sched.Parallel(m.store.rt, len(nodes), len(nodes), func(i int) error {
		whole[i], errs[i] = m.replica.LacksNothingOf(view.Node(nodes[i]), leadership)
		return nil
	})
	allAway = true
	for i, node := range nodes {
		away := errs[i] != nil && view.Node(node).Down
		replaced := !slices.ContainsFunc(m.group().Members, func(member cluster.Member) bool { return member.Node == node })
		if done := whole[i] || away && replaced; !done {
			awaited, allAway = append(awaited, node), allAway && away
		}
	}
	return awaited, allAway
}

// OpenDoubts implements backup.Group.
func (m *machine) OpenDoubts() doubt.Record {
	m.awaitCheck()
	record := m.OwnDoubts()
	if len(m.store.agent.View().Doubts(m.replica.Group)) > 0 || len(m.store.rollCalls.Doubts()) > 0 {
		record.Unverified = point.Span{To: m.newestPossible()}
	}
	return record
}

// OwnDoubts implements cold.Group.
func (m *machine) OwnDoubts() doubt.Record {
	record := *m.doubts.Load()
	record.Unverified = m.unverified(&record)
	return record
}
