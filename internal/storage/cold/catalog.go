// Package cold is the cold tier of one replica group: a replicated Catalog of immutable files in a bucket, the
// Tier that reads them, and the Keeper that hands closed time over, merges, expires and sweeps.
// docs/formats/cold.md describes the objects and the protocol.
package cold

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Catalog is a group's replicated record of its cold tier. It is immutable, has no clock and does no I/O. The
// zero Catalog has nothing cold.
type Catalog struct{ state manifest }

type manifest struct {
	// Revision counts the ops that took effect. An op names the revision that it follows, so any other op,
	// such as a new leader's first, fences it off.
	Revision uint64 `json:"revision"`
	// Edition is the last revision that changed the segments or abandoned an intent.
	Edition      uint64    `json:"edition"`
	Below        int64     `json:"below"`
	RetainedFrom int64     `json:"retained_from"`
	Intent       string    `json:"intent,omitempty"` // the name of the segment that is being uploaded
	Segments     []segment `json:"segments"`         // disjoint, in order of time and then of id
	// Merging holds the segments that an unfinished merge has made. Nothing reads them until the last is added.
	Merging []segment `json:"merging,omitempty"`

	// Lineage says who made the revisions above Unsigned, in order.
	Lineage  []era  `json:"lineage,omitempty"`
	Unsigned uint64 `json:"unsigned,omitempty"`
	// RebuiltAt is the last rebuilding of the group after which the bucket was searched for lost history.
	RebuiltAt int64 `json:"rebuilt_at,omitempty"`
	// Written is the cluster time of the last manifest.
	Written int64 `json:"written,omitempty"`
}

// segment is all of a group's cold data for one range of time and one range of ids. The segments of one range of
// time are a window, and together cover every id.
type segment struct {
	Name         string `json:"name"`
	From         int64  `json:"from"`
	To           int64  `json:"to"`
	Start        string `json:"start,omitempty"`
	End          string `json:"end,omitempty"`
	Points       int64  `json:"points"`
	Rows         int64  `json:"rows"` // summaries
	SummaryBytes int64  `json:"summary_bytes"`
	RawBytes     int64  `json:"raw_bytes,omitempty"`
	// Damaged keeps the segment out of merges, so that it does not hold up the sound ones.
	Damaged bool `json:"damaged,omitempty"`
}

func (s segment) keys() point.KeyRange { return point.KeyRange{Start: s.Start, End: s.End} }

func (s segment) within(window segment) bool { return window.From <= s.From && s.To <= window.To }

// continues reports whether s comes next in the window of the last of the segments.
func (s segment) continues(segments []segment) bool {
	if len(segments) == 0 {
		return false
	}
	last := segments[len(segments)-1]
	return s.From == last.From && s.To == last.To && s.Start == last.End
}

// op is one change to a Catalog. The bounds only rise, so zero leaves one as it is.
type op struct {
	Follows      uint64    `json:"follows"`
	Intent       string    `json:"intent,omitempty"`
	Below        int64     `json:"below,omitempty"`
	RetainedFrom int64     `json:"retained_from,omitempty"`
	Add          *segment  `json:"add,omitempty"`     // fulfils the intent
	Adopt        *manifest `json:"adopt,omitempty"`   // a later catalog of the same group, to continue from
	Damaged      string    `json:"damaged,omitempty"` // a segment that does not read back
	Sound        string    `json:"sound,omitempty"`   // a damaged segment that has been restored

	Writer    uint64 `json:"writer,omitempty,string"`
	Swept     uint64 `json:"swept,omitempty"` // the bucket holds nothing that is dead at this revision
	RebuiltAt int64  `json:"rebuilt_at,omitempty"`
	Written   int64  `json:"written,omitempty"`
}

// Below returns the bound under which the group's data is cold, and no longer hot. It is a whole bucket.
func (c *Catalog) Below() int64 { return c.state.Below }

// RetainedFrom returns the bound under which data has expired. It is a whole bucket, and at most Below.
func (c *Catalog) RetainedFrom() int64 { return c.state.RetainedFrom }

// Usage is how much a cold tier holds.
type Usage struct {
	Segments     int64 `json:"segments"`
	Points       int64 `json:"points"`
	Rows         int64 `json:"rows"` // summaries
	SummaryBytes int64 `json:"summary_bytes"`
	RawBytes     int64 `json:"raw_bytes"`
	// Damaged counts the segments that the cluster has found damaged, and not sound since.
	Damaged int64 `json:"-"`
}

// Usage adds up the catalog's segments.
func (c *Catalog) Usage() Usage { return usageOf(c.state.Segments) }

func usageOf(segments []segment) Usage {
	u := Usage{Segments: int64(len(segments))}
	for _, s := range segments {
		u.Points, u.Rows = u.Points+s.Points, u.Rows+s.Rows
		u.SummaryBytes, u.RawBytes = u.SummaryBytes+s.SummaryBytes, u.RawBytes+s.RawBytes
		if s.Damaged {
			u.Damaged++
		}
	}
	return u
}

// Apply returns the catalog after an op that a Keeper proposed, or c itself if the op has been overtaken.
// An error means that the op is damaged or comes from a newer program.
func (c *Catalog) Apply(encoded []byte) (*Catalog, error) {
	var o op
	if err := unseal(encoded, &o); err != nil {
		return nil, fmt.Errorf("cold op: %w", err)
	}
	old := &c.state
	if o.Follows != old.Revision || o.Add != nil && o.Add.Name != old.Intent {
		return c, nil
	}
	if o.Adopt != nil {
		return c.adopt(o)
	}
	next := *old
	next.Revision, next.Intent, next.Segments, next.Merging = old.Revision+1, o.Intent, nil, nil
	next.Below, next.RetainedFrom = max(old.Below, o.Below), max(old.RetainedFrom, o.RetainedFrom)
	next.RebuiltAt, next.Written = cmp.Or(o.RebuiltAt, old.RebuiltAt), cmp.Or(o.Written, old.Written)
	for _, s := range old.Segments {
		s.Damaged = s.Name == o.Damaged || s.Damaged && s.Name != o.Sound
		if s.To > next.RetainedFrom {
			next.Segments = append(next.Segments, s)
		}
	}
	spoilt := slices.ContainsFunc(old.Merging, func(s segment) bool { return s.Name == o.Damaged })
	if len(old.Merging) > 0 && old.Merging[0].From >= next.RetainedFrom && !spoilt {
		next.Merging = old.Merging
	}
	if o.Add != nil {
		next.add(*o.Add)
	}
	if old.Intent != "" && old.Intent != o.Intent || len(next.Segments) != len(old.Segments) || len(next.Merging) != len(old.Merging) {
		next.Edition = next.Revision
	}
	next.sign(o.Writer)
	next.forget(o.Swept)
	return checked(next)
}

// add takes a segment into its window. A window that then covers every id replaces the segments within its time.
func (m *manifest) add(s segment) {
	window := []segment{s}
	if s.continues(m.Merging) {
		window = slices.Concat(m.Merging, window)
	}
	if s.End != "" {
		m.Merging = window
		return
	}
	if len(m.Merging) > 0 && m.Merging[0].From < s.To && s.From < m.Merging[0].To {
		m.Merging = nil
	}
	m.Segments = append(slices.DeleteFunc(m.Segments, func(old segment) bool { return old.within(s) }), window...)
	slices.SortStableFunc(m.Segments, func(a, b segment) int { return cmp.Compare(a.From, b.From) })
}

func (c *Catalog) adopt(o op) (*Catalog, error) {
	later := *o.Adopt
	if later.Revision <= c.state.Revision || later.Below < c.Below() || later.RetainedFrom < c.RetainedFrom() {
		return c, nil
	}
	later.upgrade()
	later.Revision++
	later.Edition, later.Intent, later.RebuiltAt = later.Revision, "", o.RebuiltAt
	later.sign(o.Writer)
	return checked(later)
}

func checked(m manifest) (*Catalog, error) {
	if err := errors.Join(checkOrder(m.Segments, m.Below), checkOrder(m.Merging, m.Below)); err != nil {
		return nil, err
	}
	if n := len(m.Segments); n > 0 && m.Segments[n-1].End != "" || m.RetainedFrom > m.Below {
		return nil, errors.New("the cold catalog lacks a segment, or has expired hot time")
	}
	return &Catalog{m}, nil
}

// checkOrder requires windows that follow each other below the bound, and leave no gap in their ids.
func checkOrder(segments []segment, below int64) error {
	var last segment
	for i, s := range segments {
		placed := last.End == "" && s.Start == "" && s.From >= last.To || last.End != "" && s.continues(segments[:i])
		if !placed || s.To <= s.From || s.To > below || s.End != "" && s.End <= s.Start || min(s.SummaryBytes-1, s.RawBytes) < 0 {
			return fmt.Errorf("cold segment %s is empty or out of place", s.Name)
		}
		last = s
	}
	return nil
}

// Encode returns the bytes that Decode reads.
func (c *Catalog) Encode() []byte { return seal(c.state) }

// Decode returns the catalog that was encoded. No bytes stand for the empty catalog.
func Decode(encoded []byte) (*Catalog, error) {
	var m manifest
	if len(encoded) > 0 {
		if err := unseal(encoded, &m); err != nil {
			return nil, fmt.Errorf("cold catalog: %w", err)
		}
	}
	m.upgrade()
	return checked(m)
}

// upgrade brings a catalog of version 1 or 2, which has no lineage, up to date.
func (m *manifest) upgrade() {
	if len(m.Lineage) == 0 {
		m.Unsigned = m.Revision
	}
}

// formatVersion is what is written. Versions 1 and 2 are also read: they only lack keys.
const formatVersion = 3

// envelope carries a catalog or an op as JSON, so that a person can read a manifest in the bucket.
type envelope struct {
	Version  int             `json:"version"`
	Checksum uint64          `json:"checksum,string"`
	Body     json.RawMessage `json:"body"`
}

func seal[T manifest | op](body T) []byte {
	inner, _ := json.Marshal(body) // It cannot fail on strings and integers.
	return sealBytes(inner)
}

func sealBytes(body []byte) []byte {
	return fmt.Appendf(nil, `{"version":%d,"checksum":"%d","body":%s}`, formatVersion, xxhash.Sum64(body), body)
}

func unseal[T manifest | op](encoded []byte, body *T) error {
	var e envelope
	switch err := json.Unmarshal(encoded, &e); {
	case err != nil:
		return err
	case e.Version < 1 || e.Version > formatVersion:
		return fmt.Errorf("it has format version %d, and this program reads up to version %d", e.Version, formatVersion)
	case e.Checksum != xxhash.Sum64(e.Body):
		return errors.New("it fails its checksum")
	}
	return json.Unmarshal(e.Body, body)
}
