package lines

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
)

const gzipSignature = "\x1f\x8b"

// ErrDamaged means that gzip data does not unpack, or not to what its checksum says.
var ErrDamaged = errors.New("the gzip data is damaged")

// otherFormats are told by the bytes at an offset, and refused.
var otherFormats = []struct {
	offset          int
	signature, name string
}{
	{0, "\x28\xb5\x2f\xfd", "compressed with zstd"},
	{0, "\x50\x2a\x4d\x18", "compressed with zstd"},
	{4, "1AY&SY", "compressed with bzip2"},
	{0, "\xfd7zXZ", "compressed with xz"},
	{0, "\x5d\x00\x00", "compressed with lzma"},
	{0, "LZIP\x01", "compressed with lzip"},
	{0, "\x04\x22\x4d\x18", "compressed with lz4"},
	{0, "\xff\x06\x00\x00", "compressed with snappy"},
	{0, "\x78\x9c", "compressed with zlib"},
	{0, "\x1f\x9d", "compressed with Unix compress"},
	{0, gzipSignature, "compressed with gzip twice"},
	{0, "PK\x03\x04", "a zip archive or an xlsx workbook"},
	{0, "7z\xbc\xaf", "a 7z archive"},
	{0, "Rar!\x1a", "a rar archive"},
	{257, "ustar\x00", "a tar archive"},
	{257, "ustar  \x00", "a tar archive"},
	{0, "\xd0\xcf\x11\xe0", "an xls workbook"},
}

// Unpack returns the text of an input that is plain or gzipped, and reports which. It refuses other formats by name.
func Unpack(in *bufio.Reader) (text *bufio.Reader, gzipped bool, err error) {
	if gzipped = strings.HasPrefix(start(in), gzipSignature); gzipped {
		members, err := gzip.NewReader(in)
		if err != nil {
			return nil, true, explain(err)
		}
		members.Multistream(false)
		in = bufio.NewReaderSize(&gzipText{member: members, packed: in}, in.Size())
	}
	first := start(in)
	for _, format := range otherFormats {
		if strings.HasPrefix(first[min(format.offset, len(first)):], format.signature) {
			return nil, gzipped, fmt.Errorf("it is %s, and only text, Parquet and gzip are read; unpack it, or save it as CSV", format.name)
		}
	}
	return in, gzipped, nil
}

// start returns the first bytes, and waits for only a few of them. An error comes again with the next read.
func start(in *bufio.Reader) string {
	const least, most = 10, 512
	_, _ = in.Peek(least)
	first, _ := in.Peek(min(in.Buffered(), most))
	return string(first)
}

// gzipText is the text of one gzip member after another.
type gzipText struct {
	member *gzip.Reader
	packed *bufio.Reader
	ended  bool
	err    error
}

func (t *gzipText) Read(p []byte) (n int, _ error) {
	for n == 0 && t.err == nil && len(p) > 0 {
		if t.ended {
			t.ended, t.err = false, t.nextMember()
		} else if n, t.err = t.member.Read(p); errors.Is(t.err, io.EOF) {
			t.ended, t.err = true, nil
		}
	}
	return n, explain(t.err)
}

// nextMember passes over the zeros with which tapes and dd fill a last block. Any others may stand for a member that is lost.
func (t *gzipText) nextMember() error {
	for padded := false; ; padded = true {
		if c, err := t.packed.ReadByte(); err != nil {
			return err
		} else if c != 0 && padded {
			return gzip.ErrHeader
		} else if c != 0 {
			break
		}
	}
	_ = t.packed.UnreadByte() // It cannot fail after a read.
	err := t.member.Reset(t.packed)
	t.member.Multistream(false)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func explain(err error) error {
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the gzip data is cut short")
	case errors.Is(err, gzip.ErrChecksum), errors.Is(err, gzip.ErrHeader), errors.As(err, new(flate.CorruptInputError)):
		return fmt.Errorf("%w (%w)", ErrDamaged, err)
	}
	return err
}
