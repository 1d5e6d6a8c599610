package labels

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"io"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Import makes a new version of the labels.
type Import struct {
	// Old is the version before, or nil. Run makes the reads of its blocks.
	Old *File
	Run Runner
	// Batches are the files that a Batch has made of one table. There must be at least one.
	Batches []*File
	// Version, unless it is 0, is the only version that the import may make.
	Version uint64
	// Bucket is the width to whose multiples the dates are rounded up.
	Bucket int64
	// Pause is called now and then, and ends the import if it fails.
	Pause func() error

	// BlockRows, if set, makes the blocks so small that a few meters fill several.
	BlockRows int
}

// ErrOvertaken refuses an Import whose Version is not the next.
var ErrOvertaken = errors.New("the labels have changed")

// Outcome describes a new version.
type Outcome struct {
	Names []string
	// Imported is how many meters the table had.
	Imported int64
	// Bytes is the size of the file.
	Bytes int64
}

// merger is the state of an Import.
type merger struct {
	Import
	Outcome
	out     *Writer
	batches batchHeap
	// places has where each of the table's labels lies among the version's.
	places         []int
	meter          []byte
	given, history []Row
}

// batchHeap orders scanners by their meters.
type batchHeap []*Scanner

func (h batchHeap) Len() int           { return len(h) }
func (h batchHeap) Less(i, j int) bool { return bytes.Compare(h[i].Meter, h[j].Meter) < 0 }
func (h batchHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *batchHeap) Push(s any)        { *h = append(*h, s.(*Scanner)) }
func (h *batchHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// Write writes the new version. It holds one block of each batch in memory.
func (i Import) Write(out io.Writer) (Outcome, error) {
	i.Old = cmp.Or(i.Old, new(File))
	m := &merger{Import: i, Outcome: Outcome{Names: slices.Clone(i.Old.Names)}}
	for _, name := range i.Batches[0].Names {
		if Index(m.Names, name) < 0 {
			m.Names = append(m.Names, name)
		}
		m.places = append(m.places, Index(m.Names, name))
	}
	if len(m.Names) > MaxLabels {
		return Outcome{}, invalidf("there would be %d labels, %s, and the limit is %d; to drop some, import all that should stay with --replace",
			len(m.Names), strings.Join(m.Names, ", "), MaxLabels)
	}
	m.out = NewWriter(out, m.Names)
	m.out.blockRows = cmp.Or(i.BlockRows, usualBlockRows)
	for _, batch := range i.Batches {
		if s := batch.ScanAll(); s.Next() {
			heap.Push(&m.batches, s)
		} else if s.Err != nil {
			return Outcome{}, s.Err
		}
	}
	for first := 0; first < len(i.Old.blocks); first += blocksAtOnce {
		if err := m.passBlocks(first, min(blocksAtOnce, len(i.Old.blocks)-first)); err != nil {
			return Outcome{}, err
		}
	}
	if err := m.addNewMeters(nil); err != nil {
		return Outcome{}, err
	}
	err := m.out.Close()
	m.Bytes = m.out.size
	return m.Outcome, err
}

// passBlocks writes n blocks of the old version, with the table's rows up to the last of their meters.
func (m *merger) passBlocks(first, n int) error {
	stored := make([][][]byte, n)
	err := m.Run(n, func(i int) (err error) {
		stored[i], err = m.Old.read(&m.Old.blocks[first+i])
		return err
	})
	for i := 0; i < n && err == nil; i++ {
		err = cmp.Or(m.passBlock(first+i, stored[i]), m.Pause())
	}
	return err
}

// passBlock copies a block as it is, unless it changes or has to be joined to the rows before it.
func (m *merger) passBlock(index int, stored [][]byte) error {
	ref := &m.Old.blocks[index]
	if err := cmp.Or(m.addNewMeters([]byte(ref.first)), m.out.cutBefore([]byte(ref.first))); err != nil {
		return err
	}
	if m.out.rows == 0 && len(m.Names) == len(m.Old.Names) && (len(m.batches) == 0 || m.Old.endsBefore(index, m.batches[0].Meter)) {
		return m.out.writeBlock(ref.first, ref.rows, stored)
	}
	old := m.Old.Scan(Scan{Labels: m.Old.AllLabels()})
	b := &openBlock{index: index, rows: ref.rows}
	err := old.load(b, stored)
	for err == nil && old.row < b.rows {
		old.take(b)
		if err = m.addNewMeters(old.Meter); err != nil {
			break
		}
		if len(m.batches) > 0 && bytes.Equal(m.batches[0].Meter, old.Meter) {
			err = m.addNext(old.Rows)
		} else {
			err = m.out.Add(old.Meter, old.Rows)
		}
	}
	return err
}

// addNewMeters writes the table's meters below an id, or all the rest if that is nil.
func (m *merger) addNewMeters(below []byte) (err error) {
	for err == nil && len(m.batches) > 0 && (below == nil || bytes.Compare(m.batches[0].Meter, below) < 0) {
		err = m.addNext(nil)
	}
	return err
}

// addNext writes the table's next meter, whose history so far is old.
func (m *merger) addNext(old []Row) error {
	const metersPerPause = 1 << 10
	m.meter, m.given = append(m.meter[:0], m.batches[0].Meter...), m.given[:0]
	for len(m.batches) > 0 && bytes.Equal(m.batches[0].Meter, m.meter) {
		s := m.batches[0]
		if m.given = append(m.given, s.Rows...); len(m.given) > MaxRows {
			return errLongHistory(m.meter)
		}
		switch {
		case s.Next():
			heap.Fix(&m.batches, 0)
		case s.Err != nil:
			return s.Err
		default:
			heap.Pop(&m.batches)
		}
	}
	if err := m.sortGiven(); err != nil {
		return err
	}
	if m.Imported++; m.Imported%metersPerPause == 0 {
		if err := m.Pause(); err != nil {
			return err
		}
	}
	return m.out.Add(m.meter, m.overlay(old, m.given))
}

// sortGiven puts the meter's new rows in order, and rounds their dates.
func (m *merger) sortGiven() error {
	if len(m.given) > 1 {
		sort.Slice(m.given, func(i, j int) bool { return m.given[i].From < m.given[j].From })
	}
	for i := range m.given {
		row := &m.given[i]
		if i+1 < len(m.given) && m.given[i+1].From == row.From && !row.sameValues(&m.given[i+1]) {
			return invalidf("meter %q has two different rows with the same from; give each the time from which it holds", m.meter)
		}
		row.From = point.AlignDown(min(row.From, math.MaxInt64-m.Bucket)+m.Bucket-1, m.Bucket)
	}
	return nil
}

// overlay returns the history in which the table's labels are as given, from the first given row on. Its other labels stay as they
// were. Of rows with one date the last counts, and a row that changes nothing is left out.
func (m *merger) overlay(old, given []Row) []Row {
	var kept, replacing *Row
	for m.history = m.history[:0]; len(old)+len(given) > 0; {
		from := int64(math.MaxInt64)
		if len(old) > 0 {
			from = old[0].From
		}
		if len(given) > 0 {
			from = min(from, given[0].From)
		}
		if len(old) > 0 && old[0].From == from {
			kept, old = &old[0], old[1:]
		}
		for len(given) > 0 && given[0].From == from {
			replacing, given = &given[0], given[1:]
		}
		row := Row{From: from}
		if kept != nil {
			row.Values = kept.Values
		}
		for label := 0; replacing != nil && label < len(m.places); label++ {
			row.Values[m.places[label]] = replacing.Values[label]
		}
		if n := len(m.history); n == 0 || !row.sameValues(&m.history[n-1]) {
			m.history = append(m.history, row)
		}
	}
	return m.history
}
