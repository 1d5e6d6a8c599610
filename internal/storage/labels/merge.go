package labels

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"io"
	"math"
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Import makes a new version of the labels, or of the exchanges.
type Import struct {
	Exchanges bool
	// Old is the version before, or nil. Run makes the reads of its blocks.
	Old *File
	Run Runner
	// Batches are the files that a Batch has made of one table. There must be at least one.
	Batches []*File
	// Version, unless it is 0, is the only version that the import may make.
	Version uint64
	// Bucket is the width to whose multiples the dates of labels are rounded up.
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
	Layout
	Tally
	// Bytes is the size of the file.
	Bytes int64
	// LongestInterval is as in a Version.
	LongestInterval time.Duration
}

// Tally counts what a table had.
type Tally struct {
	Meters int64 `json:"meters"`
	// Of a table of exchanges, Declared counts those that it gave, Withdrawn those that it removed, and Unmatched the rows with
	// neither number that found none.
	Declared  int64 `json:"declared,omitempty"`
	Withdrawn int64 `json:"withdrawn,omitempty"`
	Unmatched int64 `json:"unmatched,omitempty"`
}

// merger is the state of an Import.
type merger struct {
	Import
	Outcome
	out     *Writer
	batches batchHeap
	// from has the place of each of the table's columns, and to its place in the version.
	from, to       []int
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
	layout, err := i.Old.with(i.Batches[0].Layout)
	if err != nil {
		return Outcome{}, err
	}
	m := &merger{Import: i, Outcome: Outcome{Layout: layout}, out: NewWriter(out, layout)}
	m.from, m.to = i.Batches[0].Places(), layout.placesOf(i.Batches[0].Columns())
	if m.out.blockRows = cmp.Or(i.BlockRows, usualBlockRows); i.Exchanges {
		m.out.blockRows = cmp.Or(i.BlockRows, exchangeBlockRows)
	}
	for _, batch := range i.Batches {
		if s := batch.ScanAll(); s.Next() {
			heap.Push(&m.batches, s)
		} else if s.Err != nil {
			return Outcome{}, s.Err
		}
	}
	if err := i.Old.readAll(i.Run, func(index int, stored [][]byte) error { return cmp.Or(m.passBlock(index, stored), m.Pause()) }); err != nil {
		return Outcome{}, err
	}
	if err := m.addNewMeters(nil); err != nil {
		return Outcome{}, err
	}
	err = m.out.Close()
	m.Bytes, m.LongestInterval = m.out.size, m.out.longest
	return m.Outcome, err
}

// passBlock copies a block as it is, unless it changes or has to be joined to the rows before it.
func (m *merger) passBlock(index int, stored [][]byte) error {
	ref := &m.Old.blocks[index]
	if err := cmp.Or(m.addNewMeters([]byte(ref.first)), m.out.cutBefore([]byte(ref.first))); err != nil {
		return err
	}
	if m.out.rows == 0 && m.chunks() == m.Old.chunks() && (len(m.batches) == 0 || m.Old.endsBefore(index, m.batches[0].Meter)) {
		return m.out.writeBlock(ref, stored)
	}
	old := m.Old.Scan(Scan{Labels: m.Old.Places()})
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
	amend := m.amendLabels
	if m.Exchanges {
		amend = m.amendExchanges
	}
	history, err := amend(old)
	if err != nil {
		return err
	}
	if m.Meters++; m.Meters%metersPerPause == 0 {
		if err := m.Pause(); err != nil {
			return err
		}
	}
	return m.out.Add(m.meter, history)
}

func (m *merger) amendLabels(old []Row) ([]Row, error) {
	if err := m.sortGiven(); err != nil {
		return nil, err
	}
	return m.overlay(old, m.given), nil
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
		for column := 0; replacing != nil && column < len(m.to); column++ {
			row.Values[m.to[column]] = replacing.Values[m.from[column]]
		}
		if n := len(m.history); n == 0 || !row.sameValues(&m.history[n-1]) {
			m.history = append(m.history, row)
		}
	}
	return m.history
}
