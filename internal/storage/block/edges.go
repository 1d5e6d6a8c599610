package block

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A bucket holds its start and not its end, and a PromQL window the reverse. So a point that is stamped exactly at a bucket's
// start has a row of its own. Buckets begin at whole milliseconds, and the nanoseconds of a row's time say what it holds.

// Part is which of a bucket's points a summary holds.
type Part int64

// The parts. A bucket has either a Whole, or an Edge, a Rest or both.
const (
	Whole Part = iota // all, and it is not known whether one is at the start
	Edge              // the one at the start
	Rest              // those after the start
)

// PartAt returns the start of the bucket whose summary is stored at a time, and the part that it holds.
func PartAt(t int64) (start int64, _ Part) {
	start = point.AlignDown(t, int64(time.Millisecond))
	return start, Part(t - start)
}

func partOf(t int64) Part {
	_, part := PartAt(t)
	return part
}

// WholeBuckets adds up the parts of each bucket, which must be in one piece. Closing the result closes the source.
func WholeBuckets(source point.Cursor[point.Summaries]) point.Cursor[point.Summaries] {
	return &wholeBuckets{Cursor: source}
}

type wholeBuckets struct {
	point.Cursor[point.Summaries]
	out point.Summaries
}

// Next implements point.Cursor.
func (w *wholeBuckets) Next() (*point.Summaries, error) {
	in, err := w.Cursor.Next()
	if in == nil || in.Times[0] == point.Milestone {
		return in, err
	}
	out, shape := &w.out, summariesShape{}
	shape.reset(out, in.Meter, 0, len(in.Fields))
	paired := func(i int) bool { return i+1 < len(in.Times) && in.Times[i+1]-in.Times[i] == int64(Rest-Edge) }
	for from, to := 0, 0; to < len(in.Times); from = to {
		for to < len(in.Times) && !paired(to) {
			to++
		}
		if to > from {
			shape.extend(out, in, from, to)
			continue
		}
		to += 2
		out.Times, out.Counts = append(out.Times, in.Times[from]), append(out.Counts, in.Counts[from]+in.Counts[from+1])
		for f := range in.Fields {
			var total Total
			total.AddSummaries(&in.Fields[f], from, to)
			total.AppendTo(&out.Fields[f])
		}
	}
	for i, t := range out.Times {
		out.Times[i], _ = PartAt(t)
	}
	return out, err
}

// Edges and rests are each regular, but not in turn. So a chunk with rows of several parts is coded as two.

var halvesPool = sync.Pool{New: func() any { return new([2]point.Summaries) }}

func (shape summariesShape) encode(c *column.Codec, dst []byte, s *point.Summaries) []byte {
	halves := halvesPool.Get().(*[2]point.Summaries)
	defer halvesPool.Put(halves)
	like, unlike := &halves[0], &halves[1]
	shape.reset(like, nil, 0, len(s.Fields))
	shape.reset(unlike, nil, 0, len(s.Fields))
	for i, t := range s.Times {
		if partOf(t) == partOf(s.Times[0]) {
			shape.extend(like, s, i, i+1)
		} else {
			shape.extend(unlike, s, i, i+1)
		}
	}
	if len(unlike.Times) == 0 {
		return c.AppendSummaries(dst, s)
	}
	dst = binary.AppendUvarint(column.AppendHalvedHead(dst, len(s.Times)), uint64(unlike.Times[0]-s.Times[0]))
	sizeAt := len(dst)
	dst = c.AppendSummaries(append(dst, 0, 0, 0, 0), like)
	binary.LittleEndian.PutUint32(dst[sizeAt:], uint32(len(dst)-sizeAt-4))
	return c.AppendSummaries(dst, unlike)
}

func (shape summariesShape) decode(c *column.Codec, s *point.Summaries, chunk []byte, firstTime int64, _ *point.Selector) error {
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

func (summariesShape) leads(t int64) bool { return partOf(t) == Edge }

func (summariesShape) versionOf(chunk record) uint16 {
	if _, halved := column.CutHalvedHead(chunk.body); halved || partOf(chunk.key.time) != Whole {
		return partedVersion
	}
	return plainVersion
}
