package cluster

import (
	"math"
	"slices"
)

// Ancestry is what a manifest keeps of the lineage of its group's log. It dates the loss of an entry when no disk of that log is left.
type Ancestry struct {
	// Leaderships are the newest leaderships, oldest first.
	Leaderships []Ancestor `json:"tenures"`
	// Unlisted is the answer of WholeBelow for an entry of any other leadership.
	Unlisted int64 `json:"unlisted"`
}

// Ancestor is one leadership of an Ancestry.
type Ancestor struct {
	ID uint64 `json:"id,string"`
	// Last is the leadership's last entry in the log, and Final is where cold time ended after that
	// entry. The newest leadership has neither.
	Last  uint64 `json:"last,omitempty"`
	Final int64  `json:"final,omitempty"`
}

// WholeBelow returns a time below which this history's cold data holds every point that was stored
// up to the entry s. It is math.MaxInt64 unless the entry may belong to another history, from which
// this log had parted. A nil Ancestry proves nothing, and returns 0.
func (a *Ancestry) WholeBelow(s Stamp) int64 {
	if a == nil {
		return 0
	}
	switch i := slices.IndexFunc(a.Leaderships, func(t Ancestor) bool { return t.ID == s.Leadership }); {
	case i < 0:
		return a.Unlisted
	case i == len(a.Leaderships)-1 || s.Index <= a.Leaderships[i].Last:
		return math.MaxInt64
	default:
		return a.Leaderships[i].Final
	}
}

// Lists reports whether the log is known to hold an entry of one of its earlier leaderships.
func (a *Ancestry) Lists(s Stamp) bool {
	return a != nil && slices.ContainsFunc(a.Leaderships, func(t Ancestor) bool { return t.ID == s.Leadership && s.Index <= t.Last })
}
