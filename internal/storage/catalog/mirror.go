package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// The bucket also keeps copies of the blocks, so that a group can be made again from it alone. They follow the blocks
// at their own pace, and nothing waits for them.

// Copy is a block in a bucket.
type Copy struct {
	Block
	Object string `json:"object"` // named like a segment
}

// NextToMirror returns the block that the bucket needs most, or nil. New time comes before merges.
func (c *Catalog) NextToMirror() *Block {
	i := slices.IndexFunc(c.Blocks, func(b Block) bool { return b.To > c.Mirrored })
	if i < 0 {
		i = slices.IndexFunc(c.Blocks, func(b Block) bool {
			return !slices.ContainsFunc(c.Copies, func(copied Copy) bool { return copied.Name == b.Name })
		})
	}
	if i < 0 {
		return nil
	}
	return &c.Blocks[i]
}

// mirror puts a copy in the place of those whose time it has.
func (c *Catalog) mirror(e *Edit) error {
	if e.Copy == nil {
		return errors.New("a mirroring makes one copy")
	}
	i := slices.IndexFunc(c.Blocks, func(b Block) bool { return b.Name == e.Copy.Name })
	if !c.fulfil(Mirroring, e) || i < 0 || i > 0 && c.Blocks[i-1].To > c.Mirrored {
		return ErrOvertaken
	}
	b := c.Blocks[i]
	before := slices.DeleteFunc(slices.Clone(c.Copies), func(old Copy) bool { return old.To > b.From })
	after := slices.DeleteFunc(slices.Clone(c.Copies), func(old Copy) bool { return old.From < b.To })
	c.Copies, c.Mirrored = slices.Concat(before, []Copy{{b, e.Copy.Object}}, after), max(c.Mirrored, b.To)
	return nil
}

// settleMirror follows time that has gone cold, or was sealed without a block.
func (c *Catalog) settleMirror() {
	c.Copies = slices.DeleteFunc(slices.Clone(c.Copies), func(old Copy) bool { return old.To <= c.Below })
	c.Mirrored = max(c.Mirrored, c.Below)
	if n := len(c.Blocks); n == 0 || c.Blocks[n-1].To <= c.Mirrored {
		c.Mirrored = c.Sealed
	}
}

// unmirror forgets the first of the named copies and all after it, so that they are made again.
func (c *Catalog) unmirror(objects []string) {
	if i := slices.IndexFunc(c.Copies, func(old Copy) bool { return slices.Contains(objects, old.Object) }); i >= 0 {
		c.Copies, c.Mirrored = c.Copies[:i], c.Copies[i].From
	}
}

// bringHome puts a segment of the group's own in the place of the borrowed one that it was copied from.
func (c *Catalog) bringHome(e *Edit) error {
	i := slices.IndexFunc(c.Segments, func(s Segment) bool { return slices.Equal(e.Inputs, []string{s.Name}) })
	if !c.fulfil(Uploading, e) || i < 0 || e.Segment == nil {
		return ErrOvertaken
	}
	c.Segments = slices.Clone(c.Segments)
	c.Segments[i].Name, c.Segments[i].Source, c.Segments[i].Damaged = e.Segment.Name, "", false
	return nil
}

// Manifest is a catalog as a bucket keeps it.
type Manifest struct {
	Catalog
	// Cluster is nil in a manifest of the first release.
	Cluster *cluster.Portrait `json:"cluster,omitempty"`
	Backup  *Backup           `json:"backup,omitempty"`
}

// Backup is what the manifest of a backup has beyond that of a cluster's own bucket.
type Backup struct {
	// It holds all that was acknowledged before Began. The backup is whole if each of Groups has a manifest as new.
	Began  int64              `json:"began"`
	Groups []timeline.GroupID `json:"groups"`
	// Tail holds the points of the open window, if it had any.
	Tail *Copy `json:"tail,omitempty"`
}

// Encode returns the bytes that DecodeManifest reads.
func (m *Manifest) Encode() []byte { return wrap(m) }

// DecodeManifest returns the manifest that was encoded.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	c, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	var whole struct{ Body Manifest }
	if err := json.Unmarshal(encoded, &whole); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	whole.Body.Catalog = *c
	return &whole.Body, nil
}

// AllCopies returns the copies of the blocks, and the tail of a backup.
func (m *Manifest) AllCopies() []Copy {
	if m.Backup == nil || m.Backup.Tail == nil {
		return m.Copies
	}
	return append(slices.Clip(m.Copies), *m.Backup.Tail)
}

// Restored returns the first catalog of a group that is made from a manifest. It has the copied blocks below
// origin.Sealed as its own, and borrows the segments where they are.
func (m *Manifest) Restored(origin *cluster.Origin) (*Catalog, error) {
	c := &Catalog{RetainedFrom: m.RetainedFrom, Below: m.Below, Sealed: origin.Sealed, Mirrored: m.Below}
	for _, s := range m.Segments {
		s.Source = origin.URL
		c.Segments = append(c.Segments, s)
	}
	for _, copied := range m.Copies {
		if copied.From < c.Sealed {
			copied.Uncounted = copied.From < c.Below
			c.Blocks = append(c.Blocks, copied.Block)
		}
	}
	return c, c.check()
}
