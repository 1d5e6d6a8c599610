package catalog

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// One group's catalog also names the file of the cluster's labels, and that of its exchanges. Each has the form of a Segment, so it is backed up, restored,
// scrubbed and kept from the sweep as segments are.
const (
	// Relabel makes Segment the file of the labels or of the exchanges. The two share one series of versions, and it must be the next.
	Relabel Kind = "relabel"
	// LoseTables gives the group a damaged Segment or Exchanges, of a version that control knows of and the group lacks.
	LoseTables Kind = "lose_tables"
	// Labelling is the task that uploads such a file.
	Labelling Task = "label"
	// LabelsUntil is the To of such a file, which never expires.
	LabelsUntil = math.MaxInt64 - 1
)

// FilesOf returns the catalog's live segments, and then the files of its labels and exchanges.
func FilesOf(c *Catalog) []Segment { return append(slices.Clip(c.Segments), c.Labels...) }

// LabelsOf returns the file of the catalog's labels, which is zero if there is none.
func LabelsOf(c *Catalog) Segment { return TableOf(c, false) }

// TableOf returns the file of the catalog's exchanges, or else that of its labels. It is zero if there is none.
func TableOf(c *Catalog, exchanges bool) Segment {
	if i := slices.IndexFunc(c.Labels, func(s Segment) bool { return s.Exchanges == exchanges }); i >= 0 {
		return c.Labels[i]
	}
	return Segment{}
}

// LastLabelled returns whichever of those files has the later version.
func LastLabelled(c *Catalog) (last Segment) {
	for _, s := range c.Labels {
		if s.LabelVersion > last.LabelVersion {
			last = s
		}
	}
	return last
}

// AddFile appends one of another catalog's files to a catalog that is being made.
func AddFile(c *Catalog, s Segment) {
	if s.LabelVersion > 0 {
		c.Labels = append(slices.DeleteFunc(slices.Clone(c.Labels), func(old Segment) bool { return old.Exchanges == s.Exchanges }), s)
	} else {
		c.Segments = append(c.Segments, s)
	}
}

// changeFiles changes those of a catalog's files that have one of the names, and reports whether there were any.
func changeFiles(c *Catalog, names []string, change func(*Segment)) (found bool) {
	for _, files := range []*[]Segment{&c.Segments, &c.Labels} {
		*files = slices.Clone(*files)
		for i, s := range *files {
			if slices.Contains(names, s.Name) {
				change(&(*files)[i])
				found = true
			}
		}
	}
	return found
}

func relabel(c *Catalog, e *Edit) error {
	if !c.fulfil(Labelling, e) || e.Segment == nil || e.Segment.LabelVersion != LastLabelled(c).LabelVersion+1 {
		return ErrOvertaken
	}
	AddFile(c, *e.Segment)
	return nil
}

// takeTables adds the files of labels and exchanges that an edit brings, if they are later than the catalog's.
func (c *Catalog) takeTables(e *Edit) {
	for _, file := range []*Segment{e.Segment, e.Exchanges} {
		if file != nil && file.LabelVersion > TableOf(c, file.Exchanges).LabelVersion && c.Format >= cluster.Format4 {
			AddFile(c, *file)
		}
	}
}

// FirstTables are the files of labels and of exchanges with which a group was restored. Either may be zero. As JSON, the first is at
// the top, where programs before cluster format 5 have it alone.
type FirstTables struct {
	Segment
	OfExchanges Segment `json:"of_exchanges,omitzero"`
}
