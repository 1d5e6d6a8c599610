package quarantine

import (
	"reflect"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const copyID, replicaID, otherLoss = 77, 9, 101

// The copy has the entries up to 50 of the leadership 10. A later leadership, which is not seamless, replaced those from 41 on.
var (
	own      = durable.Lineage{{ID: 10, Term: 2, First: 2}}
	replaced = durable.Lineage{own[0], {ID: 18, Term: 3, First: 41, Floors: durable.Floors{Floor: 1500, Final: 1000}}}
	lastOwn  = cluster.Stamp{Leadership: 10, Index: 50}
)

// aCase returns a copy that knows of no commit above 40, in a group at full strength, with some changes.
func aCase(changes ...func(*Case)) Case {
	c := Case{
		Record: &Record{
			ID: copyID, Replica: durable.Replica{Group: 1, ID: replicaID}, Hard: durable.HardState{Commit: 40}, Lineage: own, Reach: 50, End: 50,
		},
		Group:   &cluster.Group{ID: 1, Members: []cluster.Member{{Replica: 1}, {Replica: 2}, {Replica: 3}}},
		Account: Account{Lineage: replaced, Commit: 100, Voters: 3}, Replicas: 3, CanSalvage: true,
	}
	for _, change := range changes {
		change(&c)
	}
	return c
}

func unchanged(*Case)   {}
func inLog(c *Case)     { c.Account.Lineage = own }
func committed(c *Case) { c.Hard.Commit = 50 }
func aTail(c *Case)     { c.Tail = []wal.Entry{{Index: 50}} }
func ofControl(c *Case) {
	c.Group.ID, c.Replica.Checkpoint.Files = cluster.ControlGroup, []string{"state"}
}
func archived(c *Case)   { c.Replica.Checkpoint.Files = []string{"state", "schemes"} }
func weak(c *Case)       { c.Account.Voters = 2 }
func diskFull(c *Case)   { c.DiskFull = true }
func stillNamed(c *Case) { c.Group.Members[2].Replica = replicaID }
func rebuilt(c *Case)    { c.Group.RebuiltAt = 5 }
func neverLive(c *Case)  { c.Group.RebuiltAt, c.Group.EmptyAt = 5, 5 }
func accepted(c *Case)   { c.Group.Closed = []uint64{copyID} }
func settled(c *Case)    { c.Group.Settled = []cluster.Settlement{{Stamp: lastOwn, After: 40}} }
func running(c *Case)    { c.Salvaging.state = beingSalvaged }
func failed(c *Case)     { c.Salvaging.state = salvageFailed }
func putOff(c *Case)     { c.Salvaging.state, c.Salvaging.putOff = salvageFailed, true }
func whole(c *Case)      { c.Salvaging.state, c.Salvaging.reach = salvaged, 50 }
func holed(c *Case)      { c.Salvaging.state, c.Salvaging.reach = salvaged, 45 }
func leftover(c *Case)   { whole(c); c.Salvaging.leftover.Cover(2000, 3000) }
func quietly(c *Case)    { c.Salvaging.quiet = true }
func declared(c *Case) {
	c.Group.Losses = append(c.Group.Losses, cluster.KnownLoss{ID: copyID, Shown: lastOwn})
}
func shownByPeer(c *Case) {
	c.Group.Losses = append(c.Group.Losses, cluster.KnownLoss{ID: otherLoss, Shown: lastOwn})
}
func awaited(c *Case) {
	c.Group.Losses = append(c.Group.Losses, cluster.KnownLoss{ID: otherLoss, Awaits: []uint64{copyID}})
}

// hidden has the copy's replica follow the later leadership, and lose the records of its entries up to 45.
func hidden(c *Case) { c.Hard, c.Reach, c.ReachTerm = durable.HardState{Term: 3, Commit: 49}, 41, 2 }

// ancient has the group go on from the copy, under more leaders than a lineage lists.
func ancient(c *Case) {
	c.Account.Lineage, c.Account.Commit = own, 5000
	for i := range uint64(durable.MaxLineage) {
		c.Account.Lineage = c.Account.Lineage.Put(wal.Entry{Index: 60 + i, Term: 3 + i, Type: durable.EntryLeadership, Data: durable.LeadershipID(i<<8, false)})
	}
}

func TestVerdictsOnACopy(t *testing.T) {
	open := cluster.KnownLoss{ID: copyID, From: 1000, Shown: lastOwn}
	bounded := cluster.KnownLoss{ID: copyID, From: 2000, Until: 3000, Shown: lastOwn}
	for name, c := range map[string]struct {
		Case
		want Verdict
	}{
		"the log has it all":              {aCase(inLog), Verdict{State: Held, MayGo: true}},
		"but the group is weak":           {aCase(inLog, weak), Verdict{State: Held}},
		"and needs the copy's room":       {aCase(inLog, weak, diskFull), Verdict{State: Held, MayGo: true}},
		"but still names the replica":     {aCase(inLog, stillNamed), Verdict{State: Held}},
		"but the copy is being salvaged":  {aCase(inLog, running), Verdict{State: Held}},
		"a tail does not wait for a peer": {aCase(inLog, weak, aTail), Verdict{State: Held, MayGo: true}},

		"uncommitted entries were replaced": {aCase(), Verdict{State: Quiet, Salvage: true}},
		"they are salvaged":                 {aCase(whole, quietly), Verdict{State: Unsettled, Settled: cluster.Settlement{Stamp: lastOwn, After: 40}}},
		"and control knows":                 {aCase(whole, quietly, settled), Verdict{State: Held, MayGo: true}},
		"a thorough salvage left some":      {aCase(leftover), Verdict{State: Lacking, Loss: bounded}},
		"a loss shows after a quiet one":    {aCase(whole, quietly, shownByPeer), Verdict{State: Lacking, Loss: open, Salvage: true}},

		"committed entries were replaced": {aCase(committed), Verdict{State: Lacking, Loss: open, Salvage: true}},
		"their salvage has failed":        {aCase(committed, failed), Verdict{State: Lacking, Loss: open, Salvage: true}},
		"it is whole, and not declared":   {aCase(committed, whole), Verdict{State: Lacking, Loss: open}},
		"it is whole, and declared":       {aCase(committed, whole, declared, shownByPeer), Verdict{State: Held, Closes: []uint64{copyID, otherLoss}}},
		"it has a hole":                   {aCase(committed, holed, declared, shownByPeer), Verdict{State: Lacking, Loss: open}},
		"and a rebuilding awaits it":      {aCase(committed, holed, declared, awaited), Verdict{State: Lacking, Loss: open, Closes: []uint64{otherLoss}}},
		"the group was rebuilt since":     {aCase(committed, whole, declared, rebuilt), Verdict{State: Lacking, Loss: open, Salvage: true}},

		"damage hides their replacement":    {aCase(hidden), Verdict{State: Quiet, Salvage: true}},
		"and that was declared a loss":      {aCase(hidden, declared, holed, quietly), Verdict{State: Held, Closes: []uint64{copyID}}},
		"it never heard of that leader":     {aCase(hidden, func(c *Case) { c.Hard.Term = 2 }), Verdict{State: Lacking, Loss: open, Salvage: true}},
		"an old disk predates the lineage":  {aCase(committed, ancient), Verdict{State: Held, MayGo: true}},
		"which was declared a loss":         {aCase(committed, ancient, declared), Verdict{State: Held, Closes: []uint64{copyID}}},
		"the other of two replicas went on": {aCase(rebuilt, func(c *Case) { c.Replicas = 2 }), Verdict{State: Quiet, Salvage: true}},

		"it had no points by then":      {aCase(committed, neverLive), Verdict{State: Held, MayGo: true}},
		"the loss is accepted at once":  {aCase(committed, accepted), Verdict{State: Accepted, Salvage: true}},
		"after salvage met damage":      {aCase(committed, accepted, failed), Verdict{State: Accepted, MayGo: true}},
		"after salvage had to wait":     {aCase(committed, accepted, putOff), Verdict{State: Accepted, Salvage: true}},
		"after salvage left some":       {aCase(committed, accepted, leftover), Verdict{State: WrittenOff, MayGo: true}},
		"control's copy has only state": {aCase(committed, ofControl), Verdict{State: Held, MayGo: true}},
		"it also has an archive":        {aCase(committed, ofControl, archived), Verdict{State: Lacking, Loss: open}},
	} {
		if got, _ := Review(c.Case); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s:\n got %+v\nwant %+v", name, got, c.want)
		}
	}
}

// everyCase visits each combination of one change from each row.
func everyCase(visit func(Case), chosen ...func(*Case)) {
	rows := [][]func(*Case){
		{unchanged, inLog}, {unchanged, committed}, {unchanged, aTail}, {unchanged, ofControl}, {unchanged, archived}, {unchanged, weak},
		{unchanged, diskFull}, {unchanged, stillNamed}, {unchanged, rebuilt}, {unchanged, accepted}, {unchanged, settled},
		{unchanged, running, failed, putOff, whole, holed, leftover}, {unchanged, quietly}, {unchanged, declared}, {unchanged, shownByPeer, awaited},
	}
	if len(chosen) == len(rows) {
		visit(aCase(chosen...))
		return
	}
	for _, change := range rows[len(chosen)] {
		everyCase(visit, append(chosen, change)...)
	}
}

func TestTheInvariantsHoldInEveryCase(t *testing.T) {
	seen := map[State]bool{}
	everyCase(func(c Case) {
		v, after := Review(c)
		seen[v.State] = true
		byEntry := slices.ContainsFunc(c.Group.Losses, func(loss cluster.KnownLoss) bool { return loss.Shown.Index != 0 && slices.Contains(v.Closes, loss.ID) })
		for rule, broken := range map[string]bool{
			"it goes though it is neither held nor accepted": v.MayGo && v.State != Held && !c.accepted(),
			"it goes while it is being salvaged":             v.MayGo && after.state == beingSalvaged,
			"it goes with no attempt at salvage":             v.MayGo && v.State != Held && c.Group.ID != cluster.ControlGroup && after.state == notSalvaged,
			"it goes while its group has a known loss":       v.MayGo && len(c.Group.Losses) > 0 && (c.Tail == nil || len(v.Closes) > 0),
			"its loss does not match its state":              (v.Loss.ID != 0) != (v.State == Lacking),
			"it closes a loss though it is not held":         byEntry && v.State != Held,
			"it is salvaged twice at once":                   v.Salvage && c.Salvaging.state == beingSalvaged,
			"a data group is said to hold it for no reason":  v.State == Held && c.Group.ID != cluster.ControlGroup && !c.Account.holds(lastOwn) && after.state != salvaged,
		} {
			if broken {
				t.Fatalf("%s: %+v for %+v in %+v, with %+v", rule, v, *c.Record, *c.Group, c.Salvaging)
			}
		}
	})
	if len(seen) != int(Held)+1 {
		t.Errorf("the cases reach only the states %v", seen)
	}
}
