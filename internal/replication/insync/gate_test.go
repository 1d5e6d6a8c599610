package insync

import (
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
)

// lateTicks is how many ticks it takes to find a member late: one to note what the majority has, and the next.
const lateTicks = 2

// leadership is the gate of member 1 of three, whose first entry is 10, with what Raft has been told through it.
type leadership struct {
	*Gate
	in     Situation
	absent []uint64
	told   map[uint64]uint64
}

func lead(witnesses ...string) *leadership {
	l := &leadership{told: map[uint64]uint64{}}
	l.in = Situation{
		Members: Memberships{{Voters: []uint64{1, 2, 3}, Witnesses: witnesses, WitnessList: 7}},
		Absent:  func(id uint64) bool { return slices.Contains(l.absent, id) },
	}
	l.Gate = NewGate(1, 5, 10, l.in.Members)
	return l
}

// log has members acknowledge an index, in the present round.
func (l *leadership) log(index uint64, ids ...uint64) {
	for _, id := range ids {
		l.acknowledge(id, index, l.Round())
	}
}

func (l *leadership) acknowledge(id, index, round uint64) {
	l.in.Last = max(l.in.Last, index)
	l.told[id] = max(l.told[id], l.Acknowledged(id, index, round))
	for id, index := range l.Released() {
		l.told[id] = index
	}
}

func (l *leadership) requireCommit(t *testing.T, want uint64, when string) {
	t.Helper()
	if got := slices.Sorted(slices.Values([]uint64{l.told[1], l.told[2], l.told[3]}))[1]; got != want {
		t.Fatalf("%s, Raft may commit %d; want %d", when, got, want)
	}
}

// pass lets ticks go by, and returns the last record that fell due, which is not stored.
func (l *leadership) pass(ticks int) (last witness.Record) {
	for range ticks {
		l.Tick(l.in)
		if record, due := l.Review(l.in); due {
			last = record
		}
	}
	return last
}

// settle stores the record that is due within some ticks, which must name some members.
func (l *leadership) settle(t *testing.T, ticks int, inSync ...uint64) {
	t.Helper()
	record := l.pass(ticks)
	if !slices.Equal(record.InSync, inSync) {
		t.Fatalf("the record names %v, want %v", record.InSync, inSync)
	}
	l.Sent(record, true)
}

// withoutThird returns a leadership that has committed 11 without member 3, which is absent.
func withoutThird(t *testing.T) *leadership {
	l := lead("w")
	l.log(10, 1, 2, 3)
	l.absent = []uint64{3}
	l.log(11, 1, 2)
	l.settle(t, 1, 1, 2)
	l.log(11, 2)
	l.requireCommit(t, 11, "without the third")
	return l
}

func TestWithNoWitnessesAMajorityCommits(t *testing.T) {
	l := lead()
	l.log(10, 1, 2)
	l.requireCommit(t, 10, "with two of three")
	if record := l.pass(100); record.Term != 0 {
		t.Errorf("it made the record %+v", record)
	}
}

func TestALeaderGoesOnWithoutAMemberOnlyAfterItsRecordAndNewAcknowledgments(t *testing.T) {
	l := lead("w")
	l.log(10, 1, 2)
	l.requireCommit(t, 9, "while a new leader lacks one voter")
	record := l.pass(lateTicks)
	if !slices.Equal(record.InSync, []uint64{1, 2}) {
		t.Fatalf("the record is %+v", record)
	}
	l.log(11, 1, 2)
	l.requireCommit(t, 9, "while the record is on its way")
	l.Sent(record, false)
	l.log(11, 1, 2)
	l.requireCommit(t, 9, "after it has failed")
	if again := l.pass(1); again.Seq != record.Seq {
		t.Fatalf("it tries %+v next, which would need a sync of its own", again)
	}
	round := l.Round()
	l.Sent(record, true)
	l.log(11, 1)
	l.acknowledge(2, 11, round)
	l.requireCommit(t, 9, "by acknowledgments from before the record")
	for id, index := range l.Stale() {
		l.log(index, id)
	}
	l.requireCommit(t, 11, "once they have been repeated")
}

func TestAMemberIsWaitedForBeforeARecordNamesItAndNamedOnlyOnceItHasAll(t *testing.T) {
	l := withoutThird(t)
	l.absent = nil
	l.log(11, 3)
	l.pass(absentPenalty - 1)
	l.log(12, 1, 2)
	if record := l.pass(1); record.Term != 0 {
		t.Fatalf("%+v names a member that lacks a committed entry", record)
	}
	l.log(13, 1, 2)
	l.requireCommit(t, 12, "while the member joins")
	l.log(13, 3)
	l.settle(t, 1, 1, 2, 3)
	if !l.NamesAll(l.in.Members) {
		t.Error("the record does not count as one of all")
	}
}

func TestARecordThatWasOvertakenEndsNoWait(t *testing.T) {
	l := lead("w")
	l.log(10, 1, 2)
	without := l.pass(lateTicks)
	l.log(10, 3)
	if with := l.pass(1); len(with.InSync) != 3 || !with.After(without) {
		t.Fatalf("the next record is %+v", with)
	}
	l.Sent(without, true)
	l.log(11, 1, 2)
	l.requireCommit(t, 10, "while a witness may name all three")
}

func TestTheMemberThatWasOutStandsInForOneThatFails(t *testing.T) {
	l := withoutThird(t)
	l.absent = []uint64{2}
	l.log(12, 1, 3)
	l.settle(t, 1, 1, 3)
	l.log(12, 3)
	l.requireCommit(t, 12, "with the other two")
}

func TestAnAbsentMemberOfAnIdleGroupIsDroppedButNotAtOnce(t *testing.T) {
	l := lead("w")
	l.log(10, 1, 2, 3)
	l.settle(t, 1, 1, 2, 3)
	l.absent = []uint64{3}
	if record := l.pass(goneTicks - 1); record.Term != 0 {
		t.Fatalf("it made %+v, though the others may be about to stop too", record)
	}
	l.settle(t, 1, 1, 2)
}

func TestAMemberThatIsOftenLateStaysOut(t *testing.T) {
	l := lead("w")
	l.log(10, 1, 2, 3)
	var records []witness.Record
	for index := uint64(11); index < 100; index++ {
		l.log(index, 1, 2)
		record := l.pass(lateTicks)
		l.log(index, 3)
		if record.Term != 0 {
			records = append(records, record)
			l.Sent(record, true)
		}
	}
	if last := records[len(records)-1]; last.Seq > 2 || !slices.Equal(last.InSync, []uint64{1, 2}) {
		t.Errorf("the records are %+v", records)
	}
}

func TestAMemberThatStallsEveryFewSecondsSeldomHoldsUpWrites(t *testing.T) {
	l, stalls := lead("w"), 0
	l.log(10, 1, 2, 3)
	for index := uint64(11); index < 3000; index++ {
		if l.log(index, 1, 2); index < 1500 && index%100 < 4 {
			if index%100 == 0 && slices.Contains(l.waits, 3) {
				stalls++
			}
		} else {
			l.log(index, 3)
		}
		if record := l.pass(1); record.Term != 0 {
			l.Sent(record, true)
		}
		if index == 1450 && (slices.Contains(l.waits, 3) || l.NamesAll(l.in.Members) || !l.NamesAllSteady(l.in.Members)) {
			t.Error("between two stalls it is in sync, is said to be, or keeps its group from being settled")
		}
	}
	if stalls > 5 || !slices.Contains(l.waits, 3) {
		t.Errorf("%d of its 14 stalls held up writes, and the gate ends waiting for %v", stalls, l.waits)
	}
}

func TestDisksThatAreAllSlowStayInSync(t *testing.T) {
	const sync = 6 // ticks
	l := lead("w")
	l.log(10, 1, 2, 3)
	l.settle(t, 1, 1, 2, 3)
	for index := uint64(11); index < 40; index++ {
		l.in.Last = index
		for _, ids := range [][]uint64{{1, 2}, {3}} {
			if record := l.pass(sync); record.Seq > 1 {
				t.Fatalf("it made %+v", record)
			}
			l.log(index, ids...)
		}
	}
}

func TestARecordIsRepeatedAndGoesToEveryListThatMayBeInForce(t *testing.T) {
	l := withoutThird(t)
	l.settle(t, refreshTicks, 1, 2)
	l.in.Members = append(l.in.Members, durable.Membership{Voters: []uint64{1, 2, 3}, Witnesses: []string{"x"}, WitnessList: 8})
	record := l.pass(1)
	if !slices.Equal(record.Lists, []uint64{7, 8}) || l.Offered(8) {
		t.Fatalf("the record is %+v", record)
	}
	if l.Sent(record, true); !l.Offered(8) {
		t.Error("the new list does not count as offered")
	}
}

func TestAnExchangeDoesNotEndUnderARecordOfItsLeaverWithoutItsNewcomer(t *testing.T) {
	l := lead("w")
	conf := &l.in.Members[0]
	conf.Voters, conf.Outgoing = []uint64{1, 2, 4}, conf.Voters
	l.log(10, 1, 2, 3, 4)
	if l.settle(t, 1, 1, 2, 3, 4); !l.MayEndExchange(*conf) {
		t.Fatal("it may not end with all in sync")
	}
	l.log(11, 1, 2, 3)
	record := l.pass(lateTicks)
	if l.MayEndExchange(*conf) {
		t.Fatalf("it may end while %+v is on its way", record)
	}
	if l.Sent(record, true); l.MayEndExchange(*conf) {
		t.Fatalf("it may end under %+v", record)
	}
	if l.settle(t, joinTicks, 1, 2); !l.MayEndExchange(*conf) {
		t.Error("it may not end without the leaver")
	}
}
