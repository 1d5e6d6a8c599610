package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/insync"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// recorder carries out the first two rules of package insync. It puts a leader's acknowledgments through its gate, stores the
// records that the gate makes, and stores a candidate's term. The replica's lock guards its fields.
type recorder struct {
	r      *Replica
	gate   *insync.Gate // nil unless the replica leads
	coming witnessList  // the witness list that a leader is to propose next, if any
	// round is the highest round of the gate heard from the leader of roundTerm. A follower repeats it in its messages.
	round, roundTerm uint64
	// silent are the voters that did not take a term or a record which the witnesses did not take either, in silentTerm.
	silent     []uint64
	silentTerm uint64
}

func (r *Replica) caller() insync.Caller {
	h := r.host
	caller := insync.Caller{
		Runtime: h.Runtime, Endpoint: h.Endpoint, Node: h.Name, Group: r.Group, Replica: r.ID, Listed: r.prover.listed,
		Cold: h.ColdWitness,
	}
	if r.Group != cluster.ControlGroup {
		caller.CurrentRecord = r.recorder.currentRecord
	}
	return caller
}

// currentRecord is insync.Caller.CurrentRecord.
func (c *recorder) currentRecord() (record witness.Record, leads bool) {
	r := c.r
	var gate *insync.Gate
	var round, term uint64
	r.drive(func() {
		if gate = c.gate; gate != nil {
			round, term = r.rounds.want(), r.hard.Term
		}
	})
	if gate == nil || r.confirm(round, term, r.within(insync.Timeout(2))) != nil {
		return record, false
	}
	r.locked(func() { record, leads = gate.Record(), c.gate == gate })
	return record, leads && record.Term != 0
}

// places returns where the group's members and some witnesses are, as far as the node's view says.
func (r *Replica) places(witnesses []string) (places []insync.Place) {
	h := r.host
	view := h.view.Load()
	if group := h.group(r.Group); group != nil {
		places = h.placesOf(view, group.Members)
	}
	for _, name := range witnesses {
		if cluster.IsColdWitness(name) {
			places = append(places, insync.Place{Node: name})
		} else if node := view.Node(name); node != nil {
			places = append(places, insync.Place{Node: name, Addr: h.addressOfNode(node)})
		}
	}
	return places
}

func (h *Host) placesOf(view *cluster.View, members []cluster.Member) (places []insync.Place) {
	for _, m := range members {
		if node := view.Node(m.Node); node != nil {
			places = append(places, insync.Place{Replica: m.Replica, Node: m.Node, Addr: h.addressOfNode(node), Disk: m.Disk})
		}
	}
	return places
}

// takeTerm makes the replica a follower in a term, if that is above its own.
func (r *Replica) takeTerm(term uint64) {
	if term > r.hard.Term {
		_ = r.node.Step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// lead gives the recorder of a new leader its gate.
func (c *recorder) lead(term, first uint64) {
	c.gate, c.coming = insync.NewGate(c.r.ID, term, first, c.r.memberships()), witnessList{}
}

// hear notes the round that a leader's message carries. It is called before step.
func (c *recorder) hear(m *pb.Message, round uint64) {
	switch {
	case !fromLeader(m) || m.GetTerm() < c.roundTerm:
	case m.GetTerm() == c.roundTerm:
		c.round = max(c.round, round)
	default:
		c.round, c.roundTerm = round, m.GetTerm()
	}
}

// roundFor returns the round that a message carries.
func (c *recorder) roundFor(m *pb.Message) uint64 {
	switch {
	case c.gate != nil:
		return c.gate.Round()
	case m.GetTerm() == c.roundTerm:
		return c.round
	}
	return 0
}

// step gives the library a message. An acknowledgment goes only as far as the gate lets it, and may release those of others.
func (c *recorder) step(m *pb.Message, round uint64) {
	r, gate := c.r, c.gate
	if gate == nil || m.GetType() != pb.MsgAppResp || m.GetReject() || m.GetTerm() != r.hard.Term {
		_ = r.node.Step(m) // it refuses only messages from strangers
		return
	}
	m.Index = new(gate.Acknowledged(m.GetFrom(), m.GetIndex(), round))
	_ = r.node.Step(m)
	for id, index := range gate.Released() {
		_ = r.node.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &id, To: m.To, Term: m.Term, Index: &index})
	}
	if r.hard.Commit < r.termStart || gate.WaitsFor(c.absent) {
		c.review() // writes may wait for a record, so it does not wait for a tick
	}
}

// absent reports whether a member is known to take no entries.
func (c *recorder) absent(id uint64) bool {
	p := &c.r.peers
	if c.r.hard.Commit < c.r.termStart && id != c.r.ID {
		// A new leader does not wait to find out again what made its predecessor go.
		if a := p.said(id); p.quietFor(id) >= lostTicks || a.isolated || a.delay > doubtfulDelay && farSlower(a.delay, c.r.health.measured) {
			return true
		}
	}
	return !p.logs(id) || p.disconnected(id) || c.r.capacity.sparing && p.isOverfull(id)
}

func (c *recorder) situation() insync.Situation {
	members := c.r.memberships()
	if last := members[len(members)-1]; c.coming.ID != 0 && c.coming.ID != last.WitnessList {
		last.Witnesses, last.WitnessList = c.coming.Nodes, c.coming.ID
		members = append(members, last)
	}
	return insync.Situation{Members: members, Last: c.r.log.last(), Absent: c.absent}
}

// prepare returns a list of some witnesses once a leader may propose it, and until then the zero list. The new witnesses are first
// offered a record. Without one they could prove nothing, should the leader die just after its proposal.
func (c *recorder) prepare(nodes []string) (ready witnessList) {
	if slices.Equal(nodes, c.r.conf().Witnesses) {
		c.coming = witnessList{}
		return ready
	}
	if c.coming.ID == 0 || !slices.Equal(nodes, c.coming.Nodes) {
		c.coming = witnessList{c.r.host.Runtime.Rand() | 1, nodes}
		c.review()
	}
	// The cold store may have failed together with the member that is away, and the group does better with no witness than with a dead one.
	lacking := slices.ContainsFunc(nodes, cluster.IsColdWitness) && !slices.Contains(c.r.host.ColdWitness.Kept(c.r.Group).Record.Lists, c.coming.ID)
	if len(nodes) == 0 || c.gate.Offered(c.coming.ID) && !lacking {
		return c.coming
	}
	return ready
}

func (c *recorder) tick() {
	if c.gate != nil {
		c.gate.Tick(c.situation())
		c.review()
		c.overtakeColdStore()
	}
}

// overtakeColdStore has the group go on in a term that the cold store will take, if that is to become a witness. A copy of the cluster
// may have left a later term there. The present witnesses then store each record, so nothing else shows that it is refused.
func (c *recorder) overtakeColdStore() {
	r := c.r
	if !slices.ContainsFunc(c.coming.Nodes, cluster.IsColdWitness) {
		return
	}
	if term := r.host.ColdWitness.Kept(r.Group).Term; term > r.hard.Term {
		r.takeTerm(term)
	}
}

// review has a leader send the record that is due, if any.
func (c *recorder) review() {
	r, gate := c.r, c.gate
	if gate == nil {
		return
	}
	in, round := c.situation(), gate.Round()
	record, due := gate.Review(in)
	c.askAgain(round)
	if !due {
		return
	}
	places, timeout := r.places(in.Members.Witnesses()), insync.Timeout(gate.Failures())
	store := r.caller().Store
	if gate.Failures() > 0 {
		store = r.caller().StoreAnyWay
	}
	r.host.Runtime.Go(func() {
		outcome := store(in.Members, places, witness.State{Term: record.Term, Record: record}, timeout)
		r.drive(func() {
			if c.gate == gate {
				c.sent(record, outcome)
			}
		})
		r.host.flush()
	})
}

func (h *Host) serveErrand(_ string, e insync.Errand) (insync.Outcome, error) {
	r := h.Replica(e.Group)
	if r == nil {
		return insync.Outcome{}, rpc.Errorf(rpc.NotFound, "%s has no replica of group %d", h.Name, e.Group)
	}
	return r.caller().Store(e.Members, r.places(e.Members.Witnesses()), e.Offer, e.Timeout), nil
}

func (c *recorder) sent(record witness.Record, outcome insync.Outcome) {
	r, round := c.r, c.gate.Round()
	if !c.gate.Sent(record, outcome.Stored) {
		return
	}
	c.silent, c.silentTerm = outcome.Silent, record.Term
	if c.gate.Round() != round {
		r.logger.Info("goes on with fewer members in sync", "members", len(record.InSync))
	}
	if outcome.Outranked != 0 {
		// Another leader has been elected, or the group has been rebuilt and its witnesses remember higher terms.
		r.takeTerm(max(outcome.Outranked, r.hard.Term+1))
		return
	}
	c.askAgain(round)
	c.review()
}

// askAgain has the followers repeat their acknowledgments if the gate is no longer in the given round. If these
// requests are lost, the next heartbeat has the same effect.
func (c *recorder) askAgain(round uint64) {
	r := c.r
	if c.gate.Round() == round {
		return
	}
	for id, index := range c.gate.Stale() {
		r.send(&pb.Message{
			Type: pb.MsgApp.Enum(), From: new(r.ID), To: &id, Term: new(r.hard.Term), Index: &index, LogTerm: new(r.hard.Term), Commit: new(r.hard.Commit),
		})
	}
}

// announce stores a candidate's term, and then calls then without the lock. It tries for as long as the candidacy lasts.
func (c *recorder) announce(term uint64, then func()) {
	r := c.r
	members := r.memberships()
	places := r.places(members.Witnesses())
	// The cold store may take longer than a follower waits for its turn, and two candidates would split the vote. So the first attempt
	// counts as a vote on its way to the disk. A candidate that cannot reach its witnesses must let another try.
	ballots := 0
	if slices.ContainsFunc(members.Witnesses(), cluster.IsColdWitness) {
		ballots = 1
	}
	r.election.ballots += ballots
	r.host.Runtime.Go(func() {
		for failures, campaigning := 0, true; campaigning; failures++ {
			outcome := r.caller().Store(members, places, witness.State{Term: term}, insync.Timeout(failures+1))
			r.locked(func() {
				r.election.ballots, ballots = r.election.ballots-ballots, 0
				c.silent, c.silentTerm = outcome.Silent, term
				campaigning = !r.stopped && r.hard.Term == term && r.leader == 0
			})
			if outcome.Stored {
				then()
				r.host.flush()
				return
			}
			sched.Sleep(r.host.Runtime, tickInterval)
		}
	})
}

// awaitsColdStore reports whether a leader's commits wait for a record that is on its way there. Callers then wait and seek another
// leader, though they reach this one, and a successor would only begin that wait again.
func (c *recorder) awaitsColdStore() bool {
	conf := c.r.conf()
	return c.gate != nil && c.gate.Failures() == 0 && c.gate.HoldsBack(conf) && slices.ContainsFunc(conf.Witnesses, cluster.IsColdWitness)
}

// stranded reports whether a leader has failed to store its record, through its followers too. A successor could then hardly store its term.
func (c *recorder) stranded() bool { return c.gate != nil && c.gate.Failures() > 1 }

// awaits returns the voters whose silence stops the replica from being elected or from committing, since the witnesses are silent too.
func (c *recorder) awaits() []uint64 {
	r := c.r
	if r.leader == 0 && c.silentTerm+1 >= r.hard.Term || c.stranded() && c.gate.HoldsBack(r.conf()) {
		return slices.Clone(c.silent)
	}
	return nil
}
