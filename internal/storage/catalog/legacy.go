package catalog

import (
	"encoding/json"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// underFormat1 reports whether all the catalog's edits so far were made before cluster format 2. A log of such edits must replay
// as it was first applied, so they keep the rules of that time. Versions 3 and 4 need no other care, and are read as the present one.
func (c *Catalog) underFormat1() bool { return c.Format < cluster.Format2 }

// countsPostings reports whether the catalog has had an edit of a cluster format that knows annexes. Earlier edits count for nothing,
// since some replicas of a group may have applied them under an earlier program.
func (c *Catalog) countsPostings() bool { return c.Format > cluster.Format2 }

// The first release kept a catalog of the cold tier alone, in versions 1 and 2. The rest of this file reads those, and applies
// the ops that it left in the log. Its blocks enter the catalog later, by an ordinary Seal of the first leader's.

func (e envelope) ofFirstRelease() bool { return e.Version <= 2 }

type catalogOfRelease struct {
	Catalog
	Intent string `json:"intent"` // the name of the segment that was being uploaded
}

func (old *catalogOfRelease) upgraded() *Catalog {
	c := Catalog{
		Revision: old.Revision, Edition: old.Edition, Unsigned: old.Revision, RetainedFrom: old.RetainedFrom, Below: old.Below,
		Sealed: old.Below, Segments: old.Segments, Merging: old.Merging,
	}
	if old.Intent != "" {
		c.Intents = []Intent{{Task: Uploading, Revision: revisionOf(old.Intent)}}
	}
	return &c
}

func decodeOfRelease(body []byte) (*Catalog, error) {
	var old catalogOfRelease
	err := json.Unmarshal(body, &old)
	return old.upgraded(), err
}

// opOfRelease takes effect only directly after the revision that it follows, and ends any intent.
type opOfRelease struct {
	Follows      uint64            `json:"follows"`
	Intent       string            `json:"intent"`
	Below        int64             `json:"below"`
	RetainedFrom int64             `json:"retained_from"`
	Add          *Segment          `json:"add"`
	Adopt        *catalogOfRelease `json:"adopt"`
	Damaged      string            `json:"damaged"`
	Sound        string            `json:"sound"`
}

func (c *Catalog) afterOpOfRelease(body []byte) (*Catalog, error) {
	var o opOfRelease
	if err := json.Unmarshal(body, &o); err != nil {
		return nil, err
	}
	if o.Follows != c.Revision || o.Add != nil && !c.Stands(Uploading, o.Add.Revision()) {
		return c, nil
	}
	old := catalogOfRelease{*c, o.Intent}
	if later := o.Adopt; later != nil {
		if later.Revision <= c.Revision || later.Below < c.Below || later.RetainedFrom < c.RetainedFrom {
			return c, nil
		}
		old.Catalog = later.Catalog
	}
	old.Revision++
	old.Below = max(old.Below, o.Below)
	old.expire(o.RetainedFrom)
	old.mark([]string{o.Damaged}, true)
	old.mark([]string{o.Sound}, false)
	if o.Add != nil {
		old.add(*o.Add)
	}
	if o.Adopt != nil || len(c.Intents) > 0 || !slices.Equal(Names(old.Segments), Names(c.Segments)) || len(old.Merging) != len(c.Merging) {
		old.Edition = old.Revision
	}
	next := old.upgraded()
	return next, next.check()
}

// noteImport is notify for an edit from before cluster.Format4, which has one notice.
func (c *Edited) noteImport(n Notice, now, floor int64) {
	const exactNotices = 256
	n.Posted = max(now, floor)
	if last := len(c.Notices) - 1; last >= exactNotices && c.Notices[last].Posted >= floor {
		n.Posted = c.Notices[last].Posted
		c.Notices, n = c.Notices[:last], n.With(c.Notices[last])
	}
	c.Notices = append(slices.Clip(c.Notices), n)
}

// OlderBelow returns the end of the cold time that an earlier release may have summarized. Merges rewrite such summaries in the present
// layout, so no file shows that, but they cannot add what the release left out.
func (c *Catalog) OlderBelow() int64 {
	if c.Format < cluster.FormatUpgradeBound {
		return c.Below
	}
	return c.ColdAtUpgrade
}
