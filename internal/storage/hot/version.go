package hot

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/storage/hot/meters"
)

// counted calls free when its last holder lets go.
type counted struct {
	holders atomic.Int32
	free    func()
}

func (c *counted) retain() { c.holders.Add(1) }

func (c *counted) release() {
	if c.holders.Add(-1) == 0 {
		c.free()
	}
}

// table is a table of meters, held by the memtables that use its numbers.
type table struct {
	counted
	*meters.Table
	// rosters names the roster of each of the table's first lists, or "" if none was written. Only a
	// checkpoint uses it.
	rosters []string
	// rewritten is how many ids have gone into rosters of newcomers since the main one was written.
	rewritten int
}

func newTable(t *meters.Table) *table { return &table{Table: t, counted: counted{free: t.Free}} }

// contents says where an engine's points are. Those below sealed are in blocks, and those from sealed on are
// in runs and memtables, whose older points no longer count. The slices are never changed in place.
type contents struct {
	blocks    []*blockFile // by time
	runs      []*runFile   // by age
	memtables []*memtable  // by age; the last is live
	sealed    int64
	dropped   int64 // points below this are never shown
}

// version keeps some contents readable for as long as it is held.
type version struct {
	counted
	contents
}

// hold returns a version of c with one holder.
func (c contents) hold() *version {
	v := &version{contents: c}
	v.free = func() { c.each((*counted).release) }
	c.each((*counted).retain)
	v.retain()
	return v
}

func (c contents) each(visit func(*counted)) {
	for _, b := range c.blocks {
		visit(&b.counted)
	}
	for _, r := range c.runs {
		visit(&r.counted)
		visit(&r.roster.counted)
	}
	for _, m := range c.memtables {
		visit(&m.counted)
	}
}

// files returns the files of c by name, each once.
func (c contents) files() map[string]*file {
	files := map[string]*file{}
	for _, b := range c.blocks {
		files[b.name] = b.file
	}
	for _, r := range c.runs {
		files[r.name], files[r.roster.name] = r.file, r.roster.file
	}
	return files
}

// runsOf returns the runs of c that may hold points stamped in [from, to).
func (c contents) runsOf(from, to int64) contents {
	return contents{runs: keep(c.runs, func(r *runFile) bool { return r.Overlaps(from, to) })}
}

// oldestUnsealed returns a lower bound of the times from sealed on, or math.MaxInt64 if there are none.
func (c contents) oldestUnsealed() int64 {
	oldest := int64(math.MaxInt64)
	for _, r := range c.runs {
		oldest = min(oldest, r.First)
	}
	for _, m := range c.memtables {
		if m.last.Load() >= c.sealed {
			oldest = min(oldest, m.oldest.Load())
		}
	}
	return max(oldest, c.sealed)
}

// pruned returns c without the files that hold nothing that counts.
func (c contents) pruned() contents {
	c.blocks = keep(c.blocks, func(b *blockFile) bool { return b.Info().To > c.dropped })
	c.runs = keep(c.runs, func(r *runFile) bool { return r.Last >= c.sealed })
	return c
}

// keep returns a new slice of the items that pass.
func keep[T any](items []T, pass func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !pass(item) })
}
