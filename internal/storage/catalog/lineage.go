package catalog

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A copy of a cluster has the same id, folders and revisions as its original. Only the lineage tells their
// objects apart: each leader draws a random number, signs its edits and its objects with it, and the catalog
// remembers which revisions each such writer made.

// KeptEras is how many of the newest eras are remembered even if they have no objects, since a late upload or a stale survivor may refer
// to them. An object of a forgotten era is taken for a rival's, and so stays until it expires.
const KeptEras = 32

// Stamp names one revision of one history. Writer 0 stands for the first release, which signed nothing.
type Stamp struct {
	Revision uint64 `json:"revision"`
	Writer   uint64 `json:"writer,string"`
}

// Era is a run of revisions that one writer made.
type Era struct {
	Writer uint64 `json:"writer,string"`
	First  uint64 `json:"first"`
	Last   uint64 `json:"last"`
	// Used is the last revision at which the era's writer made an edit, or one of its objects was live.
	Used uint64 `json:"used"`
}

// Stamp returns the stamp of the catalog's last revision.
func (c *Catalog) Stamp() Stamp {
	if len(c.Lineage) == 0 {
		return Stamp{Revision: c.Revision}
	}
	return Stamp{c.Revision, c.Lineage[len(c.Lineage)-1].Writer}
}

// eraOf returns the era that made a revision, or nil.
func (c *Catalog) eraOf(revision uint64) *Era {
	i, _ := slices.BinarySearchFunc(c.Lineage, revision, func(e Era, revision uint64) int { return cmp.Compare(e.Last, revision) })
	if i < len(c.Lineage) && c.Lineage[i].First <= revision {
		return &c.Lineage[i]
	}
	return nil
}

// Committed reports whether this catalog's own log made a revision.
func (c *Catalog) Committed(s Stamp) bool {
	if s.Writer == 0 {
		return s.Revision <= c.Unsigned
	}
	era := c.eraOf(s.Revision)
	return era != nil && era.Writer == s.Writer
}

// Continues reports whether the catalog is a later state of the history that made a revision.
func (c *Catalog) Continues(s Stamp) bool { return c.Revision > s.Revision && c.Committed(s) }

// Forgot reports whether the catalog is past a revision, and no longer knows who made it.
func (c *Catalog) Forgot(s Stamp) bool {
	return c.Revision > s.Revision && s.Revision > c.Unsigned && c.eraOf(s.Revision) == nil
}

// SurvivedAt returns the revision from which a group that was rebuilt at a time must still look for lost
// history, or nil.
func (c *Catalog) SurvivedAt(rebuiltAt int64) *Stamp {
	if c.Survived == nil && rebuiltAt > c.RebuiltAt {
		return new(c.Stamp())
	}
	return c.Survived
}

// Revision returns the revision of the intent under which the segment was uploaded.
func (s Segment) Revision() uint64 { return revisionOf(s.Name) }

func revisionOf(segment string) uint64 {
	digits, _, _ := strings.Cut(path.Base(segment), "-")
	revision, _ := strconv.ParseUint(digits, 10, 64) // A name without one belongs to no era.
	return revision
}

// sign records who made the current revision.
func (c *Catalog) sign(writer uint64) {
	c.Lineage = slices.Clone(c.Lineage)
	if len(c.Lineage) == 0 || c.Stamp().Writer != writer {
		c.Lineage = append(c.Lineage, Era{Writer: writer, First: c.Revision})
	}
	current := &c.Lineage[len(c.Lineage)-1]
	current.Last, current.Used = c.Revision, c.Revision
	use := func(revision uint64) {
		if era := c.eraOf(revision); era != nil {
			era.Used = c.Revision
		}
	}
	for _, name := range c.objects() {
		use(revisionOf(name))
	}
	for _, u := range c.Unsettled {
		use(u.Revision)
	}
}

// forget drops the eras that have no object left in the bucket, but for the newest KeptEras. swept is the revision of the last catalog
// whose dead objects are all deleted.
func (c *Catalog) forget(swept uint64) {
	if c.Edition == 0 && c.Written == 0 {
		swept = c.Revision
	}
	old := max(0, len(c.Lineage)-KeptEras)
	c.Lineage = append(slices.DeleteFunc(slices.Clone(c.Lineage[:old]), func(e Era) bool { return e.Used < swept }), c.Lineage[old:]...)
}
