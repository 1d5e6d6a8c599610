package parquetfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"
)

// A file ends with its seal if it has one, its footer, and a tail that gives the footer's length.
const sealBytes, tailBytes, maxFooter = 8, 8, 16 << 20

// ErrUnsound is the error of a footer that is damaged, or that another owner has sealed.
var ErrUnsound = errors.New("the footer is damaged, or another owner's")

// Seal makes Close put a checksum of the owner and the footer in front of the footer, where readers do not look.
// An empty owner makes none.
func (w *Writer) Seal(owner string) { w.owner = owner }

func sealOf(owner string, footer []byte) []byte {
	return binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(append([]byte(owner), footer...)))
}

// ReadFooter returns how many rows a file has, and the text under a key of its metadata. Unless the owner is empty,
// the file must have its seal.
func ReadFooter(source io.ReaderAt, size int64, owner, key string) (rows int64, value string, err error) {
	end, err := readEnd(source, size)
	if err != nil {
		return 0, "", err
	}
	if owner != "" && !bytes.Equal(end[:sealBytes], sealOf(owner, end[sealBytes:len(end)-tailBytes])) {
		return 0, "", ErrUnsound
	}
	defer func() {
		if recover() != nil { // The library panics on some damage.
			err = ErrUnsound
		}
	}()
	file, err := parquet.OpenFile(bytes.NewReader(end), int64(len(end)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.SkipMagicBytes(true))
	if err != nil {
		return 0, "", ErrUnsound
	}
	value, _ = file.Lookup(key)
	return file.NumRows(), value, nil
}

// readEnd returns a file's bytes from the place of its seal on.
func readEnd(source io.ReaderAt, size int64) ([]byte, error) {
	if size < tailBytes {
		return nil, ErrUnsound
	}
	tail := make([]byte, tailBytes)
	if _, err := source.ReadAt(tail, size-tailBytes); err != nil {
		return nil, err
	}
	length := sealBytes + int64(binary.LittleEndian.Uint32(tail)) + tailBytes
	if length > min(size, maxFooter) {
		return nil, ErrUnsound
	}
	end := make([]byte, length)
	_, err := source.ReadAt(end, size-length)
	return end, err
}
