package bulkimport

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	// A sample of the ids makes up to firstBins. Ids that rise beyond all others get a new bin for each binMeters of them.
	firstBins, binMeters = 64, 16 << 10
	// batchBytes is about how much of a bin is written at a time.
	batchBytes = 32 << 10
	// A decimal is coded as its mantissa above scaleBits of scale. Any other value is notDecimal, and then its eight bytes.
	scaleBits, notDecimal = 4, 1<<4 - 1
)

// A row is what Spool.Add takes.
type row = func(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int)

// bins keeps unsorted rows in a temporary file, by range of ids. A large fleet's file in order of time fills a sorter with only a
// few rows of each meter, and those cost several times as much as long runs do. One bin has few meters, and all their rows.
type bins struct {
	file *os.File
	size int64
	// starts has the first id of each bin. The first is empty.
	starts []string
	all    []bin
	last   int // the bin of the last row
	// greatest is the greatest id so far, and risen counts how often it has risen since the last bin began.
	greatest []byte
	risen    int
}

type bin struct {
	written []batch
	// Each pending row is coded against the one before it, and the first against the zero rowKey.
	pending []byte
	rowKey
}

type rowKey struct {
	meter []byte
	time  int64
	tag   int
}

type batch struct {
	offset   int64
	size     int
	checksum uint64
}

// newBins takes a sample of the ids, at least one, and sorts it.
func newBins(sample []string) (*bins, error) {
	file, err := NewTemp()
	if err != nil {
		return nil, err
	}
	slices.Sort(sample)
	starts := make([]string, firstBins)
	for i := 1; i < firstBins; i++ {
		starts[i] = sample[i*len(sample)/firstBins]
	}
	starts = slices.Compact(starts)
	return &bins{file: file, starts: starts, all: make([]bin, len(starts)), greatest: []byte(sample[len(sample)-1])}, nil
}

func (b *bins) binOf(meter []byte) *bin {
	if next := b.last + 1; string(meter) < b.starts[b.last] || next < len(b.starts) && string(meter) >= b.starts[next] {
		b.last = sort.Search(len(b.starts), func(i int) bool { return b.starts[i] > string(meter) }) - 1
	}
	if b.last == len(b.all)-1 && string(meter) > string(b.greatest) {
		b.greatest = append(b.greatest[:0], meter...)
		if b.risen++; b.risen == binMeters {
			b.starts, b.all, b.last, b.risen = append(b.starts, string(meter)), append(b.all, bin{}), b.last+1, 0
		}
	}
	return &b.all[b.last]
}

func (b *bins) add(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) error {
	to, shared := b.binOf(meter), 0
	for shared < min(len(meter), len(to.meter)) && meter[shared] == to.meter[shared] {
		shared++
	}
	coded := binary.AppendUvarint(to.pending, uint64(shared))
	coded = append(binary.AppendUvarint(coded, uint64(len(meter)-shared)), meter[shared:]...)
	coded = binary.AppendVarint(binary.AppendVarint(coded, time-to.time), int64(tag-to.tag))
	coded = binary.AppendUvarint(coded, uint64(fields))
	for _, v := range values {
		if mantissa, scale, ok := v.Decimal(); ok {
			coded = binary.AppendUvarint(coded, varint.Zigzag(mantissa)<<scaleBits|uint64(scale))
		} else {
			coded = binary.LittleEndian.AppendUint64(append(coded, notDecimal), uint64(v))
		}
	}
	to.pending, to.rowKey = coded, rowKey{append(to.meter[:shared], meter[shared:]...), time, tag}
	if len(coded) < batchBytes {
		return nil
	}
	return b.write(to)
}

func (b *bins) write(from *bin) error {
	coded, offset := from.pending, b.size
	from.written = append(from.written, batch{offset, len(coded), xxhash.Sum64(coded)})
	from.pending, from.rowKey, b.size = coded[:0], rowKey{meter: from.meter[:0]}, offset+int64(len(coded))
	if _, err := b.file.WriteAt(coded, offset); err != nil {
		return explainTemp(err)
	}
	return nil
}

// replay gives the rows of one bin to take, in the order in which they came. It ends with the first error of stopped.
func (b *bins) replay(from *bin, take row, stopped func() error) error {
	var coded []byte
	for _, next := range from.written {
		if err := stopped(); err != nil {
			return err
		}
		coded = slices.Grow(coded[:0], next.size)[:next.size]
		if _, err := b.file.ReadAt(coded, next.offset); err != nil {
			return explainTemp(err)
		} else if xxhash.Sum64(coded) != next.checksum {
			return explainTemp(errors.New("a temporary file of rows fails its checksum"))
		}
		decodeRows(coded, take)
	}
	decodeRows(from.pending, take)
	return nil
}

func decodeRows(coded []byte, take row) {
	var key rowKey
	var room [point.MaxFields]point.Value
	for r := (varint.Reader{Rest: coded}); len(r.Rest) > 0; {
		shared := r.Uint()
		key.meter = append(key.meter[:shared], r.Bytes()...)
		key.time += r.Int()
		key.tag += int(r.Int())
		fields := point.FieldSet(r.Uint())
		values := room[:fields.Len()]
		for i := range values {
			if code := r.Uint(); code == notDecimal {
				values[i] = point.Value(binary.LittleEndian.Uint64(r.Take(8)))
			} else {
				values[i] = point.FromReduced(varint.Unzigzag(code>>scaleBits), int(code&notDecimal))
			}
		}
		take(key.meter, key.time, fields, values, key.tag)
	}
}
