package window

import (
	"runtime"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// Looking a point up in an early block decodes all its meter's rows there, which a sender that repeats its points asks for next. So
// those rows are recalled, as a run's pages are. journal/recall.md has the figures.

// maxChunkWords bounds what is recalled of a meter. A busy meter's look-ups come together, and share one read as it is.
const maxChunkWords = 256

// recalledChunks holds the rows that were read last of some meters in one block. It is for the task that follows the log.
type recalledChunks struct {
	block *Block
	frame word.Frame
	// pages has, by meter number, the address of a word with the length of the rows, which follow it.
	pages []*[pageMeters]uint32
	words region.Arena
	// granted is the bytes that it has of the caches. They are taken in lumps, and the words have yet to fill the last.
	granted int64
	used    bool // since the last Freeze
}

// rowsOf returns nil if no rows of the meter are recalled. The block has no other between the first and the last.
func (c *recalledChunks) rowsOf(meter uint32) []uint64 {
	address := c.addressOf(meter)
	if address == 0 {
		return nil
	}
	words := c.words.From(address)
	return words[1:][:words[0]]
}

func (c *recalledChunks) addressOf(meter uint32) uint32 {
	page := int(meter / pageMeters)
	if c == nil || page >= len(c.pages) || c.pages[page] == nil {
		return 0
	}
	return c.pages[page][meter%pageMeters]
}

// look looks for a point that lies in the block's time.
func (c *recalledChunks) look(p *run.Probe) {
	rows := c.rowsOf(p.Number)
	if p.Unknown = rows == nil || p.From < c.frame.Time(rows[0]); p.Unknown {
		return
	}
	c.used = true
	at := c.frame.Search(rows, p.From)
	if p.Unknown = at == len(rows); !p.Unknown && c.frame.Time(rows[at]) == p.From {
		p.Row, p.Frame = rows[at:], c.frame
	}
}

// touch brings the rows of some probes' meters into the processor's cache, with loads that do not wait for each other.
func (c *recalledChunks) touch(probes []*run.Probe) {
	var sum uint64
	for _, p := range probes {
		if address := c.addressOf(p.Number); address != 0 {
			words := c.words.From(address)
			sum += words[0] + words[min(lineWords, len(words)-1)]
		}
	}
	runtime.KeepAlive(sum)
}

// keep recalls a piece of a meter, unless it has that already, or its rows do not suit the frame.
func (c *recalledChunks) keep(meter uint32, piece *point.Series, packer *word.Packer, memory run.Memory) {
	c.used = true
	if rows := c.rowsOf(meter); rows != nil && c.frame.Time(rows[0]) == piece.Times[0] {
		return
	}
	size := 1 + len(piece.Times)*c.frame.Words
	if size > maxChunkWords || !c.hasRoom(size, memory) || !packer.Series(c.frame, piece) {
		return
	}
	words, address, err := c.words.Take(size)
	if err != nil {
		return
	}
	words[0] = uint64(copy(words[1:], packer.Rows))
	page := int(meter / pageMeters)
	if c.pages = append(c.pages, make([]*[pageMeters]uint32, max(page+1-len(c.pages), 0))...); c.pages[page] == nil {
		c.pages[page] = new([pageMeters]uint32)
	}
	c.pages[page][meter%pageMeters] = address
}

// hasRoom reports whether so many more words have been granted, and takes another lump if need be.
func (c *recalledChunks) hasRoom(words int, memory run.Memory) bool {
	const mostLump = 32 << 10
	if int64(c.words.Bytes()+8*words) <= c.granted {
		return true
	}
	lump := max(8*int64(words), min(c.granted/8, mostLump))
	taken := memory.Take(lump)
	if taken {
		c.granted += lump
	}
	return taken
}

// chunksOf returns nil for a block that has had no look-up.
func (s *searcher) chunksOf(b *Block) *recalledChunks {
	for _, c := range s.chunks {
		if c.block == b {
			return c
		}
	}
	return nil
}

// recallChunk recalls the piece that a search of a block has in hand. The first one sets the block's frame, by the layout of the
// points that are being looked up.
func (s *searcher) recallChunk(b *blockSearch, meter uint32, layout *word.Layout) {
	c := s.chunksOf(b.Block)
	if c == nil {
		c = &recalledChunks{block: b.Block, frame: word.Frame{Layout: layout, Base: point.AlignDown(b.Info().From, layout.Unit)}}
		s.chunks = append(s.chunks, c)
	}
	c.keep(meter, b.piece, &s.packer, s.recall.Memory)
}

func (s *searcher) dropChunks(dropped func(*recalledChunks) bool) {
	s.chunks = slices.DeleteFunc(s.chunks, func(c *recalledChunks) bool {
		if !dropped(c) {
			return false
		}
		s.recall.Memory.Give(c.granted)
		c.words.Free()
		return true
	})
}

// dropIdle forgets what has not been asked for since its last call.
func (s *searcher) dropIdle() {
	s.recall.DropIdle()
	s.dropChunks(func(c *recalledChunks) bool { return !c.used })
	for _, c := range s.chunks {
		c.used = false
	}
}

// dropAll gives back the memory of all that is recalled.
func (s *searcher) dropAll() {
	s.recall.DropPages()
	s.dropChunks(func(*recalledChunks) bool { return true })
}
