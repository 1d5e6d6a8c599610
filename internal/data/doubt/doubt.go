// Package doubt is the part of a data group's state that says what the group cannot know: the time in which it may lack acknowledged
// points, and the values that salvage could not place. docs/formats/doubts.md has the rules.
package doubt

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// MaxDisputes is how many a group keeps. Further values stay in their copy, under a known loss.
const MaxDisputes = 10_000

// Record is a group's doubts. It is never changed in place.
type Record struct {
	Check `json:",omitzero"`
	// Disputes are in order of meter, time and values.
	Disputes []Dispute `json:",omitempty"`
}

// Check is the outcome of a leader's asking all members whether they have entries that its log lacks.
type Check struct {
	// Leadership is the id of the leadership that asked. The check covers that one, and all before it.
	Leadership uint64 `json:",omitempty"`
	// Unverified is the time that may lack points. It is empty if all have answered.
	Unverified point.Span `json:",omitzero"`
	// LossChangedAt is the group's. A known loss may stand for what a member had, so the check holds only for a leader that has heard as much.
	LossChangedAt int64 `json:",omitempty"`
}

// Dispute is a point that a copy had, which may have been acknowledged, and which its group could not store.
type Dispute struct {
	Meter     string
	Time      int64
	Partition uint32
	Version   [2]int64 `json:",omitzero"` // the halves of Other's
	// LastEdit is the number of the cluster's last edit when the dispute arose.
	LastEdit uint64 `json:",omitempty"`
	// Other has the copy's value of each field, and Stored the group's at that moment. Stored is empty if the time was cold.
	// Both are empty after a restore from the cold store; see WithoutValues.
	Other  []point.Value
	Stored []point.Value `json:",omitempty"`
}

// OtherVersion returns the version that the copy gave the point.
func (d *Dispute) OtherVersion() point.Version { return point.VersionOf(d.Version[0], d.Version[1]) }

// WithoutValues returns one dispute for each point of some, which only names that point. That is all that the cold store may have, since
// no delete purges its manifests.
func WithoutValues(disputes []Dispute) (bare []Dispute) {
	for _, d := range disputes {
		d.Other, d.Stored = nil, nil
		bare = append(bare, d)
	}
	return slices.CompactFunc(bare, func(a, b Dispute) bool { return compare(a, b) == 0 })
}

// LacksOther reports whether the other value is lost. Only an operator can then end the dispute, by keeping what is stored.
func (d *Dispute) LacksOther() bool { return len(d.present()) == 0 }

// SettledBy reports whether a row of its point shows that a later replace has set every field that is in dispute.
func (d *Dispute) SettledBy(row point.Version) bool {
	for field, value := range d.Other {
		agreed := value == point.Missing || field < len(d.Stored) && d.Stored[field] == value
		if !agreed && row.RankOf(field).Least <= d.LastEdit {
			return false
		}
	}
	return !d.LacksOther()
}

// ID names the dispute within its group, the same each time that a copy raises it.
func (d *Dispute) ID() string {
	return fmt.Sprintf("%016x", xxhash.Sum64(fmt.Appendf(nil, "%q %d %d", d.Meter, d.Time, d.present())))
}

// present returns Other up to its last value, since a row grows with the cluster's fields.
func (d *Dispute) present() []point.Value {
	values := d.Other
	for len(values) > 0 && values[len(values)-1] == point.Missing {
		values = values[:len(values)-1]
	}
	return values
}

func compare(a, b Dispute) int {
	return cmp.Or(cmp.Compare(a.Meter, b.Meter), cmp.Compare(a.Time, b.Time), slices.Compare(a.present(), b.present()))
}

// Has reports whether the record keeps a dispute's values.
func (r *Record) Has(d Dispute) bool {
	_, found := slices.BinarySearchFunc(r.Disputes, d, compare)
	return found
}

// Doubts returns one for each dispute that a read touches.
func (r *Record) Doubts(sel point.Selector) (doubts []cluster.Doubt) {
	for i := range r.Disputes {
		if d := &r.Disputes[i]; sel.From <= d.Time && d.Time < sel.To && sel.Touches(point.MeterRange(d.Meter)) {
			doubts = append(doubts, cluster.Doubt{Kind: cluster.Disputed, Keys: point.MeterRange(d.Meter), From: d.Time, To: d.Time + 1})
		}
	}
	return doubts
}

// Change is what one entry of the log does to a Record.
type Change struct {
	Check *Check    `json:",omitempty"`
	Add   []Dispute `json:",omitempty"`
	// Settle has the ids of the disputes that end, in order.
	Settle []string `json:",omitempty"`
}

// Encode returns the change as the log holds it.
func (c Change) Encode() []byte {
	encoded, _ := json.Marshal(c) // It holds only numbers and strings.
	return encoded
}

var errMalformed = errors.New("a change of a group's doubts is malformed")

// DecodeChange reverses Encode.
func DecodeChange(encoded []byte) (c Change, _ error) {
	unsound := func(d Dispute) bool {
		return d.Meter == "" || d.LacksOther() || max(len(d.Other), len(d.Stored)) > point.MaxFields
	}
	if json.Unmarshal(encoded, &c) != nil || !slices.IsSorted(c.Settle) || slices.ContainsFunc(c.Add, unsound) {
		return Change{}, errMalformed
	}
	return c, nil
}

// With returns the record after a change. If that would have over MaxDisputes, it returns r and false.
func (r *Record) With(c Change) (_ *Record, fits bool) {
	next := r.Without(func(d Dispute) bool {
		_, settled := slices.BinarySearch(c.Settle, d.ID())
		return settled
	})
	next = &Record{Check: *cmp.Or(c.Check, &r.Check), Disputes: slices.Concat(next.Disputes, c.Add)}
	slices.SortStableFunc(next.Disputes, compare)
	next.Disputes = slices.CompactFunc(next.Disputes, func(a, b Dispute) bool { return compare(a, b) == 0 })
	if len(next.Disputes) > MaxDisputes {
		return r, false
	}
	return next, true
}

// Without returns the record less some disputes.
func (r *Record) Without(ended func(Dispute) bool) *Record {
	if !slices.ContainsFunc(r.Disputes, ended) {
		return r
	}
	return &Record{Check: r.Check, Disputes: slices.DeleteFunc(slices.Clone(r.Disputes), ended)}
}

// Settlement is an operator's choice for some disputes of one group.
type Settlement struct {
	IDs []string // in order
	// Replace is the number of the edit under which the other values take the place of the stored ones, or 0 to keep those.
	Replace uint64 `json:",omitempty"`
}

// Settled answers a Settlement. An id in neither list names no open dispute.
type Settled struct {
	Ended []string
	// Cold are the disputes whose other value cannot be stored, since their time is cold.
	Cold []string
}
