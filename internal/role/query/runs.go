package query

import (
	"encoding/binary"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// The kinds of run in a page's body.
const (
	runOfPoints = iota
	runOfSummaries
	// A chunk of one row is nearly all headers, and most questions about many meters have one row for each.
	onePoint
	oneSummary
)

// rowCodec writes and reads the runs in a page's body.
type rowCodec struct {
	column.Codec
	chunk []byte
	part  Rows
}

// runRows is the most rows that a run of so many fields has in a page, so that a decoded run stays small however wide it is.
func runRows(fields int) int { return min(column.MaxRows, 8*column.MaxRows/fields) }

// appendRows appends rows of so many fields, as one run or more.
func (c *rowCodec) appendRows(dst []byte, r *Rows, fields int) []byte {
	most := runRows(fields)
	if len(r.Times) <= most {
		return c.appendRun(dst, r)
	}
	for from := 0; from < len(r.Times); from += most {
		dst = c.appendRun(dst, c.part.view(r, from, min(from+most, len(r.Times))))
	}
	return dst
}

func (c *rowCodec) appendRun(dst []byte, r *Rows) []byte {
	kind := int64(runOfSummaries)
	switch {
	case len(r.Times) == 1 && r.Raw():
		kind, c.chunk = onePoint, c.chunk[:0]
		for _, values := range r.Values {
			c.chunk = appendValue(c.chunk, values[0])
		}
	case len(r.Times) == 1:
		kind, c.chunk = oneSummary, appendInts(c.chunk[:0], r.Counts[0])
		for i := range r.Fields {
			f := &r.Fields[i]
			c.chunk = appendValue(appendValue(appendValue(appendInts(c.chunk, f.Counts[0]), f.Min[0]), f.Max[0]), f.Sum[0])
		}
	case r.Raw():
		kind, c.chunk = runOfPoints, c.AppendSeries(c.chunk[:0], &point.Series{Times: r.Times, Values: r.Values})
	default:
		c.chunk = c.AppendSummaries(c.chunk[:0], &r.Summaries)
	}
	return appendText(appendText(appendInts(dst, kind, r.Times[0]), r.Meter), c.chunk)
}

// run is a run of rows that has not been decoded.
type run struct {
	kind, time   int64
	meter, chunk []byte
}

func (r *run) raw() bool { return r.kind == runOfPoints || r.kind == onePoint }

// cutRun returns the first run of a page's body, and the rest.
func cutRun(body []byte) (first run, rest []byte, _ error) {
	p := parser{varint.Reader{Rest: body}}
	first = run{p.Int(), p.Int(), p.text(), p.text()}
	if p.Bad {
		return run{}, nil, errMalformed
	}
	return first, p.Rest, nil
}

// decodeRows fills r with a run.
func (c *rowCodec) decodeRows(r *Rows, from *run, fields int) error {
	r.reset(from.meter, fields)
	switch from.kind {
	case runOfPoints:
		series := point.Series{Times: r.Times, Values: column.Resized(r.Values, fields)}
		err := c.DecodeSeries(&series, from.chunk, from.time, 0)
		r.Times, r.Values = series.Times, series.Values
		return err
	case runOfSummaries:
		return c.DecodeSummaries(&r.Summaries, from.chunk, from.time)
	case onePoint, oneSummary:
		r.Times = append(r.Times, from.time)
		return decodeRow(r, from.chunk, from.kind == onePoint)
	}
	return errMalformed
}

// decodeRow gives an empty r all but the time of its one row.
func decodeRow(r *Rows, row []byte, raw bool) error {
	p := parser{varint.Reader{Rest: row}}
	if raw {
		r.Values = column.Resized(r.Values, len(r.Fields))
		for f := range r.Values {
			r.Values[f] = append(r.Values[f][:0], p.value())
		}
	} else {
		r.Counts = append(r.Counts, p.Int())
		for i := range r.Fields {
			f := &r.Fields[i]
			f.Counts, f.Min = append(f.Counts, p.Int()), append(f.Min, p.value())
			f.Max, f.Sum = append(f.Max, p.value()), append(f.Sum, p.value())
		}
	}
	if p.Bad || len(p.Rest) > 0 {
		return errMalformed
	}
	return nil
}

// A value is an int whose low bits are a decimal's scale or one of these, and whose other bits are its mantissa.
const (
	scaleBits    = 4
	missingValue = point.MaxScale + 1
	otherValue   = point.MaxScale + 2 // its float64 follows
)

func appendValue(dst []byte, v point.Value) []byte {
	if mantissa, scale, ok := v.Decimal(); ok {
		return binary.AppendVarint(dst, mantissa<<scaleBits|int64(scale))
	}
	if v == point.Missing {
		return binary.AppendVarint(dst, missingValue)
	}
	return binary.LittleEndian.AppendUint64(binary.AppendVarint(dst, otherValue), uint64(v))
}

func (p *parser) value() point.Value {
	switch n := p.Int(); {
	case n&(1<<scaleBits-1) <= point.MaxScale:
		return point.FromReduced(n>>scaleBits, int(n&(1<<scaleBits-1)))
	case n == missingValue:
		return point.Missing
	case n == otherValue && len(p.Rest) >= 8:
		if bits := binary.LittleEndian.Uint64(p.Take(8)); !math.IsNaN(math.Float64frombits(bits)) {
			return point.Value(bits)
		}
	}
	p.Fail()
	return point.Missing
}
