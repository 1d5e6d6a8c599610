package run

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// Looking a point up in a run reads, checks and parses a page, which costs several times as much as storing a new point. A sender that
// repeats its points asks for the same pages again and again, in an order that has nothing to do with theirs. So a page that has had
// a few look-ups is recalled: it is decoded once and for all, and later look-ups read only memory. journal/recall.md has the figures.

const (
	// Recalling a page costs about as much as busyLookUps of it.
	busyLookUps = 3
	// A run that none of the last idleProbings has asked for gives its memory to another that lacks it.
	idleProbings = 1 << 10
	// MaxProbes is how many points are looked for together, so that their cache misses overlap.
	MaxProbes = 256
)

// Memory grants the bytes of recalled pages.
type Memory interface {
	Take(bytes int64) bool
	Give(bytes int64)
}

// Recall holds the recalled pages of some runs. It is for one task, and changes no answer.
type Recall struct {
	RankCache
	Memory Memory

	runs     []*recalledRun
	probings int
	decoded  word.Batch
}

type recalledRun struct {
	*Run
	pages  []recalledPage
	frames []word.Frame
	words  region.Arena
	asked  int  // at which of the Recall's probings, last
	used   bool // since the last DropIdle
}

// recalledPage has the address of a word for each of its pieces, in order of rank. Their rows follow those.
type recalledPage struct {
	address         uint32 // 0 until it is recalled
	pieces, lookUps uint16
}

// A piece's word has, from its lowest bit up, the place of its frame, its number of rows, the place of their first word, and its rank.
const (
	frameBits, rowsBits, placeBits = 6, 11, 15
	rowsShift, placeShift          = frameBits, frameBits + rowsBits
	rankShift                      = placeShift + placeBits
)

// of returns nil for a run that has had no look-up.
func (c *Recall) of(r *Run) *recalledRun {
	for _, own := range c.runs {
		if own.Run == r {
			own.asked, own.used = c.probings, true
			return own
		}
	}
	return nil
}

// noteLookUp counts a look-up of the page that a cursor holds, and recalls the page once that pays.
func (c *Recall) noteLookUp(held *cursor) {
	if c == nil || held.run == nil || held.only != End {
		return
	}
	own := c.of(held.run)
	if own == nil {
		own = &recalledRun{Run: held.run, pages: make([]recalledPage, held.run.pages()), asked: c.probings, used: true}
		c.runs = append(c.runs, own)
	}
	if p := &own.pages[held.index]; p.address == 0 {
		if p.lookUps++; p.lookUps == busyLookUps {
			*p = c.recall(own, held)
		}
	}
}

// recall returns a page with no address if there is no memory for it, or its pieces do not fit their words.
func (c *Recall) recall(own *recalledRun, held *cursor) recalledPage {
	most := 0 // words
	for i := range held.page.sections {
		s := &held.page.sections[i]
		if most += len(s.ranks) + int(s.starts[len(s.ranks)])*s.Words; !slices.Contains(own.frames, s.Frame) {
			own.frames = append(own.frames, s.Frame)
		}
	}
	if most == 0 || most >= 1<<placeBits || len(own.frames) > 1<<frameBits || !c.take(8*int64(most)) {
		return recalledPage{}
	}
	b, before := &c.decoded, own.words.Bytes()
	b.Reset()
	for i := range held.page.sections {
		s := &held.page.sections[i]
		s.decode(b, 0, len(s.ranks), 0, held.scratch)
	}
	joinPieces(b)
	words, address, err := own.words.Take(len(b.Pieces) + len(b.Words))
	if c.Memory.Give(int64(8*most - (own.words.Bytes() - before))); err != nil {
		return recalledPage{}
	}
	for i := range b.Pieces {
		p := &b.Pieces[i]
		words[i] = uint64(p.Meter)<<rankShift | uint64(int(p.At)+len(b.Pieces))<<placeShift | uint64(p.Rows)<<rowsShift | uint64(slices.Index(own.frames, p.Frame))
	}
	if len(held.page.sections) > 1 {
		slices.Sort(words[:len(b.Pieces)])
	}
	copy(words[len(b.Pieces):], b.Words)
	return recalledPage{address: address, pieces: uint16(len(b.Pieces))}
}

// joinPieces makes one piece of those that follow each other in a meter's time, whatever their partitions.
func joinPieces(b *word.Batch) {
	joined := b.Pieces[:0]
	for _, p := range b.Pieces {
		if n := len(joined) - 1; n >= 0 && joined[n].Meter == p.Meter && joined[n].Frame == p.Frame && p.Time(b.Words[int(p.At)-p.Words]) < p.Time(b.Words[p.At]) {
			joined[n].Rows += p.Rows
		} else {
			joined = append(joined, p)
		}
	}
	b.Pieces = joined
}

// take gets memory, if need be from the run that has been idle longest. Runs that are in use keep theirs, or each would push the next out.
func (c *Recall) take(bytes int64) bool {
	for !c.Memory.Take(bytes) {
		idlest := slices.MinFunc(c.runs, func(a, b *recalledRun) int { return cmp.Compare(a.asked, b.asked) })
		if c.probings-idlest.asked < idleProbings {
			return false
		}
		c.drop(func(own *recalledRun) bool { return own == idlest })
	}
	return true
}

func (c *Recall) drop(dropped func(*recalledRun) bool) {
	c.runs = slices.DeleteFunc(c.runs, func(own *recalledRun) bool {
		if !dropped(own) {
			return false
		}
		c.Memory.Give(int64(own.words.Bytes()))
		own.words.Free()
		return true
	})
}

// DropIdle forgets the runs and rosters that nothing was looked up in since its last call.
func (c *Recall) DropIdle() {
	c.RankCache.DropIdle()
	c.drop(func(own *recalledRun) bool { return !own.used })
	for _, own := range c.runs {
		own.used = false
	}
}

// DropPages gives all the Memory back.
func (c *Recall) DropPages() { c.drop(func(*recalledRun) bool { return true }) }

// A Probe is a point to look for in the recalled pages.
type Probe struct {
	Want
	// Unknown is set if only a Finder can tell whether a run has the point.
	Unknown bool
	// Row begins with the point's words, if it has been found. They are valid until a Finder is used, or pages are dropped.
	Row   []uint64
	Frame word.Frame
}

// IsOpen reports whether all the runs so far are known to lack the point.
func (p *Probe) IsOpen() bool { return !p.Unknown && p.Row == nil }

// probing is a Probe on its way through one run.
type probing struct {
	*Probe
	rank     uint32
	page, at int // the first page that may have the rank, and the first of its pieces that may
}

// Look looks for at most MaxProbes points in a run, and reads no file. It works in stages, whose loads do not wait for each other.
func (c *Recall) Look(r *Run, probes []*Probe) {
	c.probings++
	var buffer [MaxProbes]probing
	all, own := c.place(buffer[:0], r, probes), c.of(r)
	all = slices.DeleteFunc(all, func(p probing) bool {
		p.Unknown = own == nil || own.pages[p.page].address == 0
		return p.Unknown
	})
	var firsts, lasts [MaxProbes]*uint64
	for i := range all {
		p := &all[i]
		p.at = own.guess(p.page, p.rank)
		firsts[i] = &own.words.From(own.pages[p.page].address)[p.at]
	}
	touch(firsts[:len(all)])
	for i := range all {
		p := &all[i]
		pieces, words := own.piecesOf(p.page)
		p.at = seek(pieces, p.at, p.rank)
		_, rows := own.rowsOf(pieces[min(p.at, len(pieces)-1)], words)
		firsts[i], lasts[i] = &rows[0], &rows[len(rows)-1]
	}
	touch(firsts[:len(all)])
	touch(lasts[:len(all)])
	for i := range all {
		own.find(&all[i])
	}
}

// touch brings some words into the processor's cache.
func touch(words []*uint64) {
	var sum uint64
	for _, w := range words {
		sum += *w
	}
	runtime.KeepAlive(sum)
}

// place appends the probes whose meters the run may have.
func (c *Recall) place(all []probing, r *Run, probes []*Probe) []probing {
	ranks := c.RankCache.of(r.Roster)
	for _, p := range probes {
		switch rank, known := ranks.get(p.Number); {
		case !known:
			p.Unknown = len(r.Roster.keys) == 0 || r.Roster.keys.Admits(xxhash.Sum64(p.ID))
		case rank != End && r.keys.Admits(uint64(rank)):
			all = append(all, probing{Probe: p, rank: rank, page: r.pageOf(rank)})
		}
	}
	return all
}

// guess returns the piece of a recalled page that would have a rank if the page's were spread evenly.
func (r *recalledRun) guess(page int, rank uint32) int {
	first, end := r.firstRanks[page], r.Roster.count
	if page+1 < len(r.firstRanks) {
		end = r.firstRanks[page+1]
	}
	return int(uint64(min(max(rank, first), end)-first) * uint64(r.pages[page].pieces) / uint64(end-first+1))
}

// piecesOf returns the words of a recalled page's pieces, and all its words.
func (r *recalledRun) piecesOf(page int) (pieces, words []uint64) {
	words = r.words.From(r.pages[page].address)
	return words[:r.pages[page].pieces], words
}

func (r *recalledRun) rowsOf(piece uint64, words []uint64) (word.Frame, []uint64) {
	f, rows := r.frames[piece&(1<<frameBits-1)], int(piece>>rowsShift&(1<<rowsBits-1))
	return f, words[piece>>placeShift&(1<<placeBits-1):][:rows*f.Words]
}

// seek returns the first piece whose rank is not below the given one. It starts from one that is near.
func seek(pieces []uint64, at int, rank uint32) int {
	least := uint64(rank) << rankShift
	for at > 0 && pieces[at-1] >= least {
		at--
	}
	for at < len(pieces) && pieces[at] < least {
		at++
	}
	return at
}

// find looks in the pages that may have a probe's meter. A meter that begins a page may also end the one before. One that begins
// several is busy, and left to a Finder.
func (r *recalledRun) find(p *probing) {
	begins := func(page int) bool { return page < len(r.firstRanks) && r.firstRanks[page] == p.rank }
	if r.findIn(p.page, p.at, p) || !begins(p.page+1) {
		return
	}
	p.Unknown = r.pages[p.page+1].address == 0 || !r.findIn(p.page+1, 0, p) && begins(p.page+2)
}

// findIn looks in a recalled page, from the meter's first piece on.
func (r *recalledRun) findIn(page, at int, p *probing) (found bool) {
	pieces, words := r.piecesOf(page)
	for ; at < len(pieces) && pieces[at]>>rankShift == uint64(p.rank); at++ {
		f, rows := r.rowsOf(pieces[at], words)
		if place := f.Search(rows, p.From); place < len(rows) && f.Time(rows[place]) == p.From {
			p.Row, p.Frame = rows[place:], f
			return true
		}
	}
	return false
}
