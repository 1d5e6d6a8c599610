package catalog

import (
	"math"
	"slices"
)

// One group's catalog also names the file of the cluster's labels. That has the form of a Segment, so it is backed up, restored,
// scrubbed and kept from the sweep as segments are.
const (
	// Relabel makes Segment the file of the labels. It must be the next version.
	Relabel Kind = "relabel"
	// Labelling is the task that uploads such a file.
	Labelling Task = "label"
	// LabelsUntil is the To of such a file, which never expires.
	LabelsUntil = math.MaxInt64 - 1
)

// FilesOf returns the catalog's live segments, and then the file of its labels.
func FilesOf(c *Catalog) []Segment { return append(slices.Clip(c.Segments), c.Labels...) }

// LabelsOf returns the file of the catalog's labels, which is zero if there is none.
func LabelsOf(c *Catalog) Segment {
	if len(c.Labels) == 0 {
		return Segment{}
	}
	return c.Labels[0]
}

// AddFile appends one of another catalog's files to a catalog that is being made.
func AddFile(c *Catalog, s Segment) {
	if s.LabelVersion > 0 {
		c.Labels = []Segment{s}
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
	if !c.fulfil(Labelling, e) || e.Segment == nil || e.Segment.LabelVersion != LabelsOf(c).LabelVersion+1 {
		return ErrOvertaken
	}
	AddFile(c, *e.Segment)
	return nil
}
