package cluster

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// CutBucket is why a delete fails whose bound lay in hot time when it was recorded, and in cold time when a group took it.
const CutBucket = "a bucket that it has only part of went cold first, and stays; all else is erased, so delete again with bounds that are multiples of the cold bucket"

// PurgeReport is a store's answer to the question whether the values of some deletes are gone from its disk, and from the bucket's
// folders of the groups that it leads. That is so for each of them that is not Held.
type PurgeReport struct {
	// Held says, by a delete's number, where its values may still be.
	Held  map[uint64]string
	Leads []timeline.GroupID
	// Cut are the deletes that some group took only after a bucket with one of their bounds had gone cold.
	Cut []uint64
	// Kept names objects that hold deletes up, and that only an operator can remove before they expire.
	Kept []string
}

// MaxKeptObjects is how many of those a group reports, and a listing of edits shows.
const MaxKeptObjects = 1000

// Hold notes a reason for each of some deletes that has none yet.
func (r *PurgeReport) Hold(reason string, deletes ...uint64) {
	if r.Held == nil {
		r.Held = map[uint64]string{}
	}
	for _, number := range deletes {
		r.Held[number] = cmp.Or(r.Held[number], reason)
	}
}

// Unheld returns those of some deletes that have no reason.
func (r *PurgeReport) Unheld(deletes []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(deletes), func(number uint64) bool { return r.Held[number] != "" })
}
