package parquetfile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/parquet-go/parquet-go/hashprobe"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The library's own writer takes one boxed cell at a time, which costs several times as much as all the rest of an export
// (journal/bulk-export.md). So this file hands whole columns to the library's encoders, and lays out the pages itself.

// maxDictionary is the most distinct numbers that a dictionary has, so that its table stays in the processor's cache.
const maxDictionary = 1 << 15

var codec = &zstd.Codec{Level: zstd.SpeedFastest}

// encoder turns a column of a row group into a column chunk: perhaps a dictionary, and then one page of data.
type encoder struct {
	table    *hashprobe.Uint64Table
	indexes  []int32
	distinct []uint64

	page, scratch []byte

	// These are the last chunk and its description.
	chunk []byte
	meta  format.ColumnMetaData
	err   error
}

var encoders = sync.Pool{New: func() any { return &encoder{table: hashprobe.NewUint64Table(0, 0.85)} }}

// encode sets the chunk of a column, which will lie at an offset in the file. It overwrites the column's words.
func (e *encoder) encode(c *column, rows int, offset int64) error {
	e.chunk, e.err, e.meta = e.chunk[:0], nil, format.ColumnMetaData{
		Type: c.physical(), Encoding: []format.Encoding{format.RLE, format.Plain}, PathInSchema: []string{c.name}, Codec: format.Zstd,
		NumValues: int64(rows), Statistics: format.Statistics{NullCount: int64(rows - len(c.words))},
	}
	header := format.DataPageHeader{NumValues: int32(rows), Encoding: format.Plain, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE}
	if entries := e.setDictionary(c); entries > 0 {
		e.addPage(format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: int32(entries)})})
		header.Encoding, e.meta.Encoding, e.meta.DictionaryPageOffset = format.RLEDictionary, append(e.meta.Encoding, format.RLEDictionary), offset
		packed, err := parquet.RLEDictionary.EncodeInt32(e.scratch, e.indexes)
		e.page, e.scratch, e.err = append(appendLevels(e.page[:0], c.runs), packed...), packed, errors.Join(e.err, err)
	} else {
		e.page = e.appendPlain(appendLevels(e.page[:0], c.runs), c.words)
	}
	// fastparquet cannot read all pages of version 2.
	header.Statistics, e.meta.DataPageOffset = e.meta.Statistics, offset+int64(len(e.chunk))
	e.addPage(format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(header)})
	return e.err
}

// addPage compresses the page, and appends it to the chunk.
func (e *encoder) addPage(header format.PageHeader) {
	body, compressErr := codec.Encode(e.scratch, e.page)
	header.UncompressedPageSize, header.CompressedPageSize, header.CRC = int32(len(e.page)), int32(len(body)), int32(crc32.ChecksumIEEE(body))
	head, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
	e.chunk, e.scratch, e.err = append(append(e.chunk, head...), body...), body, errors.Join(e.err, compressErr, err)
	e.meta.TotalUncompressedSize, e.meta.TotalCompressedSize = e.meta.TotalUncompressedSize+int64(len(head)+len(e.page)), int64(len(e.chunk))
}

// setDictionary sets the page to the column's distinct values, and the indexes to each cell's place among them. It returns how
// many there are, or 0 if the column is better off with no dictionary.
func (e *encoder) setDictionary(c *column) int {
	e.page, e.indexes = e.page[:0], slices.Grow(e.indexes[:0], len(c.words))[:len(c.words)]
	if len(c.texts) > 0 {
		for i, word := range c.words {
			e.indexes[i] = int32(word)
		}
		for _, text := range c.texts {
			e.page = append(binary.LittleEndian.AppendUint32(e.page, uint32(len(text))), text...)
		}
		e.meta.Statistics.MinValue, e.meta.Statistics.MaxValue = []byte(slices.Min(c.texts)), []byte(slices.Max(c.texts))
		return len(c.texts)
	}
	if e.meta.Type == format.Boolean || !e.findDistinct(c.words) {
		return 0
	}
	e.page = e.appendPlain(e.page, e.distinct)
	return len(e.distinct)
}

// findDistinct sets the distinct words and the indexes, unless there are too many for a dictionary to pay.
func (e *encoder) findDistinct(words []uint64) bool {
	const batch = 2048
	e.table.Reset()
	distinct, indexes, most := e.distinct[:0], e.indexes, min(maxDictionary, len(words)*3/4)
	for part := range slices.Chunk(words, batch) {
		// The table numbers the words in the order in which it first sees them.
		e.table.Probe(part, indexes[:len(part)])
		if e.table.Len() > most {
			return false
		}
		for i, known := 0, e.table.Len(); len(distinct) < known; i++ {
			if int(indexes[i]) == len(distinct) {
				distinct = append(distinct, part[i])
			}
		}
		e.distinct, indexes = distinct, indexes[len(part):]
	}
	return len(words) > 0
}

// appendLevels appends the definition levels, which say which cells are null.
func appendLevels(dst []byte, runs []int) []byte {
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0)
	for i, cells := range runs {
		if cells > 0 {
			dst = append(binary.AppendUvarint(dst, uint64(cells)<<1), byte(1-i%2))
		}
	}
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

// appendPlain appends words in the plain encoding, and notes their extremes in the chunk's description. It overwrites them.
func (e *encoder) appendPlain(dst []byte, words []uint64) []byte {
	if len(words) == 0 {
		return dst
	}
	var extremes [2]uint64
	switch e.meta.Type {
	case format.Boolean:
		start := len(dst)
		dst = append(dst, make([]byte, (len(words)+7)/8)...)
		for i, word := range words {
			dst[start+i/8] |= byte(word) << (i % 8)
		}
		return dst
	case format.Double:
		extremes = toDoubles(words)
	default:
		least, greatest := bulk.Extremes(words)
		extremes = [2]uint64{uint64(least), uint64(greatest)}
	}
	e.meta.Statistics.MinValue, e.meta.Statistics.MaxValue = appendWords(nil, extremes[:1]), appendWords(nil, extremes[1:])
	return appendWords(dst, words)
}

func appendWords(dst []byte, words []uint64) []byte {
	dst = slices.Grow(dst, 8*len(words))
	for _, word := range words {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return dst
}

// toDoubles turns Values into the bits of their floats, and returns those of the least and the greatest. As Parquet demands, a
// least of zero is given as -0, and a greatest as 0.
func toDoubles(words []uint64) [2]uint64 {
	least, greatest := math.Inf(1), math.Inf(-1)
	for i, word := range words {
		f := point.Value(word).Float()
		if words[i] = math.Float64bits(f); f < least || f > greatest {
			least, greatest = min(least, f), max(greatest, f)
		}
	}
	if least == 0 {
		least = point.NegativeZero.Float()
	}
	if greatest == 0 {
		greatest = 0
	}
	return [2]uint64{math.Float64bits(least), math.Float64bits(greatest)}
}
