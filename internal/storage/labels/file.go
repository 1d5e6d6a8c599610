package labels

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const (
	magic = "WSLABEL"
	// A file with no facts has the version that programs before cluster format 5 read.
	plainVersion, factsVersion = 1, 2
	// A file ends with the size and the hash of its index, the magic and the version.
	footerBytes = 8 + 8 + len(magic) + 1
	// A block's chunks are the meters, the dates, and then the values of each label and fact.
	meterChunk, dateChunk, firstLabelChunk = 0, 1, 2
	maxChunks                              = firstLabelChunk + maxColumns
	maxChunkBytes                          = (maxBlockRows + MaxRows) * (1 + max(MaxValueBytes, point.MaxMeterLen))
)

// File is an open file of labels. It is safe for concurrent use.
type File struct {
	Layout

	name   string
	source io.ReaderAt
	blocks []blockRef
}

// blockRef says where some whole meters lie.
type blockRef struct {
	first  string
	rows   int
	offset int64
	chunks []chunkRef
	// longest is the longest interval that its rows declare.
	longest time.Duration
}

type chunkRef struct {
	size int
	hash uint64
}

func (f *File) damaged(offset int64, reason string) error {
	return &disk.CorruptError{Path: f.name, Offset: offset, Reason: reason}
}

// Open reads the index of a file. Here and later, damage gives a *disk.CorruptError.
func Open(source io.ReaderAt, size int64, name string) (*File, error) {
	f, footer := &File{name: name, source: source}, make([]byte, footerBytes)
	end := size - int64(footerBytes)
	if end < 0 {
		return nil, f.damaged(0, "it is too short")
	}
	if _, err := source.ReadAt(footer, end); err != nil {
		return nil, err
	}
	indexBytes := binary.LittleEndian.Uint64(footer)
	if string(footer[16:footerBytes-1]) != magic || indexBytes > uint64(end) {
		return nil, f.damaged(end, "it does not end as a file of labels")
	}
	version := footer[footerBytes-1]
	if version != plainVersion && version != factsVersion {
		return nil, f.damaged(end, fmt.Sprintf("it has format version %d, and this program reads only %d and %d", version, plainVersion, factsVersion))
	}
	index := make([]byte, indexBytes)
	end -= int64(indexBytes)
	if _, err := source.ReadAt(index, end); err != nil {
		return nil, err
	}
	if indexHash(index, source) != binary.LittleEndian.Uint64(footer[8:]) || !f.parseIndex(index, version, end) {
		return nil, f.damaged(end, "its index is corrupt")
	}
	return f, nil
}

// indexHash includes the salt of the file's source or destination. See block.Salted.
func indexHash(index []byte, file any) uint64 {
	return xxhash.Sum64(index) + uint64(block.SaltOf(file))
}

// parseIndex reports whether the index is well formed, and its blocks end at an offset.
func (f *File) parseIndex(index []byte, version byte, end int64) bool {
	r, offset := varint.Reader{Rest: index}, int64(0)
	for range r.Below(MaxLabels + 1) {
		f.Names = append(f.Names, string(r.Bytes()))
	}
	if version == factsVersion {
		for range r.Below(len(factNames) + 1) {
			name := string(r.Bytes())
			if !slices.Contains(factNames, name) || slices.Contains(f.Facts, name) {
				return false
			}
			f.Facts = append(f.Facts, name)
		}
	}
	for len(r.Rest) > 0 {
		b := blockRef{first: string(r.Bytes()), rows: r.Below(maxBlockRows + MaxRows), offset: offset}
		if len(f.Facts) > 0 {
			b.longest = time.Duration(r.Uint())
		}
		for range f.chunks() {
			chunk := chunkRef{r.Below(2 * maxChunkBytes), r.Uint()}
			b.chunks, offset = append(b.chunks, chunk), offset+int64(chunk.size)
		}
		f.blocks = append(f.blocks, b)
	}
	return !r.Bad && offset == end
}

// Memory returns about how many bytes the open file takes.
func (f *File) Memory() int64 {
	return int64(256 + len(f.blocks)*(96+16*f.chunks()))
}

// chunks returns how many each block has.
func (l Layout) chunks() int { return firstLabelChunk + len(l.Names) + len(l.Facts) }

func (b *blockRef) end() int64 {
	end := b.offset
	for _, chunk := range b.chunks {
		end += int64(chunk.size)
	}
	return end
}

// read returns the chunks of some blocks that follow each other, as they are stored.
func (f *File) read(blocks []blockRef) (stored [][][]byte, _ error) {
	data := make([]byte, blocks[len(blocks)-1].end()-blocks[0].offset)
	if _, err := f.source.ReadAt(data, blocks[0].offset); err != nil {
		return nil, err
	}
	stored = make([][][]byte, len(blocks))
	for i, b := range blocks {
		for _, chunk := range b.chunks {
			if xxhash.Sum64(data[:chunk.size]) != chunk.hash {
				return nil, f.damaged(b.offset, "a block fails its checksum")
			}
			stored[i], data = append(stored[i], data[:chunk.size]), data[chunk.size:]
		}
	}
	return stored, nil
}

// stretchBytes is about how much one read of a whole file's blocks fetches. A bucket takes as long for much less.
const stretchBytes = 512 << 10

// readAll visits every block in order.
func (f *File) readAll(run Runner, visit func(index int, stored [][]byte) error) error {
	var stretches [][]blockRef
	for first, next := 0, 1; first < len(f.blocks); next++ {
		if next == len(f.blocks) || f.blocks[next].offset-f.blocks[first].offset >= stretchBytes {
			stretches, first = append(stretches, f.blocks[first:next]), next
		}
	}
	index := 0
	for some := range slices.Chunk(stretches, blocksAtOnce) {
		fetched := make([][][][]byte, len(some))
		if err := run(len(some), func(i int) (err error) {
			fetched[i], err = f.read(some[i])
			return err
		}); err != nil {
			return err
		}
		for _, stored := range slices.Concat(fetched...) {
			if err := visit(index, stored); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

// Check reads the whole file, and holds it against its checksums.
func (f *File) Check(run Runner) error {
	return f.readAll(run, func(int, [][]byte) error { return nil })
}

// A Runner makes so many reads, side by side if it likes.
type Runner = func(reads int, read func(i int) error) error

// InTurn is the Runner for a file that is quick to read.
func InTurn(reads int, read func(i int) error) (err error) {
	for i := 0; i < reads && err == nil; i++ {
		err = read(i)
	}
	return err
}

// markEvery is how many rows lie between the offsets that a chunk keeps.
const markEvery = 16

// chunk is one decoded column of a block: texts, each after a byte with its length.
type chunk struct {
	texts []byte
	marks []uint32
	// tags has a byte of each text's hash, so that a search for one passes many rows at a time. Only labels have them.
	tags []byte
}

// The options are valid, so it cannot fail.
var decoder = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*maxChunkBytes))
	return d
})

func tagOf(text []byte) byte { return byte(xxhash.Sum64(text)) }

// decodeChunk returns nil unless the bytes hold so many rows.
func decodeChunk(stored []byte, rows int, tagged bool) *chunk {
	texts, err := decoder().DecodeAll(stored, nil)
	c, at := &chunk{texts: texts, marks: make([]uint32, 0, rows/markEvery+1)}, 0
	if tagged {
		c.tags = make([]byte, rows)
	}
	for row := range rows {
		if at >= len(texts) || at+1+int(texts[at]) > len(texts) {
			return nil
		}
		if row%markEvery == 0 {
			c.marks = append(c.marks, uint32(at))
		}
		if tagged {
			c.tags[row] = tagOf(texts[at+1:][:texts[at]])
		}
		at += 1 + int(texts[at])
	}
	if err != nil || at != len(texts) {
		return nil
	}
	return c
}

// chunkCursor reads a chunk's rows in any order, and is quickest in rising order.
type chunkCursor struct {
	*chunk
	row, offset int
}

func (c *chunkCursor) at(row int) []byte {
	if uint(row-c.row) >= markEvery {
		c.row, c.offset = row-row%markEvery, int(c.marks[row/markEvery])
	}
	for ; c.row < row; c.row++ {
		c.offset += 1 + int(c.texts[c.offset])
	}
	return c.texts[c.offset+1:][:c.texts[c.offset]]
}

// Cache holds the decoded chunks of any number of files, in bounded memory. It is safe for concurrent use.
type Cache struct {
	chunks *block.LRU[cacheKey, *chunk]
	sieves *block.LRU[cacheKey, sieve]
}

// entryBytes is about what an empty entry of a Cache takes.
const entryBytes = 256

// NewCache returns a Cache of about so many bytes.
func NewCache(bytes int64) *Cache {
	return &Cache{block.NewLRU[cacheKey, *chunk](bytes - bytes/5), block.NewLRU[cacheKey, sieve](bytes / 5)}
}

// Within has the Cache take a share of a Budget in place of its own size.
func (c *Cache) Within(memory *admit.Budget, share float64) {
	c.chunks.Within(memory, "labels", share*4/5)
	c.sieves.Within(memory, "label_sieves", share/5)
}

// cacheKey names a chunk by its content, so that a new version finds those that have not changed.
type cacheKey struct {
	chunkRef
	rows   int
	tagged bool
}

func (b *blockRef) keyOf(chunk int) cacheKey {
	return cacheKey{b.chunks[chunk], b.rows, chunk >= firstLabelChunk}
}
