package blocktest

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// WriteLegacy writes the plainest block file that holds some summaries, as segments did before cluster format 3. It has one data page,
// with a chunk for each piece, and its bytes are those of docs/formats/blocks.md.
func WriteLegacy(out io.Writer, rows point.Cursor[point.Summaries], keys point.KeyRange) (block.Info, error) {
	const kind, levels, version = 2, 1, 4
	var data, root page
	var codec column.Codec
	info := block.Info{From: math.MaxInt64}
	var firstMeter string
	var firstTime int64
	err := block.Each(rows, func(s *point.Summaries) error {
		if !keys.Contains(s.Meter) {
			return nil
		}
		if info.Rows == 0 {
			firstMeter, firstTime = string(s.Meter), s.Times[0]
		}
		data.add(string(s.Meter), s.Times[0], codec.AppendSummaries(nil, s))
		info.Fields, info.Rows = len(s.Fields), info.Rows+int64(len(s.Times))
		info.From, info.To = min(info.From, s.Times[0]), max(info.To, s.Times[len(s.Times)-1]+1)
		return nil
	})
	if err != nil {
		return info, err
	}
	file := appendPage(nil, data.bytes)
	root.add(firstMeter, firstTime, binary.AppendUvarint([]byte{0}, uint64(len(file))))
	file = appendPage(file, root.bytes)
	footer := []byte{kind, byte(info.Fields), levels}
	for _, n := range []int64{info.Rows, info.From, info.To} {
		footer = binary.LittleEndian.AppendUint64(footer, uint64(n))
	}
	footer = binary.LittleEndian.AppendUint32(footer, uint32(len(root.bytes)+checksumBytes))
	file = append(appendPage(file, footer), byte(len(footer)+checksumBytes), 0, version, 0, 'W', 'S', 'B', 'K')
	info.Size = int64(len(file))
	_, err = out.Write(file)
	return info, err
}

const checksumBytes = 4

func appendPage(file, payload []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(file, payload...), block.Checksum(payload, int64(len(file))))
}

// page is records that each spell out their id, and give their step in time in nanoseconds.
type page struct {
	bytes []byte
	time  int64
}

func (p *page) add(meter string, time int64, body []byte) {
	const respeltWithNanoseconds = 0xd0
	p.bytes = binary.AppendVarint(append(append(p.bytes, respeltWithNanoseconds, 0, byte(len(meter))), meter...), time-p.time)
	p.bytes, p.time = append(binary.AppendUvarint(p.bytes, uint64(len(body))), body...), time
}
