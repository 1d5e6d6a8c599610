package cluster

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// CutBucket is the reason given for a failed delete, if one of its bounds was in hot time when it was recorded and had
// gone cold by the time that a group took it.
const CutBucket = "a bucket that it has only part of went cold first, and stays; all else is erased, so delete again with bounds that are multiples of the cold bucket"

// PurgeReport is a store's answer about some deletes. For each that is not in Held, the values are gone from the
// store's disk, and from the bucket's folders of the groups in Leads.
type PurgeReport struct {
	// Held says, by a delete's number, where its values may still be.
	Held  map[uint64]string
	Leads []timeline.GroupID
	// Cut are the deletes that some group took only after a bucket with one of their bounds had gone cold.
	Cut []uint64
	// Kept names objects that keep deletes from finishing, and that only an operator can remove before they expire.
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
