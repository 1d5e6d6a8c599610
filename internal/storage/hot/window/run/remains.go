package run

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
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

// OpenDamaged is like OpenDamagedRoster, for a run.
func OpenDamaged(source io.ReaderAt, size int64, name string, roster *Roster) (*Run, error) {
	// The index is checked against no roster, since a damaged one may seem shorter than it was.
	r, err := Open(source, size, name, &Roster{count: End})
	if r.Roster = roster; err == nil || disk.UnlessCorrupt(err) != nil {
		return r, err
	}
	r = &Run{file: file{source: source, name: name}, Roster: roster}
	err = r.reindex(size, func(rank uint32) int {
		r.firstRanks = append(r.firstRanks, rank, rank)
		return len(r.firstRanks) - 1 // the number before it is for any damage that precedes the page
	})
	return r, err
}

// reindex finds the sound pages by their heads, and gives each the rising number that place returns for its first rank. The numbers
// that are skipped stand for the bytes between those pages, and fail their checksums when they are read.
func (f *file) reindex(size int64, place func(rank uint32) int) error {
	f.version, f.head, f.starts = unlinkedVersion, headBytes, []int64{0}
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

// Remains calls visit with the points of every sound page whose meters the roster can still name, until visit fails.
// Each series has the given number of fields.
func (r *Run) Remains(fields int, visit func(*point.Series) error) error {
	var ids rosterCursor
	var rows word.Batch
	var unpacker word.Unpacker
	room := new(scratch)
	for index := range r.pages() {
		c := &cursor{scratch: room} // a new one does not read ahead, into a bad sector
		if err := c.load(r, index, End); disk.UnlessCorrupt(err) != nil {
			return err
		} else if err != nil {
			continue
		}
		for _, s := range c.page.sections {
			_, named := s.within(0, r.Roster.count)
			for piece, rank := range s.ranks[:named] {
				rows.Reset()
				s.decode(&rows, piece, piece+1, rank, room)
				rows.Arrange(1, 0, math.MaxInt64)
				id, err := ids.at(r.Roster, rank)
				if err = disk.UnlessCorrupt(err); id != nil && len(rows.Of(0)) > 0 {
					stretch, _ := rows.Cut(0, rows.Of(0))
					err = visit(unpacker.Series(id, &stretch, fields, 0))
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}
