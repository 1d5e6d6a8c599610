package query

import (
	"encoding/binary"
	"math"
	"slices"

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

	// withLabels is added to the kind of a run whose chunk begins with its Labels, as a text.
	withLabels = 0x80
)

// rowCodec writes and reads the runs in a page's body.
type rowCodec struct {
	column.Codec
	chunk, labelled []byte
	part            Rows
	// own shares the columns of the fields that a run has.
	own Rows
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

// appendRun writes the set of the fields that the rows have, and only those. The posted times of changes may follow the last
// possible field, and are then in no set.
func (c *rowCodec) appendRun(dst []byte, r *Rows) []byte {
	if len(r.Times) == 1 && r.Raw() {
		return c.appendPoint(dst, r)
	}
	kind, fields := byte(runOfSummaries), r.OwnFields()
	c.chunk = binary.AppendUvarint(c.chunk[:0], uint64(fields))
	switch {
	case len(r.Times) == 1:
		kind, c.chunk = oneSummary, appendInts(c.chunk, r.Counts[0])
		for i := range fields.All() {
			f := &r.Fields[i]
			c.chunk = appendValue(appendValue(appendValue(appendInts(c.chunk, f.Counts[0]), f.Min[0]), f.Max[0]), f.Sum[0])
		}
	case r.Raw():
		c.own.Values = among(c.own.Values, r.Values, fields)
		kind, c.chunk = runOfPoints, c.AppendSeries(c.chunk, &point.Series{Times: r.Times, Values: c.own.Values})
	default:
		c.own.Fields = among(c.own.Fields, r.Fields, fields)
		c.chunk = c.AppendSummaries(c.chunk, &point.Summaries{Times: r.Times, Counts: r.Counts, Fields: c.own.Fields})
	}
	return c.frame(dst, kind, r)
}

// appendPoint is appendRun for one point.
func (c *rowCodec) appendPoint(dst []byte, r *Rows) []byte {
	var fields point.FieldSet
	for f, values := range r.Values[:min(len(r.Values), point.FieldSetSize)] {
		if values[0] != point.Missing {
			fields = fields.With(f)
		}
	}
	chunk := binary.AppendUvarint(c.chunk[:0], uint64(fields))
	for f, values := range r.Values {
		if values[0] != point.Missing || f >= point.FieldSetSize {
			chunk = appendValue(chunk, values[0])
		}
	}
	c.chunk = chunk
	return c.frame(dst, onePoint, r)
}

// frame appends the run of some rows that the codec's chunk holds.
func (c *rowCodec) frame(dst []byte, kind byte, r *Rows) []byte {
	if len(r.Labels) == 0 {
		return appendFramed(dst, r.Times[0], kind, r.Meter, c.chunk)
	}
	c.labelled = append(appendText(c.labelled[:0], r.Labels), c.chunk...)
	return appendFramed(dst, r.Times[0], kind|withLabels, r.Meter, c.labelled)
}

// appendFramed appends a run whose chunk is already coded.
func appendFramed(dst []byte, time int64, kind byte, meter, chunk []byte) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(time)), kind)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(chunk)<<8|len(meter)))
	return append(append(dst, meter...), chunk...)
}

// run is a run of rows that has not been decoded.
type run struct {
	kind         byte
	time         int64
	meter, chunk []byte
	labels       []byte
}

func (r *run) raw() bool { return r.kind == runOfPoints || r.kind == onePoint }

// runHeadBytes is a run's time, its kind, and the lengths of its meter and its chunk. One task of a router reads the heads of all of an
// answer's runs, so they have a fixed width.
const runHeadBytes = 8 + 1 + 1 + 3

// cut makes r the first run of a page's body, and returns the rest.
func (r *run) cut(body []byte) (rest []byte, _ error) {
	if len(body) < runHeadBytes {
		return nil, errMalformed
	}
	lengths := binary.LittleEndian.Uint32(body[9:])
	meterEnd := runHeadBytes + int(byte(lengths))
	end := meterEnd + int(lengths>>8)
	if end > len(body) {
		return nil, errMalformed
	}
	r.time, r.kind, r.meter, r.chunk = int64(binary.LittleEndian.Uint64(body)), body[8], body[runHeadBytes:meterEnd], body[meterEnd:end]
	if r.labels = nil; r.kind&withLabels != 0 {
		p := parser{varint.Reader{Rest: r.chunk}}
		r.labels = slices.Clip(p.text())
		if r.kind, r.chunk = r.kind&^withLabels, p.Rest; p.Bad {
			return nil, errMalformed
		}
	}
	return body[end:], nil
}

// decodeRows fills r with a run. Its columns of values may be read, but not written to.
func (c *rowCodec) decodeRows(r *Rows, from *run, fields int) error {
	p := parser{varint.Reader{Rest: from.chunk}}
	own := point.FieldSet(p.Uint())
	if p.Bad || own&^point.FirstFields(fields) != 0 {
		return errMalformed
	}
	if from.raw() {
		r.reset(from.meter, 0)
	} else {
		r.reset(from.meter, fields)
	}
	r.Labels = from.labels
	switch from.kind {
	case runOfPoints:
		r.layOut(fields, own, column.Rows(p.Rest))
		c.own.Values = among(c.own.Values, r.Values, own)
		series := point.Series{Times: r.Times, Values: c.own.Values}
		err := c.DecodeSeries(&series, p.Rest, from.time, 0)
		r.Times = series.Times
		return err
	case runOfSummaries:
		return c.decodeSummaries(r, p.Rest, from.time, own)
	case onePoint:
		r.layOut(fields, own, 1)
		for i := range r.room {
			r.room[i] = p.value()
		}
	case oneSummary:
		r.Counts = append(r.Counts, p.Int())
		for i := range r.Fields {
			if f := &r.Fields[i]; own.Has(i) {
				f.Counts, f.Min = append(f.Counts, p.Int()), append(f.Min, p.value())
				f.Max, f.Sum = append(f.Max, p.value()), append(f.Sum, p.value())
			} else {
				column.SetEmpty(f, 1)
			}
		}
	default:
		return errMalformed
	}
	if r.Times = append(r.Times, from.time); p.Bad || len(p.Rest) > 0 {
		return errMalformed
	}
	return nil
}

// layOut gives r the columns of so many points. Those of its own fields lie end to end in its room.
func (r *Rows) layOut(fields int, own point.FieldSet, rows int) {
	r.Values, r.room = column.Resized(r.Values, fields), column.Resized(r.room, (own.Len()+max(0, fields-point.FieldSetSize))*rows)
	room, none := r.room, column.NoValues(rows)
	for f := range r.Values {
		if own.Has(f) || f >= point.FieldSetSize {
			r.Values[f], room = room[:rows:rows], room[rows:]
		} else {
			r.Values[f] = none
		}
	}
}

func (c *rowCodec) decodeSummaries(r *Rows, chunk []byte, first int64, own point.FieldSet) error {
	c.own.Fields = among(c.own.Fields, r.Fields, own)
	decoded := point.Summaries{Times: r.Times, Counts: r.Counts, Fields: c.own.Fields}
	err := c.DecodeSummaries(&decoded, chunk, first)
	r.Times, r.Counts = decoded.Times, decoded.Counts
	for i := range r.Fields {
		if own.Has(i) {
			r.Fields[i], decoded.Fields = decoded.Fields[0], decoded.Fields[1:]
		} else {
			column.SetEmpty(&r.Fields[i], len(r.Times))
		}
	}
	return err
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
