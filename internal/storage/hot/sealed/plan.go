package sealed

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// planSeal returns the build of the oldest span of closed time, or nil. Without points, all the closed time is
// sealed at once.
func (s *Shelf) planSeal(v *Version) *build {
	sealed, limits := v.Catalog.Sealed, s.cfg.Limits
	if v.Sealed > sealed {
		return s.planImport(v)
	}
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
	b.edit = catalog.Edit{Kind: catalog.Seal, From: sealed, To: b.to}
	points, flushed := s.cfg.Window.Span(b.from, b.to)
	if !flushed {
		return nil
	}
	defer points.Release()
	if points.Oldest() < b.to {
		b.scan(points.Scan)
	}
	return b
}

// planImport commits the blocks that this replica sealed by itself, under the first release. Another replica may
// have committed its own up to the middle of one, and then the rest of that is made anew.
func (s *Shelf) planImport(v *Version) *build {
	c := v.Catalog
	b := &build{edit: catalog.Edit{Kind: catalog.Seal, From: c.Sealed, To: v.Sealed}, within: time.Duration(s.cfg.Limits.Spans[0])}
	for _, own := range v.Blocks {
		switch entry := own.entry(); {
		case entry.To <= c.Sealed:
		case max(entry.From, c.Below) < c.Sealed:
			b.from, b.to, b.edit.To = c.Sealed, entry.To, entry.To
			b.scan(s.cfg.Scan)
			return b
		default:
			b.edit.Blocks = append(b.edit.Blocks, entry)
		}
	}
	return b
}

// planMerge returns the build of the oldest aligned span that has several blocks, at the lowest level, or nil.
func (s *Shelf) planMerge(v *Version) *build {
	c, limits := v.Catalog, s.cfg.Limits
	hotFrom := c.Below
	if upload := c.Intent(catalog.Uploading); upload != nil {
		hotFrom = max(hotFrom, upload.Until)
	}
	for level := 1; level < len(limits.Spans); level++ {
		span, due := limits.Spans[level], c.Sealed-limits.delay(level, s.cfg.Turn)
		for rest := c.Blocks; len(rest) > 0; {
			from := point.AlignDown(rest[0].From, span)
			within := 0
			for within < len(rest) && rest[within].To <= from+span {
				within++
			}
			if within > 1 && from >= hotFrom && from+span <= due {
				return s.mergeOf(v, from, from+span, rest[:within])
			}
			rest = rest[max(within, 1):]
		}
	}
	return nil
}

// mergeOf returns nil unless the inputs are here, and the disk has room.
func (s *Shelf) mergeOf(v *Version, from, to int64, inputs []catalog.Block) *build {
	b := &build{from: from, to: to, within: time.Duration(to - from), edit: catalog.Edit{Kind: catalog.Merge, Inputs: catalog.Names(inputs)}}
	sources := held.Keep(v.Blocks, func(own *Block) bool { return slices.Contains(b.edit.Inputs, own.Name) })
	var bytes int64
	for _, source := range sources {
		bytes += source.Size
	}
	if len(sources) < len(inputs) || !s.fits(bytes) {
		return nil
	}
	b.compact(sources)
	return b
}

// planAgain returns the build of a committed block that no peer gives. The replica still has what it was made from.
func (s *Shelf) planAgain(v *Version, lost catalog.Block) *build {
	b := &build{from: lost.From, to: lost.To, name: lost.Name, within: time.Duration(s.cfg.Limits.Spans[0])}
	b.edit = catalog.Edit{Kind: catalog.Merge, Inputs: []string{lost.Name}}
	sources := held.Keep(v.Blocks, func(own *Block) bool { return own.Info().From < lost.To && own.Info().To > lost.From })
	if n := len(sources); n > 0 && lost.From >= v.Catalog.Below && sources[0].Info().From == lost.From && sources[n-1].Info().To == lost.To {
		b.compact(sources)
	} else {
		b.scan(s.cfg.Scan)
	}
	return b
}
