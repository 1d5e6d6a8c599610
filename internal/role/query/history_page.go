package query

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// historyWork is how many changes one page looks at, whether or not they are selected.
const historyWork = 1 << 17

// weightOf returns for how many rows of a limit a change counts, so that wide ones take no more memory.
func weightOf(c *trail.Change) int { return (len(c.Fields) + 3) / 4 }

// HistoryCall asks a group for a page of what replaces have changed. It travels as JSON.
type HistoryCall struct {
	Meters []string `json:"meters,omitempty"`
	// Start and End bound the ids if none are listed. They need not be UTF-8.
	Start     []byte         `json:"start,omitempty"`
	End       []byte         `json:"end,omitempty"`
	From      int64          `json:"from"`
	To        int64          `json:"to"`
	Backdated bool           `json:"backdated,omitempty"`
	After     trail.Position `json:"after"`
	// The page ends at the first new position after Limit changes.
	Limit int `json:"limit"`
	// Probe asks only whether the group could serve the call. The answer has no changes.
	Probe bool `json:"probe,omitempty"`
}

// HistoryPage has all of a group's selected changes up to Last, or to the end if that is nil.
type HistoryPage struct {
	Changes      []byte          `json:"changes,omitempty"` // by trail.Encode
	Last         *trail.Position `json:"last,omitempty"`
	Doubts       []byte          `json:"doubts,omitempty"`
	RetainedFrom int64           `json:"retained_from,omitempty"`
}

// Selector returns the points that the call is about.
func (c *HistoryCall) Selector() point.Selector {
	keys := point.KeyRange{Start: max(string(c.Start), c.After.Meter), End: string(c.End)}
	return point.Selector{Meters: c.Meters, Keys: keys, From: c.From, To: c.To, Backdated: c.Backdated}
}

// Serve makes the page out of a source's changes of the selected meters. It leaves out those that are not shown.
func (c *HistoryCall) Serve(src Source, changes trail.Cursor, shows func(*trail.Change) bool) (HistoryPage, error) {
	sel := c.Selector()
	page := HistoryPage{RetainedFrom: src.RetainedFrom(), Doubts: appendDoubts(nil, (&request{sel: sel, wantsDoubts: true}).doubtsOf(src))}
	changes = changes.Where(func(change *trail.Change) bool { return change.Compare(c.After) > 0 })
	var taken []*trail.Change
	for last, work, weight := c.After, 0, 0; ; work++ {
		change, err := changes()
		if change != nil && change.Position != last && (weight >= c.Limit || work >= historyWork) {
			page.Last, change = &last, nil
		}
		if change == nil {
			page.Changes = trail.Encode(taken)
			return page, err
		}
		last = change.Position
		if span := change.Span(); sel.Overlaps(span.From, span.To) && change.Time >= page.RetainedFrom && shows(change) {
			taken, weight = append(taken, change), weight+weightOf(change)
		}
	}
}

func (p *HistoryPage) doubts() []cluster.Doubt {
	var parser parser
	parser.Rest = p.Doubts
	return parser.doubts()
}
