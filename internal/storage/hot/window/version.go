package window

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
)

// table is a table of meters, held by the memtables that use its numbers.
type table struct {
	held.Count
	*meters.Table
	// rosters names the roster of each of the table's first lists, or "" if none was written. Only a
	// checkpoint uses it.
	rosters []string
	// rewritten is how many ids have gone into rosters of newcomers since the main one was written.
	rewritten int
}

func newTable(t *meters.Table) *table { return &table{Table: t, Count: held.Count{Free: t.Free}} }

// contents says where a window's points are. The slices are never changed in place.
type contents struct {
	runs      []*runFile  // by age
	memtables []*memtable // by age; the last is live
	sealed    int64       // points below this no longer count
}

// version keeps some contents readable for as long as it is held.
type version struct {
	held.Count
	contents
}

// hold returns a version of c with one holder.
func (c contents) hold() *version {
	v := &version{contents: c}
	v.Free = func() { c.each((*held.Count).Release) }
	c.each((*held.Count).Retain)
	v.Retain()
	return v
}

func (c contents) each(visit func(*held.Count)) {
	for _, r := range c.runs {
		visit(&r.Count)
		visit(&r.roster.Count)
	}
	for _, m := range c.memtables {
		visit(&m.Count)
	}
}

// files returns the files of c by name, each once.
func (c contents) files() map[string]*held.File {
	files := map[string]*held.File{}
	for _, r := range c.runs {
		files[r.Name], files[r.roster.Name] = r.File, r.roster.File
	}
	return files
}

// runsOf returns the runs of c that may hold points stamped in [from, to).
func (c contents) runsOf(from, to int64) contents {
	return contents{runs: held.Keep(c.runs, func(r *runFile) bool { return r.Overlaps(from, to) })}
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
	c.runs = held.Keep(c.runs, func(r *runFile) bool { return r.Last >= c.sealed })
	return c
}
