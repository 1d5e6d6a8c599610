package window

import (
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

const (
	// A leaf of several rows is split before it would pass leafWords.
	leafWords = run.MaxUnbroken
	leafBytes = 48
	// A row of another frame gets a leaf of its own while the leaves have about minLeafRows on average. Otherwise its leaf becomes plain.
	minLeafRows = 16
)

// series holds a busy meter's points in order of time, so that a few of them are found without reading the rest.
type series struct {
	leaves []leaf // none is empty
	puts   int
}

// leaf is some rows with one frame and partition.
type leaf struct {
	frame     int
	partition uint32
	rows      []uint64
}

func (l *leaf) begins(m *memtable) int64 { return m.frames[l.frame].Time(l.rows[0]) }

// inFrame returns the leaf with its rows in a frame that suits them.
func (l leaf) inFrame(m *memtable, frame int) leaf {
	if l.frame == frame {
		return l
	}
	changed := leaf{frame: frame, partition: l.partition}
	for row := range slices.Chunk(l.rows, m.frames[l.frame].Words) {
		m.convert(row, l.frame, frame)
		changed.rows = append(changed.rows, m.converted.Rows...)
	}
	return changed
}

// search returns the last leaf that begins at or before a time, or else the first.
func (s *series) search(m *memtable, time int64) int {
	last := len(s.leaves) - 1
	if s.leaves[last].begins(m) <= time {
		return last
	}
	return sort.Search(last, func(i int) bool { return s.leaves[i+1].begins(m) > time })
}

// put adds the one row of a leaf, which it does not keep. It returns how many bytes that took.
func (s *series) put(m *memtable, added leaf) (bytes int) {
	if s.puts++; len(s.leaves) == 0 {
		return s.insert(0, added)
	}
	time := added.begins(m)
	i := s.search(m, time)
	l := &s.leaves[i]
	f := m.frames[l.frame]
	if l.frame != added.frame && !f.IsPlain() && m.convert(added.rows, added.frame, l.frame) {
		added.frame, added.rows = l.frame, m.converted.Rows
	}
	at := len(l.rows)
	if time < f.Time(l.rows[at-f.Words]) {
		at = f.Search(l.rows, time)
	}
	full := len(l.rows)+f.Words > leafWords
	apart := l.partition != added.partition || l.frame != added.frame && len(s.leaves) < minLeafRows+s.puts/minLeafRows
	switch {
	// A meter that keeps its order leaves full leaves behind.
	case at == len(l.rows) && (apart || full && i == len(s.leaves)-1):
		return s.insert(i+1, added)
	case at == 0 && apart:
		return s.insert(i, added)
	case apart:
		return s.split(i, at) + s.insert(i+1, added)
	case full && len(l.rows) > f.Words:
		return s.split(i, len(l.rows)/f.Words/2*f.Words) + s.put(m, added)
	case l.frame != added.frame:
		plain, before := m.plainFrame(f.Fields|m.frames[added.frame].Fields), len(l.rows)
		*l = l.inFrame(m, plain)
		bytes = 8 * (len(l.rows) - before)
		return bytes + s.put(m, added.inFrame(m, plain))
	}
	l.rows = slices.Insert(l.rows, at, added.rows...)
	return 8 * len(added.rows)
}

func (s *series) insert(i int, added leaf) (bytes int) {
	added.rows = slices.Clone(added.rows)
	s.leaves = slices.Insert(s.leaves, i, added)
	return leafBytes + 8*len(added.rows)
}

// split moves a leaf's rows from a place on to a new one.
func (s *series) split(i, at int) (bytes int) {
	rest := s.leaves[i]
	s.leaves[i].rows, rest.rows = rest.rows[:at], rest.rows[at:]
	return s.insert(i+1, rest) - 8*len(rest.rows)
}

// edit replaces the rows of the leaf that may have a time by what change returns for them.
func (s *series) edit(m *memtable, time int64, change func(frame int, partition uint32, rows []uint64) []uint64) {
	i := s.search(m, time)
	l := &s.leaves[i]
	switch rows := change(l.frame, l.partition, l.rows); {
	case len(rows) == 0:
		s.leaves = slices.Delete(s.leaves, i, i+1)
	case len(rows) < len(l.rows):
		l.rows = rows
	}
}

// collect does what run.Finder.Collect does.
func (s *series) collect(m *memtable, dst *word.Batch, sel *point.Selector) (until int64) {
	time := sel.From
	if sel.Newest {
		time = sel.To - 1
	}
	i := s.search(m, time)
	l := &s.leaves[i]
	if dst.AddSelected(l.partition, m.frames[l.frame], l.rows, sel); sel.Newest || i+1 == len(s.leaves) {
		return sel.To
	}
	return min(s.leaves[i+1].begins(m), sel.To)
}
