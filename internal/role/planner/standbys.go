package planner

import "slices"

// In a group of three, the member after the leader stands by: it applies the log, and takes over if the leader fails.
// The other follower rests. These are the costs of the three jobs, relative to each other.
const leaderWork, standbyWork, spareWork = 8, 5, 2

// spreadStandbys orders the founders of each new group of three, so that the stores have about equal work, and
// the groups of a store or zone that fails go to as many survivors as possible.
func (r *roster) spreadStandbys() {
	fresh := slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool { return t.record != nil || len(t.members) != 3 })
	dealStandbys(fresh)
	// Each swap lowers the sum of the squares of the stores' work, with or without a failure, so this ends.
	for swapped := true; swapped; {
		swapped = false
		for _, t := range fresh {
			if t.spare().workBeside(t) < t.standby().workBeside(t) {
				t.swapFollowers()
				swapped = true
			}
		}
	}
}

// dealStandbys walks from group to group, and has the store that rests in one stand by in the next. So each store on the walk
// gets each job once, which single swaps cannot always bring about.
func dealStandbys(teams []*team) {
	open, backs := map[*team]bool{}, map[[2]*host]int{}
	for _, t := range teams {
		open[t] = true
	}
	for _, t := range teams {
		for standby := (*host)(nil); open[t]; {
			if open[t] = false; t.spare() == standby {
				t.swapFollowers()
			}
			backs[[2]*host{t.standby(), t.leader}]++
			standby, t = t.spare(), nil
			for _, next := range standby.teams {
				if open[next] && next.leader != standby && (t == nil || backs[[2]*host{standby, next.leader}] < backs[[2]*host{standby, t.leader}]) {
					t = next
				}
			}
		}
	}
}

// workBeside returns the work that h would have in its other new groups if t's leader failed, together with its zone.
// Running groups do not count, since the autopilot may move all their load to the new ones.
func (h *host) workBeside(t *team) (work int) {
	for _, other := range h.teams {
		switch {
		case other == t || other.record != nil:
		case other.leader != h && other.standby() != h:
			work += spareWork
		case other.leader == h || other.leader == t.leader || other.leader.Zone == t.leader.Zone && t.leader.Zone != h.Zone:
			work += leaderWork
		default:
			work += standbyWork
		}
	}
	return work
}

func (t *team) standby() *host { return t.after(t.leader) }

func (t *team) spare() *host { return t.after(t.standby()) }

// swapFollowers exchanges the standby and the spare of a new group.
func (t *team) swapFollowers() {
	a, b := slices.Index(t.members, t.standby()), slices.Index(t.members, t.spare())
	t.members[a], t.members[b] = t.members[b], t.members[a]
	t.change.Add[a], t.change.Add[b] = t.change.Add[b], t.change.Add[a]
}
