package window

import (
	"math"
	"sync"

	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
)

// table is a table of meters, held by the memtables that use its numbers.
type table struct {
	held.Count
	*meters.Table
	// naming guards the ids and the index, beside Window.lock: whoever changes them holds both. So a leader can number a call, on the task
	// that reads its connection, without waiting for Apply.
	naming   sync.RWMutex
	identity uint64 // of its numbers, for sheets; never 0
	foreign  translation
	// knownFrom is the time from which on it knows of every point that the window has had.
	knownFrom int64
	// cohorts names the files of each of the table's first lists. Only a flush uses it.
	cohorts []Cohort
	// rewritten is how many ids have gone into the files of newcomers since those of the main cohort were written.
	rewritten int
	counted   int64 // its bytes, as Shared counts them
}

func newTable(cfg *Config, of *meters.Table) *table {
	t := &table{Table: of, identity: max(cfg.Runtime.Rand(), 1)}
	t.Count.Free = func() {
		of.Free()
		t.foreign.own.Free()
	}
	return t
}

func (t *table) bytes() int64 { return t.Bytes() + t.foreign.own.Bytes() }

// count brings Shared up to date with the table's size. A table that has been replaced counts for nothing.
func (t *table) count(shared *Shared, bytes int64) {
	if bytes != t.counted {
		shared.tables.Add(bytes - t.counted)
		t.counted = bytes
	}
}

// contents says where a window's points are. The slices are never changed in place.
type contents struct {
	runs      []*runFile  // by age
	memtables []*memtable // by age; the last is live
	saved     savedTable  // knows the times in the files
	sealed    int64       // points below this no longer count
	// The on-time points from sealed up to early count in blocks, and not in the runs.
	early      int64
	blocks     []*Block // by time
	flushedCut int64    // no memtable has an on-time point below this
}

// version keeps some contents readable for as long as it is held.
type version struct {
	held.Count
	contents
	filesBelow int64 // every point in a run or a block is stamped below this
}

// hold returns a version of c with one holder.
func (c contents) hold() *version {
	v := &version{contents: c, filesBelow: below(c.runs)}
	if c.early > c.sealed {
		v.filesBelow = max(v.filesBelow, c.early)
	}
	v.Free = func() { c.each((*held.Count).Release) }
	c.each((*held.Count).Retain)
	v.Retain()
	return v
}

func below(runs []*runFile) (until int64) {
	for _, r := range runs {
		until = max(until, r.Last+1)
	}
	return until
}

func (c contents) each(visit func(*held.Count)) {
	for _, r := range c.runs {
		visit(&r.Count)
		visit(&r.roster.Count)
	}
	for _, b := range c.blocks {
		visit(&b.Count)
	}
	for _, f := range c.saved.files {
		visit(&f.Count)
	}
	for _, m := range c.memtables {
		visit(&m.Count)
	}
}

func (c *contents) live() *memtable { return c.memtables[len(c.memtables)-1] }

// files returns the files of c by name, each once.
func (c contents) files() map[string]*held.File {
	files := map[string]*held.File{}
	for _, r := range c.runs {
		files[r.Name], files[r.roster.Name] = r.File, r.roster.File
	}
	for _, f := range c.saved.files {
		files[f.Name] = f.File
	}
	return files
}

// runsOf returns the runs of c that may hold points stamped in [from, to).
func (c contents) runsOf(from, to int64) []*runFile {
	return held.Keep(c.runs, func(r *runFile) bool { return r.Overlaps(from, to) })
}

// oldest returns a lower bound of the times from sealed on, or math.MaxInt64 if there are none.
func (c contents) oldest() int64 {
	oldest := int64(math.MaxInt64)
	for _, p := range c.partsOf(c.sealed, math.MaxInt64) {
		oldest = min(oldest, max(p.First, p.from))
	}
	for _, b := range c.blocks {
		oldest = min(oldest, b.Info().From)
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
	c.runs = held.Keep(c.runs, c.counts)
	if len(c.runs) == 0 && len(c.blocks) == 0 {
		c.saved = savedTable{}
	}
	return c
}
