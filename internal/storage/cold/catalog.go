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
	Segments     []segment `json:"segments"`         // disjoint, in order of time
}

// segment is all of a group's cold data for one range of time.
type segment struct {
	Name         string `json:"name"`
	From         int64  `json:"from"`
	To           int64  `json:"to"`
	Points       int64  `json:"points"`
	Rows         int64  `json:"rows"` // summaries
	SummaryBytes int64  `json:"summary_bytes"`
	RawBytes     int64  `json:"raw_bytes,omitempty"`
}

// op is one change to a Catalog. The bounds only rise, so zero leaves one as it is.
type op struct {
	Follows      uint64    `json:"follows"`
	Intent       string    `json:"intent,omitempty"`
	Below        int64     `json:"below,omitempty"`
	RetainedFrom int64     `json:"retained_from,omitempty"`
	Add          *segment  `json:"add,omitempty"`   // fulfils the intent, and replaces the segments within its time
	Adopt        *manifest `json:"adopt,omitempty"` // a later catalog of the same group, to continue from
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
}

// Usage adds up the catalog's segments.
func (c *Catalog) Usage() Usage {
	u := Usage{Segments: int64(len(c.state.Segments))}
	for _, s := range c.state.Segments {
		u.Points, u.Rows = u.Points+s.Points, u.Rows+s.Rows
		u.SummaryBytes, u.RawBytes = u.SummaryBytes+s.SummaryBytes, u.RawBytes+s.RawBytes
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
		return c.adopt(*o.Adopt)
	}
	next := manifest{
		Revision: old.Revision + 1, Edition: old.Edition, Intent: o.Intent,
		Below: max(old.Below, o.Below), RetainedFrom: max(old.RetainedFrom, o.RetainedFrom),
	}
	for _, s := range old.Segments {
		if s.To > next.RetainedFrom && (o.Add == nil || s.From < o.Add.From || s.To > o.Add.To) {
			next.Segments = append(next.Segments, s)
		}
	}
	if o.Add != nil {
		next.Segments = append(next.Segments, *o.Add)
		slices.SortStableFunc(next.Segments, func(a, b segment) int { return cmp.Compare(a.From, b.From) })
	}
	if old.Intent != "" || len(next.Segments) != len(old.Segments) {
		next.Edition = next.Revision
	}
	return checked(next)
}

func (c *Catalog) adopt(later manifest) (*Catalog, error) {
	if later.Revision <= c.state.Revision || later.Below < c.Below() || later.RetainedFrom < c.RetainedFrom() {
		return c, nil
	}
	later.Revision++
	later.Edition, later.Intent = later.Revision, ""
	return checked(later)
}

func checked(m manifest) (*Catalog, error) {
	var end int64
	for _, s := range m.Segments {
		if s.From < end || s.To <= s.From || min(s.SummaryBytes-1, s.RawBytes) < 0 {
			return nil, fmt.Errorf("cold segment %s is empty or overlaps another", s.Name)
		}
		end = s.To
	}
	if max(end, m.RetainedFrom) > m.Below {
		return nil, errors.New("the cold catalog reaches into hot time")
	}
	return &Catalog{m}, nil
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
	return checked(m)
}

const formatVersion = 1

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
	case e.Version != formatVersion:
		return fmt.Errorf("it has format version %d, and this program reads version %d", e.Version, formatVersion)
	case e.Checksum != xxhash.Sum64(e.Body):
		return errors.New("it fails its checksum")
	}
	return json.Unmarshal(e.Body, body)
}
