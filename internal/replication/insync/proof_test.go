package insync

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const list = 7

// group is members 1 to 4 on nodes a to d, and the nodes x to z. Member 1 calls. Members 1 to 3 vote, with x to z as witnesses.
type group struct {
	*sim.World
	Caller
	places    []Place
	listed    []Place // what control confirms, or nil while it is away
	answers   map[uint64]*Answer
	processes map[string]*sim.Process
	asked     func(id uint64) // is called after each answer is made, if set
}

func voters(ids ...uint64) durable.Membership {
	return durable.Membership{Voters: ids, Witnesses: []string{"x", "y", "z"}, WitnessList: list}
}

func play(t *testing.T, script func(*group)) {
	t.Helper()
	err := sim.Run(1, func(w *sim.World) {
		g := &group{World: w, answers: map[uint64]*Answer{}, processes: map[string]*sim.Process{}}
		for i, node := range []string{"a", "b", "c", "d", "x", "y", "z"} {
			p := w.NewMachine(node).Boot()
			ep, place := rpc.NewEndpoint(p, p.Network()), Place{Node: node, Addr: node}
			witness.Serve(p, p.FS(), ep, node)
			rpc.HandleJSON(ep, rpc.KindProof, g.answer)
			if i == 0 {
				g.Caller = Caller{Runtime: p, Endpoint: ep, Node: node, Group: 1, Replica: 1, Listed: func() ([]Place, bool) { return g.listed, g.listed != nil }}
			}
			if i < 4 {
				place.Replica = uint64(i + 1)
				g.answers[place.Replica] = &Answer{Term: 2, Log: Position{2, 10 * place.Replica}, Members: Memberships{voters(1, 2, 3)}}
			}
			g.places, g.processes[node] = append(g.places, place), p
		}
		for _, a := range g.answers {
			a.Places = g.places
		}
		g.answers[4].Log = Position{}
		script(g)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (g *group) answer(_ string, q Question) (Answer, error) {
	a := *g.answers[q.Replica]
	if g.asked != nil {
		g.asked(q.Replica)
	}
	return a, nil
}

func (g *group) kill(nodes ...string) {
	for _, node := range nodes {
		g.processes[node].Kill()
	}
}

func (g *group) setMembers(members ...durable.Membership) {
	for _, a := range g.answers {
		a.Members = members
	}
}

// keep stores a state as a sound leader does, who also brings the witnesses up to date.
func (g *group) keep(state witness.State, nodes ...string) {
	for _, node := range nodes {
		state.Restart = g.offer(state, node).Restart
		g.offer(state, node)
	}
}

func (g *group) offer(state witness.State, node string) witness.State {
	kept, err := witness.Exchange(g.Endpoint, node, node, g.Group, state, time.Second)
	if err != nil {
		g.Fail(err)
	}
	return kept
}

func recordOf(seq, leader uint64, inSync ...uint64) witness.State {
	return witness.State{Record: witness.Record{Term: 2, Seq: seq, Leader: leader, InSync: inSync, Lists: []uint64{list}}}
}

// witnessed has member 3 lead with all in sync, and then die.
func (g *group) witnessed() {
	g.keep(recordOf(1, 3, 1, 2, 3), "x", "y", "z")
	g.kill("c")
}

// learnerAhead makes member 4 a learner that has the longest log, and answers before member 2.
func (g *group) learnerAhead(members ...durable.Membership) {
	members[0].Learners = []uint64{4}
	g.setMembers(members...)
	g.answers[4].Log = Position{2, 40}
	g.Delay("b", "a", false, 50*time.Millisecond)
}

// removedAhead makes member 4 a voter that has just been removed, and has the longest log.
func (g *group) removedAhead(members durable.Membership) {
	members.Former = []uint64{4}
	g.setMembers(members)
	g.answers[4].Log = Position{2, 40}
}

// alone makes member 1 the only voter, on a node that knows of no other member.
func (g *group) alone() {
	g.setMembers(voters(1))
	g.answers[1].Places = g.places[:1]
}

func TestALoneVotersOwnLogIsNoProof(t *testing.T) {
	play(t, func(g *group) {
		g.alone()
		if proof, _, found := g.Prove(*g.answers[1], time.Second, false); found {
			t.Errorf("got %+v", proof)
		}
	})
}

var proofs = map[string]struct {
	want   Proof // zero if there is none
	script func(*group)
}{
	"all voters answer":                   {Proof{Term: 4, Log: Position{2, 30}}, func(g *group) { g.answers[2].Term = 4 }},
	"one voter is dead":                   {Proof{}, func(g *group) { g.kill("c") }},
	"one voter is lost":                   {Proof{Term: 2, Log: Position{2, 20}}, func(g *group) { g.answers[3] = &Answer{Lost: true} }},
	"all were in sync":                    {Proof{Term: 2, Log: Position{2, 20}}, (*group).witnessed},
	"one witness is dead":                 {Proof{Term: 2, Log: Position{2, 20}}, func(g *group) { g.witnessed(); g.kill("x") }},
	"two witnesses are dead":              {Proof{}, func(g *group) { g.witnessed(); g.kill("x", "y") }},
	"a term was announced":                {Proof{Term: 6, Log: Position{2, 20}}, func(g *group) { g.witnessed(); g.keep(witness.State{Term: 6}, "x", "y") }},
	"the peer was out":                    {Proof{}, func(g *group) { g.witnessed(); g.keep(recordOf(2, 1, 1, 3), "y", "z") }},
	"only the peer knows that it was out": {Proof{}, func(g *group) { g.witnessed(); g.keep(recordOf(2, 1, 1, 3), "b") }},
	"the leader was out":                  {Proof{}, func(g *group) { g.witnessed(); g.keep(recordOf(2, 3, 1, 2), "x", "y") }},
	"the peer led":                        {Proof{Term: 2, Log: Position{2, 20}}, func(g *group) { g.witnessed(); g.keep(recordOf(2, 2, 1, 2), "x", "y") }},
	"the peer catches up after its first answer": {Proof{Term: 2, Log: Position{2, 30}}, func(g *group) {
		g.witnessed()
		g.asked = func(id uint64) {
			if id == 2 {
				g.answers[2].Log.Index = 30
			}
		}
	}},
	"a witness has restarted": {Proof{Term: 2, Log: Position{2, 20}, Shaky: true}, func(g *group) {
		g.keep(recordOf(1, 3, 1, 2, 3), "x")
		g.offer(recordOf(1, 3, 1, 2, 3), "y")
		g.kill("c", "z")
	}},
	"the records are for another list": {Proof{}, func(g *group) {
		g.witnessed()
		g.setMembers(durable.Membership{Voters: []uint64{1, 2, 3}, Witnesses: []string{"x", "y", "z"}, WitnessList: list + 1})
	}},
	"the peer knows of other witnesses": {Proof{}, func(g *group) {
		g.witnessed()
		g.answers[2].Members = Memberships{voters(1, 2, 3), {Voters: []uint64{1, 2, 3}, Witnesses: []string{"d"}, WitnessList: list + 1}}
	}},
	"its own node is the witness": {Proof{}, func(g *group) {
		g.witnessed()
		g.keep(recordOf(1, 3, 1, 2, 3), "a")
		g.setMembers(durable.Membership{Voters: []uint64{1, 2, 3}, Witnesses: []string{"a"}, WitnessList: list})
	}},
	"the peer is being removed": {Proof{}, func(g *group) { g.witnessed(); g.setMembers(voters(1, 2, 3), voters(1, 3)) }},
	"a peer knows of another voter": {Proof{}, func(g *group) {
		g.answers[3].Members = Memberships{voters(1, 2, 3), voters(1, 2, 3, 4)}
		g.kill("d")
	}},
	"a voter has just been removed": {Proof{}, func(g *group) {
		g.setMembers(durable.Membership{Voters: []uint64{1, 2, 3}, Former: []uint64{4}})
		g.kill("d")
	}},
	"control has forgotten that voter": {Proof{Term: 2, Log: Position{2, 30}}, func(g *group) {
		g.setMembers(durable.Membership{Voters: []uint64{1, 2, 3}, Former: []uint64{5}})
	}},
	"a learner is ahead": {Proof{Term: 2, Log: Position{2, 30}}, func(g *group) { g.learnerAhead(voters(1, 2, 3)) }},
	"a learner is ahead, and has logged its promotion": {Proof{Term: 2, Log: Position{2, 40}}, func(g *group) { g.learnerAhead(voters(1, 2), voters(1, 2, 4)) }},
	"a removed voter is ahead of three":                {Proof{Term: 2, Log: Position{2, 30}}, func(g *group) { g.removedAhead(voters(1, 2, 3)) }},
	"a removed voter is ahead of two":                  {Proof{Term: 2, Log: Position{2, 40}}, func(g *group) { g.removedAhead(voters(1, 2)) }},
	"a learner hears the leader and a majority": {Proof{Term: 2, Log: Position{2, 30}}, func(g *group) {
		g.setMembers(voters(2, 3, 4))
		g.answers[3].Leads = true
		g.kill("d")
	}},
	"a learner hears no leader":      {Proof{}, func(g *group) { g.setMembers(voters(2, 3, 4)); g.kill("d") }},
	"a lone voter's group has grown": {Proof{Term: 2, Log: Position{2, 30}}, func(g *group) { g.answers[1].Members = Memberships{voters(1)} }},

	"a lone voter hears nobody":           {Proof{}, func(g *group) { g.alone(); g.listed = g.places[:3]; g.kill("b", "c") }},
	"a lone voter hears only one learner": {Proof{}, func(g *group) { g.alone(); g.listed = g.places[:3]; g.kill("c") }},
	"a voter was about to be alone":       {Proof{}, func(g *group) { g.setMembers(voters(1, 2), voters(1)); g.listed = g.places[:3]; g.kill("c") }},
	"control lists only the lone voter":   {Proof{Term: 2, Log: Position{2, 10}}, func(g *group) { g.alone(); g.listed = g.places[:1] }},
	"control lists a lone voter's new peers": {Proof{Term: 2, Log: Position{2, 30}}, func(g *group) {
		g.answers[1].Members, g.answers[1].Places, g.listed = Memberships{voters(1)}, g.places[:1], g.places[:3]
	}},
}

func TestWhatProvesAReplica(t *testing.T) {
	for name, c := range proofs {
		t.Run(name, func(t *testing.T) {
			play(t, func(g *group) {
				c.script(g)
				proof, silent, found := g.Prove(*g.answers[1], time.Second, false)
				if proof != c.want || found != (c.want != Proof{}) || !found && len(silent) == 0 {
					t.Errorf("got %+v (found: %v, silent: %v), want %+v", proof, found, silent, c.want)
				}
			})
		})
	}
}

func TestAThoroughProofAsksNoMoreThanThePeerThatIsFurthestBehind(t *testing.T) {
	play(t, func(g *group) {
		g.keep(recordOf(1, 3, 1, 2, 3), "x", "y", "z")
		if proof, _, _ := g.Prove(*g.answers[1], time.Second, true); proof.Log != g.answers[2].Log {
			t.Errorf("got %+v", proof)
		}
	})
}

func TestWhenARecordIsStored(t *testing.T) {
	other := durable.Membership{Voters: []uint64{1, 2, 3}, Witnesses: []string{"d"}, WitnessList: list + 1}
	for name, c := range map[string]struct {
		dead    []string
		pending []durable.Membership
		stored  bool
	}{
		"most witnesses have it":    {dead: []string{"c", "x"}, stored: true},
		"all voters have it":        {dead: []string{"x", "y", "z"}, stored: true},
		"too few of both have it":   {dead: []string{"c", "x", "y"}},
		"the next list lacks it":    {dead: []string{"c", "d"}, pending: []durable.Membership{other}},
		"the present list lacks it": {dead: []string{"c", "x", "y"}, pending: []durable.Membership{other}},
	} {
		play(t, func(g *group) {
			g.kill(c.dead...)
			o := g.Store(append(Memberships{voters(1, 2, 3)}, c.pending...), g.places, recordOf(1, 1, 1, 2), time.Second)
			if o.Stored != c.stored || !o.Stored && !slices.Equal(o.Silent, []uint64{3}) {
				t.Errorf("%s: %+v", name, o)
			}
		})
	}
	play(t, func(g *group) {
		g.keep(witness.State{Record: witness.Record{Term: 9, Seq: 1, Leader: 8}}, "b", "x", "y")
		if o := g.Store(Memberships{voters(1, 2, 3)}, g.places, recordOf(1, 1, 1, 2), time.Second); o.Stored || o.Outranked != 9 {
			t.Errorf("under a later leader's record: %+v", o)
		}
	})
}
