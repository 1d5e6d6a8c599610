package run

import (
	"encoding/binary"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/sift"
)

// OpenDamagedRoster is OpenRoster for Remains alone. If the index is damaged, it makes one from the pages that are sound.
func OpenDamagedRoster(source io.ReaderAt, size int64, name string) (*Roster, error) {
	r, err := OpenRoster(source, size, name)
	if err == nil || disk.UnlessCorrupt(err) != nil {
		return r, err
	}
	r = &Roster{file: file{source: source, name: name}}
	err = r.reindex(size, func(rank uint32) int { return int(rank / rosterPageIDs) })
	r.count = uint32(r.pages() * rosterPageIDs)
	return r, err
}

// OpenDamaged is the same for a run.
func OpenDamaged(source io.ReaderAt, size int64, name string, roster *Roster, fields int) (*Run, error) {
	// The index is checked against no roster, since a damaged one may seem shorter than it was.
	r, err := Open(source, size, name, &Roster{count: End}, fields)
	if r.Roster = roster; err == nil || disk.UnlessCorrupt(err) != nil {
		return r, err
	}
	r = &Run{file: file{source: source, name: name}, Roster: roster, fields: fields}
	return r, r.reindex(size, func(rank uint32) int {
		r.firstRanks = append(r.firstRanks, rank, rank)
		return len(r.firstRanks) - 1 // the number before it is for any damage that precedes the page
	})
}

// reindex finds the sound pages by their heads, and gives each the rising number that place returns for its first rank. The numbers
// that are skipped stand for the bytes between those pages, and fail their checksums when they are read.
func (f *file) reindex(size int64, place func(rank uint32) int) error {
	f.head, f.starts = headBytes, []int64{0}
	return sift.Pages(f.source, size, maxPageBytes, matchPage, func(page []byte, offset int64) error {
		for number := place(binary.LittleEndian.Uint32(page[4:])); f.pages() < number; {
			f.starts = append(f.starts, offset)
		}
		f.starts = append(f.starts, offset+int64(len(page)))
		return nil
	})
}

// matchPage is a sift.Matcher for pages with a head.
func matchPage(data []byte, offset int64) int {
	if len(data) < headBytes {
		return 0
	}
	size := int(binary.LittleEndian.Uint32(data))
	if size <= headBytes+checksumBytes || size > min(len(data), maxPageBytes) || !sound(offset, data[:size]) {
		return 0
	}
	return size
}

// Remains passes on the points of every sound page whose meters the roster can still name, until visit fails.
func (r *Run) Remains(visit func(*point.Series) error) error {
	var ids rosterCursor
	rows, room := NewRows(r.fields), new(scratch)
	for index := range r.pages() {
		c := &cursor{scratch: room} // a new one does not read ahead, into a bad sector
		from, to, err := c.within(r, index, 0, r.Roster.count)
		for piece := from; disk.UnlessCorrupt(err) == nil && piece < to; piece++ {
			var id []byte
			if id, err = ids.at(r.Roster, c.page.ranks[piece]); err != nil {
				continue
			}
			rows.Resize(0)
			c.page.decode(&rows, piece, piece+1, 0, room)
			rows.Reduce(0)
			if err := visit(&point.Series{Meter: id, Partition: rows.Partitions[0], Times: rows.Times, Values: rows.Values}); err != nil {
				return err
			}
		}
		if err := disk.UnlessCorrupt(err); err != nil {
			return err
		}
	}
	return nil
}
