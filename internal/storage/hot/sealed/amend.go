package sealed

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// No point is in two blocks, so a layer cannot give a sealed point a field that salvage has found. The leader collects such
// fields in memory, and merges their stack into a block that has them. Salvage offers them until it finds them there.

// maxAmendments bounds the points that wait.
const maxAmendments = 1 << 18

type amendment struct {
	meter string
	time  int64
}

// Amend notes that some of the points have fields which their sealed rows lack.
func (s *Shelf) Amend(points *batch.Points, places []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, i := range places {
		if s.amendments == nil {
			s.amendments = map[amendment][]point.Value{}
		}
		if key := (amendment{string(points.Meter(i)), points.Times[i]}); s.amendments[key] == nil && len(s.amendments) < maxAmendments {
			s.amendments[key] = slices.Clone(points.ValuesOf(i))
		}
	}
}

// Unsaved reports whether a restart would drop a block of some time that the replica cannot make again.
func (s *Shelf) Unsaved(v *Version, time int64) bool {
	return slices.ContainsFunc(v.Catalog.Blocks, func(b catalog.Block) bool { return b.From <= time && time < b.To && s.onlyCopy(b) })
}

// planAmend returns the merge of the oldest stack that has amendments, or nil. It forgets those, whatever becomes of it.
func (s *Shelf) planAmend(v *Version, hotFrom int64) *build {
	c := v.Catalog
	stack, taken := s.takeAmendments(c)
	if len(stack) == 0 {
		return nil
	}
	from, to := catalog.StackOf(stack[0], stack)
	var bytes int64
	for _, b := range stack {
		bytes += b.Bytes
	}
	if from = max(from, c.Below); from < hotFrom || !v.Settled(from, to) || !s.fits(bytes) || slices.ContainsFunc(stack, s.onlyCopy) {
		return nil
	}
	b := &build{from: from, to: to, amended: true, within: time.Duration(s.cfg.Limits.Spans[0])}
	b.edit = catalog.Edit{Kind: catalog.Merge, Inputs: catalog.Names(stack)}
	b.scan(func(sel point.Selector) point.Cursor[point.Series] { return amender{s.cfg.Scan(sel), taken} })
	return b
}

func (s *Shelf) takeAmendments(c *catalog.Catalog) (stack []catalog.Block, taken map[amendment][]point.Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.amendments) == 0 {
		return nil, nil
	}
	from := int64(math.MaxInt64)
	for key := range s.amendments {
		from = min(from, key.time)
	}
	to := from + 1
	if blocks := c.BlocksIn(from, to); len(blocks) > 0 {
		from, to = catalog.StackOf(blocks[0], c.Blocks)
		stack = c.BlocksIn(from, to)
	}
	taken = maps.Clone(s.amendments)
	maps.DeleteFunc(s.amendments, func(key amendment, _ []point.Value) bool { return key.time < to })
	return stack, taken
}

// amender gives a cursor's rows the fields that they lack.
type amender struct {
	point.Cursor[point.Series]
	amendments map[amendment][]point.Value
}

func (a amender) Next() (*point.Series, error) {
	series, err := a.Cursor.Next()
	if series == nil {
		return nil, err
	}
	amended, meter := *series, string(series.Meter)
	amended.Values = nil
	for _, column := range series.Values {
		amended.Values = append(amended.Values, slices.Clone(column))
	}
	for row, time := range series.Times {
		for field, value := range a.amendments[amendment{meter, time}] {
			if amended.Values[field][row] == point.Missing {
				amended.Values[field][row] = value
			}
		}
	}
	return &amended, err
}
