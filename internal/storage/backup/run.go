package backup

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// groupsAtOnce bounds the calls of one round of a backup.
const groupsAtOnce = 256

// Run is all the state of a backup of the whole cluster. Its caller keeps it, so any router can take it a round further.
// First each group copies its part, then one writes the record, and then each prunes its folder.
type Run struct {
	cluster.BackupRequest
	cluster.BackupProgress
	// Pending are the groups that have not finished the present step, and FinishedBytes is the size of the finished parts.
	Pending       []timeline.GroupID `json:"pending"`
	FinishedBytes int64              `json:"finished_bytes"`
	Recorded      bool               `json:"recorded,omitempty"`
	// Borrowers are the restored clusters whose loans have limited the pruning, in order.
	Borrowers []string `json:"borrowers,omitempty"`
}

// A GroupCall takes a request for a backup to a group's leader.
type GroupCall func(group timeline.GroupID, request []byte) (answer []byte, err error)

// Advance makes one round of calls. It is repeated until the Run is Whole.
func (r *Run) Advance(rt sched.Runtime, call GroupCall) {
	r.BackupProgress = cluster.BackupProgress{}
	if !r.Recorded {
		// The record has a round of its own, since the router asks before each whether an order has spoilt the backup.
		if asked := r.copyParts(rt, call); asked > 0 {
			return
		}
	}
	r.DoneBytes, r.TotalBytes = r.FinishedBytes, r.FinishedBytes
	if !r.Recorded {
		// One group is enough. It stays the same until it is in trouble, since its work may take some rounds.
		answers := ask(rt, r.Groups[:1], r.BackupRequest, call)
		r.shareRoom(rt, answers, call)
		answer := answers[0]
		if r.Trouble = answer.Trouble; len(answer.Dropped) > 0 {
			maps.DeleteFunc(r.Parts, func(g timeline.GroupID, _ cluster.BackupPart) bool { return slices.Contains(answer.Dropped, g) })
			r.Attempt++
		} else if r.Trouble != "" {
			r.Groups = slices.Concat(r.Groups[1:], r.Groups[:1])
		}
		if !answer.Whole {
			return
		}
		r.Recorded, r.Pending = true, r.Groups
	}
	asked := r.Pending
	r.Pending = []timeline.GroupID{}
	for i, answer := range ask(rt, asked, r.BackupRequest, call) {
		r.Borrowers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Borrowers, answer.Borrowers))))
		// A group that is in trouble prunes after the next backup.
		if !answer.Whole && answer.Trouble == "" {
			r.Pending = append(r.Pending, asked[i])
		}
	}
	r.Whole = len(r.Pending) == 0
}

// copyParts returns how many groups had no part yet.
func (r *Run) copyParts(rt sched.Runtime, call GroupCall) int {
	asked := slices.DeleteFunc(slices.Clone(r.Groups), func(g timeline.GroupID) bool { return r.Parts[g].Manifest != "" })
	request := r.BackupRequest
	request.Parts, request.MakeRoom, r.FinishedBytes = nil, false, 0
	for _, part := range r.Parts {
		r.FinishedBytes += part.Bytes
	}
	if r.Parts == nil {
		r.Parts = map[timeline.GroupID]cluster.BackupPart{}
	}
	r.Pending, r.DoneBytes, r.TotalBytes = []timeline.GroupID{}, r.FinishedBytes, r.FinishedBytes
	answers := ask(rt, asked, request, call)
	for i, answer := range answers {
		r.DoneBytes, r.TotalBytes, r.Trouble = r.DoneBytes+answer.DoneBytes, r.TotalBytes+answer.TotalBytes, cmp.Or(r.Trouble, answer.Trouble)
		if answer.Part == nil {
			r.Pending = append(r.Pending, asked[i])
			continue
		}
		r.FinishedBytes, r.Parts[asked[i]] = r.FinishedBytes+answer.TotalBytes, *answer.Part
	}
	r.shareRoom(rt, answers, call)
	return len(asked)
}

// shareRoom has the groups whose parts are whole prune too if the bucket has refused an object, since the room may be in their
// folders. The group that was refused tries again by itself, so their answers do not matter.
func (r *Run) shareRoom(rt sched.Runtime, answers []cluster.BackupAnswer, call GroupCall) {
	if slices.ContainsFunc(answers, func(a cluster.BackupAnswer) bool { return a.Refused }) {
		request := r.BackupRequest
		request.Parts, request.MakeRoom = nil, true
		ask(rt, slices.Sorted(maps.Keys(r.Parts)), request, call)
	}
}

// ask returns each group's answer. That of one which cannot be reached has the reason as its Trouble.
func ask(rt sched.Runtime, groups []timeline.GroupID, request cluster.BackupRequest, call GroupCall) []cluster.BackupAnswer {
	encoded, _ := json.Marshal(request) // It cannot fail on strings and integers.
	answers := make([]cluster.BackupAnswer, len(groups))
	_ = sched.Parallel(rt, len(groups), groupsAtOnce, func(i int) error {
		answer, err := call(groups[i], encoded)
		if err == nil {
			err = json.Unmarshal(answer, &answers[i])
		}
		if err != nil {
			answers[i].Trouble = err.Error()
		}
		return nil
	})
	return answers
}
