package catalog

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// formatVersion is the version that is written. legacy.go says how earlier ones are read.
const formatVersion = 6

// envelope carries a catalog or an edit as JSON, so that a person can read a manifest in the bucket.
type envelope struct {
	Version  int             `json:"version"`
	Checksum uint64          `json:"checksum,string"`
	Body     json.RawMessage `json:"body"`
}

func wrap(body any) []byte {
	inner, _ := json.Marshal(body) // It cannot fail on strings and integers.
	return wrapBytes(formatVersion, inner)
}

func wrapBytes(version int, body []byte) []byte {
	return fmt.Appendf(nil, `{"version":%d,"checksum":"%d","body":%s}`, version, xxhash.Sum64(body), body)
}

func unwrap(encoded []byte) (e envelope, err error) {
	switch err := json.Unmarshal(encoded, &e); {
	case err != nil:
		return e, err
	case e.Version < 1 || e.Version > formatVersion:
		return e, fmt.Errorf("it has format version %d, and this program reads up to version %d", e.Version, formatVersion)
	case e.Checksum != xxhash.Sum64(e.Body):
		return e, errors.New("it fails its checksum")
	}
	return e, nil
}

// Encode returns the bytes that Decode reads.
func (c *Catalog) Encode() []byte {
	if packed := c.packedErasures(); packed != nil {
		return wrap(struct {
			*Catalog
			Erasures []byte `json:"erasures"`
		}{c, packed})
	}
	return wrap(c)
}

// Decode returns the catalog that was encoded. No bytes stand for the empty catalog.
func Decode(encoded []byte) (*Catalog, error) {
	c := new(Catalog)
	if len(encoded) == 0 {
		return c, nil
	}
	e, err := unwrap(encoded)
	switch {
	case err != nil:
	case e.ofFirstRelease():
		c, err = decodeOfRelease(e.Body)
	default:
		err = json.Unmarshal(e.Body, c)
	}
	if err == nil {
		err = c.check()
	}
	if err != nil {
		return nil, fmt.Errorf("catalog: %w", err)
	}
	return c, nil
}

// outcome is what the log answers to an edit.
type outcome struct {
	Revision  uint64 `json:",omitempty"` // that the edit made
	Overtaken bool   `json:",omitempty"`
	Refusal   string `json:",omitempty"`
}

// Apply returns the catalog after an edit from the log, and the answer for its Editor. That is c itself if the
// edit is void. The group accepts no point below floor. An error means that the entry is damaged, or comes from a
// newer program.
func (c *Catalog) Apply(encoded []byte, floor int64) (next *Catalog, answer []byte, err error) {
	e, err := unwrap(encoded)
	var edit Edit
	switch {
	case err != nil:
	case e.ofFirstRelease():
		next, err = c.afterOpOfRelease(e.Body)
	default:
		err = json.Unmarshal(e.Body, &edit)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("edit of the catalog: %w", err)
	}
	if next != nil {
		return next, nil, nil
	}
	var result outcome
	next, void := c.after(&edit, floor)
	if void == nil {
		result.Revision = next.Revision
	} else {
		next, result.Overtaken, result.Refusal = c, errors.Is(void, ErrOvertaken), void.Error()
	}
	answer, _ = json.Marshal(result) // It cannot fail.
	return next, answer, nil
}

// editIn decodes an edit without applying it. It returns the zero Edit for one that is malformed, or from the first release.
func editIn(encoded []byte) (edit Edit) {
	if e, err := unwrap(encoded); err != nil || e.ofFirstRelease() || json.Unmarshal(e.Body, &edit) != nil {
		return Edit{}
	}
	return edit
}
