package cold

import (
	"cmp"
	"slices"
)

// A copy of a cluster has the same id, folders and revisions as its original. Only the lineage tells their
// objects apart: each leader draws a random number, signs its ops and its objects with it, and the catalog
// remembers which revisions each such writer made.

// keptEras is how many of the newest eras are remembered in any case, for the sake of late uploads and stale
// survivors. An object of a forgotten era is taken for a rival's, and so stays until it expires.
const keptEras = 32

// era is a run of revisions that one writer made.
type era struct {
	Writer uint64 `json:"writer,string"`
	First  uint64 `json:"first"`
	Last   uint64 `json:"last"`
	// Used is the last revision at which it wrote, or had a live segment.
	Used uint64 `json:"used"`
}

// eraOf returns the index of the era that made a revision, or -1.
func (m *manifest) eraOf(revision uint64) int {
	i, _ := slices.BinarySearchFunc(m.Lineage, revision, func(e era, revision uint64) int { return cmp.Compare(e.Last, revision) })
	if i < len(m.Lineage) && m.Lineage[i].First <= revision {
		return i
	}
	return -1
}

// made reports whether this catalog's log committed a revision by that writer. Writer 0 stands for a version
// that did not sign its work.
func (m *manifest) made(revision, writer uint64) bool {
	if writer == 0 {
		return revision <= m.Unsigned
	}
	i := m.eraOf(revision)
	return i >= 0 && m.Lineage[i].Writer == writer
}

// descendsFrom reports whether m is a later state of the same history.
func (m *manifest) descendsFrom(earlier *manifest) bool {
	var writer uint64
	if i := earlier.eraOf(earlier.Revision); i >= 0 {
		writer = earlier.Lineage[i].Writer
	}
	return m.Revision > earlier.Revision && m.made(earlier.Revision, writer)
}

// sign records who made the current revision.
func (m *manifest) sign(writer uint64) {
	if writer == 0 {
		m.Unsigned = m.Revision
		return
	}
	m.Lineage = slices.Clone(m.Lineage)
	if n := len(m.Lineage); n == 0 || m.Lineage[n-1].Writer != writer {
		m.Lineage = append(m.Lineage, era{Writer: writer, First: m.Revision})
	}
	current := &m.Lineage[len(m.Lineage)-1]
	current.Last, current.Used = m.Revision, m.Revision
	for _, s := range slices.Concat(m.Segments, m.Merging) {
		if o, ok := parseName(s.Name); ok && m.eraOf(o.revision) >= 0 {
			m.Lineage[m.eraOf(o.revision)].Used = m.Revision
		}
	}
}

// forget drops the eras whose objects were all dead in a catalog that has been swept by.
func (m *manifest) forget(swept uint64) {
	old := max(0, len(m.Lineage)-keptEras)
	m.Lineage = append(slices.DeleteFunc(slices.Clone(m.Lineage[:old]), func(e era) bool { return e.Used < swept }), m.Lineage[old:]...)
}

// committed reports whether the catalog's own log gave an object its name.
func (c *Catalog) committed(o object) bool { return c.state.made(o.revision, o.writer) }
