package block

import (
	"encoding/binary"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Before cluster format 3, summaries were stored in block files too. Those are read until they have been rewritten.

func (summariesShape) kind() uint8 { return 2 }

// read relies on a chunk of summaries lacking only the last fields, which were added after it was written.
func (shape summariesShape) read(d *decoder, s *point.Summaries, chunk *record, sel *point.Selector) error {
	own := chunk.fieldsOf(d.fields).Len()
	shape.reset(s, chunk.key.meter, 0, own)
	if err := shape.decode(&d.Codec, s, chunk.body, chunk.key.time); err != nil {
		return err
	}
	s.Fields = column.Resized(s.Fields, d.width(sel))
	for i := own; i < len(s.Fields); i++ {
		column.SetEmpty(&s.Fields[i], len(s.Times))
	}
	return nil
}

// A chunk with rows of several parts holds two other chunks, whose rows interleave.
var halvesPool = sync.Pool{New: func() any { return new([2]point.Summaries) }}

func (shape summariesShape) decode(c *column.Codec, s *point.Summaries, chunk []byte, firstTime int64) error {
	body, halved := column.CutHalvedHead(chunk)
	if !halved {
		return c.DecodeSummaries(s, chunk, firstTime)
	}
	step, n := binary.Uvarint(body)
	if n <= 0 || len(body) < n+4 || int64(binary.LittleEndian.Uint32(body[n:])) > int64(len(body)-n-4) {
		return column.ErrMalformed
	}
	size, body := binary.LittleEndian.Uint32(body[n:]), body[n+4:]
	halves := halvesPool.Get().(*[2]point.Summaries)
	defer halvesPool.Put(halves)
	for i, half := range [][]byte{body[:size], body[size:]} {
		shape.reset(&halves[i], nil, 0, len(s.Fields))
		if err := c.DecodeSummaries(&halves[i], half, firstTime+int64(i)*int64(step)); err != nil {
			return err
		}
	}
	if len(halves[0].Times)+len(halves[1].Times) != column.Rows(chunk) {
		return column.ErrMalformed
	}
	for at := [2]int{}; len(s.Times) < column.Rows(chunk); {
		i := 0
		if at[0] == len(halves[0].Times) || at[1] < len(halves[1].Times) && halves[1].Times[at[1]] < halves[0].Times[at[0]] {
			i = 1
		}
		shape.extend(s, &halves[i], at[i], at[i]+1)
		at[i]++
	}
	return nil
}
