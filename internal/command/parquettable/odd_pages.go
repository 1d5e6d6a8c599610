package parquettable

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Two writers make pages that the library cannot be left to read, so their columns are read here, with its decoders.
//
//   - fastparquet ends each page of the format's first version with 8 zeros. The library refuses those after 96-bit times, and prints a
//     warning for them after text.
//   - DuckDB takes the deltas of 32-bit numbers in 64 bits. The library makes other numbers of any that need over 32, with no error.

const paddingBytes = 8

// oddChunk reads the pages of such a column in one row group.
type oddChunk struct {
	pages    *bufio.Reader
	codec    compress.Codec
	kind     format.Type
	encoding format.Encoding
	optional bool
}

// openOdd returns nil for a chunk that the library can read.
func openOdd(file *parquet.File, chunk *format.ColumnMetaData, optional bool) *oddChunk {
	c := &oddChunk{codec: parquet.LookupCompressionCodec(chunk.Codec), kind: chunk.Type, encoding: format.Plain, optional: optional}
	if chunk.Type == format.Int32 && strings.HasPrefix(file.Metadata().CreatedBy, "DuckDB") {
		c.encoding = format.DeltaBinaryPacked
	} else if !strings.HasPrefix(file.Metadata().CreatedBy, "fastparquet") || chunk.Type != format.Int96 && chunk.Type != format.ByteArray {
		return nil
	}
	pages := func() *bufio.Reader {
		return bufio.NewReader(io.NewSectionReader(file, chunk.DataPageOffset, chunk.TotalCompressedSize))
	}
	if first, err := readHeader(pages()); err != nil || !c.reads(&first) {
		return nil
	}
	c.pages = pages()
	return c
}

func (c *oddChunk) reads(page *format.PageHeader) bool {
	return page.Type == format.DataPage && page.DataPageHeader.V.Encoding == c.encoding
}

func readHeader(pages *bufio.Reader) (header format.PageHeader, err error) {
	err = thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages)).Decode(&header)
	return header, err
}

var errShortPage = errors.New("a page has fewer values than its header says")

// readPage returns the values of the next page.
func (c *oddChunk) readPage() ([]parquet.Value, error) {
	header, err := readHeader(c.pages)
	if err != nil {
		return nil, err
	}
	if !c.reads(&header) {
		return nil, errors.New("a page has another form than the first")
	}
	page, err := io.ReadAll(io.LimitReader(c.pages, int64(header.CompressedPageSize)))
	if err != nil {
		return nil, err
	}
	if page, err = c.codec.Decode(nil, page); err != nil {
		return nil, err
	}
	count := int(header.DataPageHeader.V.NumValues)
	var present []byte
	if c.optional {
		end := 4 + binary.LittleEndian.Uint32(page)
		if present, err = (&rle.Encoding{BitWidth: 1}).DecodeLevels(nil, page[4:end]); err != nil {
			return nil, err
		}
		page, present = page[end:], present[:count:len(present)]
	}
	stored, err := c.decode(page)
	switch {
	case err != nil:
		return nil, err
	case !c.optional && len(stored) != count:
		return nil, errShortPage
	case !c.optional:
		return stored, nil
	}
	values := make([]parquet.Value, count)
	for i := range values {
		if present[i] == 0 {
			continue
		} else if len(stored) == 0 {
			return nil, errShortPage
		}
		values[i], stored = stored[0], stored[1:]
	}
	return values, nil
}

func (c *oddChunk) decode(page []byte) (values []parquet.Value, _ error) {
	if c.kind == format.Int32 {
		numbers, err := parquet.DeltaBinaryPacked.DecodeInt64(nil, page)
		for _, n := range numbers {
			values = append(values, parquet.Int32Value(int32(n)))
		}
		return values, err
	}
	plain := page[:len(page)-paddingBytes]
	if c.kind == format.Int96 {
		times, err := parquet.Plain.DecodeInt96([]deprecated.Int96{}, plain)
		for _, time := range times {
			values = append(values, parquet.Int96Value(time))
		}
		return values, err
	}
	texts, offsets, err := parquet.Plain.DecodeByteArray(nil, plain, nil)
	for i := 1; i < len(offsets); i++ {
		values = append(values, parquet.ByteArrayValue(texts[offsets[i-1]:offsets[i]]))
	}
	return values, err
}
