package run

import (
	"io"
	"math"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/bloom"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	rosterMagic   = "WSRO"
	rosterPageIDs = 128
	// maxFilteredIDs is the size up to which a roster has a filter. Most look-ups in a larger one succeed.
	maxFilteredIDs = 1 << 20
)

// End is the rank after all meters.
const End = math.MaxUint32

// WriteRoster writes the ids that next yields, in rising order, up to a nil one.
func WriteRoster(out io.Writer, next func() []byte) error {
	w := newFileWriter(out)
	var hashes []uint64
	count, page := 0, make([]byte, 0, rosterPageIDs*16)
	for id := next(); id != nil && w.err == nil; page = page[:0] {
		first, previous := id, id[:0]
		for end := count + rosterPageIDs; id != nil && count < end; previous, id = id, next() {
			shared := point.SharedPrefix(id, previous)
			page = append(append(page, byte(shared), byte(len(id)-shared)), id[shared:]...)
			if count++; count <= maxFilteredIDs {
				hashes = append(hashes, xxhash.Sum64(id))
			}
		}
		w.addPage(page, uint32(w.pages)*rosterPageIDs)
		w.index = append(append(w.index, byte(len(first))), first...)
	}
	if count > maxFilteredIDs {
		hashes = nil
	}
	return w.close(rosterMagic, bloom.Of(hashes), uint64(count))
}

// Roster reads a roster. It is safe for concurrent use.
type Roster struct {
	file
	count     uint32
	firstIDs  []byte // of each page, end to end
	firstEnds []uint32
}

// OpenRoster reads the index of a roster. The name is for errors.
func OpenRoster(source io.ReaderAt, size int64, name string) (*Roster, error) {
	r := &Roster{file: file{source: source, name: name}, firstEnds: []uint32{0}}
	return r, r.open(size, rosterMagic, maxPageBytes, func(d *varint.Reader) {
		if length := d.Take(1); length != nil {
			r.firstIDs = append(r.firstIDs, d.Take(int(length[0]))...)
		}
		r.firstEnds = append(r.firstEnds, uint32(len(r.firstIDs)))
	}, func(d *varint.Reader) bool {
		r.count = uint32(d.Below(End))
		return (int(r.count)+rosterPageIDs-1)/rosterPageIDs == r.pages()
	})
}

// Len returns the number of ids.
func (r *Roster) Len() int { return int(r.count) }

// Memory returns about how many bytes the Roster holds.
func (r *Roster) Memory() int64 { return r.memory() + int64(len(r.firstIDs)+4*len(r.firstEnds)) }

// pageOf returns the last page that begins at or before an id, or -1.
func (r *Roster) pageOf(id []byte) int {
	return sort.Search(r.pages(), func(page int) bool {
		return string(r.firstIDs[r.firstEnds[page]:r.firstEnds[page+1]]) > string(id)
	}) - 1
}

// rosterCursor reads the ids of rosters.
type rosterCursor struct {
	pages  pageReader
	roster *Roster
	next   uint32 // the rank of the first id in rest
	rest   []byte // of the page
	length int
	id     [point.MaxMeterLen]byte
}

// try is pageReader.try.
func (c *rosterCursor) try(r *Roster, page int) bool {
	c.roster = nil
	return page < 0 || c.pages.try(&r.file, page)
}

// at returns the id of a rank below the roster's count, which is valid until the next call.
func (c *rosterCursor) at(r *Roster, rank uint32) ([]byte, error) {
	page := rank / rosterPageIDs
	if r != c.roster || c.next <= page*rosterPageIDs || c.next > rank+1 {
		c.roster = nil
		rest, err := c.pages.read(&r.file, int(page))
		if err != nil {
			return nil, err
		}
		c.roster, c.rest, c.next, c.length = r, rest, page*rosterPageIDs, 0
	}
	for ; c.next <= rank; c.next++ {
		shared, suffix, rest := cutID(c.rest)
		if suffix == nil || shared > c.length {
			return nil, r.corrupt(r.starts[page], "an id makes no sense")
		}
		c.length, c.rest = shared+copy(c.id[shared:], suffix), rest
	}
	return c.id[:c.length], nil
}

// seek returns the rank of the first id that is not below the given one, and whether it is that one.
func (c *rosterCursor) seek(r *Roster, id []byte) (rank uint32, found bool, err error) {
	after := r.pageOf(id) + 1
	if after == 0 {
		return 0, false, nil
	}
	c.roster = nil
	rest, err := c.pages.read(&r.file, after-1)
	if err != nil {
		return 0, false, err
	}
	// The ids so far are below the given one, and the last agrees with it for matched bytes. So an id that
	// shares more than that with the last is below it too, and one that shares less is above.
	matched, end := 0, min(uint32(after)*rosterPageIDs, r.count)
	for rank = uint32(after-1) * rosterPageIDs; rank < end; rank++ {
		shared, suffix, following := cutID(rest)
		switch rest = following; {
		case suffix == nil:
			return 0, false, r.corrupt(r.starts[after-1], "an id makes no sense")
		case shared < matched:
			return rank, false, nil
		case shared == matched && string(suffix) >= string(id[matched:]):
			return rank, string(suffix) == string(id[matched:]), nil
		case shared == matched:
			matched += point.SharedPrefix(suffix, id[matched:])
		}
	}
	return rank, false, nil
}

// ranks returns the ranks of a range of ids.
func (c *rosterCursor) ranks(r *Roster, keys point.KeyRange) (low, high uint32, err error) {
	low, _, err = c.seek(r, []byte(keys.Start))
	if high = r.count; keys.End != "" && err == nil {
		high, _, err = c.seek(r, []byte(keys.End))
	}
	return low, high, err
}

// cutID takes one id from the rest of a page. The suffix is nil if there is none.
func cutID(page []byte) (shared int, suffix, rest []byte) {
	if len(page) < 2 || 2+int(page[1]) > len(page) || int(page[0])+int(page[1]) > point.MaxMeterLen {
		return 0, nil, nil
	}
	return int(page[0]), page[2 : 2+int(page[1])], page[2+int(page[1]):]
}
