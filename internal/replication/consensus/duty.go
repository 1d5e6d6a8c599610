package consensus

// Any majority that survives a fault shares a member with any other majority. So only one majority of a data
// group has to keep its machines current, and the other members may rest. A dead member counts toward that majority:
// the next death would leave the group with none anyway, so a death rouses no one.
//
// This file decides what a replica does with its log. It reads no clock and takes no lock; rest.go acts on it.

// duty is what a replica does with committed entries.
type duty int

const (
	// applying keeps the machine current.
	applying duty = iota
	// replaying applies a backlog, in the time that live writes leave.
	replaying
	// logOnly logs, syncs and votes like the others, but applies nothing: it copies the leader's checkpoints. A
	// follower rests so for one of four reasons:
	//   - It is a spare, and the others cover for it.
	//   - It has restarted behind, and skips to a checkpoint of the leader's.
	//   - It is outrun: it applies more slowly than the leader does.
	//   - Its machine has outgrown its node's memory.
	logOnly
)

const (
	// A replica that was needed rests again only after restTicks.
	restTicks = 100
	// A spare stands in once living members have left the group uncovered for laggingTicks. That is long enough for
	// one that has returned to catch up.
	laggingTicks = checkpointTicks
	// A resting replica that gets no checkpoint in overdueTicks goes back to making its own, which bounds its log.
	overdueTicks = 3 * checkpointTicks
	// It then stays awake, twice as long each time up to maxAwakeTicks, since a file that is too large to copy
	// in time also takes long to make.
	maxAwakeTicks = 64 * overdueTicks
	// A replica that has restarted can begin to skip only in its first startTicks.
	startTicks = 50
)

// situation is all that a replica's duty depends on. Times are in ticks.
type situation struct {
	now            uint64
	leading, voter bool
	spare          bool // control's layout has it outside the majority that applies
	called         bool // it is to take over from a leader that lives, at the wish of control or of that leader
	full           bool // its disk has no room for a copy beside the files that it replaces
	outgrown       bool // its node has no memory for its machine
	borrows        bool // its machine has to finish a download, and then take a checkpoint
	open           bool // its machine is open
	lagging        bool // its machine is far behind

	applied, committed uint64 // committed is as much of groupCommit as it has logged
	groupCommit        uint64
	saved, savedAt     uint64 // the index of its checkpoint, and when it got that

	leader    remark // the leader's last remark, or the zero one
	leaderFit bool   // the leader has been heard lately, and its machine is open
}

// rester is the state machine of a data replica's duty.
type rester struct {
	duty duty

	restAt     uint64 // the first tick at which a spare may rest
	awakeTicks uint64 // how long it stayed awake after the last copy, if that was overdue
	// rousedIndex is what it had logged when roused, which a checkpoint must cover before it rests again. Resting
	// drops what was applied since the last one, so it could otherwise replay an ever longer log and never save any.
	rousedIndex uint64
	sparedAt    uint64 // the last tick in which the group could do without its machine

	// unproven is set from a restart until the replica or a majority without it has been current.
	unproven bool
	maySkip  bool   // it has restarted, and not been roused since
	skipTo   uint64 // the index that a copied checkpoint has to cover, or 0

	// target is the index of a checkpoint of the leader's, first heard of at the tick targetAt. A replica that takes
	// more than checkpointTicks to apply that far is outrun.
	target, targetAt uint64
}

func restartedRester() rester { return rester{duty: replaying, unproven: true, maySkip: true} }

// next returns the state after a tick.
func (s rester) next(in situation) rester {
	s = s.observe(in)
	mustCopy := !in.full && (s.skipTo != 0 || in.now-s.targetAt > checkpointTicks)
	// After a stop of all nodes, a spare's replay would only slow down that of the member which is to cover for it.
	coverComes := s.maySkip && in.leaderFit && in.leader.cover == behind
	switch {
	case in.outgrown && in.leaderFit:
		s.duty = logOnly
	case s.duty == logOnly && in.committed > in.applied && in.now-in.savedAt > overdueTicks:
		s.awakeTicks = min(max(2*s.awakeTicks, overdueTicks), maxAwakeTicks)
		s.restAt = in.now + s.awakeTicks
		s = s.roused(in.now, in.committed)
	case in.leading || !mustCopy && s.needed(in):
		s = s.roused(in.now, in.committed)
	case mustCopy || in.now >= s.restAt && in.saved >= s.rousedIndex && (in.leader.cover == current || coverComes):
		s.duty = logOnly
	}
	switch {
	case s.duty == replaying && in.open && !in.lagging:
		s.duty = applying
	case s.duty == applying && in.lagging && !in.leading:
		s.duty = replaying
	}
	return s
}

// observe returns the state with all fields updated except those that next decides.
func (s rester) observe(in situation) rester {
	if in.leaderFit && (in.leader.cover == current || in.leader.coverSilent) {
		s.sparedAt = in.now
	}
	if in.leaderFit && (in.leader.cover == current || s.duty == applying && !in.lagging) {
		s.unproven = false
	}
	// A replica that stays behind the leader's checkpoint rests until it has copied it, or its log would grow without bound.
	if in.applied >= s.target || !in.open && s.duty != logOnly || !in.leaderFit {
		s.target, s.targetAt = in.leader.saved, in.now
	}
	s.skipTo = s.skipTarget(in)
	return s
}

// skipTarget begins or ends a skip. A replica that has restarted behind copies the leader's checkpoint in place of
// replaying up to it. If others cover for it, it waits for a fresh one, which leaves it only seconds to replay.
func (s rester) skipTarget(in situation) uint64 {
	reached := max(in.applied, in.saved)
	switch {
	case !in.leaderFit:
	case s.skipTo != 0:
		if s.duty == logOnly && in.saved < s.skipTo && (in.leader.cover > unfit || in.saved < in.leader.saved) {
			return s.skipTo
		}
	case !s.maySkip || in.now >= startTicks || !in.voter:
	case in.leader.standing == current && in.leader.cover > unfit && max(reached, in.leader.saved)+caughtUpEntries < in.groupCommit:
		return in.groupCommit
	case reached < in.leader.saved:
		return in.leader.saved
	}
	return 0
}

// needed reports whether the group wants the replica's machine to be current. While a member is dead, one that
// rests goes on resting whatever control makes of the layout, unless it is to lead.
func (s rester) needed(in situation) bool {
	if in.called || in.full || in.borrows || in.now-s.sparedAt > laggingTicks {
		return true
	}
	return !in.spare && (s.duty != logOnly || s.unproven || !in.leader.coverSilent)
}

// roused returns the state of a replica that has to apply its log, for at least restTicks.
func (s rester) roused(now, committed uint64) rester {
	s.restAt = max(s.restAt, now+restTicks)
	if s.duty == logOnly {
		s.duty, s.maySkip, s.rousedIndex, s.targetAt = replaying, false, committed, now
	}
	return s
}

// excused reports whether a replica that is not applying may count as caught up. A replica that has restarted may not until the
// group could afford to lose its leader, since a rolling restart may take the leader next. One that has not restarted stays
// excused when a peer dies, so that its node does not seem to fail too.
func (s rester) excused(leader remark) bool {
	return leader.cover == current || !s.unproven && s.skipTo == 0 && (s.duty == logOnly || leader.coverSilent)
}
