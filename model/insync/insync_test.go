package insync

import (
	"fmt"
	"hash/maphash"
	"testing"

	"github.com/veltra-grid/wattshed/test/breadth"
)

// The members are A to E, and the other nodes X to Z.
const (
	a, b, c, d, e, x, y, z set = 1, 2, 4, 8, 16, 32, 64, 128

	abc = a | b | c
)

func witnessedBy(witnesses ...set) (configs []config) {
	for i, w := range witnesses {
		configs = append(configs, config{voters: abc, witnesses: w, list: i})
	}
	return configs
}

// exchange has D take the place of C.
func exchange(witnesses set) []config {
	return []config{
		{voters: abc, witnesses: witnesses},
		{voters: a | b | d, outgoing: abc, witnesses: witnesses},
		{voters: a | b | d, former: c, witnesses: witnesses},
		{voters: a | b | d, witnesses: witnesses},
	}
}

// scenarios must each hold, and fail with each of their weakenings.
var scenarios = []struct {
	name string
	model
	weakenings []weakening
}{
	{"no witness", model{configs: witnessedBy(0), terms: 3, writes: 1, oldMember: a | b},
		[]weakening{onePeerProves, keepsOldTerm, backsAnyLog, votesAgain}},
	{"one witness", model{configs: witnessedBy(x), terms: 2, writes: 1, records: 2, oldMember: a | b, oldWitness: x},
		[]weakening{majorityCommits, dropsEarly, countsOldAcks, namesLaggard, waitsLate, noAnnouncement, anyPeerIsSource, asksFirst, sourceUnread}},
	{"one witness, three terms", model{configs: witnessedBy(x), terms: 3, records: 1, oldMember: a | b}, []weakening{startsWithoutWait}},
	{"two witnesses", model{configs: witnessedBy(x | y), terms: 2, writes: 1, records: 2, oldMember: a | b, oldWitness: x}, []weakening{fewWitnesses}},
	{"three witnesses", model{configs: witnessedBy(x | y | z), terms: 2, writes: 1, records: 1, oldMember: a | b, oldWitness: x}, nil},
	{"a witness on a member's disk", model{configs: witnessedBy(b | x | y), terms: 2, writes: 1, records: 1, oldMember: a | b}, []weakening{ownRegisterCounts}},
	{"two witnesses on members' disks", model{configs: witnessedBy(b | c | x), terms: 2, writes: 1, records: 1, oldMember: a | b}, nil},
	{"two witnesses, the cold store and a member", model{configs: witnessedBy(b | x | y | z), terms: 2, writes: 1, records: 1, oldMember: b},
		[]weakening{ownRegisterCounts, fewWitnesses}},
	{"a leader that syncs late", model{configs: witnessedBy(x), terms: 2, writes: 1, records: 1, oldMember: a | b, lateSyncs: true}, []weakening{sourceMayLag}},
	{"a witness is replaced", model{configs: witnessedBy(x, y), terms: 2, writes: 1, records: 1, oldMember: a | b},
		[]weakening{trustsOwnConfig, ignoresPendingList}},
	{"the cold store and two members become witnesses", model{
		configs: witnessedBy(0, a|b|x), terms: 2, writes: 1, records: 1, oldMember: abc, oldWitness: x,
	}, []weakening{ownRegisterCounts, fewWitnesses}},
	{"a witness comes and goes", model{configs: witnessedBy(0, x, 0), terms: 2, writes: 1, records: 1, oldMember: a | b, oldWitness: x},
		[]weakening{anyPeerIsSource}},
	{"a witness goes and returns", model{configs: witnessedBy(x, 0, x), terms: 2, writes: 1, oldMember: a | b}, []weakening{anyListCounts}},
	{"a member is replaced, with no witness", model{configs: exchange(0), terms: 3, oldMember: a | b | d},
		[]weakening{trustsOwnConfig, forgetsFormerVoter}},
	{"a member is replaced", model{configs: exchange(x), terms: 2, records: 1, oldMember: a | b | d}, nil},
	{"an exchange ends with its newcomer behind", model{
		configs: exchange(x)[1:3], terms: 2, writes: 1, records: 1, oldMember: b | d, heartbeats: true, outOfSync: d,
	}, []weakening{endsExchangeEarly}},
	{"an exchange ends as its newcomer falls behind", model{configs: exchange(x)[1:3], terms: 2, writes: 1, records: 1, oldMember: b, heartbeats: true},
		[]weakening{namesLoneLeaver}},
	{"a newcomer gets ahead", model{configs: exchange(0), terms: 2, oldMember: a | b | d, lateSyncs: true, electable: true},
		[]weakening{demandsLearners, promotesEarly}},
	{"a leaver gets ahead", model{
		configs: []config{{voters: abc | d}, {voters: abc, former: d}}, terms: 2, writes: 1, oldMember: a | b, lateSyncs: true, electable: true,
	}, []weakening{demandsRemoved}},
	{"a third member joins", model{configs: []config{{voters: a | b}, {voters: abc}}, terms: 3, writes: 1, oldMember: abc, lateSyncs: true},
		[]weakening{ignoresPromoted}},
	{"a third member gets ahead", model{
		configs: []config{{voters: a | b}, {voters: abc}}, terms: 3, writes: 1, oldMember: abc, lateSyncs: true, electable: true,
	}, []weakening{demandsLearners, promotesEarly}},
	{"a third member leaves", model{configs: []config{{voters: abc}, {voters: a | b, former: c}}, terms: 3, writes: 1, oldMember: abc, lateSyncs: true},
		[]weakening{ignoresRemoved}},
	{"a lone voter gains two members", model{
		configs: []config{{voters: a}, {voters: a | b}, {voters: abc}}, terms: 3, writes: 1, oldMember: abc, lateSyncs: true,
	}, []weakening{loneAsksNobody, loneElectsItself}},
	{"a lone voter gains a witness and two members", model{
		configs: []config{{voters: a}, {voters: a, witnesses: x, list: 1}, {voters: a | b, witnesses: x, list: 1}, {voters: abc, witnesses: x, list: 1}},
		terms:   2, writes: 1, records: 2, oldMember: a | b,
	}, []weakening{loneAsksNobody}},
	{"one of two members is replaced", model{
		configs: []config{{voters: a | b}, {voters: a, former: b}, {voters: a | c}}, terms: 3, writes: 1, oldMember: abc, lateSyncs: true,
	}, []weakening{loneOnlyIfKnown}},
	{"a fourth member joins", model{configs: []config{{voters: abc}, {voters: abc | d}}, terms: 2, writes: 1, oldMember: a | b | d, lateSyncs: true}, nil},
	{"five members", model{configs: []config{{voters: abc | d | e, witnesses: x}}, terms: 2, records: 1, oldMember: a | b}, nil},
	{"a fourth member leaves", model{
		configs: []config{{voters: abc | d, witnesses: x}, {voters: abc, former: d, witnesses: x}, {voters: abc, witnesses: x}}, terms: 2, records: 1, oldMember: a | b,
	}, []weakening{removedIsSource}},
}

func TestInSyncRule(t *testing.T) {
	for i, scenario := range scenarios {
		t.Run(scenario.name+" holds", func(t *testing.T) {
			if i > 1 {
				breadth.FullOnly(t, "it has up to millions of states")
			}
			t.Parallel()
			states, failure := search(&scenario.model)
			if t.Log(states, "states"); failure != "" {
				t.Fatal(failure)
			}
		})
		for _, weak := range scenario.weakenings {
			t.Run(scenario.name+" fails if "+string(weak), func(t *testing.T) {
				breadth.FullOnly(t, "each weakening has a search of its own")
				t.Parallel()
				weakened := scenario.model
				weakened.weak = weak
				states, failure := search(&weakened)
				if t.Log(failure); failure == "" {
					t.Fatalf("all %d states are safe", states)
				}
			})
		}
	}
}

// search visits the states of a model, and returns a way to break a promise, if there is one. It knows states by 64-bit hashes.
func search(m *model) (states int, failure string) {
	seed, seen := maphash.MakeSeed(), map[uint64]struct{}{}
	var visit func(s *state)
	visit = func(s *state) {
		m.steps(s, func(st step) {
			if failure != "" {
				return
			}
			st.next.forgetUnread()
			hash := maphash.Comparable(seed, st.next)
			if _, visited := seen[hash]; !visited && !st.wrong {
				seen[hash] = struct{}{}
				visit(new(st.next))
			}
			if st.wrong || failure != "" {
				failure = st.String() + failure
			}
		})
	}
	visit(new(m.start()))
	return len(seen), failure
}

func (st step) String() string {
	const names = "ABCDEXYZ"
	var whom []byte
	for i := range st.whom.each {
		whom = append(whom, names[i])
	}
	return fmt.Sprintf("\n%c %s %s", names[st.who], st.what, whom)
}
