package trial

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// saltedObject is a file of summaries or points that can be read though no catalog gives its salt.
type saltedObject struct {
	*bytes.Reader
	data []byte // less any history at its end
}

func salted(data []byte) saltedObject {
	return saltedObject{bytes.NewReader(data), data[:int64(len(data))-trail.SizeIn(data)]}
}

// Salt runs the checksum of the file's last page backwards.
func (o saltedObject) Salt() int64 {
	const summaryTrailer, blockTrailer = 10, 8
	if len(o.data) < summaryTrailer {
		return 0
	}
	end := len(o.data) - summaryTrailer
	size := int(binary.LittleEndian.Uint32(o.data[end:]))
	if bytes.HasSuffix(o.data, []byte("WSBK")) {
		end = len(o.data) - blockTrailer
		size = int(binary.LittleEndian.Uint16(o.data[end:]))
	}
	if size < crc32.Size || size > end {
		return 0
	}
	state := ^binary.LittleEndian.Uint32(o.data[end-crc32.Size:])
	for i := end - crc32.Size - 1; i >= end-size; i-- {
		for range 8 {
			top := state >> 31
			state = (state^top*crc32.Castagnoli)<<1 | top
		}
		state ^= uint32(o.data[i])
	}
	return int64(^state - uint32(end-size) - 1)
}
