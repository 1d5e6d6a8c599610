package planner

import "slices"

// spreadStandbys orders the founders of each new group of three, so that every store stands by in
// as many groups as it rests in. The member after the leader stands by, and the other follower
// rests.
//
// It walks from group to group, and the store that rests in one stands by in the next. So each
// store on the walk gets each job once.
func (r *roster) spreadStandbys() {
	done := map[*team]bool{}
	open := func(t *team) bool { return t.record == nil && len(t.members) == 3 && !done[t] }
	for _, t := range r.teams {
		for standby := (*host)(nil); t != nil && open(t); {
			done[t] = true
			leader := slices.Index(t.members, t.leader)
			first, second := (leader+1)%3, (leader+2)%3
			spare := t.members[second]
			if spare == standby {
				t.change.Add[first], t.change.Add[second], spare = t.change.Add[second], t.change.Add[first], t.members[first]
			}
			standby, t = spare, nil
			if i := slices.IndexFunc(spare.teams, func(next *team) bool { return open(next) && next.leader != spare }); i >= 0 {
				t = spare.teams[i]
			}
		}
	}
}
