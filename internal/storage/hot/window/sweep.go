package window

import (
	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// Looking a meter up in an early block reads a page for that one meter. Once many have been looked up, the others are likely to follow, so
// the block is swept: read in order, with all its meters recalled. Each look-up pays for as much of that as it has itself cost.
// journal/unusual-points.md has the figures.

const (
	// A sweep begins once one in sweepShare of a block's meters has been looked up. Meters that are merely delayed are fewer.
	sweepShare = 32
	// Sweeping metersPerLookUp costs about as much as looking one up.
	metersPerLookUp = 8
)

// sweep is how far the sweep of one block has come.
type sweep struct {
	lookUps, swept int64  // of meters
	next           string // the meters below it have been swept
	ended          bool
}

// sweepBlocks sweeps the blocks that have just been searched, as far as that has been paid for. It calls pause now and then.
func (s *searcher) sweepBlocks(pause func()) {
	for i := range s.blocks {
		if c := s.chunksOf(s.blocks[i].Block); c != nil && c.owed() >= meters.Group && c.fitsWhole(s.recall.Memory) {
			s.sweepSome(c, pause)
		}
	}
}

// owed returns how many more meters may be swept.
func (c *recalledChunks) owed() int64 {
	if c.sweep.ended {
		return 0
	}
	return (c.sweep.lookUps-c.block.Meters()/sweepShare)*metersPerLookUp - c.sweep.swept
}

// fitsWhole reports whether the rest of a sweep would leave as much memory as it takes. The meters that are really asked for come first.
func (c *recalledChunks) fitsWhole(memory run.Memory) bool {
	count := c.block.Meters()
	if count == 0 {
		return false // The block is small, and does not say.
	}
	bytes := 2 * 8 * max(count-c.sweep.swept, 1) * (1 + c.block.Info().Rows/count*int64(c.frame.Words))
	fits := memory.Take(bytes)
	if fits {
		memory.Give(bytes)
	}
	return fits
}

// sweepSome ends a sweep that meets an error. A look-up reports that when it meets it.
func (s *searcher) sweepSome(c *recalledChunks, pause func()) {
	info := c.block.Info()
	pieces := c.block.Scan(point.Selector{Keys: point.KeyRange{Start: c.sweep.next}, From: info.From, To: info.To})
	defer pieces.Close()
	var ids batch.Points
	var addresses, numbers [meters.Group]uint32
	for ; c.owed() >= meters.Group; c.sweep.swept += meters.Group {
		ids.Reset(0)
		for read := 0; read < meters.Group && !c.sweep.ended; read++ {
			piece, _ := pieces.Next()
			if c.sweep.ended = piece == nil; c.sweep.ended {
				break
			}
			if read == meters.Group-1 {
				c.sweep.next = point.MeterRange(string(piece.Meter)).End
			}
			if addresses[ids.Len()] = c.store(piece, &s.packer, s.recall.Memory); addresses[ids.Len()] != 0 {
				ids.Add(0, piece.Meter, 0, nil)
			}
		}
		if ids.Len() > 0 {
			s.recall.Number(&ids, numbers[:ids.Len()])
		}
		for i, number := range numbers[:ids.Len()] {
			if number != meters.None && c.addressOf(number) == 0 {
				c.assign(number, addresses[i])
			}
		}
		pause()
	}
}
