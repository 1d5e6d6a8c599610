// Package bulkimport is the work of `wattshed import`. It sorts rows of any number and order in a temporary file, and then sends them
// in the order that costs the cluster least: one window of cold time after another, and within that by meter.
package bulkimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const (
	// Rows are sorted in memory until they take sorterBytes. Fresh memory is dear, so that ends sooner once there are enoughRows,
	// and each meter has longRun of them on average. They must also be one in spillShare of all so far, which keeps the spills few.
	sorterBytes, enoughRows, longRun, spillShare = 192 << 20, 64 << 10, 64, 32
	// Once a full sorter has fewer than shortRun rows for each meter, the later rows go through bins.
	shortRun = 8
	// A sorter is looked at once in checkRows.
	checkRows = 1024
	// Up to so many sorters are full or being filled at once.
	sorters = 3
	// flushBytes is how many bytes of one window's strips are written at a time.
	flushBytes = 1 << 20
)

// Spool takes the rows of an import. It is for one goroutine.
type Spool struct {
	// width is that of the windows.
	width int64
	clash func(tag int)
	temp  *os.File
	file  *strip.File

	sorter *strip.Sorter
	room   int      // for its rows, in bytes
	rows   int      // in that sorter
	sample []string // of their ids
	bins   *bins    // takes the rows in place of the sorter, unless it is nil
	// Rows counts all that were added.
	Rows     int64
	idle     chan *strip.Sorter
	spare    int // how many more sorters may be made
	spilling sync.WaitGroup
	spills   []*spill
	failure  atomic.Pointer[error]
}

// A spill is the sorted rows of one full sorter.
type spill struct {
	parts map[int64]strip.Part // by the number of their window
	// digest does not depend on the order in which those were written.
	digest uint64
}

// NewTemp makes a temporary file that is gone once it is closed, or the process ends.
func NewTemp() (*os.File, error) {
	temp, err := os.CreateTemp("", "wattshed-import-")
	if err != nil {
		return nil, explainTemp(err)
	}
	return temp, os.Remove(temp.Name())
}

func explainTemp(err error) error {
	return fmt.Errorf("%w; TMPDIR can name another folder for the temporary file", err)
}

// NewSpool returns a Spool for a cluster. Of two rows that give a field of one point different values, clash may get the later one's
// tag, on any goroutine. Other such rows are found while sending.
func NewSpool(settings *cluster.Settings, clash func(tag int)) (*Spool, error) {
	temp, err := NewTemp()
	if err != nil {
		return nil, err
	}
	return &Spool{
		width: cold.WindowWidth(settings), clash: clash, temp: temp, file: &strip.File{Storage: temp},
		sorter: new(strip.Sorter), room: sorterBytes, idle: make(chan *strip.Sorter, sorters), spare: sorters - 1,
	}, nil
}

// Close gives up the temporary files.
func (s *Spool) Close() error {
	s.spilling.Wait()
	s.dropBins()
	return s.temp.Close()
}

func (s *Spool) dropBins() {
	if s.bins != nil {
		_ = s.bins.file.Close() // Nothing more is read from it.
		s.bins = nil
	}
}

// Add takes a row as strip.Sorter does.
func (s *Spool) Add(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) {
	if s.Rows++; s.bins != nil {
		s.note(s.bins.add(meter, time, fields, values, tag))
		return
	}
	s.sorter.Add(meter, time, fields, values, tag)
	if s.rows++; s.rows%checkRows != 0 {
		return
	}
	if s.sample = append(s.sample, string(meter)); !s.full() {
		return
	}
	if s.rows < shortRun*s.sorter.Meters() {
		var err error
		s.bins, err = newBins(s.sample)
		s.note(err)
	}
	s.changeSorter()
}

// addFromBin is Add for a row that has been through the bins.
func (s *Spool) addFromBin(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) {
	s.sorter.Add(meter, time, fields, values, tag)
	if s.rows++; s.rows%checkRows == 0 && s.full() {
		s.changeSorter()
	}
}

func (s *Spool) full() bool {
	return s.sorter.Bytes() >= s.room || s.rows >= max(enoughRows, longRun*s.sorter.Meters(), int(s.Rows/spillShare))
}

func (s *Spool) changeSorter() {
	s.spill()
	s.sorter, s.rows, s.sample = s.nextSorter(), 0, s.sample[:0]
}

// note keeps the first error for Err.
func (s *Spool) note(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, new(err))
	}
}

// nextSorter makes a new one only if none is idle.
func (s *Spool) nextSorter() *strip.Sorter {
	if len(s.idle) == 0 && s.spare > 0 {
		s.spare--
		return new(strip.Sorter)
	}
	return <-s.idle
}

func (s *Spool) spill() {
	full, out := s.sorter, &spill{parts: map[int64]strip.Part{}}
	s.spills = append(s.spills, out)
	s.spilling.Go(func() {
		s.drain(full, out)
		s.idle <- full
	})
}

func (s *Spool) drain(full *strip.Sorter, out *spill) {
	codec, pending := new(strip.Codec), map[int64][]byte{}
	flush := func(window int64) {
		pages, err := s.file.Write(pending[window])
		if err != nil {
			s.note(explainTemp(err))
		}
		out.parts[window], out.digest = append(out.parts[window], pages...), out.digest+xxhash.Sum64(pending[window])
		pending[window] = pending[window][:0]
	}
	full.Drain(func(points *block.Columns) {
		for from, to, times := 0, 0, points.Times; from < len(times); from = to {
			window := times[from] / s.width
			if to = len(times); times[to-1]/s.width != window {
				to = sort.Search(to, func(i int) bool { return times[i]/s.width > window })
			}
			strips := codec.Append(pending[window], points, from, to)
			if pending[window] = strips; len(strips) >= flushBytes {
				flush(window)
			}
		}
	}, s.clash)
	for window := range pending {
		flush(window)
	}
}

// Err returns why the temporary file could not be written, or nil. Rows that are added after that are lost.
func (s *Spool) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Finish sorts the last rows, and gives up the sorters' memory. No row may be added after it.
func (s *Spool) Finish(ctx context.Context) error {
	stopped := func() error { return cmp.Or(s.Err(), context.Cause(ctx)) }
	for i := 0; s.bins != nil && i < len(s.bins.all); i++ {
		if err := s.bins.replay(&s.bins.all[i], s.addFromBin, stopped); err != nil {
			return err
		}
		s.changeSorter()
	}
	s.dropBins()
	s.spill()
	s.spilling.Wait()
	s.sorter, s.idle = nil, nil
	return s.Err()
}

// digest is the same whenever the same rows were added in the same order.
func (s *Spool) digest() (sum uint64) {
	for _, spilled := range s.spills {
		sum += spilled.digest
	}
	return sum
}

// A slice is one window's points of a range of ids. It never has only a part of a meter's bucket.
type slice struct {
	parts []strip.Part
	keys  point.KeyRange
	pages int
	// accepted has what each attempt so far has stored, if anything.
	accepted []acceptedRows
}

// slicePages is about how many pages of the temporary file make a slice, which is 4 MiB. A cut between slices makes both read a page of each
// part that it crosses, so a slice also has crossingPages for each of those.
const slicePages, crossingPages = 64, 4

// cut returns all the points as slices, the newest window first. It also samples the ids of the windows that have points before a time.
func (s *Spool) cut(before int64) (all []slice, sample []string) {
	windows := map[int64][]strip.Part{}
	for _, spilled := range s.spills {
		for window, part := range spilled.parts {
			windows[window] = append(windows[window], part)
		}
	}
	for _, window := range slices.Backward(slices.Sorted(maps.Keys(windows))) {
		next := slice{parts: windows[window]}
		starts, crossing := strip.Sample(next.parts), strip.Crossing(next.parts)
		for _, start := range starts {
			if next.pages >= slicePages && start > next.keys.Start && next.pages >= crossingPages*crossing(start) {
				next.keys.End = start
				all, next = append(all, next), slice{parts: next.parts, keys: point.KeyRange{Start: start}}
			}
			next.pages++
		}
		all = append(all, next)
		if strip.Earliest(next.parts) < before {
			sample = append(sample, starts...)
		}
	}
	slices.Sort(sample)
	return all, sample
}
