package block

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/sift"
)

// Remains passes on, in order, the chunks of every sound data page of a file of points, until visit fails. It needs neither the index
// nor the footer. A piece has columns as far as its chunk's last field, and at least the given number.
func Remains(source io.ReaderAt, size int64, fields int, visit func(piece *point.Series) error) error {
	var codec decoder
	var piece point.Series
	return sift.Pages(source, size, maxPageBytes, matchPage, func(page []byte, offset int64) error {
		payload := page[:len(page)-checksumBytes]
		if isIndex(payload, offset) {
			return nil
		}
		for parser := (&pageParser{rest: payload}); len(parser.rest) > 0 && parser.advance(); {
			columns, err := codec.CountColumns(parser.body)
			codec.fields = columns
			if own := ^parser.absent; parser.absent != 0 {
				codec.fields = bits.Len64(uint64(own))
				if columns > own.Len() {
					codec.fields = point.FieldSetSize + columns - own.Len()
				}
			}
			if err != nil || (seriesShape{}).read(&codec, &piece, &parser.record, &point.Selector{Fields: max(fields, codec.fields)}) != nil {
				continue
			}
			if err := visit(&piece); err != nil {
				return err
			}
		}
		return nil
	})
}

// matchPage is a sift.Matcher for pages of records. Once in 2³² records, the bytes after one match its checksum by chance, which would
// cut a sound page short. So an end counts for more if another page follows it.
func matchPage(data []byte, offset int64) int {
	ends := pageEnds(data, offset)
	for i, end := range ends {
		if i == len(ends)-1 || len(pageEnds(data[end:], offset+int64(end))) > 0 {
			return end
		}
	}
	return 0
}

// pageEnds returns the sizes at which data is whole records followed by their checksum.
func pageEnds(data []byte, offset int64) (ends []int) {
	// A page's first record spells out its id, and shares no byte with an earlier one.
	if len(data) < 2 || data[0]&(idRespelt|suffixMask)|1 != newFields || data[1] != 0 {
		return nil
	}
	parser, sum := &pageParser{rest: data}, Checksum(nil, offset)
	// No kind of page takes another record once it has indexPageBytes.
	for start := 0; start < indexPageBytes && len(parser.rest) > 0 && parser.advance() && len(parser.rest) >= checksumBytes; {
		end := len(data) - len(parser.rest)
		if sum = crc32.Update(sum, castagnoli, data[start:end]); sum == binary.LittleEndian.Uint32(parser.rest) {
			ends = append(ends, end+checksumBytes)
		}
		start = end
	}
	return ends
}

// isIndex reports whether a sound page of records points to other pages. Its records then have no partition, and
// each one's body is the place of an earlier page.
func isIndex(payload []byte, offset int64) bool {
	index := &indexPage{offset: offset}
	for parser := (&pageParser{rest: payload}); len(parser.rest) > 0 && parser.advance(); {
		child := index.child(parser.body)
		if rest := len(parser.body) - len(appendSpan(nil, child, false)); parser.partition != 0 || child.size == 0 || rest != 0 && rest != checksumBytes {
			return false
		}
	}
	return true
}
