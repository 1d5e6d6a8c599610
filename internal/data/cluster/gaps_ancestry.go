package cluster

import (
	"math"
	"slices"
)

// Ancestry is what a manifest keeps of the lineage of its group's log. It dates the loss of an entry when no disk of that log is left.
type Ancestry struct {
	// Tenures are the newest leaderships, oldest first.
	Tenures []Tenure `json:"tenures"`
	// Unlisted is the answer of WholeBelow for an entry of any other leadership.
	Unlisted int64 `json:"unlisted"`
}

// Tenure is one leadership of an Ancestry.
type Tenure struct {
	ID uint64 `json:"id,string"`
	// Last is its last entry in the log, and Final the end of cold time after that. The newest leadership has neither.
	Last  uint64 `json:"last,omitempty"`
	Final int64  `json:"final,omitempty"`
}

// WholeBelow returns a time below which the log's history has, once that time is cold, all that was stored up to an entry. That is
// math.MaxInt64 unless the entry may be of another history, which the log had parted from. A nil Ancestry proves nothing.
func (a *Ancestry) WholeBelow(s Stamp) int64 {
	if a == nil {
		return 0
	}
	switch i := slices.IndexFunc(a.Tenures, func(t Tenure) bool { return t.ID == s.Reign }); {
	case i < 0:
		return a.Unlisted
	case i == len(a.Tenures)-1 || s.Index <= a.Tenures[i].Last:
		return math.MaxInt64
	default:
		return a.Tenures[i].Final
	}
}

// Lists reports whether the log is known to hold an entry of one of its earlier leaderships.
func (a *Ancestry) Lists(s Stamp) bool {
	return a != nil && slices.ContainsFunc(a.Tenures, func(t Tenure) bool { return t.ID == s.Reign && s.Index <= t.Last })
}
