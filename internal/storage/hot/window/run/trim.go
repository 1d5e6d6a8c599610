package run

import (
	"cmp"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// WriteFrom writes a run of the same roster with the rows that are stamped from some time on. There must be some.
func (r *Run) WriteFrom(out io.Writer, from int64) error {
	type place struct {
		rank           uint32
		section, piece int
	}
	var places []place
	var rows word.Batch
	w, c := NewWriter(out, r.Roster.Len()), &cursor{scratch: new(scratch)}
	for index := range r.pages() {
		if err := c.load(r, index, End); err != nil {
			return err
		}
		places = places[:0]
		for section, s := range c.page.sections {
			_, named := s.within(0, r.Roster.count)
			for piece, rank := range s.ranks[:named] {
				places = append(places, place{rank, section, piece})
			}
		}
		slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.rank, b.rank) })
		for _, at := range places {
			rows.Reset()
			c.page.sections[at.section].decode(&rows, at.piece, at.piece+1, at.rank, c.scratch)
			for i := range rows.Pieces {
				p := &rows.Pieces[i]
				words := rows.WordsOf(p)
				for len(words) > 0 && p.Time(words[0]) < from {
					words = words[p.Words:]
				}
				if len(words) > 0 {
					w.Add(at.rank, p.Partition, p.Frame, words)
				}
			}
		}
		if w.encoder.rows > 0 {
			w.endPage()
		}
	}
	return w.Close()
}

// OpenBounds opens a run without its roster. Only its First, Last and Fields may be used.
func OpenBounds(source io.ReaderAt, size int64, name string) (*Run, error) {
	return Open(source, size, name, &Roster{count: End})
}
