package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// wideChange is how many partitions every fourth change moves at once.
const wideChange = 200

// Reshapes counts the changes that a run asked for.
type Reshapes struct {
	Made int `json:"made"`
	// Overtaken changes named a partition that another change had just ended.
	Overtaken    int    `json:"overtaken"`
	Failed       int    `json:"failed"`
	FirstFailure string `json:"first_failure,omitempty"`
}

// reshape asks in turn for a split, a move and a merge, each of a random open partition, and then for a wide move.
func (r *run) reshape(ctx context.Context) (result Reshapes) {
	random := rand.New(rand.NewPCG(r.Fleet.Seed, 0))
	for turn := 0; Sleep(ctx, time.Until(r.load.begin.Add(time.Duration(turn+1)*r.ReshapeEvery))); turn++ {
		partitions, err := r.client.Partitions(ctx, time.Now(), time.Time{})
		if err == nil {
			_, err = r.client.Change(ctx, "", r.pickChanges(partitions, turn, random)...)
		}
		refusal, _ := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			result.Made++
		case refusal != nil && refusal.Status == http.StatusConflict:
			result.Overtaken++
		case ctx.Err() == nil:
			if result.Failed++; result.Failed == 1 {
				result.FirstFailure = err.Error()
			}
		}
	}
	return result
}

func (r *run) pickChanges(partitions []client.Partition, turn int, random *rand.Rand) (changes []client.Change) {
	open := slices.DeleteFunc(partitions, func(p client.Partition) bool { return p.Until != nil })
	slices.SortFunc(open, func(a, b client.Partition) int { return strings.Compare(a.Start, b.Start) })
	i := random.IntN(len(open))
	meters := r.roster.Between(open[i].Start, open[i].End)
	switch {
	case turn%4 == 0 && meters.Len() > 1:
		return []client.Change{{Split: open[i].ID, At: []string{meters.Meter(meters.Len() / 2).ID()}}}
	case turn%4 == 2 && len(open) > 1:
		i = max(i, 1)
		return []client.Change{{Merge: []client.PartitionID{open[i-1].ID, open[i].ID}}}
	case turn%4 == 3:
		for _, i := range random.Perm(len(open))[:min(wideChange, len(open))] {
			changes = append(changes, client.Change{Move: open[i].ID})
		}
		return changes
	}
	return []client.Change{{Move: open[i].ID}}
}
