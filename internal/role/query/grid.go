package query

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A cell is what a report has added up for one key and one step. The zero cell is empty.
type cell[C any] interface {
	*C
	empty() bool
	// appendTo encodes the cell, and addFrom adds a cell that appendTo encoded.
	appendTo(dst []byte) []byte
	addFrom(*parser)
}

// tileSteps is the most steps that a tile has.
const tileSteps = 32

// grid holds the cells of a report. Those of one key and some consecutive steps lie side by side in a tile, since a meter adds to
// them in turn.
type grid[C any, P cell[C]] struct {
	steps *steps
	// first is the number of the report's first step, and width how many steps a tile has.
	first, width int64
	// The tiles are by name: a key, and then the tile's number in 8 bytes. The names sort as the rows do.
	tileTable[C]
	// skipCell, if set, passes an encoded cell, so that addTiles can look ahead. warmth only keeps what warm returns.
	skipCell  func(*parser)
	warmth    int
	cellBytes int
	// memory is about how many bytes they take.
	memory int
	// grown is the part of that which the cells point to.
	grown int

	// The tile that was last used has this name and number.
	name   []byte
	number int64
	tile   []C
	// The last step has this number and span.
	step int64
	span point.Span

	out Rows
}

// newGrid returns an empty grid for the steps of a span. cellBytes is about the size of a cell.
func newGrid[C any, P cell[C]](span point.Span, steps *steps, cellBytes int) *grid[C, P] {
	g := &grid[C, P]{steps: steps, width: 1, cellBytes: cellBytes}
	if span.From < span.To {
		g.first = steps.number(span.From)
		g.width = min(tileSteps-1, steps.number(span.To-1)-g.first) + 1
	}
	return g
}

// number returns the place among all steps of the one that holds a time, which must not be negative.
func (s *steps) number(t int64) int64 {
	if s.width > 0 {
		return t / s.width
	}
	i, _ := slices.BinarySearch(s.bounds, t+1)
	return int64(i - 1)
}

// numbered undoes number, for steps with no offset.
func (s *steps) numbered(n int64) point.Span {
	if start := n * s.width; s.width > 0 {
		return point.Span{From: start, To: start + min(s.width, math.MaxInt64-start)}
	}
	return point.Span{From: s.bounds[n], To: s.bounds[n+1]}
}

// at returns the cell of a key and a time, with its step. It stays valid until the grid is cleared.
func (g *grid[C, P]) at(key []byte, t int64) (*C, point.Span) {
	// A meter's steps mostly come in turn, which saves a division.
	step := g.step + 1
	if t != g.span.To || g.tile == nil {
		step = g.steps.number(t)
	}
	g.step, g.span = step, g.steps.numbered(step)
	place := step - g.first - g.number*g.width
	if uint64(place) >= uint64(len(g.tile)) || !bytes.Equal(key, g.name[:len(g.name)-8]) {
		g.number, place = (step-g.first)/g.width, (step-g.first)%g.width
		g.name = binary.BigEndian.AppendUint64(append(g.name[:0], key...), uint64(g.number))
		g.tile = g.named(g.name, hashOfTile(key, uint64(g.number)))
	}
	return &g.tile[place], g.span
}

func (g *grid[C, P]) named(name []byte, hash uint64) []C {
	const tileOverhead = 128
	tile := g.find(name, hash)
	if tile == nil {
		tile, g.memory = g.add(name, hash, int(g.width)), g.memory+int(g.width)*g.cellBytes+len(name)+tileOverhead
	}
	return tile
}

func (g *grid[C, P]) isLarge() bool { return len(g.tiles) >= warmTiles }

// grow notes that the cells point to more memory.
func (g *grid[C, P]) grow(bytes int) { g.memory, g.grown = g.memory+bytes, g.grown+bytes }

func (g *grid[C, P]) cells() int { return len(g.tiles) * int(g.width) }

// clear empties the grid, and returns its tiles.
func (g *grid[C, P]) clear() []namedTile[C] {
	g.tile, g.memory, g.grown = nil, 0, 0
	return g.take()
}

// appendTile appends a tile's name, a bitmap of its non-empty cells, and those cells.
func (g *grid[C, P]) appendTile(dst []byte, index int) []byte {
	name, tile, filled := g.tiles[index].name(), g.tiles[index].cells, uint64(0)
	for i := range tile {
		filled |= uint64(flag(!P(&tile[i]).empty(), 1)) << i
	}
	if filled == 0 {
		return dst
	}
	for dst = binary.AppendUvarint(appendText(dst, name), filled); filled != 0; filled &= filled - 1 {
		dst = P(&tile[bits.TrailingZeros64(filled)]).appendTo(dst)
	}
	return dst
}

// addTiles adds all the tiles that a parser has left. It calls grant before it goes on with more memory than it last had.
func (g *grid[C, P]) addTiles(p *parser, grant func() error) error {
	for added, granted := 0, -1; len(p.Rest) > 0; added++ {
		if g.memory != granted {
			if err := grant(); err != nil {
				return err
			}
			granted = g.memory
		}
		if added%warmNames == 0 && g.skipCell != nil && g.isLarge() {
			g.warmAhead(p)
		}
		name, filled := p.text(), p.Uint()
		if len(name) < 8 || filled>>g.width != 0 || !g.has(binary.BigEndian.Uint64(name[len(name)-8:]), bits.Len64(filled)) {
			return errMalformed
		}
		for tile := g.named(name, hashOfName(name)); filled != 0; filled &= filled - 1 {
			P(&tile[bits.TrailingZeros64(filled)]).addFrom(p)
		}
	}
	if p.Bad {
		return errMalformed
	}
	return nil
}

// warmAhead warms the next tiles of a parser, and leaves that where it was.
func (g *grid[C, P]) warmAhead(p *parser) {
	start, hashes := *p, make([]uint64, 0, warmNames)
	for len(p.Rest) > 0 && len(hashes) < warmNames {
		if name := p.text(); len(name) >= 8 {
			hashes = append(hashes, hashOfName(name))
		}
		for range bits.OnesCount64(p.Uint()) {
			g.skipCell(p)
		}
	}
	*p = start
	g.warmth += g.warm(hashes)
}

// has reports whether there are steps for the first n cells of a tile.
func (g *grid[C, P]) has(tile uint64, n int) bool {
	return g.steps.width > 0 || tile < math.MaxInt32 && g.first+int64(tile)*g.width+int64(n) < int64(len(g.steps.bounds))
}

// rows takes the tiles out of the grid, and returns a cursor with one run for each, in order. It calls begin to start a
// run, and add for each non-empty cell.
func (g *grid[C, P]) rows(begin func(*Rows, []byte), add func(*Rows, *C, point.Span)) cursor {
	tiles, out := g.clear(), &g.out
	sort.Slice(tiles, func(a, b int) bool { return bytes.Compare(tiles[a].name(), tiles[b].name()) < 0 })
	return func() (*Rows, error) {
		for len(tiles) > 0 {
			name := tiles[0].name()
			key, first := name[:len(name)-8], g.first+int64(binary.BigEndian.Uint64(name[len(name)-8:]))*g.width
			tile := tiles[0].cells
			tiles = tiles[1:]
			begin(out, key)
			for i := range tile {
				if !P(&tile[i]).empty() {
					add(out, &tile[i], g.steps.numbered(first+int64(i)))
				}
			}
			if len(out.Times) > 0 {
				return out, nil
			}
		}
		return nil, nil
	}
}
