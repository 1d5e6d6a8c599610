package sealed

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// planSeal returns the next build of new time, or nil.
func (s *Shelf) planSeal(v *Version) *build {
	if v.Sealed > v.Catalog.Sealed {
		return s.planImport(v)
	}
	if b := s.planClose(v); b != nil {
		return b
	}
	return s.planEarly(v)
}

// planClose returns the build of the oldest span of closed time, or nil. Without points, all the closed time is
// sealed at once.
func (s *Shelf) planClose(v *Version) *build {
	sealed, limits := v.Catalog.Sealed, s.cfg.Limits
	// Every point below the floor is in the window once the floor has been read.
	span, due := limits.Spans[0], s.cfg.Window.Floor()-limits.delay(0, s.cfg.Turn)
	closed := point.AlignDown(due, span)
	if closed <= sealed {
		return nil
	}
	open := s.cfg.Window.Snapshot()
	start := min(point.AlignDown(max(open.Oldest(), sealed), span), closed-span)
	open.Release()
	b := &build{from: max(start, sealed), to: start + span, within: time.Duration(start + 2*span - due)}
	early := v.Catalog.BlocksIn(sealed, b.to)
	b.edit = catalog.Edit{Kind: catalog.Seal, From: sealed, To: b.to, Inputs: catalog.Names(early)}
	points, flushed := s.cfg.Window.Span(b.from, b.to)
	if !flushed {
		return nil
	}
	defer points.Release()
	if len(early) > 0 {
		b.suffix = "-whole"
		// A layer suits only the very blocks that this replica's window tells its late points from.
		if slices.Equal(namesOf(v.blocksIn(sealed, b.to)), b.edit.Inputs) {
			if late, apart := points.Late(b.from); apart {
				defer late.Release()
				points, b.edit.Kind, b.suffix = late, catalog.Layer, "-late"
			}
		}
	}
	if points.Oldest() < b.to {
		b.scanWindow(points)
	}
	return b
}

func (v *Version) blocksIn(from, to int64) []*Block {
	return held.Keep(v.Blocks, func(own *Block) bool { return own.Info().From < to && own.Info().To > from })
}

// NextCut returns the time below which the points so far are due to be sealed early.
func (s *Shelf) NextCut() int64 {
	floor, limits := s.cfg.Window.Floor(), s.cfg.Limits
	if floor <= 0 {
		return 0
	}
	return point.AlignDown(floor+limits.Lead-limits.delay(0, s.cfg.Turn), limits.Spans[0])
}

// planEarly returns the build of the oldest span with on-time points that has been cut, or nil.
func (s *Shelf) planEarly(v *Version) *build {
	from, cut, span := v.Catalog.Covered(), s.cfg.Window.FlushedCut(), s.cfg.Limits.Spans[0]
	if cut <= from {
		return nil
	}
	points, _ := s.cfg.Window.OnTime(from, cut)
	oldest := max(points.Oldest(), from)
	points.Release()
	if oldest >= cut {
		return nil
	}
	start := point.AlignDown(oldest, span)
	if start+span <= s.cfg.Window.Floor() {
		return nil // It takes no more points, so one block will do.
	}
	b := &build{from: max(start, from), to: min(start+span, cut), within: time.Duration(span / 2)}
	b.edit = catalog.Edit{Kind: catalog.SealEarly, From: from, To: b.to}
	s.scanOnTime(b)
	return b
}

func (s *Shelf) scanOnTime(b *build) {
	points, exact := s.cfg.Window.OnTime(b.from, b.to)
	defer points.Release()
	b.mixed = !exact
	b.scanWindow(points)
}

// planMerge returns the build of the oldest aligned span that has several blocks, at the lowest level, or nil.
func (s *Shelf) planMerge(v *Version) *build {
	c, limits := v.Catalog, s.cfg.Limits
	hotFrom := c.Below
	if upload := c.Intent(catalog.Uploading); upload != nil {
		hotFrom = max(hotFrom, upload.Until)
	}
	if stack := stackToFold(c, hotFrom); stack != nil {
		from, to := catalog.StackOf(stack[0], stack)
		return s.mergeOf(v, from, to, stack)
	}
	for level := 1; level < len(limits.Spans); level++ {
		span, due := limits.Spans[level], c.Sealed-limits.delay(level, s.cfg.Turn)
		for rest := c.Blocks; len(rest) > 0; {
			from := point.AlignDown(rest[0].From, span)
			within := 0
			for within < len(rest) && rest[within].To <= from+span {
				within++
			}
			// A block that spanned a stranded copy would keep it from coming back whole.
			if within > 1 && from >= hotFrom && from+span <= due && wholeStacks(c, rest[:within]) && !c.StrandedIn(from, from+span) {
				return s.mergeOf(v, from, from+span, rest[:within])
			}
			rest = rest[max(within, 1):]
		}
	}
	return nil
}

// wholeStacks reports whether no other block overlaps the time of some neighbours.
func wholeStacks(c *catalog.Catalog, blocks []catalog.Block) bool {
	_, to := catalog.StackOf(blocks[len(blocks)-1], c.Blocks)
	return len(c.BlocksIn(blocks[0].From, to)) == len(blocks)
}

// mergeOf returns nil unless the inputs are here, and the disk has room.
func (s *Shelf) mergeOf(v *Version, from, to int64, inputs []catalog.Block) *build {
	b := &build{from: from, to: to, within: time.Duration(to - from), edit: catalog.Edit{Kind: catalog.Merge, Inputs: catalog.Names(inputs)}}
	sources := held.Keep(v.Blocks, func(own *Block) bool { return slices.Contains(b.edit.Inputs, own.Name) })
	var bytes int64
	for _, source := range sources {
		bytes += source.Size
	}
	if len(sources) < len(inputs) || !s.fits(bytes) || slices.ContainsFunc(inputs, s.onlyCopy) {
		return nil
	}
	b.compact(sources)
	return b
}

// onlyCopy reports whether a restart would drop a reclaimed block. A merge of it could then not be made again.
func (s *Shelf) onlyCopy(b catalog.Block) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return b.Reclaimed && !slices.Contains(s.durable, b.Name)
}

// planAgain returns the build of a committed block that no peer gives, or nil if the replica no longer has what an early
// one was made from. It has the points of a closed one unless they were reclaimed, but cannot tell which of them a layer had.
func (s *Shelf) planAgain(v *Version, lost catalog.Block) *build {
	c := v.Catalog
	b := &build{from: max(lost.From, c.Sealed), to: lost.To, name: lost.Name, within: time.Duration(s.cfg.Limits.Spans[0])}
	if lost.To > c.Sealed {
		if v.Early > b.from || s.cfg.Window.FlushedCut() < b.to {
			return nil
		}
		b.edit = catalog.Edit{Kind: catalog.SealEarly, From: b.from, To: b.to, Inputs: []string{lost.Name}}
		s.scanOnTime(b)
		return b
	}
	b.from, b.to = catalog.StackOf(lost, c.Blocks)
	stack := c.BlocksIn(b.from, b.to)
	b.edit = catalog.Edit{Kind: catalog.Merge, Inputs: catalog.Names(stack)}
	if len(b.edit.Inputs) > 1 {
		b.name, b.suffix = "", "-whole"
	}
	sources := v.blocksIn(b.from, b.to)
	within := !slices.ContainsFunc(sources, func(own *Block) bool { return own.Info().From < b.from || own.Info().To > b.to })
	uncounted := slices.ContainsFunc(stack, func(b catalog.Block) bool { return b.Uncounted })
	switch {
	case len(sources) > 0 && within && b.from >= c.Below && b.to <= v.Sealed:
		b.compact(sources)
	case v.Lacks(b.from, b.to) && slices.ContainsFunc(stack, catalog.Block.FromBucket) && (len(sources) == 0 || uncounted):
		return nil // It would miss points, or no count would show whether it did.
	default:
		scan(b, s.cfg.Fields(), s.cfg.Scan)
	}
	return b
}
