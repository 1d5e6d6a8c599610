package block

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A large file of points has up to two guides, which spare a search for each meter's newest row from reading the chunks. The
// roster lists the ids, and the lasts hold each meter's last row. Each is a tree of pages like that of the chunks.

const (
	// A file has no guides until its chunks take guideFrom bytes. It then keeps those that are so far a small enough share of that.
	guideFrom               = 64 << 10
	rosterShare, lastsShare = 4, 16
	// guideSalt alters the checksums of a guide's pages, so that salvage does not take them for chunks.
	guideSalt       = 1 << 31
	rosterPageBytes = 16 << 10

	// A record of the roster is a run of ids. It ends at one id in runIDs, chosen by its hash, so files that have the same meters
	// have the same runs, wherever else they differ. It also ends once it has runBytes.
	runIDs, runBytes = 32, 4 << 10
)

// guidePlace is where the root of a guide lies. It is zero if the file lacks that guide.
type guidePlace struct {
	At     int64
	Size   uint32
	Levels uint8
}

// guideRoot is a guidePlace as it is kept in memory.
type guideRoot struct {
	span
	levels int
}

func (p guidePlace) root(sum uint32) guideRoot {
	return guideRoot{span{p.At, int64(p.Size), sum}, int(p.Levels)}
}

// guidesBuilder writes the guides of a file as it is told of the chunks.
type guidesBuilder struct {
	sink          *pageSink
	roster, lasts *treeBuilder // nil if given up
	chosen        bool
	meters        int64

	last record // the last chunk, which has a body only if it was copied
	run  []byte
	// row is the last row of that chunk, unless it was copied.
	row     column.Points
	codec   *decoder
	decoded Columns
	encoded []byte
}

func newGuidesBuilder(sink *pageSink, codec *decoder) *guidesBuilder {
	// No page is written until the guides have been chosen.
	return &guidesBuilder{sink: sink, codec: codec, roster: newTreeBuilder(sink, math.MaxInt, guideSalt), lasts: newTreeBuilder(sink, math.MaxInt, guideSalt)}
}

// add notes the next chunk, whose points are nil if it was copied without decoding.
func (g *guidesBuilder) add(chunk *record, points *column.Points, newMeter bool) {
	if newMeter {
		if g.meters++; g.roster != nil || g.lasts != nil || !g.chosen {
			g.endMeter(false)
			g.beginMeter(chunk.key.meter)
		}
	}
	if g.lasts == nil {
		return
	}
	g.last.key.time, g.last.partition, g.last.absent, g.last.body = chunk.key.time, chunk.partition, chunk.absent, g.last.body[:0]
	if points == nil {
		g.last.body = append(g.last.body, chunk.body...)
	} else {
		g.keepLastRow(points)
	}
}

func (g *guidesBuilder) keepLastRow(points *column.Points) {
	g.row.Times = g.row.Times[:0]
	g.row.Extend(points, len(points.Times)-1, len(points.Times))
}

func (g *guidesBuilder) beginMeter(meter []byte) {
	if !g.chosen && g.sink.size >= guideFrom {
		g.roster, g.lasts, g.chosen = g.choose(g.roster, rosterShare, rosterPageBytes), g.choose(g.lasts, lastsShare, dataPageBytes), true
	}
	if g.roster != nil {
		shared := 0
		if len(g.run) > 0 {
			shared = point.SharedPrefix(meter, g.last.key.meter)
		}
		g.run = append(append(g.run, byte(shared), byte(len(meter)-shared)), meter[shared:]...)
	}
	g.last.key.meter = append(g.last.key.meter[:0], meter...)
}

func (g *guidesBuilder) choose(guide *treeBuilder, share, pageBytes int) *treeBuilder {
	if int64(len(guide.levels[0].bytes)*share) > g.sink.size {
		return nil
	}
	guide.pageBytes = pageBytes
	return guide
}

func (g *guidesBuilder) endMeter(final bool) {
	meter := g.last.key.meter
	if len(meter) == 0 {
		return
	}
	if g.roster != nil && (final || len(g.run) >= runBytes || xxhash.Sum64(meter)%runIDs == 0) {
		g.roster.add(0, &record{key: key{meter: meter}, body: g.run})
		g.run = g.run[:0]
	}
	if g.lasts == nil {
		return
	}
	if len(g.last.body) > 0 {
		if (columnsShape{}).read(g.codec, &g.decoded, &g.last, &point.Selector{}) != nil {
			g.lasts = nil // Whoever reads that chunk will report it.
			return
		}
		g.keepLastRow(&g.decoded.Points)
	}
	g.row.Reduce()
	g.encoded = g.codec.AppendPoints(g.encoded[:0], &g.row)
	last := record{key: key{meter, g.row.Times[0]}, partition: g.last.partition, body: g.encoded}
	last.setFields(g.row.Fields, g.codec.fields)
	g.lasts.add(0, &last)
}

// close writes the rest of the guides, and enters them in the footer.
func (g *guidesBuilder) close(f *footer, sums *links) {
	if g.endMeter(true); g.chosen {
		f.Roster, sums.Roster = g.finish(g.roster)
		f.Lasts, sums.Lasts = g.finish(g.lasts)
	}
	f.Meters = g.meters
}

func (g *guidesBuilder) finish(guide *treeBuilder) (_ guidePlace, sum uint32) {
	if guide == nil {
		return guidePlace{}, 0
	}
	page, levels := guide.closeBelowRoot()
	root := g.sink.writePage(page, 0)
	return guidePlace{root.offset, uint32(root.size), levels}, root.sum
}

// guide returns a file whose chunks are the records of one of f's guides.
func (f *file) guide(at guideRoot) *file {
	g := *f
	g.root, g.rootAt, g.levels, g.salt = nil, at.span, at.levels, guideSalt
	return &g
}

// checkGuides reads all the pages of the guides.
func (f *file) checkGuides() error {
	var s chunkScan
	defer s.pages.release()
	for _, at := range []guideRoot{f.roster, f.lasts} {
		if at.size == 0 {
			continue
		}
		for s.start(f.guide(at), point.Selector{From: math.MinInt64, To: math.MaxInt64}, f.ahead); !s.done; {
			if _, err := s.next(); err != nil {
				return err
			}
		}
	}
	return nil
}
